package replica

import (
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/storage"
)

// An orphaned copy has the keys of a range without valid metadata. It cannot serve or follow the log, because its roster
// and seals are unknown. An epoch can begin from it (rule R8): that has a new roster, and follows every sealed deadline.

// loadOrphanedCopy ignores a copy that an interrupted snapshot has taken beyond applied, since ConsistentFrom is unknown.
func (r *replica) loadOrphanedCopy(applied storage.Position) error {
	cursor, err := r.engine.options.Store.OpenCursor(r.id, applied.Index)
	if err != nil {
		return err
	}
	defer cursor.Close()
	_, hasLaterWrite, err := cursor.Next()
	if err == nil && consensus.ValidatePosition(applied, applied.Term) == nil && !hasLaterWrite && cursor.GetTombstoneFloor() <= applied.Index {
		r.orphanedPosition = applied
	}
	return err
}

// isOrphanedCopyAhead reports whether a snapshot at position and this voter's Raft log lack writes of its orphaned copy.
func (r *replica) isOrphanedCopyAhead(position storage.Position) bool {
	v := r.voter
	return v != nil && position.IsBefore(r.orphanedPosition) && (!v.log.HasPosition(position) || !v.log.HasPosition(r.orphanedPosition))
}

func (r *replica) getOrphanedHistory() forcedrecovery.History {
	return forcedrecovery.History{Committed: r.orphanedPosition, Resumable: r.orphanedPosition, Lineage: lineage.Unrelated}
}
