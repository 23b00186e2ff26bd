package sim

import (
	"slices"

	"leasekv/internal/core/lineage"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

type copyID struct {
	nodeID  topology.NodeID
	rangeID topology.RangeID
}

// checkUsableCopies requires that a majority of the voters could rebuild every applied entry from its own disk.
// A voter that has lost its disk or has a corrupt copy counts as usable, since it is one of the failures that the majority tolerates.
func (s *simulation) checkUsableCopies(rangeID topology.RangeID) {
	const maxRangeCount = 16 // Each check loads all ranges.
	if s.rangeCount > maxRangeCount || s.cluster.Version != 1 || s.hasOperatorActed || s.hasLostWrites {
		return
	}
	var appliedIndex uint64
	for _, n := range s.nodes {
		applied := s.loadRangeState(n, rangeID).Applied
		if lineage.GetEpoch(applied.Term) != 0 { // An epoch begins at one node.
			return
		}
		appliedIndex = max(appliedIndex, applied.Index)
	}
	if s.unrepairedCopy.nodeID != 0 && s.unrepairedCopy.rangeID == rangeID {
		n := s.getNode(s.unrepairedCopy.nodeID)
		if !s.hasCorruptKey(n, rangeID) && s.findRebuildableIndex(n, rangeID) >= appliedIndex {
			s.unrepairedCopy = copyID{}
		}
	}
	voters := s.cluster.GetVoters(rangeID)
	usable := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool {
		n := s.getNode(id)
		return !n.hasLostData && !n.disk.isReplacedByScript && s.unrepairedCopy != copyID{id, rangeID} && s.findRebuildableIndex(n, rangeID) < appliedIndex
	})
	if len(usable) < rangelog.GetMajority(len(voters)) {
		s.failf("too-few-copies", "of the voters %v, only %v can rebuild index %d of range %d", voters, usable, appliedIndex, rangeID)
	}
}

func (s *simulation) hasCorruptKey(n *node, rangeID topology.RangeID) bool {
	record, _, err := n.disk.store.Get(rangeID, corruptWrite.Key, nil)
	s.requireNoError(err)
	return record.Exists
}

func (s *simulation) loadRangeState(n *node, rangeID topology.RangeID) storage.RangeState {
	states, err := n.disk.store.LoadRanges()
	s.requireNoError(err)
	return states[rangeID]
}

// findRebuildableIndex returns the last index whose state follows from the node's store and Raft log, or zero.
func (s *simulation) findRebuildableIndex(n *node, rangeID topology.RangeID) uint64 {
	state := s.loadRangeState(n, rangeID)
	last := storage.GetLaterPosition(state.Applied, storage.Position{Term: 1, Index: 1}) // Every range starts empty.
	logs, err := n.disk.log.Clone().LoadRanges()
	s.requireNoError(err)
	if log := logs[rangeID]; log != nil && len(log.Entries) > 0 &&
		(log.Base.Position == last || slices.ContainsFunc(log.Entries, func(next storage.LogEntry) bool { return next.Position == last })) {
		last = log.Entries[len(log.Entries)-1].Position
	}
	if metadata, err := rangelog.DecodeMetadata(state.Metadata); err == nil && last.Index < metadata.ConsistentFrom.Index {
		return 0
	}
	return last.Index
}
