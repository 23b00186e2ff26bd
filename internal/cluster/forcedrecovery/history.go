package forcedrecovery

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/storage"
)

// Branch is a committed history that no copy extends. A range has several only after a loss of writes or a recovery.
type Branch struct {
	History
	// Nodes have a prefix of this branch, and of no other.
	Nodes []topology.NodeID `json:"nodes"`
}

func (h History) getEpoch() lineage.Epoch { return lineage.GetEpoch(h.Committed.Term) }

// hasPrefix reports whether h, with its uncommitted entries, has all committed entries of prefix.
func (h History) hasPrefix(prefix History) bool {
	return h.ContainsPosition(prefix.Committed) && !h.Ancestry.DivergesFrom(prefix.Ancestry)
}

func (h History) hasCommittedPrefix(prefix History) bool {
	return h.hasPrefix(prefix) && !h.Committed.IsBefore(prefix.Committed)
}

// findLastEntry returns the position of the last entry up to position. The start of an epoch is no entry.
func (h History) findLastEntry(position storage.Position) storage.Position {
	for slices.Contains(h.Ancestry, lineage.Ballot(position.Term)) {
		position = h.Lineage.GetEndBefore(position.Term)
	}
	return position
}

func (h History) hasEntryInEpoch() bool { return h.findLastEntry(h.Resumable) == h.Resumable }

// isSupersededBy reports whether the recovery that began the epoch of later has certainly given up h. Of two divergent
// epochs that have both served, the one with the higher number may be the earlier.
func (h History) isSupersededBy(later History) bool {
	return h.getEpoch() < later.getEpoch() && (!h.Ancestry.DivergesFrom(later.Ancestry) || !h.hasEntryInEpoch())
}

func (s *survey) listBranches() (branches []Branch) {
	for _, next := range s.copies {
		if !slices.ContainsFunc(branches, func(branch Branch) bool {
			return branch.hasCommittedPrefix(next.History) && (branch.Committed != next.Committed || !branch.Resumable.IsBefore(next.Resumable))
		}) {
			branches = slices.DeleteFunc(branches, func(branch Branch) bool { return next.hasCommittedPrefix(branch.History) })
			branches = append(branches, Branch{History: next.History})
		}
	}
	for _, next := range s.copies {
		hasCopy := func(branch Branch) bool { return branch.hasCommittedPrefix(next.History) }
		if index := slices.IndexFunc(branches, hasCopy); index >= 0 && !slices.ContainsFunc(branches[index+1:], hasCopy) {
			branches[index].Nodes = append(branches[index].Nodes, next.Node)
		}
	}
	return branches
}

// chooseBranch returns the one branch to resume, or else those among which the operator must choose.
func (s *survey) chooseBranch() []Branch {
	voters, branches := s.cluster.GetVoters(s.rangeID), s.listBranches()
	for _, id := range s.kept {
		branches = preferElements(branches, func(branch Branch) bool { return slices.Contains(branch.Nodes, id) })
	}
	hasMajority := func(branch Branch) bool {
		return branch.hasEntryInEpoch() && 2*countCommonNodes(branch.Nodes, voters) > len(voters)
	}
	if index := slices.IndexFunc(branches, hasMajority); index >= 0 {
		// Restored voters have a history without having served it since. The other one is then at more nodes, or a voter has its epoch.
		majority := branches[index]
		if !slices.ContainsFunc(branches, func(other Branch) bool {
			return len(other.Nodes) > len(majority.Nodes) || majority.isSupersededBy(other.History) && countCommonNodes(other.Nodes, voters) > 0
		}) {
			return []Branch{majority}
		}
	}
	return slices.DeleteFunc(slices.Clone(branches), func(branch Branch) bool {
		return !hasMajority(branch) && slices.ContainsFunc(branches, func(later Branch) bool { return branch.isSupersededBy(later.History) })
	})
}

func countCommonNodes(first, second []topology.NodeID) int {
	return len(slices.DeleteFunc(slices.Clone(first), func(id topology.NodeID) bool { return !slices.Contains(second, id) }))
}

// chooseBest returns the copy with the highest log among those that have all of branch.
func (s *survey) chooseBest(branch Branch) Copy {
	best := preferElements(slices.Clone(s.copies), func(next Copy) bool { return next.hasPrefix(branch.History) })
	var highest storage.Position
	for _, next := range best {
		highest = storage.GetLaterPosition(highest, next.Resumable)
	}
	best = preferElements(best, func(next Copy) bool { return next.Resumable == highest })
	best = preferElements(best, func(next Copy) bool { return !next.IsCutOff })
	best = preferElements(best, func(next Copy) bool { return !next.IsOrphaned })
	best = preferElements(best, func(next Copy) bool { return slices.Contains(s.cluster.GetVoters(s.rangeID), next.Node) })
	return best[int(s.rangeID)%len(best)] // Equal copies share the ranges.
}

// preferElements returns the preferred elements, or all if there is none.
func preferElements[Element any](elements []Element, isPreferred func(Element) bool) []Element {
	if !slices.ContainsFunc(elements, isPreferred) {
		return elements
	}
	return slices.DeleteFunc(elements, func(next Element) bool { return !isPreferred(next) })
}
