package command

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/script"
	"github.com/leasekv/leasekv/internal/storage"
)

// On the wire, "ONCE id-key seconds command ..." is the command in a transaction that watches id-key. That watch has
// the retention in ms as its Version, and 2*(the command's index + 1) as its Digest. No record has such a digest.

const (
	onceCommandIndex = 3
	// onceRecordPrefix starts the value of an id-key. The command's hash, a colon and its RESP2 reply follow.
	onceRecordPrefix = "once1:"

	errOnceMismatch Error = "ERR the id-key of ONCE was used for a different command, or holds another value"
	errOnceKeyReuse Error = "ERR the id-key of ONCE is also a key of its command"
)

// onceGuard makes an operation take effect only if its id-key is absent.
type onceGuard struct {
	keyIndex              int
	retentionMilliseconds int64
	// recordHeader is the part of the id-key's value that precedes the reply.
	recordHeader []byte
}

// GetNestedCommand returns the command that a resolved ONCE runs, and nil for any other command.
func (s *Spec) GetNestedCommand(arguments [][]byte) [][]byte {
	if s.Flags&FlagNested == 0 {
		return nil
	}
	return arguments[onceCommandIndex:]
}

// parseOnce validates the arguments of ONCE, except for the options of the nested command.
func parseOnce(once *Spec, arguments [][]byte, isFromClient bool) (retentionMilliseconds int64, err error) {
	retention := operation{spec: once}
	if err := retention.parsePositiveExpiry(unitEX, arguments[2]); err != nil {
		return 0, err
	}
	nested := once.GetNestedCommand(arguments)
	if spec := FindSpec(nested[0]); spec != nil && spec.Flags&(FlagWrite|FlagNested) != FlagWrite {
		return 0, fmt.Errorf("ERR the command of ONCE is '%s', expected a write command other than ONCE", spec.Name)
	}
	spec, err := resolveCommand(nested, isFromClient)
	if err != nil {
		return 0, err
	}
	if spec.FirstKey == 0 {
		return 0, Error("ERR the script of ONCE has no keys, so it cannot write")
	}
	for index, end := spec.GetKeyBounds(nested); index < end; index += spec.KeyStep {
		if bytes.Equal(nested[index], arguments[1]) {
			return 0, errOnceKeyReuse
		}
	}
	return retention.expiry.milliseconds, nil
}

// IsOnceRecord reports whether value is that of an id-key.
func IsOnceRecord(value []byte) bool { return bytes.HasPrefix(value, []byte(onceRecordPrefix)) }

func isOnceCommand(arguments [][]byte) bool {
	return len(arguments) > 0 && bytes.EqualFold(arguments[0], []byte("once"))
}

// encodeOnceCommands returns the wire form of a transaction. It modifies neither watches nor commands.
func encodeOnceCommands(watches []Watch, commands [][][]byte) ([]Watch, [][][]byte, error) {
	watches, commands = slices.Clip(watches), slices.Clone(commands)
	for index, arguments := range commands {
		if !isOnceCommand(arguments) {
			continue
		}
		spec := FindSpec(arguments[0])
		if !MatchesArity(spec.Arity, len(arguments)) {
			return nil, nil, NewArityError(spec.Name)
		}
		retention, err := parseOnce(spec, arguments, false)
		if err != nil {
			return nil, nil, err
		}
		watches = append(watches, Watch{Key: arguments[1], Version: uint64(retention), Digest: 2 * uint64(index+1)})
		commands[index] = spec.GetNestedCommand(arguments)
	}
	return watches, commands, nil
}

func (w watchedKey) isOnceGuard() bool { return w.digest != 0 && w.digest%2 == 0 }

// decodeOnceGuards moves the watches that stand for ONCE to their operations.
func (r *Request) decodeOnceGuards() error {
	for _, watch := range r.watches {
		if !watch.isOnceGuard() {
			continue
		}
		index, retention := watch.digest/2-1, int64(watch.version)
		if index >= uint64(len(r.operations)) || r.operations[index].spec.Flags&FlagWrite == 0 || retention <= 0 {
			return fmt.Errorf("ERR ONCE has command index %d and retention %d ms: %w", index, retention, wire.ErrMalformed)
		}
		guarded := &r.operations[index]
		guarded.once = &onceGuard{watch.keyIndex, retention, guarded.buildOnceRecordHeader()}
		r.hasOnce, r.hasAutomaticIDKey = true, r.hasAutomaticIDKey || protocol.IsAutomaticIDKey(string(r.Keys[watch.keyIndex]))
	}
	r.watches = slices.DeleteFunc(r.watches, watchedKey.isOnceGuard)
	return nil
}

func (o *operation) buildOnceRecordHeader() []byte {
	var hash xxh3.Hasher
	_, _ = hash.WriteString(o.spec.Name + " ") // A Hasher never fails.
	for _, argument := range o.arguments[1:] {
		_, _ = hash.Write(binary.AppendUvarint(nil, uint64(len(argument))))
		_, _ = hash.Write(argument)
	}
	sum := hash.Sum128().Bytes()
	return append(hex.AppendEncode([]byte(onceRecordPrefix), sum[:]), ':')
}

// evaluateOnce appends the reply that the id-key holds, after it has run the command if the key was absent.
func (e *evaluation) evaluateOnce(o *operation) error {
	state := &e.states[o.once.keyIndex]
	if !state.Exists {
		if err := e.storeOnceReply(o); err != nil {
			return err
		}
	}
	reply, isSameCommand := bytes.CutPrefix(state.Value, o.once.recordHeader)
	switch {
	case !state.Encoding.IsSupported():
		return o.spec.checkEncoding(&state.Record)
	case !isSameCommand || state.Encoding != storage.PlainString:
		return errOnceMismatch
	}
	extended, isValid := appendStoredReply(e.reply, e.protocol, reply, o.spec.Flags&FlagScript != 0)
	if !isValid {
		return errOnceMismatch
	}
	e.reply = extended
	return nil
}

// storeOnceReply runs the command, and stores even an error reply, unless the other commands of the transaction have caused it.
// If it returns an error, it has changed nothing.
func (e *evaluation) storeOnceReply(o *operation) error {
	retention := operation{spec: o.spec, options: options{expiry: expiry{expiryRelative, o.once.retentionMilliseconds}}}
	expiresAt, err := e.computeExpiresAt(&retention, e.states[o.once.keyIndex].Record)
	if err != nil {
		return err
	}
	if err := e.checkEncodings(o); err != nil && !errors.Is(err, errWrongType) { // A later release may support the encoding.
		return err
	}
	savepoint, protocolVersion, reply, earlierStepCount := e.createSavepoint(o), e.protocol, e.reply, e.scriptCost.RunStepCount
	e.protocol, e.reply = 2, slices.Clip(o.once.recordHeader)
	if err := e.runCommand(o); err != nil {
		e.reply = escapeErrorCode(AppendError(e.reply, err), len(o.once.recordHeader))
	}
	record, ownReply := e.reply, e.reply[len(o.once.recordHeader):]
	var failure error
	switch e.protocol, e.reply = protocolVersion, reply; {
	case len(record) > MaxValueSize:
		failure = protocol.NewLimitError("size of the reply record of ONCE", len(record), MaxValueSize)
	case o.spec.Flags&FlagScript != 0 && earlierStepCount > 0 && e.scriptCost.RunStepCount >= script.MaxStepCount && protocol.IsErrorReply(ownReply):
		failure = Error(bytes.TrimSpace(ownReply[1:]))
	}
	if failure != nil {
		if e.restoreSavepoint(o, savepoint); !e.request.hasAutomaticIDKey {
			return failure
		}
		record = AppendError(slices.Clip(o.once.recordHeader), failure)
	}
	e.setValue(o.once.keyIndex, record, expiresAt)
	return nil
}

// appendStoredReply appends stored in protocolVersion, if it is exactly one RESP2 reply of a write. A client can store
// any bytes in an id-key, and they must not break the framing of another client's replies.
func appendStoredReply(reply []byte, protocolVersion int, stored []byte, isScript bool) (_ []byte, isValid bool) {
	if protocol.HasReservedErrorCode(stored) {
		return nil, false
	}
	for remainingCount, isFirst := 1, true; remainingCount > 0; isFirst = false {
		size, elementCount := measureStoredElement(stored)
		switch element := stored[:size]; {
		case size == 0, !isScript && !isPlainWriteElement(element) && (!isFirst || elementCount == 0):
			return nil, false
		case string(element) == "$-1\r\n":
			reply = AppendNull(reply, protocolVersion)
		default:
			reply = append(reply, element...)
		}
		stored, remainingCount = stored[size:], remainingCount+elementCount-1
	}
	return reply, len(stored) == 0
}

// measureStoredElement returns the size of the RESP2 scalar or array header that stored starts with, or else zero.
func measureStoredElement(stored []byte) (size, elementCount int) {
	line, rest, isTerminated := bytes.Cut(stored, []byte("\r\n"))
	if size = len(line) + 2; !isTerminated || len(line) == 0 || size > protocol.MaxLineLength || bytes.ContainsAny(line, "\r\n") {
		return 0, 0
	}
	number, err := ParseInteger(line[1:])
	switch isLength := err == nil && uint64(number) <= uint64(len(rest)); {
	case line[0] == '+', line[0] == '-', string(line) == "$-1", line[0] == ':' && err == nil:
		return size, 0
	case line[0] == '$' && isLength && bytes.HasPrefix(rest[number:], []byte("\r\n")):
		return size + int(number) + 2, 0
	case line[0] == '*' && isLength:
		return size, int(number)
	default:
		return 0, 0
	}
}

// isPlainWriteElement reports whether a write other than a script can have the scalar element in its reply.
func isPlainWriteElement(element []byte) bool {
	return slices.ContainsFunc([]string{"$", ":", "+OK\r", "-ERR ", "-WRONGTYPE "}, func(prefix string) bool { return bytes.HasPrefix(element, []byte(prefix)) })
}
