package replica

import (
	"leasekv/internal/core/lineage"
	"leasekv/internal/core/recovery"
	"leasekv/internal/topology"
)

func (v *voter) stopForConflict(witness topology.NodeID) {
	v.replica.engine.counters.HistoryConflictCount++
	v.replica.raiseFence(v.epoch+1, recovery.Blockage{Cause: recovery.HistoryConflict, Node: witness})
}

// hasConflictingCopy reports whether this node's own copy and the committed part of its Raft log are of two histories.
func (v *voter) hasConflictingCopy() bool {
	r := v.replica
	index := max(min(v.log.HardState.Commit, r.Log.GetLastIndex()), v.log.Base.Index)
	return r.IsLoaded && r.LocatePosition(v.log.GetPosition(index)) == lineage.Conflicting
}
