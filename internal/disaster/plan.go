package disaster

import (
	"cmp"
	"slices"

	"leasekv/internal/core/lineage"
	"leasekv/internal/core/recovery"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// indexMargin separates a new epoch from the entries that only unreachable nodes have. A key's version is an index, so a
// WATCH from the old epoch then still sees every later write as a change.
const indexMargin = 1 << 24

// Plan says how one range that cannot recover by itself would be resumed.
type Plan struct {
	Fence
	// Blockage is the most specific cause that a node reports.
	Blockage recovery.Blockage `json:"blockage"`
	// Copies has the report of each node that answered and has or should have the range.
	Copies []Copy `json:"-"`
	// Best is the copy to resume from. Its Resumable is zero if no node that answered has the keys.
	Best Copy `json:"best"`
	// DroppedEntryCount counts the entries that some node has had beyond Best. Each may be an acknowledged write.
	DroppedEntryCount uint64 `json:"dropped_entry_count"`
	// IsLossless is set if no acknowledged write can be missing from Best, unless a disk without proof was restored.
	IsLossless bool `json:"is_lossless"`
	// MissingNodes must answer, or be declared destroyed, before the range can be resumed.
	MissingNodes []topology.NodeID `json:"missing_nodes,omitempty"`
}

// survey is the state of one range at the nodes that answered.
type survey struct {
	cluster    *topology.Cluster
	rangeID    topology.RangeID
	copies     []Copy
	isAnswered map[topology.NodeID]bool
}

func (s *survey) getEpochs() (begun, fenced lineage.Epoch) {
	for _, next := range s.copies {
		begun, fenced = max(begun, next.Epoch), max(fenced, next.MinEpoch)
	}
	return begun, fenced
}

// findNewest returns the copy with the highest known position, and in a tie the one with the most voter sets.
func (s *survey) findNewest() (newest Copy) {
	for _, next := range s.copies {
		if newest.Known.IsBefore(next.Known) || newest.Known == next.Known && len(newest.VoterSets) < len(next.VoterSets) {
			newest = next
		}
	}
	return newest
}

// countVoters counts the voters whose copy isCounted accepts.
func (s *survey) countVoters(voters []topology.NodeID, isCounted func(Copy) bool) (count int) {
	for _, next := range s.copies {
		if slices.Contains(voters, next.Node) && isCounted(next) {
			count++
		}
	}
	return count
}

// listSilentNodes omits the nodes that the configuration has removed, since every node refuses those.
func (s *survey) listSilentNodes(nodes []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return s.isAnswered[id] || s.cluster.GetNode(id) == nil })
}

// findBlockage returns the zero Blockage if the range serves, or may still recover by itself.
func (s *survey) findBlockage() (blockage recovery.Blockage) {
	begun, fenced := s.getEpochs()
	isRunning := func(next Copy) bool { return next.State == recovery.Running && next.Epoch == begun }
	newest, voters := s.findNewest(), s.cluster.GetVoters(s.rangeID)
	if len(newest.VoterSets) > 0 {
		voters = newest.VoterSets[0]
	}
	hasKeys := slices.ContainsFunc(s.copies, func(next Copy) bool {
		return isRunning(next) && !next.Resumable.IsBefore(next.Known) && next.Resumable.Term == newest.Known.Term
	})
	if fenced <= begun && hasKeys && 2*s.countVoters(voters, isRunning) > len(voters) {
		if !s.isServing(begun) && s.countVoters(voters, func(next Copy) bool { return next.IsLogBehind }) == len(voters) {
			return recovery.Blockage{Cause: recovery.DisksLost} // Only a rollback takes a committed entry from every voter's log.
		}
		return blockage
	}
	for _, next := range s.copies {
		// The cause that made the operator stop the voters says more than the stop.
		if cause := next.Blockage.Cause; cause > blockage.Cause && cause != recovery.StoppedByOperator {
			blockage = next.Blockage
		}
	}
	silent := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool { return s.isAnswered[id] })
	switch {
	case blockage.Cause != recovery.NotBlocked:
	case fenced > begun:
		blockage.Cause = recovery.StoppedByOperator
	case 2*(len(voters)-len(silent)-s.countVoters(voters, func(next Copy) bool { return next.State != recovery.Lost })) > len(voters):
		blockage.Cause = recovery.DisksLost // A voter with an empty disk reports no role, or even no copy, unless it is configured.
	case 2*len(silent) >= len(voters):
		blockage = recovery.Blockage{Cause: recovery.VoterMissing, Node: silent[0]}
	}
	return blockage
}

// chooseBest returns the copy with the highest log among those that continue the history that served last. Neither a
// higher epoch nor more entries would identify that history: an earlier recovery, or a rollback, may have missed it.
func (s *survey) chooseBest() Copy {
	var latest Copy
	for _, next := range s.copies {
		if next.Resumable.Index != 0 && cmp.Or(cmp.Compare(next.ChangedAt, latest.ChangedAt), compareLengths(next.Committed, latest.Committed)) > 0 {
			latest = next
		}
	}
	var best []Copy
	for _, next := range s.copies {
		switch {
		case !canPrecede(latest.Committed, next.Resumable) || next.Resumable.Index != 0 && !canPrecede(next.Committed, latest.Committed):
		case len(best) == 0 || best[0].Resumable.IsBefore(next.Resumable):
			best = []Copy{next}
		case best[0].Resumable == next.Resumable:
			best = append(best, next)
		}
	}
	if len(best) == 0 {
		return Copy{}
	}
	best = preferCopies(best, func(next Copy) bool { return !next.IsCutOff })
	best = preferCopies(best, func(next Copy) bool { return slices.Contains(s.cluster.GetVoters(s.rangeID), next.Node) })
	return best[int(s.rangeID)%len(best)] // Equal copies share the ranges.
}

// preferCopies returns the preferred copies, or all if there is none.
func preferCopies(copies []Copy, isPreferred func(Copy) bool) []Copy {
	if !slices.ContainsFunc(copies, isPreferred) {
		return copies
	}
	return slices.DeleteFunc(copies, func(next Copy) bool { return !isPreferred(next) })
}

// canPrecede reports whether one history can have first, and second at or after it.
func canPrecede(first, second storage.Position) bool {
	return first.Term <= second.Term && first.Index <= second.Index
}

func compareLengths(first, second storage.Position) int {
	return cmp.Or(cmp.Compare(lineage.GetEpoch(first.Term), lineage.GetEpoch(second.Term)), cmp.Compare(first.Index, second.Index))
}

// countDroppedEntries returns a lower bound of the entries that best lacks, other than those that its epoch has given up.
func (s *survey) countDroppedEntries(best storage.Position) (count uint64) {
	for _, next := range s.copies {
		switch epoch := lineage.GetEpoch(next.Known.Term); {
		case epoch > lineage.GetEpoch(best.Term):
			count = max(count, 1) // The indexes of two epochs are not comparable.
		case epoch == lineage.GetEpoch(best.Term) && !canPrecede(next.Known, best):
			count = max(count, max(next.Known.Index, best.Index+1)-best.Index)
		}
	}
	return count
}

// listMissingNodes returns the silent nodes that could still serve as the old voters, that the new epoch needs for a
// majority, or that may have the only copy.
func (s *survey) listMissingNodes(best Copy) (missing []topology.NodeID) {
	configured := s.cluster.GetVoters(s.rangeID)
	if silent := s.listSilentNodes(configured); 2*len(silent) >= len(configured) {
		missing = silent
	}
	for _, voters := range slices.Concat(s.findNewest().VoterSets, best.VoterSets) {
		if silent := s.listSilentNodes(voters); 2*len(silent) > len(voters) {
			missing = append(missing, silent...)
		}
	}
	for _, site := range s.cluster.Sites {
		if best.Resumable.Index == 0 {
			missing = append(missing, s.listSilentNodes(s.cluster.GetHolders(site.Name, s.rangeID))...)
		}
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}

func (s *survey) buildPlan(blockage recovery.Blockage) Plan {
	best, newest := s.chooseBest(), s.findNewest()
	begun, fenced := s.getEpochs()
	plan := Plan{Fence: Fence{s.rangeID, max(begun, fenced) + 1}, Blockage: blockage, Copies: s.copies, Best: best, MissingNodes: s.listMissingNodes(best)}
	plan.DroppedEntryCount = s.countDroppedEntries(best.Resumable)
	plan.IsLossless = best.Resumable.Index != 0 && plan.DroppedEntryCount == 0 &&
		blockage.Cause != recovery.HolderAhead && blockage.Cause != recovery.HistoryConflict
	for _, voters := range newest.VoterSets {
		reliableCount := s.countVoters(voters, func(next Copy) bool { return next.State != recovery.Lost })
		plan.IsLossless = plan.IsLossless && 2*reliableCount >= len(voters)
	}
	return plan
}

func (p *Plan) buildResumption() Resumption {
	order := Resumption{Fence: p.Fence, From: p.Best.Resumable, MinIndex: indexMargin}
	for _, next := range p.Copies {
		order.MinIndex, order.ChangedAt = max(order.MinIndex, next.Known.Index+indexMargin), max(order.ChangedAt, next.ChangedAt)
	}
	return order
}
