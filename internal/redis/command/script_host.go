package command

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/redis/hashvalue"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/script"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// A command of a script takes these steps, apart from its work and the bytes of its arguments and its reply.
	readStepCount, writeStepCount = 8, 40
	workPerStep                   = 64
	// argumentStepCount is for each argument after the first key, which the command may look up, sort or copy.
	argumentStepCount = 8
	// fieldStepCount is for each field of a hash that a command validates or iterates over, and drawStepCount for each that HRANDFIELD draws without repeats.
	fieldStepCount, drawStepCount = 2, 10
	// maxScriptReadSize is more than a script has steps for. It is checked before the reply is built.
	maxScriptReadSize      = script.MaxStepCount * script.BytesPerStep
	maxShortScriptReadSize = MaxShortScriptStepCount * script.BytesPerStep
	// maxLinearSearchKeyCount is the number of declared keys above which a map finds them.
	maxLinearSearchKeyCount = 8

	// ErrKeyPermission has the same text in Redis.
	ErrKeyPermission Error = "NOPERM No permissions to access a key"
)

// scriptHost runs the commands of one script on the states of its evaluation.
type scriptHost struct {
	evaluation
	isReadOnly bool
	// keys are the declared ones. keyIndexes, and for many keys indexesByKey, has their indexes in states.
	keys         [][]byte
	keyIndexes   []int
	indexesByKey map[string]int

	// The memory of these fields is reused, so that a local read does not allocate.
	current         operation
	records         []storage.Record
	localStates     []keyState
	localKeyIndexes []int
}

var scriptHosts = sync.Pool{New: func() any { return new(scriptHost) }}

func acquireScriptHost() *scriptHost { return scriptHosts.Get().(*scriptHost) }

func (h *scriptHost) releaseHost() {
	clear(h.localStates)
	*h = scriptHost{
		current: operation{keyIndexes: h.current.keyIndexes}, records: h.records, localStates: h.localStates[:0], localKeyIndexes: h.localKeyIndexes[:0],
	}
	scriptHosts.Put(h)
}

// runScript appends the reply of the script command to h.reply. After an error reply the caller discards the states.
func (h *scriptHost) runScript(compiled *script.Script, spec *Spec, arguments [][]byte, keyIndexes []int) {
	end := firstScriptKeyIndex + len(keyIndexes)
	h.keys, h.keyIndexes, h.isReadOnly = arguments[firstScriptKeyIndex:end], keyIndexes, spec.Flags&flagReadOnlyScript != 0 || compiled.IsReadOnly
	if len(h.keys) > maxLinearSearchKeyCount {
		h.indexesByKey = make(map[string]int, len(h.keys))
		for index, key := range h.keys {
			h.indexesByKey[string(key)] = keyIndexes[index]
		}
	}
	reply, protocolVersion := h.reply, h.protocol
	call := script.Call{
		Keys: h.keys, Arguments: arguments[end:], Host: h, Pause: h.pause, IsRESP3: protocolVersion == 3, UsedStepCount: h.scriptCost.RunStepCount,
	}
	if h.isShort {
		call.UsedStepCount += script.MaxStepCount - MaxShortScriptStepCount
	}
	extended, result := compiled.Run(reply, call)
	h.reply, h.protocol = escapeErrorCode(extended, len(reply)), protocolVersion
	h.scriptCost.RunStepCount += result.StepCount
	h.isIncomplete = h.isIncomplete || h.isShort && call.UsedStepCount+result.StepCount >= script.MaxStepCount
}

// ExecuteCommand implements script.Host.
func (h *scriptHost) ExecuteCommand(buffer []byte, arguments [][]byte, isRESP3 bool) (reply []byte, stepCount int) {
	if h.reply, h.protocol = buffer, 2; isRESP3 {
		h.protocol = 3
	}
	previousWork, o := h.work, &h.current
	err := h.parseCommand(o, arguments)
	switch stepCount = writeStepCount; {
	case err != nil:
	case o.spec.read != nil:
		stepCount, err = readStepCount, h.runRead(o)
	default:
		if err = h.runCommand(o); o.expiry.kind == expiryRelative {
			h.scriptExpiryKeyIndexes = append(h.scriptExpiryKeyIndexes, o.keyIndexes[0])
		}
	}
	if err != nil {
		h.reply = AppendError(buffer, err)
	}
	return h.reply, stepCount + (h.work-previousWork)/workPerStep
}

func (h *scriptHost) parseCommand(o *operation, arguments [][]byte) error {
	spec := FindSpec(arguments[0])
	switch {
	case spec == nil:
		return Error("ERR Unknown command called from script")
	case !MatchesArity(spec.Arity, len(arguments)):
		return Error("ERR Wrong number of args calling command from script")
	case spec.Flags&(FlagScript|FlagTransaction) != 0 || spec.read == nil && spec.evaluate == nil || spec.Name == "unwatch":
		return Error("ERR This Valkey command is not allowed from script")
	case spec.Flags&FlagWrite != 0 && h.isReadOnly:
		return Error("ERR Write commands are not allowed from read-only scripts.")
	case spec.Flags&FlagWrite != 0: // The states retain values, and the interpreter reuses their memory.
		arguments = CloneArguments(arguments)
	}
	if err := spec.checkArguments(arguments, true); err != nil {
		return err
	}
	h.work += max(0, len(arguments)-2) * argumentStepCount * workPerStep
	*o = operation{spec: spec, arguments: arguments, keyIndexes: o.keyIndexes[:0]}
	for index, end := spec.GetKeyBounds(arguments); index < end; index += spec.KeyStep {
		keyIndex, isDeclared := h.findKeyIndex(arguments[index])
		if !isDeclared {
			return fmt.Errorf("ERR the script uses the key '%.128s', which is not in KEYS", arguments[index])
		}
		if spec.Flags&FlagWrite != 0 {
			if _, isReadOnly := slices.BinarySearch(h.request.readOnlyKeyIndexes, uint64(keyIndex)); isReadOnly {
				h.hasDeniedWrite = true
				return ErrKeyPermission
			}
		}
		o.keyIndexes = append(o.keyIndexes, keyIndex)
	}
	if spec.parse == nil {
		return nil
	}
	err := spec.parse(o)
	h.work += int(o.validatedFieldCount) * fieldStepCount * workPerStep
	return err
}

// countFieldSteps returns the cost of the fields that a read iterates over or draws, which its reply does not bound.
func (o *operation) countFieldSteps(record *storage.Record) int {
	if record.Encoding != storage.PlainHash {
		return 0
	}
	switch fieldCount := hashvalue.Hash(record.Value).CountFields(); o.spec.Name {
	case "hgetall", "hkeys", "hvals", "hscan":
		return fieldCount * fieldStepCount
	case "hrandfield":
		return min(fieldCount, int(o.distinctFieldCount)) * drawStepCount
	default:
		return 0
	}
}

func (h *scriptHost) findKeyIndex(key []byte) (keyIndex int, isDeclared bool) {
	if h.indexesByKey != nil {
		keyIndex, isDeclared = h.indexesByKey[string(key)]
		return keyIndex, isDeclared
	}
	for index, declared := range h.keys {
		if bytes.Equal(declared, key) {
			return h.keyIndexes[index], true
		}
	}
	return 0, false
}

// runRead refuses a read whose cost alone exceeds the script's limit, instead of running it first.
func (h *scriptHost) runRead(o *operation) error {
	records, size, maxSize := h.records[:0], 0, maxScriptReadSize
	if h.isShort {
		maxSize = maxShortScriptReadSize
	}
	for _, keyIndex := range o.keyIndexes {
		record := &h.states[keyIndex].Record
		if records = append(records, *record); o.spec.checkEncoding(record) == nil { // An error reply has no data.
			size += o.spec.estimateReplySize(o.arguments, record, maxSize)
		}
	}
	defer clear(records)
	if len(records) <= MaxKeyCount {
		h.records = records
	}
	work := o.countFieldSteps(&records[0]) * workPerStep
	if size += work / workPerStep * script.BytesPerStep; size <= maxSize && o.pattern != nil {
		h.work += work // The estimate iterates over the fields, even if the read is then refused.
		work = o.estimateMatchWork(&records[0])
		size += work / workPerStep * script.BytesPerStep
	}
	if size > maxSize {
		h.isIncomplete = h.isShort
		return protocol.NewLimitError("size of the data that the script reads", size, maxSize)
	}
	h.reply, h.work = o.spec.AppendReadReply(h.reply, h.protocol, o.arguments, records, h.now), h.work+work
	return nil
}

// CloneArguments returns a deep copy of arguments.
func CloneArguments(arguments [][]byte) [][]byte {
	copied := make([][]byte, len(arguments))
	for index, argument := range arguments {
		copied[index] = bytes.Clone(argument)
	}
	return copied
}
