package command

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/script"
	"github.com/leasekv/leasekv/internal/storage"
)

// A script command is "EVAL source key-count key ... argument ...". A request carries the source, so it depends on no
// node's cache: ScriptRegistry has replaced each EVALSHA whose script it knows, and any other fails with errNoScript.

const (
	scriptSourceIndex, scriptKeyCountIndex, firstScriptKeyIndex = 1, 2, 3
	maxDistinctScriptCount                                      = 64

	// MaxShortScriptStepCount bounds the scripts of a request that take no longer than other commands.
	MaxShortScriptStepCount = script.MaxStepCount / 32

	// ErrTooManyLongScripts refuses a request whose scripts have not had their turn in time.
	ErrTooManyLongScripts Error = "TRYAGAIN too many long scripts are running"
	errNoScript           Error = "NOSCRIPT No matching script."
)

// ScriptCost is the CPU time of the scripts of a request, in the steps of package script. The pattern matches of its
// other commands count too, because they can take as long.
type ScriptCost struct{ RunStepCount, CompileStepCount, MatchStepCount int }

// IsShort reports whether the scripts and matches have run for at most MaxShortScriptStepCount steps.
func (c ScriptCost) IsShort() bool { return c.RunStepCount+c.MatchStepCount <= MaxShortScriptStepCount }

// resolveScriptSpec checks the key count of a script command. Without keys the command neither reads nor writes, and
// has a Spec that says so.
func resolveScriptSpec(spec *Spec, arguments [][]byte) (*Spec, error) {
	switch keyCount, err := ParseInteger(arguments[scriptKeyCountIndex]); {
	case err != nil:
		return nil, err
	case keyCount < 0:
		return nil, Error("ERR Number of keys can't be negative")
	case keyCount > int64(len(arguments)-firstScriptKeyIndex):
		return nil, Error("ERR Number of keys can't be greater than number of args")
	case keyCount > MaxKeyCount:
		return nil, protocol.NewLimitError("key count of the script", int(keyCount), MaxKeyCount)
	case keyCount == 0:
		return &Spec{Name: spec.Name, Arity: spec.Arity, Flags: spec.Flags &^ (FlagRead | FlagWrite), parse: spec.parse, evaluate: spec.evaluate}, nil
	default:
		return spec, nil
	}
}

// getScriptKeyBounds returns no keys for an invalid key count.
func getScriptKeyBounds(arguments [][]byte) (first, end int) {
	keyCount, err := ParseInteger(arguments[scriptKeyCountIndex])
	if err != nil || uint64(keyCount) > uint64(len(arguments)-firstScriptKeyIndex) {
		keyCount = 0
	}
	return firstScriptKeyIndex, firstScriptKeyIndex + int(keyCount)
}

// addScriptSource bounds the time that compiling a transaction's scripts takes.
func (b *requestBuilder) addScriptSource(source []byte) error {
	if slices.ContainsFunc(b.scriptSources, func(added []byte) bool { return bytes.Equal(added, source) }) {
		return nil
	}
	if b.scriptSources = append(b.scriptSources, source); len(b.scriptSources) > maxDistinctScriptCount {
		return protocol.NewLimitError("count of distinct scripts", len(b.scriptSources), maxDistinctScriptCount)
	}
	if b.scriptSize += len(source); b.scriptSize > script.MaxSourceSize {
		return protocol.NewLimitError("total size of the scripts", b.scriptSize, script.MaxSourceSize)
	}
	return nil
}

func rejectUnknownScript(*operation) error { return errNoScript }

// RestrictScriptWrites keeps the request's scripts from writing the keys for which isWritable is false.
func (r *Request) RestrictScriptWrites(isWritable func(key []byte) bool) {
	for keyIndex := 0; r.HasScript && !r.IsReadOnly && keyIndex < len(r.Keys); keyIndex++ {
		if !isWritable(r.Keys[keyIndex]) {
			r.readOnlyKeyIndexes = append(r.readOnlyKeyIndexes, uint64(keyIndex))
		}
	}
}

func evaluateScript(e *evaluation, o *operation) error {
	compiled, err := e.compileScript(o.arguments[scriptSourceIndex])
	if err != nil {
		return err
	}
	host, savepoint, start := acquireScriptHost(), e.createSavepoint(o), len(e.reply)
	defer host.releaseHost()
	host.evaluation = *e
	host.runScript(compiled, o.spec, o.arguments, o.keyIndexes)
	if *e = host.evaluation; protocol.IsErrorReply(e.reply[start:]) {
		e.restoreSavepoint(o, savepoint)
	}
	return nil
}

func (e *evaluation) compileScript(source []byte) (*script.Script, error) {
	if known := cmp.Or(findCompilation(e.request.compilations, source), findCompilation(e.compilations, source)); known != nil {
		return known.script, known.err
	}
	cache := e.request.getScriptCache()
	if compiled := cache.GetScript(script.ComputeSHA(source)); compiled != nil {
		return compiled, nil
	}
	if e.isShort {
		e.isIncomplete = true
		return nil, errNoScript
	}
	compiled, err := cache.LoadScript(source)
	if e.compilations = append(e.compilations, compilation{source, compiled, err}); err != nil {
		e.scriptCost.CompileStepCount = max(e.scriptCost.CompileStepCount, script.MaxStepCount) // An upper bound is enough, because origins refuse most of these.
		return nil, err
	}
	e.scriptCost.CompileStepCount += compiled.CompileStepCount
	return compiled, nil
}

// AppendShortScriptReply is AppendReadReply for a read-only script command. It appends nothing, and reports false, if
// compiled takes more than MaxShortScriptStepCount steps.
func (s *Spec) AppendShortScriptReply(reply []byte, protocolVersion int, compiled *script.Script, arguments [][]byte, records []storage.Record, now clock.Interval) ([]byte, bool) {
	host := acquireScriptHost()
	defer host.releaseHost()
	for keyIndex := range records {
		host.localStates, host.localKeyIndexes = append(host.localStates, keyState{Record: records[keyIndex]}), append(host.localKeyIndexes, keyIndex)
	}
	host.evaluation = evaluation{protocol: protocolVersion, now: now, states: host.localStates, reply: reply, isShort: true}
	if host.runScript(compiled, s, arguments, host.localKeyIndexes); host.isIncomplete {
		return reply, false
	}
	return host.reply, true
}

// escapeErrorCode prefixes ERR to the error reply at offset start if clients act on its code, such as MOVED or NOAUTH.
func escapeErrorCode(reply []byte, start int) []byte {
	if !protocol.HasReservedErrorCode(reply[start:]) {
		return reply
	}
	return slices.Insert(reply, start+1, []byte("ERR ")...)
}

func evaluateTime(e *evaluation, _ *operation) error {
	if !e.now.IsBounded() {
		return errClockUnbounded
	}
	e.reply = AppendTimeReply(e.reply, time.Unix(0, e.now.Latest))
	return nil
}

// AppendTimeReply appends the reply of TIME.
func AppendTimeReply(reply []byte, now time.Time) []byte {
	return AppendBulk(AppendBulk(AppendArrayHeader(reply, 2), strconv.FormatInt(now.Unix(), 10)), strconv.Itoa(now.Nanosecond()/int(time.Microsecond)))
}

// HashScripts identifies the user and the scripts of a request, which largely determine its ScriptCost.
func (r *Request) HashScripts() uint64 {
	hash := xxh3.HashString(r.User)
	for index := range r.operations {
		if o := &r.operations[index]; o.spec.Flags&FlagScript != 0 {
			hash = xxh3.HashSeed(o.arguments[scriptSourceIndex], hash)
		}
	}
	return hash
}
