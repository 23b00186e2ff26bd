package replica

import (
	"errors"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// DiscardOutdatedCopies fetches those of the ranges again that have unstored writes. A paused store cannot reach the
// deletes that would end its shortage, because they follow writes for which it has no capacity. The caller has verified that
// another voter serves each range.
func (e *Engine) DiscardOutdatedCopies(rangeIDs []topology.RangeID) (discardedCount int) {
	e.readClock()
	e.submitUpdates()
	for _, rangeID := range rangeIDs {
		if r := e.findReplica(rangeID); r != nil && r.canDiscardCopy() {
			r.discardState()
			r.discardUpdate.Store(new(r.buildClearUpdate()))
			r.discardedBatchNumber.Store(e.stateWriter.batchNumber)
			r.followSource()
			discardedCount++
		}
	}
	e.stateWriter.lastDiscardedBatchNumber.Store(e.stateWriter.batchNumber)
	e.submitUpdates()
	e.publishChanges()
	return discardedCount
}

// canDiscardCopy requires of a voter that a majority has committed an entry without it, as beginInstall does.
func (r *replica) canDiscardCopy() bool {
	if !r.state.IsLoaded {
		return r.follower.install != nil || r.engine.options.Store.CountKeys(r.id) > 0
	}
	isSent := slices.ContainsFunc(r.engine.openTransfers, func(t *snapshotTransfer) bool { return t.replica == r && t.position.Index != 0 })
	return !isSent && r.state.IsCopyInEpoch() && r.state.ReleasedIndex > r.state.StoredIndex && (r.voter == nil || r.state.ReleasedIndex > r.voter.log.GetLastIndex())
}

// isBatchDiscarded reports whether DiscardOutdatedCopies has queued a Clear of the range after that batch. It is safe for concurrent use.
func (e *Engine) isBatchDiscarded(rangeID topology.RangeID, batchNumber uint64) bool {
	r := e.replicas[rangeID].Load()
	return r != nil && r.discardedBatchNumber.Load() >= batchNumber
}

// applyBatch runs on StateQueue. It clears the discarded ranges first, and omits their updates.
func (e *Engine) applyBatch(updates []storage.Update, batchNumber uint64) error {
	store := e.options.Store
	for {
		if e.stateWriter.lastDiscardedBatchNumber.Load() >= batchNumber {
			var clears []storage.Update
			for rangeID := range topology.RangeID(len(e.replicas)) {
				if e.isBatchDiscarded(rangeID, batchNumber) && store.CountKeys(rangeID) > 0 {
					clears = append(clears, *e.replicas[rangeID].Load().discardUpdate.Load())
				}
			}
			if len(clears) > 0 {
				if err := store.Apply(clears); err != nil {
					return err
				}
			}
			updates = slices.DeleteFunc(updates, func(update storage.Update) bool { return e.isBatchDiscarded(update.Range, batchNumber) })
		}
		if len(updates) == 0 {
			return nil
		}
		if err := store.Apply(updates); !errors.Is(err, storage.ErrInterrupted) {
			return err
		}
	}
}
