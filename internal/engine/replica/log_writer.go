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
		e.logWriter.logUpdates = append(e.logWriter.logUpdates, *update)
		for _, logged := range update.Entries {
			e.logWriter.queuedLogBytes += int64(len(logged.Data)) + rangelog.EntryOverhead
		}
	}
	if done != nil {
		e.logWriter.logCompletions = append(e.logWriter.logCompletions, done)
	}
	e.requestFlush()
}

// isLogBacklogFull reports whether this node must neither take appends nor propose, which bounds its memory while the disk blocks.
func (e *Engine) isLogBacklogFull() bool {
	return e.logWriter.queuedLogBytes+e.logWriter.writingLogBytes > e.options.MemoryBytes/8
}

func (e *Engine) startLogWrite() {
	updates, completions := e.logWriter.logUpdates, e.logWriter.logCompletions
	if e.logWriter.logWriteStartedAt != 0 || len(updates)+len(completions) == 0 {
		return
	}
	e.logWriter.logUpdates, e.logWriter.logCompletions, e.logWriter.logWriteStartedAt = make([]storage.LogUpdate, 0, len(updates)), make([]func(), 0, len(completions)), e.clock.now
	e.logWriter.queuedLogBytes, e.logWriter.writingLogBytes = 0, e.logWriter.queuedLogBytes
	e.run(LogQueue, func() error {
		if len(updates) == 0 {
			return nil
		}
		if err := e.options.Log.Append(updates); err != nil {
			return fmt.Errorf("append %d updates to the Raft log: %w", len(updates), err)
		}
		return nil
	}, func() {
		e.logWriter.lastLogWriteDuration, e.logWriter.logWriteStartedAt = e.getLogWriteDelay(), 0
		e.requestFlush()
		e.logWriter.logBatchNumber++
		e.logWriter.writingLogBytes = 0
		for _, done := range completions {
			done()
		}
	})
}
