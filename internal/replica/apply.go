package replica

import (
	"fmt"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/storage"
)

const (
	// maxUpdateBatchBytes is the size at which updates go to the store without waiting for the tick.
	maxUpdateBatchBytes = 1 << 20
	// urgentCheckpointInterval applies while a voter waits for a checkpoint.
	urgentCheckpointInterval = 250 * time.Millisecond
)

// stateWriter batches the updates of all ranges for the store. The protocol never waits for it: readers find
// visible entries in memory until they are stored.
type stateWriter struct {
	updates       []storage.Update
	storedMarks   []indexMark
	batchBytes    int64
	unstoredBytes int64 // Of entries that are visible and not stored.

	checkpointReplicas           []*replica
	bytesSinceCheckpoint         int64
	lastCheckpointAt, lastSyncAt clock.Instant
	isSyncing, isSyncUrgent      bool
}

// indexMark remembers a log index for the time when storage work completes.
type indexMark struct {
	replica           *replica
	generation, index uint64
}

// storeEntry extends the visible prefix by next, and queues its writes.
func (r *replica) storeEntry(next *entry) {
	e := r.engine
	isNewTerm := next.Term != r.visible.Term
	r.visible = next.Position
	update := storage.Update{Range: r.id, Writes: next.writes, Applied: next.Position}
	if next.change != nil || isNewTerm {
		update.Metadata = r.encodeMetadata()
	}
	e.queueUpdate(update)
	e.storedMarks = append(e.storedMarks, indexMark{r, r.generation, next.Index})
	e.batchBytes += next.getMemorySize()
	e.unstoredBytes += next.getMemorySize()
	e.counters.AppliedEntryCount++
	if next.kind == digestEntry {
		r.computeDigest()
	} else if e.batchBytes > maxUpdateBatchBytes {
		e.submitUpdates()
	}
}

func (e *Engine) queueUpdate(update storage.Update) { e.updates = append(e.updates, update) }

func (e *Engine) submitUpdates() {
	if len(e.updates) > 0 {
		e.runAfterUpdates(nil, func() {})
	}
}

// runAfterUpdates stores the queued updates, and then runs work, if any, before any later update.
func (e *Engine) runAfterUpdates(work func() error, done func()) {
	updates, marks, batchBytes := e.updates, e.storedMarks, e.batchBytes
	e.updates, e.storedMarks, e.batchBytes = make([]storage.Update, 0, len(updates)), make([]indexMark, 0, len(marks)), 0
	e.run(StateQueue, func() error {
		if len(updates) > 0 {
			if err := e.options.Store.Apply(updates); err != nil {
				return fmt.Errorf("apply %d updates to the store: %w", len(updates), err)
			}
		}
		if work == nil {
			return nil
		}
		return work()
	}, func() {
		e.unstoredBytes -= batchBytes
		e.bytesSinceCheckpoint += batchBytes
		for _, mark := range marks {
			if r := mark.replica; r.generation == mark.generation {
				r.storedIndex = mark.index
				r.requestCheckpoint()
				r.markChanged()
			}
		}
		for _, mark := range marks {
			if r := mark.replica; r.voter == nil {
				r.compactLog(r.storedIndex)
			}
		}
		done()
	})
}

// compactLog drops the committed entries up to index, which is at most storedIndex.
func (r *replica) compactLog(index uint64) {
	if index > r.log.base.Index {
		r.baseMembership = r.getMembership(index)
		r.log.dropPrefix(index)
		r.markChanged()
	}
}

// requestCheckpoint includes a voter's range in the next sync. Other holders never sync: they can fetch again.
func (r *replica) requestCheckpoint() {
	if r.voter != nil && !r.isCheckpointRequired {
		r.isCheckpointRequired = true
		r.engine.checkpointReplicas = append(r.engine.checkpointReplicas, r)
	}
}

// hasDurableIndex reports whether the store has the range durably up to index, and otherwise hastens a sync.
func (r *replica) hasDurableIndex(index uint64) bool {
	if r.durableIndex < index && r.storedIndex >= index {
		r.requestCheckpoint()
		r.engine.isSyncUrgent = true
	}
	return r.durableIndex >= index
}

// reviewCheckpoint syncs the store, and compacts the logs up to the previous checkpoint, so that a replica that
// is less than one interval behind needs no snapshot.
func (e *Engine) reviewCheckpoint() {
	isRegular := e.now.Sub(e.lastCheckpointAt) > e.options.CheckpointInterval || e.bytesSinceCheckpoint > e.options.MemoryBytes/16
	isUrgent := e.isSyncUrgent && e.now.Sub(e.lastSyncAt) > urgentCheckpointInterval
	if e.isSyncing || len(e.checkpointReplicas) == 0 || !isRegular && !isUrgent {
		return
	}
	marks := make([]indexMark, len(e.checkpointReplicas))
	for index, r := range e.checkpointReplicas {
		marks[index], r.isCheckpointRequired = indexMark{r, r.generation, r.storedIndex}, false
	}
	e.checkpointReplicas, e.isSyncing, e.isSyncUrgent, e.lastSyncAt = nil, true, false, e.now
	if isRegular {
		e.lastCheckpointAt, e.bytesSinceCheckpoint = e.now, 0
	}
	e.run(SyncQueue, e.options.Store.Sync, func() {
		e.isSyncing = false
		for _, mark := range marks {
			r := mark.replica
			if r.generation != mark.generation || r.voter == nil {
				continue
			}
			r.durableIndex = mark.index
			if isRegular {
				index := min(r.compactableIndex, r.durableIndex)
				r.compactLog(index)
				r.compactableIndex = r.durableIndex
				if r.voter.compactLog(index) && index == r.durableIndex {
					continue
				}
			}
			r.requestCheckpoint()
		}
	})
}
