package replica

import (
	"fmt"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/storage"
)

// logWriter makes the Raft logs of all ranges durable with one fsync per batch.
type logWriter struct {
	logUpdates     []storage.LogUpdate
	logCompletions []func()
	logBatchNumber uint64
	// logWriteStartedAt is zero while no batch is being written.
	logWriteStartedAt    clock.Instant
	lastLogWriteDuration time.Duration
}

// queueLogUpdate calls done, if any, once update and all earlier ones are durable. update may be nil.
func (e *Engine) queueLogUpdate(update *storage.LogUpdate, done func()) {
	if update != nil {
		if update.Clear {
			update.Metadata = e.getReplica(update.Range).encodeVoterMetadata()
		}
		e.logUpdates = append(e.logUpdates, *update)
	}
	if done != nil {
		e.logCompletions = append(e.logCompletions, done)
	}
	e.requestFlush()
}

func (e *Engine) startLogWrite() {
	updates, completions := e.logUpdates, e.logCompletions
	if e.logWriteStartedAt != 0 || len(updates)+len(completions) == 0 {
		return
	}
	e.logUpdates, e.logCompletions, e.logWriteStartedAt = nil, nil, e.now
	e.run(LogQueue, func() error {
		if len(updates) == 0 {
			return nil
		}
		if err := e.options.Log.Append(updates); err != nil {
			return fmt.Errorf("append %d updates to the Raft log: %w", len(updates), err)
		}
		return nil
	}, func() {
		e.lastLogWriteDuration, e.logWriteStartedAt = e.getLogWriteDelay(), 0
		e.requestFlush()
		e.logBatchNumber++
		for _, done := range completions {
			done()
		}
	})
}
