package command

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/script/lua"
	"github.com/leasekv/leasekv/internal/storage"
)

// Outcome is the result of a request.
type Outcome struct {
	// Reply is encoded in the request's RESP version.
	Reply []byte
	// Writes holds the final record of each changed key, with Version zero. It aliases the request and the records.
	Writes []storage.Write
	// History is zero unless a pipeline wrote a key several times. The leader must append its empty entries.
	History rangelog.WriteHistory
	// Work is the CPU time that the sizes of the request and of its reply do not bound, in copied bytes.
	Work int
	// HasDeniedWrite is set if a script tried to write a key that RestrictScriptWrites excludes, even if it caught the error.
	HasDeniedWrite bool
	ScriptCost
	rangelog.ExpirationEffects
}

// UnloadedRecord stands for a record that was not loaded because those before it exceed MaxReplySize. A request
// fails if it is given one, so it never takes it for a real record. Nothing touches the memory of its value.
var UnloadedRecord = storage.Record{Exists: true, Value: unloadedValue[:]}

var unloadedValue [MaxReplySize + 1]byte

var errValuesTooLarge = fmt.Errorf("ERR total size of the values of the command's keys exceeds the limit of %d", MaxReplySize)

// GetValueSize returns the total size of the values of records.
func GetValueSize(records []storage.Record) (size int) {
	for index := range records {
		size += len(records[index].Value)
	}
	return size
}

// GetReferencedValueSize is GetValueSize for the records of r.Keys, but counts a value each time that the reply may repeat it.
func (r *Request) GetReferencedValueSize(records []storage.Record) (size int) {
	for index := range r.operations {
		for _, keyIndex := range r.operations[index].keyIndexes {
			size += r.operations[index].spec.getRepeatedSize(r.operations[index].arguments, &records[keyIndex])
		}
	}
	return size
}

// keyState is the record of a key while a request is evaluated.
type keyState struct {
	storage.Record
	isChanged bool
	// expiredAt is the expiration time of the record if its expiry is the only change, and otherwise zero.
	expiredAt int64
	// writeNumber counts the evaluation's writes up to the key's last one, and is zero if no command has written it.
	writeNumber int
}

type evaluation struct {
	entryIndex uint64 // Zero for a read outside the log.
	protocol   int
	now        clock.Interval
	states     []keyState
	reply      []byte
	work       int // See maxWork.
	writeCount int

	request        *Request // Nil for a script that a connection runs on its own records.
	scriptCost     ScriptCost
	hasDeniedWrite bool
	// compilations keeps the evaluation from compiling a source twice. The cache has no invalid script, and evicts valid ones.
	compilations []compilation
	// scriptExpiryKeyIndexes lists the keys for which a script has given a relative expiration time.
	scriptExpiryKeyIndexes []int
	// If isShort is set, a script that exceeds MaxShortScriptStepCount or is not compiled sets isIncomplete, which invalidates reply.
	isShort, isIncomplete bool
	pause                 func() // See script.Call.
}

// Evaluate returns the outcome of the request, given a record for each of GetStoredKeys. It modifies neither.
//
// A record whose expiration time now.Earliest has reached counts as absent, and is deleted. Relative expiration times count
// from now.Latest. A request whose reply or writes would exceed their limit fails and changes nothing.
func (r *Request) Evaluate(records []storage.Record, now clock.Interval) Outcome {
	return r.EvaluateEntry(records, now, 0)
}

// EvaluateEntry is Evaluate for a request that becomes the log entry at entryIndex. WATCH reports entryIndex for
// an absent key, which includes a key that the entry itself deletes as expired.
func (r *Request) EvaluateEntry(records []storage.Record, now clock.Interval, entryIndex uint64) Outcome {
	e := evaluation{entryIndex: entryIndex, now: now}
	outcome := e.evaluateRequest(r, records)
	outcome.Work, outcome.ScriptCost, outcome.HasDeniedWrite = e.work, e.scriptCost, e.hasDeniedWrite
	return outcome
}

// EvaluateShortRead returns the reply of Evaluate for a read, or nil if its scripts take longer than other commands.
func (r *Request) EvaluateShortRead(records []storage.Record, now clock.Interval) []byte {
	e := evaluation{now: now, isShort: true}
	if outcome := e.evaluateRequest(r, records); !e.isIncomplete {
		return outcome.Reply
	}
	return nil
}

// EvaluateLongRead returns the reply of Evaluate for a read. Its scripts sleep between slices of their steps, because the
// kernel lets a busy thread delay the next check for milliseconds.
func (r *Request) EvaluateLongRead(records []storage.Record, now clock.Interval) []byte {
	e := evaluation{now: now, pause: lua.SleepBetweenSlices}
	return e.evaluateRequest(r, records).Reply
}

func (e *evaluation) evaluateRequest(r *Request, records []storage.Record) Outcome {
	e.request, e.protocol, e.states = r, r.protocol, make([]keyState, len(r.Keys))
	if !r.IsBlind {
		if r.call != nil {
			if reply := r.findRecordedReply(&records[len(r.Keys)]); reply != nil {
				return Outcome{Reply: reply}
			}
		}
		if GetValueSize(records[:len(r.Keys)]) > MaxReplySize {
			return Outcome{Reply: AppendError(nil, errValuesTooLarge)}
		}
		for keyIndex := range e.states {
			e.states[keyIndex].Record = records[keyIndex]
			if records[keyIndex].Exists && e.hasExpired(records[keyIndex].ExpiresAt) {
				e.states[keyIndex] = keyState{isChanged: true, expiredAt: records[keyIndex].ExpiresAt}
			}
		}
	}
	// Even a failed request deletes the keys that it found expired, so that no later read returns them.
	expiries, _ := e.collectWrites(r.Keys)
	switch {
	case r.kind == kindExpiry:
		return expiries.replaceReply(AppendInteger(nil, int64(len(expiries.Writes))))
	case e.isAnyModified(r.watches):
		return expiries.replaceReply(AppendNullArray(nil, r.protocol))
	case r.kind == kindTransaction:
		e.reply = AppendArrayHeader(nil, len(r.operations))
	}
	history := newHistoryBuilder(r)
	for index := range r.operations {
		if e.work > maxWork && !r.endsLoggedRead(index) {
			return expiries.replaceReply(AppendError(nil, errTooMuchWork))
		}
		if err := e.execute(&r.operations[index]); err != nil {
			e.reply = AppendError(e.reply, err)
		}
		if len(e.reply) > MaxReplySize {
			return expiries.replaceReply(AppendError(nil, protocol.NewLimitError("reply size", len(e.reply), MaxReplySize)))
		}
		if err := history.addOperation(e, &r.operations[index]); err != nil {
			return expiries.replaceReply(AppendError(nil, err))
		}
	}
	outcome, size := e.collectWrites(r.Keys)
	var replacedSize int
	outcome.History, replacedSize = history.finishHistory(e)
	if size += replacedSize; size > MaxRequestSize {
		return expiries.replaceReply(AppendError(nil, newWrittenSizeError(size)))
	}
	if !r.IsBlind {
		outcome.RenewedExpiration, outcome.OverwrittenExpirations = e.findRenewedExpiration(records), e.listOverwrittenExpirations(r, records)
	}
	outcome.HasRelativeExpiration = e.hasRelativeExpiration(r, records)
	if outcome.Reply = e.reply; r.call != nil {
		r.addRecord(&outcome, size)
	}
	return outcome
}

func newWrittenSizeError(size int) error {
	return protocol.NewLimitError("size of written records", size, MaxRequestSize)
}

func (o Outcome) replaceReply(reply []byte) Outcome {
	o.Reply = reply
	return o
}

func (e *evaluation) execute(o *operation) error {
	if o.once != nil && (o.err == nil || e.request.hasAutomaticIDKey) {
		return e.evaluateOnce(o)
	}
	return e.runCommand(o)
}

func (e *evaluation) runCommand(o *operation) error {
	if o.err != nil {
		return o.err
	}
	if err := e.checkEncodings(o); err != nil {
		return err
	}
	if o.spec.read == nil {
		return o.spec.evaluate(e, o)
	}
	records := make([]storage.Record, len(o.keyIndexes))
	for index, keyIndex := range o.keyIndexes {
		records[index] = e.states[keyIndex].Record
		if !records[index].Exists {
			records[index].Version = max(records[index].Version, e.entryIndex)
		}
	}
	work := o.estimateMatchWork(&records[0])
	e.work, e.scriptCost.MatchStepCount = e.work+work, e.scriptCost.MatchStepCount+work/matchWorkPerStep
	e.reply = o.spec.read(e.reply, e.protocol, o.arguments, records, e.now)
	return nil
}

func (e *evaluation) collectWrites(keys [][]byte) (outcome Outcome, size int) {
	for keyIndex, state := range e.states {
		if state.isChanged {
			outcome.Writes = append(outcome.Writes, storage.Write{Key: keys[keyIndex], Record: state.Record})
			size += len(keys[keyIndex]) + len(state.Value)
		}
	}
	outcome.PassedExpirations = e.listPassedExpirations()
	return outcome, size
}

// createSavepoint returns the states of the operation's keys, for restoreSavepoint.
func (e *evaluation) createSavepoint(o *operation) []keyState {
	savepoint := make([]keyState, len(o.keyIndexes))
	for index, keyIndex := range o.keyIndexes {
		savepoint[index] = e.states[keyIndex]
	}
	return savepoint
}

func (e *evaluation) restoreSavepoint(o *operation, savepoint []keyState) {
	for index, keyIndex := range o.keyIndexes {
		e.states[keyIndex] = savepoint[index]
	}
}

// getRecord returns the record of the operation's first key.
func (e *evaluation) getRecord(o *operation) storage.Record { return e.states[o.keyIndexes[0]].Record }

// setValue is setEncodedValue for a string.
func (e *evaluation) setValue(keyIndex int, value []byte, expiresAt int64) {
	e.setEncodedValue(keyIndex, storage.PlainString, value, expiresAt)
}

// setEncodedValue stores value, or deletes the key if expiresAt has passed.
func (e *evaluation) setEncodedValue(keyIndex int, encoding storage.Encoding, value []byte, expiresAt int64) {
	if e.hasExpired(expiresAt) {
		e.deleteKey(keyIndex)
		return
	}
	e.writeRecord(keyIndex, storage.Record{Value: value, ExpiresAt: expiresAt, Exists: true, Encoding: encoding})
}

func (e *evaluation) deleteKey(keyIndex int) { e.writeRecord(keyIndex, storage.Record{}) }

func (e *evaluation) writeRecord(keyIndex int, record storage.Record) {
	e.writeCount++
	e.states[keyIndex] = keyState{Record: record, isChanged: true, writeNumber: e.writeCount}
}

func evaluateEcho(e *evaluation, o *operation) (err error) {
	e.reply, err = AppendEchoReply(e.reply, o.arguments)
	return err
}

// AppendEchoReply appends the reply of PING or ECHO.
func AppendEchoReply(reply []byte, arguments [][]byte) ([]byte, error) {
	switch len(arguments) {
	case 1:
		return AppendStatus(reply, "PONG"), nil
	case 2:
		return AppendBulk(reply, arguments[1]), nil
	default:
		return reply, NewArityError("ping")
	}
}

func evaluateUnwatch(e *evaluation, _ *operation) error {
	e.reply = append(e.reply, ReplyOK...)
	return nil
}
