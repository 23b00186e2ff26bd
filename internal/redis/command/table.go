package command

import (
	"cmp"
	"fmt"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

// Flags classifies a command.
type Flags uint16

const (
	// FlagRead marks a command that reads data and changes none.
	FlagRead Flags = 1 << iota
	// FlagWrite marks a command that may change data.
	FlagWrite
	// FlagSplit marks a command whose arguments are all keys, and which may be executed per slot.
	FlagSplit
	// FlagTransaction marks a command that controls a transaction.
	FlagTransaction
	// FlagNoAuth marks a command that a client may send before it authenticates.
	FlagNoAuth
	// FlagNested marks a command that runs another. Its Spec does not describe the keys of that command.
	FlagNested
	// FlagVersion9 marks a command that nodes of wire version 8 cannot decode.
	FlagVersion9
	// FlagScript marks a command that runs a script. An argument gives the number of its keys, so it has no LastKey.
	FlagScript
	// flagScriptSHA marks a script command that has the script's SHA in place of its source.
	flagScriptSHA
	// flagReadOnlyScript marks a script command whose script must not write.
	flagReadOnlyScript
	// flagRewrite marks a command that copies the whole value in order to change a part of it.
	flagRewrite
	// flagHash marks a command on hashes. Any other is on strings.
	flagHash
	// flagAnyType marks a command that also runs for a key of the other type.
	flagAnyType
	// flagDelete marks a command whose only effect is to delete keys.
	flagDelete

	hashReadFlags        = FlagRead | FlagVersion9 | flagHash
	hashUpdateFlags      = FlagWrite | FlagVersion9 | flagHash | flagRewrite
	hashReplacementFlags = FlagWrite | FlagVersion9 | flagHash | flagAnyType
	scriptWriteFlags     = FlagWrite | FlagVersion9 | FlagScript | flagAnyType
	scriptReadFlags      = FlagRead | FlagVersion9 | FlagScript | flagAnyType | flagReadOnlyScript
)

// readFunction appends the reply to arguments, which start with the command's name, given one record per key argument.
type readFunction func(reply []byte, protocol int, arguments [][]byte, records []storage.Record, now clock.Interval) []byte

// Spec describes a command. A command without keys is executed by the server.
type Spec struct {
	// Name is in lower case.
	Name string
	// Arity is the argument count including the name. A negative value -n means at least n.
	Arity int
	Flags Flags
	// FirstKey, LastKey and KeyStep give the indexes of the key arguments. A LastKey of -1 is the last argument.
	FirstKey, LastKey, KeyStep int

	// parse validates the arguments and sets the operation's options.
	parse func(*operation) error
	// A command has at most one of read and evaluate. read checks its arguments itself, because a local read does not call parse.
	read readFunction
	// evaluate appends the reply, or returns an error before it appends or changes anything.
	evaluate func(*evaluation, *operation) error
}

var specs = []*Spec{
	{"get", 2, FlagRead, 1, 1, 1, nil, readValue, nil},
	{"mget", -2, FlagRead | FlagSplit | flagAnyType, 1, -1, 1, nil, readValues, nil},
	{"exists", -2, FlagRead | FlagSplit | flagAnyType, 1, -1, 1, nil, readExistingCount, nil},
	{"strlen", 2, FlagRead, 1, 1, 1, nil, readLength, nil},
	{"getrange", 4, FlagRead | FlagVersion9, 1, 1, 1, parseSubstring, readSubstring, nil},
	{"substr", 4, FlagRead | FlagVersion9, 1, 1, 1, parseSubstring, readSubstring, nil},
	{"memory", -3, FlagRead | FlagVersion9 | flagAnyType, 2, 2, 1, nil, readMemoryUsage, nil},
	{"type", 2, FlagRead | flagAnyType, 1, 1, 1, nil, readType, nil},
	{"ttl", 2, FlagRead | flagAnyType, 1, 1, 1, nil, newExpiryReader(unitEX), nil},
	{"pttl", 2, FlagRead | flagAnyType, 1, 1, 1, nil, newExpiryReader(unitPX), nil},
	{"expiretime", 2, FlagRead | flagAnyType, 1, 1, 1, nil, newExpiryReader(unitEXAT), nil},
	{"pexpiretime", 2, FlagRead | flagAnyType, 1, 1, 1, nil, newExpiryReader(unitPXAT), nil},

	{"set", -3, FlagWrite | flagAnyType, 1, 1, 1, parseSet, nil, evaluateSet},
	{"setnx", 3, FlagWrite | flagAnyType, 1, 1, 1, nil, nil, evaluateSetIfAbsent},
	{"setex", 4, FlagWrite | flagAnyType, 1, 1, 1, newExpiringSetParser(unitEX), nil, evaluateSet},
	{"psetex", 4, FlagWrite | flagAnyType, 1, 1, 1, newExpiringSetParser(unitPX), nil, evaluateSet},
	{"mset", -3, FlagWrite | flagAnyType, 1, -1, 2, parseMultipleSet, nil, evaluateMultipleSet},
	{"msetnx", -3, FlagWrite | flagAnyType, 1, -1, 2, checkPairs, nil, evaluateMultipleSetIfAbsent},
	{"getset", 3, FlagWrite, 1, 1, 1, parseGetAndSet, nil, evaluateSet},
	{"setifunchanged", -5, FlagWrite | flagAnyType, 1, 1, 1, parseSetIfUnchanged, nil, evaluateSetIfUnchanged},
	{"append", 3, FlagWrite | FlagVersion9 | flagRewrite, 1, 1, 1, nil, nil, evaluateAppend},
	{"setrange", 4, FlagWrite | FlagVersion9 | flagRewrite, 1, 1, 1, parseSetRange, nil, evaluateSetRange},
	{"del", -2, FlagWrite | flagDelete | FlagSplit | flagAnyType, 1, -1, 1, nil, nil, evaluateDelete},
	{"unlink", -2, FlagWrite | flagDelete | FlagSplit | flagAnyType, 1, -1, 1, nil, nil, evaluateDelete},
	{"getdel", 2, FlagWrite | flagDelete, 1, 1, 1, nil, nil, evaluateGetAndDelete},
	{"delifeq", 3, FlagWrite | flagDelete, 1, 1, 1, parseDeleteIfEqual, nil, evaluateDelete},
	{"delex", -2, FlagWrite | flagDelete | flagAnyType, 1, 1, 1, parseConditionalDelete, nil, evaluateDelete},
	{"rename", 3, FlagWrite | FlagVersion9 | flagAnyType, 1, 2, 1, nil, nil, evaluateRename},

	{"incr", 2, FlagWrite, 1, 1, 1, newIncrementParser(1), nil, evaluateIncrement},
	{"decr", 2, FlagWrite, 1, 1, 1, newIncrementParser(-1), nil, evaluateIncrement},
	{"incrby", 3, FlagWrite, 1, 1, 1, newIncrementParser(1), nil, evaluateIncrement},
	{"decrby", 3, FlagWrite, 1, 1, 1, newIncrementParser(-1), nil, evaluateIncrement},
	{"incrbyfloat", 3, FlagWrite | FlagVersion9, 1, 1, 1, nil, nil, evaluateFloatIncrement},
	{"increx", -2, FlagWrite, 1, 1, 1, parseBoundedIncrement, nil, evaluateBoundedIncrement},

	{"expire", -3, FlagWrite | flagAnyType, 1, 1, 1, newExpireParser(unitEX), nil, evaluateExpire},
	{"pexpire", -3, FlagWrite | flagAnyType, 1, 1, 1, newExpireParser(unitPX), nil, evaluateExpire},
	{"expireat", -3, FlagWrite | flagAnyType, 1, 1, 1, newExpireParser(unitEXAT), nil, evaluateExpire},
	{"pexpireat", -3, FlagWrite | flagAnyType, 1, 1, 1, newExpireParser(unitPXAT), nil, evaluateExpire},
	{"getex", -2, FlagWrite, 1, 1, 1, parseGetAndExpire, nil, evaluateGetAndExpire},
	{"persist", 2, FlagWrite | flagAnyType, 1, 1, 1, nil, nil, evaluatePersist},

	{"hget", 3, hashReadFlags, 1, 1, 1, nil, readFieldValue, nil},
	{"hmget", -3, hashReadFlags, 1, 1, 1, nil, readFieldValues, nil},
	{"hexists", 3, hashReadFlags, 1, 1, 1, nil, readFieldExistence, nil},
	{"hstrlen", 3, hashReadFlags, 1, 1, 1, nil, readFieldLength, nil},
	{"hlen", 2, hashReadFlags, 1, 1, 1, nil, readFieldCount, nil},
	{"hkeys", 2, hashReadFlags, 1, 1, 1, nil, namesOnly.readAllFields, nil},
	{"hvals", 2, hashReadFlags, 1, 1, 1, nil, valuesOnly.readAllFields, nil},
	{"hgetall", 2, hashReadFlags, 1, 1, 1, nil, namesAndValues.readAllFields, nil},
	{"hrandfield", -2, hashReadFlags, 1, 1, 1, parseRandomFields, readRandomFields, nil},
	{"hscan", -3, hashReadFlags, 1, 1, 1, parseFieldScan, readFieldScan, nil},
	{"hset", -4, hashUpdateFlags, 1, 1, 1, checkFieldPairs, nil, evaluateFieldSet},
	{"hmset", -4, hashUpdateFlags, 1, 1, 1, checkFieldPairs, nil, evaluateFieldSetWithStatus},
	{"hsetnx", 4, hashUpdateFlags, 1, 1, 1, nil, nil, evaluateFieldSetIfAbsent},
	{"hdel", -3, hashUpdateFlags, 1, 1, 1, nil, nil, evaluateFieldDelete},
	{"hgetdel", -5, hashUpdateFlags, 1, 1, 1, parseFieldGetAndDelete, nil, evaluateFieldGetAndDelete},
	{"hincrby", 4, hashUpdateFlags, 1, 1, 1, parseFieldIncrement, nil, evaluateFieldIncrement},
	{"hincrbyfloat", 4, hashUpdateFlags | flagAnyType, 1, 1, 1, nil, nil, evaluateFieldFloatIncrement},
	{"sethash", -3, hashReplacementFlags, 1, 1, 1, newEncodedHashParser(parseSet, 2), nil, evaluateSet},
	{"hsetifunchanged", 6, hashReplacementFlags, 1, 1, 1, newEncodedHashParser(parseSetIfUnchanged, unchangedValueIndex), nil, evaluateSetIfUnchanged},

	{"eval", -3, scriptWriteFlags, firstScriptKeyIndex, 0, 1, nil, nil, evaluateScript},
	{"evalsha", -3, scriptWriteFlags | flagScriptSHA, firstScriptKeyIndex, 0, 1, rejectUnknownScript, nil, evaluateScript},
	{"eval_ro", -3, scriptReadFlags, firstScriptKeyIndex, 0, 1, nil, nil, evaluateScript},
	{"evalsha_ro", -3, scriptReadFlags | flagScriptSHA, firstScriptKeyIndex, 0, 1, rejectUnknownScript, nil, evaluateScript},

	{Name: "once", Arity: -4, Flags: FlagWrite | FlagNested, FirstKey: 1, LastKey: 1, KeyStep: 1},

	// The reply of a WATCH request is for ParseWatchReply. The server replaces it with OK.
	{"watch", -2, FlagRead | FlagTransaction | flagAnyType, 1, -1, 1, nil, readWatches, nil},
	{Name: "unwatch", Arity: 1, evaluate: evaluateUnwatch},
	{Name: "multi", Arity: 1, Flags: FlagTransaction},
	{Name: "exec", Arity: 1, Flags: FlagTransaction},
	{Name: "discard", Arity: 1, Flags: FlagTransaction},

	{Name: "ping", Arity: -1, evaluate: evaluateEcho},
	{Name: "echo", Arity: 2, evaluate: evaluateEcho},
	{Name: "time", Arity: 1, Flags: FlagVersion9, evaluate: evaluateTime},
	{Name: "script", Arity: -2},
	{Name: "scan", Arity: -2, Flags: FlagRead},
	{Name: "dbsize", Arity: 1, Flags: FlagRead},
	{Name: "auth", Arity: -2, Flags: FlagNoAuth},
	{Name: "hello", Arity: -1, Flags: FlagNoAuth},
	{Name: "select", Arity: 2},
	{Name: "quit", Arity: -1, Flags: FlagNoAuth},
	{Name: "reset", Arity: 1, Flags: FlagNoAuth},
	{Name: "client", Arity: -2},
	{Name: "command", Arity: -1},
	{Name: "info", Arity: -1},
	{Name: "config", Arity: -2},
	{Name: "slowlog", Arity: -2},
	{Name: "hotkeys", Arity: -2},
	{Name: "cluster", Arity: -2},
	{Name: "readonly", Arity: 1},
	{Name: "readwrite", Arity: 1},
}

var specsByName = func() map[string]*Spec {
	byName := make(map[string]*Spec, len(specs))
	for _, spec := range specs {
		byName[spec.Name] = spec
	}
	return byName
}()

var getSpec, mgetSpec, hmgetSpec = specsByName["get"], specsByName["mget"], specsByName["hmget"]

// GetSpecs returns every command. The caller must not modify the result.
func GetSpecs() []*Spec { return specs }

// FindSpec returns the command with the given name in any case, or nil. It does not allocate.
func FindSpec(name []byte) *Spec {
	var lowerCase [16]byte
	if len(name) > len(lowerCase) {
		return nil
	}
	for index, character := range name {
		if 'A' <= character && character <= 'Z' {
			character += 'a' - 'A'
		}
		lowerCase[index] = character
	}
	switch string(lowerCase[:len(name)]) { // The commands of a check avoid the cost of the map.
	case "get":
		return getSpec
	case "mget":
		return mgetSpec
	case "hmget":
		return hmgetSpec
	default:
		return specsByName[string(lowerCase[:len(name)])]
	}
}

// MembershipKey holds the cluster's membership record. Only the node itself may use it, through Parse.
const MembershipKey = "\x00leasekv:membership"

// IsReservedKey reports whether the stored key is hidden from clients.
func IsReservedKey(key []byte) bool {
	return string(key) == MembershipKey || string(key) == keyvalue.DictionaryKey || keyvalue.IsDeduplicationKey(key)
}

// Resolve returns the command that a client's arguments name, after checking their count, sizes and keys.
func Resolve(arguments [][]byte) (*Spec, error) { return resolveCommand(arguments, true) }

func resolveCommand(arguments [][]byte, isFromClient bool) (*Spec, error) {
	if len(arguments) == 0 {
		return nil, Error("ERR empty command")
	}
	spec := FindSpec(arguments[0])
	if spec == nil {
		return nil, newUnknownCommandError(arguments)
	}
	if err := spec.checkArguments(arguments, isFromClient); err != nil {
		return nil, err
	}
	if spec.Flags&FlagScript != 0 {
		return resolveScriptSpec(spec, arguments)
	}
	if spec.Flags&FlagNested != 0 {
		if _, err := parseOnce(spec, arguments, isFromClient); err != nil {
			return nil, err
		}
	}
	return spec, nil
}

func (s *Spec) checkArguments(arguments [][]byte, isFromClient bool) error {
	if s.Name == "memory" {
		if err := checkMemorySubcommand(arguments); err != nil {
			return err
		}
	}
	if !MatchesArity(s.Arity, len(arguments)) {
		return NewArityError(s.Name)
	}
	for index, end := s.GetKeyBounds(arguments); index < end; index += s.KeyStep {
		if err := checkKey(arguments[index]); err != nil {
			return err
		}
		if isFromClient && string(arguments[index]) == MembershipKey {
			return Error("ERR the key is reserved for the cluster's membership")
		}
		if string(arguments[index]) == keyvalue.DictionaryKey {
			return Error("ERR the key is reserved for compression dictionaries")
		}
		if keyvalue.IsDeduplicationKey(arguments[index]) {
			return Error("ERR the key is reserved for deduplication records")
		}
	}
	for _, argument := range arguments {
		if len(argument) > MaxValueSize {
			return protocol.NewLimitError("value size", len(argument), MaxValueSize)
		}
	}
	return nil
}

// MatchesArity reports whether argumentCount satisfies arity, which is as in Spec.
func MatchesArity(arity, argumentCount int) bool {
	return argumentCount == arity || arity < 0 && argumentCount >= -arity
}

func newUnknownCommandError(arguments [][]byte) error {
	const maxQuotedSize = 128
	var quoted []byte
	for _, argument := range arguments[1:] {
		if len(quoted) >= maxQuotedSize {
			break
		}
		quoted = fmt.Appendf(quoted, "'%.*s' ", maxQuotedSize-len(quoted), argument)
	}
	return fmt.Errorf("ERR unknown command '%.128s', with args beginning with: %s", arguments[0], quoted)
}

// GetKeyBounds returns the indexes of the first key argument and after the last. Keys are KeyStep apart.
func (s *Spec) GetKeyBounds(arguments [][]byte) (first, end int) {
	switch {
	case s.FirstKey == 0:
		return 0, 0
	case s.Flags&FlagScript != 0:
		return getScriptKeyBounds(arguments)
	case s.LastKey < 0:
		return s.FirstKey, len(arguments)
	default:
		return s.FirstKey, s.LastKey + 1
	}
}

// CheckQueueable returns an error unless the command can be part of a transaction.
func (s *Spec) CheckQueueable() error {
	if s.Flags&FlagTransaction != 0 || s.read == nil && s.evaluate == nil && s.Flags&FlagNested == 0 {
		return fmt.Errorf("ERR Command '%s' not allowed inside a transaction", s.Name)
	}
	return nil
}

// GetReadKeys returns the keys of a command that has FlagRead, and whose arguments match its arity.
func (s *Spec) GetReadKeys(arguments [][]byte) [][]byte {
	first, end := s.GetKeyBounds(arguments)
	return arguments[first:end]
}

// AppendReadReply appends the reply of a command that has FlagRead and keys, given the unexpired record of each
// key of GetReadKeys. It allocates only to grow reply.
func (s *Spec) AppendReadReply(reply []byte, protocol int, arguments [][]byte, records []storage.Record, now clock.Interval) []byte {
	for index := range records {
		if s.checkType(&records[index]) == nil {
			continue
		}
		if err := s.checkEncoding(&records[index]); err != nil {
			if s.parse != nil { // An invalid argument has precedence, as in a Request.
				err = cmp.Or(s.parse(&operation{spec: s, arguments: arguments}), err)
			}
			return AppendError(reply, err)
		}
	}
	start := len(reply)
	if reply = s.read(reply, protocol, arguments, records, now); len(reply)-start > MaxReplySize {
		return replaceLargeReply(reply, start)
	}
	return reply
}

// LocateMembershipKey returns the range that stores MembershipKey.
func LocateMembershipKey(cluster *topology.Cluster) topology.RangeID {
	return cluster.LocateKey([]byte(MembershipKey))
}
