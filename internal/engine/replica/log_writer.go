package replica

import (
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// logWriter makes the Raft logs of all ranges durable with one fsync per batch.
type logWriter struct {
	logUpdates     []storage.LogUpdate
	logCompletions []func()
	logBatchNumber uint64
	// queuedLogBytes is the size of the entries of logUpdates, and writingLogBytes that of the batch being written.
	queuedLogBytes, writingLogBytes int64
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
		for _, logged := range update.Entries {
			e.queuedLogBytes += int64(len(logged.Data)) + rangelog.EntryOverhead
		}
	}
	if done != nil {
		e.logCompletions = append(e.logCompletions, done)
	}
	e.requestFlush()
}

// isLogBacklogFull reports whether this node must neither take appends nor propose, which bounds its memory while the disk blocks.
func (e *Engine) isLogBacklogFull() bool {
	return e.queuedLogBytes+e.writingLogBytes > e.options.MemoryBytes/8
}

func (e *Engine) startLogWrite() {
	updates, completions := e.logUpdates, e.logCompletions
	if e.logWriteStartedAt != 0 || len(updates)+len(completions) == 0 {
		return
	}
	e.logUpdates, e.logCompletions, e.logWriteStartedAt = make([]storage.LogUpdate, 0, len(updates)), make([]func(), 0, len(completions)), e.now
	e.queuedLogBytes, e.writingLogBytes = 0, e.queuedLogBytes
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
		e.writingLogBytes = 0
		for _, done := range completions {
			done()
		}
	})
}
