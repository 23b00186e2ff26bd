package lease

import (
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// View is an immutable state of a range, which readers use without a lock.
type View struct {
	Lease         *Group
	Intents       rangelog.IntentList
	Entries       []*rangelog.Entry // The committed entries after storedIndex.
	StoredIndex   uint64
	VisibleIndex  uint64
	ReleasedIndex uint64
	Postponement
	Seals       rangelog.Seals // Up to VisibleIndex.
	StoredSeals rangelog.Seals // Up to StoredIndex.
	Generation  uint64         // Zero while there is no readable copy.
	// Lineage is that of the history that ends at Committed.
	Lineage   lineage.Lineage
	Committed storage.Position
}

// BuildView returns the view of a loaded copy.
func BuildView(c *rangelog.ReplicaState, group *Group, promised Postponement, generation uint64) *View {
	return &View{
		Lease: group, Intents: c.Intents, Entries: c.Log.GetEntriesAfter(c.StoredIndex), Postponement: promised,
		StoredIndex: c.StoredIndex, VisibleIndex: c.Visible.Index, ReleasedIndex: c.ReleasedIndex, Generation: generation,
		Seals: c.GetMembership(c.Visible.Index).Seals, StoredSeals: c.GetMembership(c.StoredIndex).Seals, Lineage: c.Lineage, Committed: c.Log.GetLast(),
	}
}

// LoadLeasedView reads the clocks into now, checks the lease, and only then takes the view (rule R4). It returns nil
// without a lease. It is safe for concurrent use, and neither locks nor allocates.
func LoadLeasedView(published *atomic.Pointer[View], source clock.Source, now *clock.Reading) *View {
	v := published.Load()
	group := v.Lease
	if *now = source.ReadFast(); !group.IsValid(now.Elapsed) {
		return nil
	}
	// The view is loaded again, because only a view that is newer than the grant has all of its intents.
	if v = published.Load(); v.Lease != group {
		return nil
	}
	return v
}

// GetVisibleIndex extends the visible prefix by the reader's own clock, so reads do not depend on a timer.
func (v *View) GetVisibleIndex(now clock.Interval) uint64 {
	index := v.VisibleIndex
	for _, next := range v.Entries[index-v.StoredIndex:] {
		if !next.Stamp.IsPast(now) || !v.IsShowable(next) || next.Index > v.ReleasedIndex || !next.IsPast(now) {
			break
		}
		index++
	}
	return index
}

// FindBlocker returns the latest entry or intent after visibleIndex that writes one of the keys and that another
// node might show by now (rule R4). The position is zero if there is none. A postponed entry with a relative expiration time
// counts too: a read that skipped it would prove that the key lives shorter than its TTL.
func (v *View) FindBlocker(hashes []rangelog.KeyHash, visibleIndex uint64, now clock.Interval) storage.Position {
	mayBlock := rangelog.WriteFilter{Hashes: hashes, Now: now}
	for pending := range v.Intents.SearchBackward(mayBlock) {
		if pending.MayBeVisible(now) && pending.Keys.HasAnyHash(hashes) &&
			(pending.HasRelativeExpiration || !v.IsPostponed(pending.Index, pending.Schedule, now)) {
			return pending.Position
		}
	}
	for pending := range rangelog.SearchEntriesBackward(v.Entries[visibleIndex-v.StoredIndex:], mayBlock) {
		if pending.MayBeVisible(now) && pending.Keys.HasAnyHash(hashes) && (pending.HasRelativeExpiration || !v.IsPostponed(pending.Index, pending.Schedule, now)) {
			return pending.Position
		}
	}
	return storage.Position{}
}
