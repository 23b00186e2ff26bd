package replica

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/storage"
)

// queueLogUpdate calls done, if any, once update and all earlier ones are durable. update may be nil.
func (e *Engine) queueLogUpdate(update *storage.LogUpdate, done func()) {
	if update != nil {
		if update.Clear {
			update.Metadata = e.getReplica(update.Range).voterMetadata.encodeVoterMetadata()
		}
		e.logWriter.QueueUpdate(update)
		e.recordLogBacklog()
	}
	if done != nil {
		e.logWriter.QueueCompletion(done)
	}
	e.requestFlush()
}

// isLogBacklogFull reports whether this node must neither take appends nor propose, which bounds its memory while the disk blocks.
func (e *Engine) isLogBacklogFull() bool {
	return e.logWriter.GetBacklogBytes() > e.options.MemoryBytes/8
}

func (e *Engine) startLogWrite() {
	batch, isStarted := e.logWriter.StartBatch(e.clock.now)
	if !isStarted {
		return
	}
	e.run(LogQueue, func() error {
		if len(batch.Updates) == 0 {
			return nil
		}
		if err := e.options.Log.Append(batch.Updates); err != nil {
			return fmt.Errorf("append %d updates to the Raft log: %w", len(batch.Updates), err)
		}
		return nil
	}, func() {
		e.logWriter.FinishBatch(e.clock.now)
		e.recordLogBacklog()
		e.requestFlush()
		for _, done := range batch.Completions {
			done()
		}
	})
}
