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
	updates     []storage.LogUpdate
	completions []func()
	batchNumber uint64
	// queuedBytes is the size of the entries of updates, and writingBytes that of the batch being written.
	queuedBytes, writingBytes int64
	// writeStartedAt is zero while no batch is being written.
	writeStartedAt    clock.Instant
	lastWriteDuration time.Duration
}

// queueLogUpdate calls done, if any, once update and all earlier ones are durable. update may be nil.
func (e *Engine) queueLogUpdate(update *storage.LogUpdate, done func()) {
	if update != nil {
		if update.Clear {
			update.Metadata = e.getReplica(update.Range).voterMetadata.encodeVoterMetadata()
		}
		e.logWriter.updates = append(e.logWriter.updates, *update)
		for _, logged := range update.Entries {
			e.logWriter.queuedBytes += int64(len(logged.Data)) + rangelog.EntryOverhead
		}
	}
	if done != nil {
		e.logWriter.completions = append(e.logWriter.completions, done)
	}
	e.requestFlush()
}

// isLogBacklogFull reports whether this node must neither take appends nor propose, which bounds its memory while the disk blocks.
func (e *Engine) isLogBacklogFull() bool {
	return e.logWriter.queuedBytes+e.logWriter.writingBytes > e.options.MemoryBytes/8
}

func (e *Engine) startLogWrite() {
	updates, completions := e.logWriter.updates, e.logWriter.completions
	if e.logWriter.writeStartedAt != 0 || len(updates)+len(completions) == 0 {
		return
	}
	e.logWriter.updates, e.logWriter.completions, e.logWriter.writeStartedAt = make([]storage.LogUpdate, 0, len(updates)), make([]func(), 0, len(completions)), e.clock.now
	e.logWriter.queuedBytes, e.logWriter.writingBytes = 0, e.logWriter.queuedBytes
	e.run(LogQueue, func() error {
		if len(updates) == 0 {
			return nil
		}
		if err := e.options.Log.Append(updates); err != nil {
			return fmt.Errorf("append %d updates to the Raft log: %w", len(updates), err)
		}
		return nil
	}, func() {
		e.logWriter.lastWriteDuration, e.logWriter.writeStartedAt = e.getLogWriteDelay(), 0
		e.requestFlush()
		e.logWriter.batchNumber++
		e.logWriter.writingBytes = 0
		for _, done := range completions {
			done()
		}
	})
}
