package forcedrecovery

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
)

// A connected majority of running voters serves, so no command can stop one that it does not reach. A recovery therefore takes
// no node as stopped because it was declared destroyed: only the operator can assert that it is powered off (rule R12).

// listSilentMajorities returns the nodes that do not answer, of each of voterSets in which they are a quorum.
func (s *survey) listSilentMajorities(voterSets [][]topology.NodeID) (silent []topology.NodeID) {
	for _, voters := range voterSets {
		if rangelog.IsQuorum(voters, func(id topology.NodeID) bool { return !s.isAnswered[id] }) {
			silent = append(silent, slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool { return s.isAnswered[id] })...)
		}
	}
	return silent
}

// listPossibleMajority returns the silent nodes that may be a majority of a voter set that no node that answers knows: the known
// voters, the candidates of automatic moves, and the destroyed nodes, whose roles the configuration no longer has.
func (s *survey) listPossibleMajority(voterSets [][]topology.NodeID, destroyed []topology.NodeID) (silent []topology.NodeID) {
	if s.isServing(0) || len(s.findNewest().VoterSets) > 0 && s.knowsLatestVoters() {
		return nil
	}
	candidates, siteCount := slices.Concat(slices.Concat(voterSets...), s.cluster.ListCandidateVoters(s.rangeID), destroyed), 0
	for _, nodes := range s.cluster.SelectKeyspace(topology.GlobalKeyspace).GetLayoutWithDestroyedNodes().Sites {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return s.isAnswered[id] || !slices.Contains(candidates, id) })
		silent, siteCount = append(silent, nodes...), siteCount+min(len(nodes), 1)
	}
	// A move can remove a voter before it adds one. Without a destroyed node, MissingNodes and UnconfirmedNodes decide.
	if 2*siteCount < len(s.cluster.GetVoters(s.rangeID)) || countCommonNodes(silent, destroyed) == 0 {
		return nil
	}
	return silent
}

// listUnfencedVoters returns the nodes that do not answer, and would serve the range beside a new epoch if they still ran.
func (s *survey) listUnfencedVoters(best Copy, destroyed []topology.NodeID) []topology.NodeID {
	voterSets := s.listVoterSets(best)
	return sortNodeIDs(append(s.listSilentMajorities(voterSets), s.listPossibleMajority(voterSets, destroyed)...))
}

// ListUnfencedVoters returns the silent nodes that may be the serving side of a partition, in the ranges that the removal of destroyed
// nodes from cluster affects. It must precede the distribution of next, which would stop that side permanently, even after a refusal.
func ListUnfencedVoters(cluster, next *topology.Cluster, copies map[topology.NodeID][]Copy) (unfenced []topology.NodeID) {
	changedKeyspaces := cluster.ListChangedKeyspaces(next)
	for _, s := range (&Coordinator{Cluster: cluster}).buildSurveys(copies) {
		best := s.chooseSource(recovery.Blockage{}).Best
		if slices.Contains(changedKeyspaces, cluster.GetRangeKeyspace(s.rangeID)) || countCommonNodes(s.listSilentMajorities(s.listVoterSets(best)), next.DestroyedNodeIDs) > 0 {
			unfenced = sortNodeIDs(append(unfenced, s.listUnfencedVoters(best, next.DestroyedNodeIDs)...))
		}
	}
	return unfenced
}

// sortNodeIDs also removes duplicates, in place.
func sortNodeIDs(ids []topology.NodeID) []topology.NodeID {
	slices.Sort(ids)
	return slices.Compact(ids)
}
