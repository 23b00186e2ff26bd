package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// StoreBarrier lets a reader that bypasses the log, such as a scan, use the store's copy of a range. Its methods
// are safe for concurrent use. The zero value is invalid.
type StoreBarrier struct {
	replica    *replica
	generation uint64
	// index is that of the last write that any node may have shown when the barrier was created (rule R4).
	index     uint64
	lineage   lineage.Lineage
	committed storage.Position
	seals     rangelog.Seals // Those that were visible.

	expiryHorizon rangelog.Seal
	createdAfter  int64 // Unix milliseconds.
}

// CreateStoreBarrier returns an invalid barrier unless this node has a lease on the range. It takes no lock.
func (e *Engine) CreateStoreBarrier(rangeID topology.RangeID) StoreBarrier {
	r := e.replicas[rangeID].Load()
	if r == nil {
		return StoreBarrier{}
	}
	createdAfter := time.Duration(e.readExpiryTime().Earliest).Milliseconds()
	v := r.getLeasedView()
	if v == nil {
		return StoreBarrier{}
	}
	now := e.readVisibilityTime()
	barrier := StoreBarrier{replica: r, generation: v.Generation, index: v.VisibleIndex, lineage: v.Lineage, committed: v.Committed, seals: v.Seals}
	barrier.expiryHorizon, barrier.createdAfter = e.getExpiryHorizon(v), createdAfter
	for _, pending := range v.Entries {
		if pending.Keys.Count > 0 && pending.MayBeVisible(now) {
			barrier.index = max(barrier.index, pending.Index)
		}
	}
	for pending := range v.Intents.IterateForward() {
		if pending.Keys.Count > 0 && pending.MayBeVisible(now) {
			barrier.index = max(barrier.index, pending.Index)
		}
	}
	return barrier
}

// GetState reports whether the node has a lease and still has the barrier's copy of the range, and whether the store
// has every write that preceded the barrier. A store read is complete if isStored holds both before and after it.
func (b StoreBarrier) GetState() (isValid, isStored bool) {
	if b.replica == nil {
		return false, false
	}
	v := b.replica.getLeasedView()
	if v == nil || v.Generation != b.generation {
		return false, false
	}
	hasEntry := len(v.Entries) > 0 && v.StoredIndex < b.index
	return true, !hasEntry && !v.Intents.HasIndexUpTo(b.index)
}

// GetStoredIndex returns an index up to which the store has applied the log completely.
func (b StoreBarrier) GetStoredIndex() uint64 { return b.replica.view.Load().StoredIndex }

// IsDiscarded reports whether a forced recovery has removed position from the range's history.
func (b StoreBarrier) IsDiscarded(position storage.Position) bool {
	return b.lineage.LocatePosition(position, b.committed) == lineage.Conflicting
}

// GetPassedSeal returns a seal that covers the stored records which reads take as expired (rule R10). A seal that is only
// visible does not count, because the store may lack a renewal that precedes it. Nor does a deadline that certainly follows the barrier.
func (b StoreBarrier) GetPassedSeal() rangelog.Seal {
	seals := b.replica.view.Load().StoredSeals
	if len(seals) == 0 {
		return rangelog.Seal{}
	}
	passed := seals[len(seals)-1]
	passed.Until = min(passed.Until, b.expiryHorizon.Until, time.Duration(b.replica.engine.readExpiryTime().Earliest).Milliseconds())
	return passed
}

// getLeasedView returns a view with every intent that precedes the lease, or nil without a lease.
func (r *replica) getLeasedView() *lease.View {
	return lease.LoadLeasedView(&r.view, r.engine.options.Clock, new(clock.Reading))
}
