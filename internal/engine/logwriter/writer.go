// Package logwriter batches the Raft log updates of an engine's ranges, so that one fsync makes all of them durable.
// It does no I/O: the caller writes each batch between StartBatch and FinishBatch.
package logwriter

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// Batch is the content of one write.
type Batch struct {
	Updates []storage.LogUpdate
	// Completions must be called in order, after Updates are durable and FinishBatch has returned.
	Completions []func()
}

// Writer queues updates while at most one batch is being written. The zero value is empty.
type Writer struct {
	queued Batch
	// queuedBytes is the size of the entries of queued, and writingBytes that of the batch being written.
	queuedBytes, writingBytes int64
	finishedBatchCount        uint64
	// writeStartedAt is zero while no batch is being written.
	writeStartedAt    clock.Instant
	lastWriteDuration time.Duration
}

// QueueUpdate adds update to the next batch.
func (w *Writer) QueueUpdate(update *storage.LogUpdate) {
	w.queued.Updates = append(w.queued.Updates, *update)
	for _, logged := range update.Entries {
		w.queuedBytes += int64(len(logged.Data)) + rangelog.EntryOverhead
	}
}

// QueueCompletion adds done to the next batch, so that it follows every update queued so far.
func (w *Writer) QueueCompletion(done func()) {
	w.queued.Completions = append(w.queued.Completions, done)
}

// StartBatch takes everything that is queued. It reports false if that is nothing, or if a batch is being written.
func (w *Writer) StartBatch(now clock.Instant) (_ Batch, isStarted bool) {
	batch := w.queued
	if w.writeStartedAt != 0 || len(batch.Updates)+len(batch.Completions) == 0 {
		return Batch{}, false
	}
	w.queued = Batch{make([]storage.LogUpdate, 0, len(batch.Updates)), make([]func(), 0, len(batch.Completions))}
	w.queuedBytes, w.writingBytes, w.writeStartedAt = 0, w.queuedBytes, now
	return batch, true
}

// FinishBatch records that the started batch is durable.
func (w *Writer) FinishBatch(now clock.Instant) {
	w.lastWriteDuration, w.writeStartedAt, w.writingBytes = w.GetDelay(now), 0, 0
	w.finishedBatchCount++
}

// GetFinishedBatchCount identifies the batch whose completions are running.
func (w *Writer) GetFinishedBatchCount() uint64 { return w.finishedBatchCount }

// GetBacklogBytes returns the size of the entries that are not durable yet.
func (w *Writer) GetBacklogBytes() int64 { return w.queuedBytes + w.writingBytes }

// GetDelay returns the age of the batch being written, or zero if there is none.
func (w *Writer) GetDelay(now clock.Instant) time.Duration {
	if w.writeStartedAt == 0 {
		return 0
	}
	return now.Sub(w.writeStartedAt)
}

// GetLastWriteDuration returns the duration of the last finished batch.
func (w *Writer) GetLastWriteDuration() time.Duration { return w.lastWriteDuration }

// RecordStall subtracts stall, a time in which the process did not run, from both durations.
func (w *Writer) RecordStall(now clock.Instant, stall time.Duration) {
	w.lastWriteDuration = max(w.lastWriteDuration-stall, 0)
	if w.writeStartedAt != 0 {
		w.writeStartedAt = min(w.writeStartedAt.Add(stall), now)
	}
}
