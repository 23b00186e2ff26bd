package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// maxUpdateBatchBytes is the size at which updates go to the store without waiting for the tick.
	maxUpdateBatchBytes = 1 << 20
	// maxSpareBatchCount covers the batches that are in progress at once while the store keeps up.
	maxSpareBatchCount = 4
	// urgentCheckpointInterval applies while a voter waits for a checkpoint.
	urgentCheckpointInterval = 250 * time.Millisecond
)

// stateWriter batches the updates of all ranges for the store. The protocol never waits for it: readers find
// visible entries in memory until they are stored.
type stateWriter struct {
	updateBatch
	spareBatches     []updateBatch // Empty.
	unstoredBytes    int64         // Of entries that are visible and not stored.
	uncopiedLogBytes int64         // The sum over the replicas.
	batchNumber      uint64        // Of the last submitted batch.
	// lastDiscardedBatchNumber is at least the discardedBatchNumber of each replica whose updates may be omitted.
	lastDiscardedBatchNumber atomic.Uint64

	checkpointReplicas           []*replica
	bytesSinceCheckpoint         int64
	lastCheckpointAt, lastSyncAt clock.Instant
	isSyncing, isSyncUrgent      bool
}

// updateBatch is the input of one task of StateQueue, which owns its arrays until it is done.
type updateBatch struct {
	updates     []storage.Update
	storedMarks []indexMark
	changes     []changelog.Record
	batchBytes  int64
}

// takeBatch returns the queued updates, and starts the next batch.
func (w *stateWriter) takeBatch() (taken updateBatch) {
	taken, w.updateBatch = w.updateBatch, updateBatch{}
	if count := len(w.spareBatches); count > 0 {
		w.updateBatch, w.spareBatches[count-1], w.spareBatches = w.spareBatches[count-1], updateBatch{}, w.spareBatches[:count-1]
	}
	w.batchNumber++
	return taken
}

// recycleBatch keeps the arrays of a stored batch, and nothing that they refer to.
func (w *stateWriter) recycleBatch(stored updateBatch) {
	if len(w.spareBatches) < maxSpareBatchCount {
		clear(stored.updates)
		clear(stored.changes)
		w.spareBatches = append(w.spareBatches, updateBatch{updates: stored.updates[:0], storedMarks: stored.storedMarks[:0], changes: stored.changes[:0]})
	}
}

// addStoredMark keeps one mark for consecutive entries of a range.
func (b *updateBatch) addStoredMark(mark indexMark) {
	if count := len(b.storedMarks); count > 0 && b.storedMarks[count-1].replica == mark.replica && b.storedMarks[count-1].generation == mark.generation {
		b.storedMarks = b.storedMarks[:count-1]
	}
	b.storedMarks = append(b.storedMarks, mark)
}

// indexMark remembers a log index for the time when storage work completes.
type indexMark struct {
	replica           *replica
	generation, index uint64
}

// storeEntry queues the writes of next, which has followed previous into the visible prefix.
func (r *replica) storeEntry(next *rangelog.Entry, previous storage.Position) {
	e := r.engine
	update := storage.Update{Range: r.id, Writes: next.Writes, Applied: next.Position}
	raisesBound := next.ReplacesExpiredRecord() && next.Membership != r.state.GetMembership(previous.Index)
	if next.Change != nil || next.Kind == rangelog.SealEntry || next.Term != previous.Term || raisesBound {
		update.Metadata = r.encodeMetadata()
	}
	if r.voter != nil {
		e.recordExpirationsOfEntry(next)
	}
	if next.Kind == rangelog.DictionaryEntry {
		r.cacheDictionaries(next)
	}
	e.queueUpdate(update)
	r.queueChange(next, previous)
	e.stateWriter.addStoredMark(indexMark{r, r.generation, next.Index})
	e.stateWriter.batchBytes += next.GetMemorySize()
	e.stateWriter.unstoredBytes += next.GetMemorySize()
	e.counters.AppliedEntryCount++
	if next.Kind == rangelog.DigestEntry {
		r.computeDigest()
	} else if e.stateWriter.batchBytes > maxUpdateBatchBytes {
		e.submitUpdates()
	}
}

func (e *Engine) queueUpdate(update storage.Update) {
	e.stateWriter.updates = append(e.stateWriter.updates, update)
}

func (e *Engine) submitUpdates() {
	if len(e.stateWriter.updates) > 0 {
		e.runAfterUpdates(nil, func() {})
	}
}

// runAfterUpdates stores the queued updates, and then runs work, if any, before any later update.
func (e *Engine) runAfterUpdates(work func() error, done func()) {
	batch := e.stateWriter.takeBatch()
	updates, marks, batchBytes, batchNumber := batch.updates, batch.storedMarks, batch.batchBytes, e.stateWriter.batchNumber
	e.options.DiskLedger.AddUnstoredBytes(batchBytes)
	e.run(StateQueue, func() error {
		e.options.Changes.Append(e.GetKeyspace(), batch.changes, e.ReadWallTime) // First, so that a killed process leaves no gap.
		e.archiveDictionaries(updates)
		if err := e.applyBatch(updates, batchNumber); err != nil {
			return fmt.Errorf("apply %d updates to the store: %w", len(updates), err)
		}
		if work == nil {
			return nil
		}
		return work()
	}, func() {
		e.stateWriter.unstoredBytes -= batchBytes
		e.options.DiskLedger.AddUnstoredBytes(-batchBytes)
		e.stateWriter.bytesSinceCheckpoint += batchBytes
		for _, mark := range marks {
			if r := mark.replica; r.generation == mark.generation {
				r.state.StoredIndex = mark.index
				r.requestCheckpoint()
				r.checkStoreReachesLog()
				r.markChanged()
			}
		}
		for _, mark := range marks {
			if r := mark.replica; r.voter == nil {
				r.compactLog(r.state.StoredIndex)
			} else if mark.index == r.state.StoredIndex {
				r.voter.packLogs()
			}
		}
		e.stateWriter.recycleBatch(batch)
		done()
	})
}

// compactLog drops the committed entries up to index, which is at most storedIndex.
func (r *replica) compactLog(index uint64) {
	if index > r.state.Log.Base.Index {
		r.state.BaseMembership = r.state.GetMembership(index)
		r.state.Log.DropPrefix(index)
		r.markChanged()
	}
}

// packLogs packs the stored entries that neither Raft nor the evaluation of a queued proposal will read.
func (v *voter) packLogs() {
	state := &v.replica.state
	state.Log.PackPrefix(state.StoredIndex)
	index := min(state.StoredIndex, v.appliedIndex, v.log.GetLastIndex())
	if v.leader != nil {
		v.pruneWriteIndex()
		index = min(index, v.leader.writeIndex.GetBaseIndex())
	}
	v.log.PackPrefix(index)
}

// requestCheckpoint includes a voter's range in the next sync. Other holders never sync: they can fetch again.
func (r *replica) requestCheckpoint() {
	if r.voter != nil && !r.isCheckpointRequired {
		r.isCheckpointRequired = true
		r.engine.stateWriter.checkpointReplicas = append(r.engine.stateWriter.checkpointReplicas, r)
	}
}

// hasDurableIndex reports whether the store has the range durably up to index, and otherwise hastens a sync.
func (r *replica) hasDurableIndex(index uint64) bool {
	if r.state.DurableIndex < index && r.state.StoredIndex >= index {
		r.requestCheckpoint()
		r.engine.stateWriter.isSyncUrgent = true
	}
	return r.state.DurableIndex >= index
}

// checkStoreReachesLog clears isStoreBehindLog, or hastens the sync that will.
func (r *replica) checkStoreReachesLog() {
	if r.isStoreBehindLog && (r.voter == nil || r.hasDurableIndex(r.voter.log.Base.Index)) {
		r.isStoreBehindLog = false
	}
}

// startCheckpointIfDue syncs the store, and compacts the logs up to the previous checkpoint, so that a replica that
// is less than one interval behind needs no snapshot.
func (e *Engine) startCheckpointIfDue() {
	isRegular := e.clock.now.Sub(e.stateWriter.lastCheckpointAt) > e.getCheckpointInterval() || e.stateWriter.bytesSinceCheckpoint > e.getCheckpointBytes()
	isUrgent := e.stateWriter.isSyncUrgent && e.clock.now.Sub(e.stateWriter.lastSyncAt) > urgentCheckpointInterval
	if e.stateWriter.isSyncing || len(e.stateWriter.checkpointReplicas) == 0 || !isRegular && !isUrgent {
		return
	}
	marks := make([]indexMark, len(e.stateWriter.checkpointReplicas))
	for index, r := range e.stateWriter.checkpointReplicas {
		marks[index], r.isCheckpointRequired = indexMark{r, r.generation, r.state.StoredIndex}, false
	}
	e.stateWriter.checkpointReplicas, e.stateWriter.isSyncing, e.stateWriter.isSyncUrgent, e.stateWriter.lastSyncAt = nil, true, false, e.clock.now
	if isRegular {
		e.stateWriter.lastCheckpointAt, e.stateWriter.bytesSinceCheckpoint = e.clock.now, 0
	}
	e.run(SyncQueue, e.options.Store.Sync, func() {
		e.stateWriter.isSyncing = false
		for _, mark := range marks {
			r := mark.replica
			if r.generation != mark.generation || r.voter == nil {
				continue
			}
			r.state.DurableIndex = mark.index
			r.checkStoreReachesLog()
			if isRegular {
				index := min(r.compactableIndex, r.state.DurableIndex)
				r.compactLog(index)
				r.compactableIndex = r.state.DurableIndex
				if r.voter.compactLog(index) && index == r.state.DurableIndex {
					continue
				}
			}
			r.requestCheckpoint()
		}
	})
}

func (r *replica) encodeMetadata() []byte { return r.buildMetadata().Encode() }

func (r *replica) buildMetadata() rangelog.Metadata {
	return rangelog.Metadata{Membership: r.state.GetMembership(r.state.Visible.Index), ConsistentFrom: r.state.ConsistentFrom, Lineage: r.state.Lineage.GetPrefix(r.state.Visible)}
}
