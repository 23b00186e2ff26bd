// Package command parses the data commands of the Redis protocol, and evaluates them deterministically.
package command

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/script"
)

// Limits of one request. Sizes are in bytes.
const (
	MaxKeySize       = protocol.MaxKeySize
	MaxValueSize     = 1 << 20
	MaxRequestSize   = protocol.MaxRequestSize
	MaxReplySize     = protocol.MaxReplySize
	MaxArgumentCount = protocol.MaxArgumentCount
	// MaxKeyCount bounds the distinct keys of one request, and so the records that are loaded for it.
	MaxKeyCount = 1024
)

const encodingVersion = 2

type requestKind uint64

const (
	kindSingle requestKind = iota
	kindTransaction
	kindExpiry
	// kindCall occurs only in the wire form, where a Call follows it. The request is a transaction.
	kindCall
)

// Request is a command, or a transaction, on keys of one slot. It is immutable once submitted.
type Request struct {
	Slot topology.Slot
	// Keys lists the keys that the request reads or writes, each once.
	Keys [][]byte
	// IsReadOnly is set if the request can be answered from a local read.
	IsReadOnly bool
	// IsBlind is set if the outcome does not depend on the current records, so Evaluate accepts zero records.
	IsBlind bool
	// NeedsVersion9 is set if one of the commands has FlagVersion9.
	NeedsVersion9 bool
	// NeedsVersion10 is set if the wire form has a Call.
	NeedsVersion10 bool
	// HasScript is set if one of the commands has FlagScript.
	HasScript bool
	// HasPatternMatch is set if one of the commands matches a pattern against the field names of a hash.
	HasPatternMatch bool

	// User is the name of the client's user, or empty. Only AppendWithUser encodes it.
	User string
	// Keyspace is set only by the connection that submits the request. It is not a part of the wire form.
	Keyspace topology.KeyspaceID
	// Priority is not a part of the wire form.
	Priority Priority
	// Position is not a part of the wire form.
	Position SequencePosition
	// ArrivedAt, unless it is zero, is a lower bound of the node's elapsed time when the write reached it, or started in its client. It is not a part of the wire form.
	ArrivedAt clock.Instant
	// IsUrgent lets a write pass those of other connections and slots, within a reserved rate. It is not a part of the wire form.
	IsUrgent bool
	// ExtraTimeout prolongs the time for which this node resends a write that it originates. It is not a part of the wire form.
	ExtraTimeout time.Duration
	// Deadline, unless it is zero, is the node's elapsed time from which no leader accepts the write. It is not a part of the wire form.
	Deadline clock.Instant
	// ClockBound is the client's lower bound of the node's elapsed time at the start of a read, or zero. It is not a part of the wire form.
	ClockBound clock.Instant
	// QueueObserver, if not nil, lets the client's connection apply backpressure. It is not a part of the wire form.
	QueueObserver QueueObserver
	// Scripts, if not nil, spares the evaluation a compilation of each script. It is not a part of the wire form.
	Scripts *script.Cache
	// compilations has the results of sources that the evaluation need not look up. See PinScripts.
	compilations []compilation
	// readOnlyKeyIndexes lists in ascending order the Keys that scripts must not write. Only AppendWithUser encodes it.
	readOnlyKeyIndexes []uint64

	// encoded is the wire form. Keys and all arguments alias it.
	encoded    []byte
	protocol   int
	kind       requestKind
	watches    []watchedKey
	operations []operation
	// hasIndependentKeys is set for a Call with IsPipeline whose commands have one key each.
	hasIndependentKeys bool
	hasOnce            bool
	// hasAutomaticIDKey makes ONCE store every failure. The Go client of release ef148fdb resends such a transaction, and
	// a command that had stored nothing would then run after the others.
	hasAutomaticIDKey bool
	// call is nil, and storedKeys too, unless the request has a deduplication record.
	call       *Call
	storedKeys [][]byte
	// These fields are for ConvertReply, and not a part of the wire form. isSingleCommand marks a transaction that
	// stands for one command.
	isLoggedRead, isSingleCommand bool
	// offsetBytes is the result of sumWriteOffsets.
	offsetBytes int
}

// QueueObserver counts the writes that wait for admission at their origin.
type QueueObserver interface {
	// AddQueuedWrites does not block, and does not call the engine.
	AddQueuedWrites(delta, requestSize int)
}

// ReportQueued is called with a delta of 1 when a write enters an admission queue of its origin, and with -1 when it
// leaves that queue, admitted or refused.
func (r *Request) ReportQueued(delta int) {
	if r.QueueObserver != nil {
		r.QueueObserver.AddQueuedWrites(delta, r.GetSize())
	}
}

// operation is one parsed command.
type operation struct {
	spec      *Spec
	arguments [][]byte
	// keyIndexes holds, for each key argument, its index in Request.Keys.
	keyIndexes []int
	// err is an invalid option of a command in a transaction, which fails only that command.
	err  error
	once *onceGuard // Nil unless the command is nested in ONCE.
	options
}

// Parse returns the request for a command on one slot. It copies arguments, whose first element is the
// command name. protocol is the RESP version of the reply. The text of an error is a valid error reply.
func Parse(protocol int, arguments [][]byte) (*Request, error) {
	if !isOnceCommand(arguments) {
		return Decode(encodeRequest(protocol, kindSingle, nil, nil, [][][]byte{arguments}))
	}
	request, err := ParseTransaction(protocol, nil, [][][]byte{arguments})
	if err != nil {
		return nil, err
	}
	if err := request.operations[0].err; err != nil {
		return nil, err
	}
	request.isSingleCommand = true
	return request, nil
}

// ParseTransaction is like Parse for the commands between MULTI and EXEC. A transaction may have no keys.
func ParseTransaction(protocol int, watches []Watch, commands [][][]byte) (*Request, error) {
	return ParseCall(protocol, nil, watches, commands)
}

// ParseCall is ParseTransaction with a deduplication record, unless call is nil.
func ParseCall(protocol int, call *Call, watches []Watch, commands [][][]byte) (*Request, error) {
	watches, commands, err := encodeOnceCommands(encodeWatchExpirations(watches), commands)
	if err != nil {
		return nil, err
	}
	return Decode(encodeRequest(protocol, kindTransaction, call, watches, commands))
}

// NewExpiryRequest returns a request that deletes those of keys that have expired. The keys are distinct, and belong
// to one range.
func NewExpiryRequest(keys ...[]byte) *Request {
	watches := make([]Watch, len(keys))
	for index, key := range keys {
		watches[index].Key = key
	}
	return &Request{Slot: topology.HashSlot(keys[0]), Keys: keys, encoded: encodeRequest(2, kindExpiry, nil, watches, nil), protocol: 2, kind: kindExpiry}
}

// IsExpiry reports whether the request is one of NewExpiryRequest.
func (r *Request) IsExpiry() bool { return r.kind == kindExpiry }

// Append appends the encoding of the request. The encoding is not self-delimiting.
func (r *Request) Append(buffer []byte) []byte { return append(buffer, r.encoded...) }

// GetName returns the name of the command that the client sent, which is "exec" for a transaction, except for a Call of one command.
func (r *Request) GetName() string {
	switch {
	case r.kind == kindSingle, r.call != nil && len(r.operations) == 1:
		return r.operations[0].spec.Name
	case r.isSingleCommand && r.hasOnce:
		return "once"
	default:
		return "exec"
	}
}

// GetSize returns the number of bytes that Append appends.
func (r *Request) GetSize() int { return len(r.encoded) }

// GetExpandedSize is GetSize plus the bytes that the arguments show the written values to have beyond them.
func (r *Request) GetExpandedSize() int { return len(r.encoded) + r.offsetBytes }

func encodeRequest(protocol int, kind requestKind, call *Call, watches []Watch, commands [][][]byte) []byte {
	capacity := 16
	if call != nil {
		kind, capacity = kindCall, capacity+len(call.RecordKey)+3*binary.MaxVarintLen64
	}
	for _, arguments := range commands {
		for _, argument := range arguments {
			capacity += len(argument) + binary.MaxVarintLen16
		}
	}
	buffer := make([]byte, 0, capacity)
	buffer = wire.AppendUvarints(buffer, encodingVersion, uint64(protocol), uint64(kind))
	if call != nil {
		buffer = call.appendTo(buffer)
	}
	buffer = wire.AppendUvarints(buffer, uint64(len(watches)))
	for _, watch := range watches {
		buffer = wire.AppendUvarints(wire.AppendBytes(buffer, watch.Key), watch.Version, watch.Digest)
	}
	for _, arguments := range commands {
		buffer = wire.AppendUvarints(buffer, uint64(len(arguments)))
		for _, argument := range arguments {
			buffer = wire.AppendBytes(buffer, argument)
		}
	}
	return buffer
}

// Decode returns the request that Append encoded, which aliases data. It validates as Parse does.
func Decode(data []byte) (*Request, error) {
	if len(data) > MaxRequestSize {
		return nil, protocol.NewLimitError("request size", len(data), MaxRequestSize)
	}
	reader := wire.NewReader(data)
	version, protocol, kind := reader.ReadUvarint(), reader.ReadUvarint(), requestKind(reader.ReadUvarint())
	if version != encodingVersion || protocol != 2 && protocol != 3 || kind > kindCall {
		return nil, fmt.Errorf("ERR request has encoding version %d, protocol %d and kind %d: %w",
			version, protocol, kind, wire.ErrMalformed)
	}
	var call *Call
	if kind == kindCall {
		kind, call = kindTransaction, readCall(&reader)
	}
	builder := requestBuilder{request: &Request{encoded: data, protocol: int(protocol), kind: kind}}
	if err := builder.readBody(&reader); err != nil {
		return nil, err
	}
	request := builder.request
	watchCount, operationCount := len(request.watches), len(request.operations)
	if reader.GetError() != nil ||
		kind == kindSingle && (watchCount != 0 || operationCount != 1) ||
		kind == kindExpiry && (watchCount == 0 || operationCount != 0) {
		return nil, fmt.Errorf("ERR request of kind %d has %d watched keys and %d commands: %w",
			kind, watchCount, operationCount, wire.ErrMalformed)
	}
	if err := request.decodeOnceGuards(); err != nil {
		return nil, err
	}
	// Watched versions are only comparable with those of the leader, so a watch rules out a local read.
	request.IsReadOnly = watchCount == 0
	request.IsBlind = kind == kindSingle && request.operations[0].isBlind
	for index := range request.operations {
		if request.operations[index].spec.Flags&FlagWrite != 0 {
			request.IsReadOnly = false
		}
		request.NeedsVersion9 = request.NeedsVersion9 || request.operations[index].spec.Flags&FlagVersion9 != 0
		request.HasScript = request.HasScript || request.operations[index].spec.Flags&FlagScript != 0
		request.HasPatternMatch = request.HasPatternMatch || request.operations[index].pattern != nil
	}
	if request.offsetBytes = request.sumWriteOffsets(); call != nil {
		request.attachCall(call)
	}
	return request, nil
}

type requestBuilder struct {
	request *Request
	// keyIndexes is built once the request has a second key argument.
	keyIndexes    map[string]int
	argumentCount int
	// scriptSources are distinct, and have scriptSize bytes.
	scriptSources [][]byte
	scriptSize    int
}

func (b *requestBuilder) readBody(reader *wire.Reader) error {
	watchCount := reader.ReadCount()
	if err := b.countArguments(watchCount); err != nil {
		return err
	}
	for range watchCount {
		keyIndex, err := b.addKey(reader.ReadBytes())
		if err != nil {
			return err
		}
		b.request.watches = append(b.request.watches, watchedKey{keyIndex, reader.ReadUvarint(), reader.ReadUvarint()})
	}
	for reader.HasMore() {
		count := reader.ReadCount()
		if err := b.countArguments(count); err != nil {
			return err
		}
		arguments := make([][]byte, count)
		for index := range arguments {
			arguments[index] = reader.ReadBytes()
		}
		if reader.GetError() != nil {
			break
		}
		if err := b.addOperation(arguments); err != nil {
			return err
		}
	}
	return nil
}

func (b *requestBuilder) countArguments(count int) error {
	if b.argumentCount += count; b.argumentCount > MaxArgumentCount {
		return protocol.NewLimitError("argument count", b.argumentCount, MaxArgumentCount)
	}
	return nil
}

func (b *requestBuilder) addOperation(arguments [][]byte) error {
	spec, err := resolveCommand(arguments, false)
	if err != nil {
		return err
	}
	isTransaction := b.request.kind == kindTransaction
	switch {
	case spec.Flags&FlagNested != 0:
		err = fmt.Errorf("ERR '%s' is not in its wire form: %w", spec.Name, wire.ErrMalformed)
	case isTransaction:
		err = spec.CheckQueueable()
	case spec.FirstKey == 0 && spec.Flags&FlagScript == 0:
		err = fmt.Errorf("ERR '%s' is not a data command", spec.Name)
	}
	if err == nil && spec.Flags&FlagScript != 0 {
		err = b.addScriptSource(arguments[scriptSourceIndex])
	}
	if err != nil {
		return err
	}
	b.request.operations = append(b.request.operations, operation{spec: spec, arguments: arguments})
	parsed := &b.request.operations[len(b.request.operations)-1]
	for index, end := spec.GetKeyBounds(arguments); index < end; index += spec.KeyStep {
		keyIndex, err := b.addKey(arguments[index])
		if err != nil {
			return err
		}
		parsed.keyIndexes = append(parsed.keyIndexes, keyIndex)
	}
	if spec.parse != nil {
		parsed.err = spec.parse(parsed)
	}
	if isTransaction {
		return nil
	}
	return parsed.err
}

func (b *requestBuilder) addKey(key []byte) (int, error) {
	if err := checkKey(key); err != nil {
		return 0, err
	}
	request, slot := b.request, topology.HashSlot(key)
	if len(request.Keys) == 0 {
		request.Slot, request.Keys = slot, [][]byte{key}
		return 0, nil
	}
	if slot != request.Slot && request.kind != kindExpiry {
		return 0, ErrCrossSlot
	}
	if b.keyIndexes == nil {
		b.keyIndexes = map[string]int{string(request.Keys[0]): 0}
	}
	keyIndex, isKnown := b.keyIndexes[string(key)]
	if !isKnown {
		if keyIndex = len(request.Keys); keyIndex == MaxKeyCount {
			return 0, protocol.NewLimitError("count of keys in one slot", keyIndex+1, MaxKeyCount)
		}
		b.keyIndexes[string(key)] = keyIndex
		request.Keys = append(request.Keys, key)
	}
	return keyIndex, nil
}

func checkKey(key []byte) error {
	if len(key) > MaxKeySize {
		return protocol.NewLimitError("key size", len(key), MaxKeySize)
	}
	return nil
}
