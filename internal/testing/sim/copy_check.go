package sim

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

type copyID struct {
	nodeID  topology.NodeID
	rangeID topology.RangeID
}

type copyCheckState struct {
	appliedStates map[topology.RangeID]appliedState
	// discardedPositions has the end of a node's log when it discarded a corrupt copy. It is a failed disk only up to there.
	discardedPositions map[copyID]storage.Position
}

// appliedState is the latest position of a range that any node has stored, and the voter set at that position.
type appliedState struct {
	position storage.Position
	voters   []topology.NodeID
	// epochStart is that of the latest epoch. No majority has committed it (rule R8), so it does not replace position.
	epochStart storage.Position
}

// recordAppliedState reports whether update advances the appliedState of its range.
func (s *simulation) recordAppliedState(n *node, update storage.Update) bool {
	const maxRangeCount = 16 // Each check loads all ranges.
	applied := s.appliedStates[update.Range]
	if s.rangeCount > maxRangeCount || !storage.GetLaterPosition(applied.position, applied.epochStart).IsBefore(update.Applied) {
		return false
	}
	metadata, err := rangelog.DecodeMetadata(s.loadRangeState(n, update.Range).Metadata)
	if err != nil {
		return false
	}
	if uint64(metadata.Membership.Origin.Ancestry.GetBallot()) == update.Applied.Term {
		if metadata.Lineage.LocatePosition(applied.position, update.Applied) != lineage.Contained || !slices.Equal(applied.voters, metadata.Membership.Voters) {
			applied.voters = nil // The operator has given up that entry, or its voters.
		}
		applied.epochStart = update.Applied
		s.appliedStates[update.Range] = applied
		return false
	}
	s.appliedStates[update.Range] = appliedState{position: update.Applied, voters: metadata.Membership.Voters}
	return true
}

// recordCorruptDiscard precedes an update that clears the range.
func (s *simulation) recordCorruptDiscard(p *process, rangeID topology.RangeID) {
	if !s.hasCorruptKey(p.node, rangeID) {
		return
	}
	for _, described := range p.engine.ListCopies() {
		if described.Range == rangeID {
			s.discardedPositions[copyID{p.node.id, rangeID}] = described.Known
		}
	}
}

// checkUsableCopies requires that the latest applied entry survives the loss of any minority of the voters with their disks:
// more than a minority could rebuild it from its own disk. A voter whose disk has failed is one of that minority, and so counts.
func (s *simulation) checkUsableCopies(rangeID topology.RangeID) {
	applied := s.appliedStates[rangeID]
	if s.hasLostWrites || applied.voters == nil {
		return
	}
	usable := slices.DeleteFunc(slices.Clone(applied.voters), func(id topology.NodeID) bool {
		n := s.getNode(id)
		return !n.hasLostData && !n.disk.isReplacedByScript && s.discardedPositions[copyID{id, rangeID}].IsBefore(applied.position) &&
			!s.canRebuildPosition(n, rangeID, applied.position)
	})
	requiredCount := rangelog.GetMajority(len(applied.voters))
	if s.cluster.Version != 1 { // A majority of the previous voter set may be half of this one.
		requiredCount = (len(applied.voters) + 1) / 2
	}
	// A sole voter clears its log once its removal is visible, which no store may show yet. Its successor must then have the entry and that removal.
	// A later configuration may have added voters to that successor.
	if len(applied.voters) == 1 && len(usable) == 0 && slices.ContainsFunc(s.cluster.GetVoters(rangeID), func(id topology.NodeID) bool {
		return s.canRebuildPosition(s.getNode(id), rangeID, applied.position) && s.hasLoggedRemoval(s.getNode(id), rangeID, applied)
	}) {
		return
	}
	if len(usable) < requiredCount {
		s.failf("too-few-copies", "of the voters %v, only %v can rebuild %+v of range %d", applied.voters, usable, applied.position, rangeID)
	}
}

// hasLoggedRemoval reports whether the node's Raft log has an entry after applied that replaces the sole voter of applied by that node.
func (s *simulation) hasLoggedRemoval(n *node, rangeID topology.RangeID, applied appliedState) bool {
	logs, err := n.disk.log.Clone().LoadRanges()
	s.requireNoError(err)
	return logs[rangeID] != nil && slices.ContainsFunc(logs[rangeID].Entries, func(stored storage.LogEntry) bool {
		entry, err := rangelog.DecodeEntry(stored.Position, stored.Data)
		return err == nil && applied.position.IsBefore(stored.Position) && entry.Kind == rangelog.VoterEntry &&
			n.id != applied.voters[0] && slices.Equal(entry.Change.Voters, []topology.NodeID{n.id})
	})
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

// canRebuildPosition reports whether the state at position, or at a later one, follows from the node's store and Raft log.
func (s *simulation) canRebuildPosition(n *node, rangeID topology.RangeID, position storage.Position) bool {
	state := s.loadRangeState(n, rangeID)
	stored := storage.GetLaterPosition(state.Applied, storage.Position{Term: 1, Index: 1}) // Every range starts empty.
	if metadata, err := rangelog.DecodeMetadata(state.Metadata); err == nil {
		position = storage.GetLaterPosition(position, metadata.ConsistentFrom)
	}
	return !stored.IsBefore(position) || n.disk.log.HasPosition(rangeID, stored) && n.disk.log.HasPosition(rangeID, position)
}
