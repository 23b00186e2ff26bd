package command

import (
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

// historyBuilder records the values that a later command of a pipeline replaces. Nil records nothing.
type historyBuilder struct {
	history rangelog.WriteHistory
	// lastWrites is indexed like Request.Keys.
	lastWrites   []lastWrite
	replacedSize int
}

// lastWrite is zero until a command has written the key.
type lastWrite struct {
	keyState
	step int
}

// newHistoryBuilder returns nil unless the request is a pipeline. Bulk mode gives up the replaced values, as it does without a Call.
func newHistoryBuilder(r *Request) *historyBuilder {
	if r.call == nil || !r.call.IsPipeline || r.Priority == LowPriority {
		return nil
	}
	return &historyBuilder{lastWrites: make([]lastWrite, len(r.Keys))}
}

// addOperation follows the execution of o. The writes of one command stay in one step, because they are atomic.
func (b *historyBuilder) addOperation(e *evaluation, o *operation) error {
	if b == nil {
		return nil
	}
	keyIndexes := o.keyIndexes
	if o.once != nil {
		keyIndexes = append([]int{o.once.keyIndex}, keyIndexes...)
	}
	isWritten := func(keyIndex int) bool { return e.states[keyIndex].writeNumber != b.lastWrites[keyIndex].writeNumber }
	for _, keyIndex := range keyIndexes {
		if last := &b.lastWrites[keyIndex]; isWritten(keyIndex) && last.writeNumber != 0 && last.step == b.history.ReservedCount {
			b.history.ReservedCount++
		}
	}
	for _, keyIndex := range keyIndexes {
		if !isWritten(keyIndex) {
			continue
		}
		if last, key := &b.lastWrites[keyIndex], e.request.Keys[keyIndex]; last.writeNumber != 0 {
			b.history.Replaced = append(b.history.Replaced, rangelog.ReplacedWrite{Write: storage.Write{Key: key, Record: last.Record}, Step: last.step})
			b.replacedSize += len(key) + len(last.Value)
		}
		b.lastWrites[keyIndex] = lastWrite{e.states[keyIndex], b.history.ReservedCount}
	}
	switch {
	case b.history.ReservedCount > rangelog.MaxReservedCount:
		return protocol.NewLimitError("count of repeated writes in a pipeline", b.history.ReservedCount, rangelog.MaxReservedCount)
	case b.replacedSize > MaxRequestSize:
		return newWrittenSizeError(b.replacedSize)
	default:
		return nil
	}
}

// finishHistory returns the history of the writes of collectWrites and of the deduplication record, and the size of its keys and values.
func (b *historyBuilder) finishHistory(e *evaluation) (_ rangelog.WriteHistory, size int) {
	if b == nil || b.history.ReservedCount == 0 {
		return rangelog.WriteHistory{}, 0
	}
	for keyIndex := range e.states {
		if e.states[keyIndex].isChanged { // An expiry is in step 0.
			b.history.FinalSteps = append(b.history.FinalSteps, b.lastWrites[keyIndex].step)
		}
	}
	b.history.FinalSteps = append(b.history.FinalSteps, b.history.ReservedCount)
	return b.history, b.replacedSize
}
