package forcedrecovery

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// Fencing says whether a recovery stops the voters that it does not reach, by the end of their site lease (rule R12).
type Fencing struct {
	// UnfencedConfirmers do not answer, and could let a majority of the voters serve beside the new epoch.
	UnfencedConfirmers []topology.NodeID `json:"unfenced_confirmers,omitempty"`
	// awaitsSiteLease is set if voters that do not answer may serve until that lease ends.
	awaitsSiteLease bool
}

// PlanFencing takes no node as stopped because it was declared destroyed. mayLackVoterChange is set if the nodes that answer
// may have missed automatic moves of the voter roles, as they may whenever most voters of a set are silent.
func PlanFencing(cluster *topology.Cluster, voterSets [][]topology.NodeID, mayLackVoterChange bool, isAnswered func(topology.NodeID) bool) (fencing Fencing) {
	layout := cluster.GetLayoutWithDestroyedNodes()
	hasSilentMajority := func(voters []topology.NodeID) bool {
		return rangelog.IsQuorum(voters, func(id topology.NodeID) bool { return !isAnswered(id) })
	}
	if mayLackVoterChange || slices.ContainsFunc(voterSets, hasSilentMajority) {
		voterSets = slices.Concat(voterSets, layout.ListUnfencedVoterSets(isAnswered))
	}
	for _, voters := range voterSets {
		if hasSilentMajority(voters) && layout.GetSiteQuorum() > 0 {
			fencing.awaitsSiteLease = true
			fencing.UnfencedConfirmers = append(fencing.UnfencedConfirmers, layout.ListUnfencedConfirmers(voters, isAnswered)...)
		}
	}
	slices.Sort(fencing.UnfencedConfirmers)
	fencing.UnfencedConfirmers = slices.Compact(fencing.UnfencedConfirmers)
	return fencing
}

// KnowsLatestVoters reports whether the nodes that have reported copies would know of a change of the voters in every range of GlobalKeyspace.
func KnowsLatestVoters(cluster *topology.Cluster, copies map[topology.NodeID][]Copy) bool {
	return !slices.ContainsFunc((&Coordinator{Cluster: cluster}).buildSurveys(copies)[:cluster.RangeCount], func(s survey) bool {
		return len(s.findNewest().VoterSets) == 0 || !s.knowsLatestVoters()
	})
}

// lacksConfirmers reports whether the nodes that answered the last survey are too few for the site lease of some range.
func (c *Coordinator) lacksConfirmers() bool {
	return slices.ContainsFunc(c.lastSurveys, func(s survey) bool {
		if s.isServing(0) || c.isRangeOmitted(s.rangeID) {
			return false
		}
		layout, isSilent := s.cluster.BuildSiteLayout(), func(id topology.NodeID) bool { return !s.isAnswered[id] }
		return layout.GetSiteQuorum() > 0 && layout.ListUnfencedConfirmers(c.Cluster.GetVoters(s.rangeID), isSilent) == nil
	})
}

// waitForSiteLeases follows the fences, after which no site that has answered extends a site lease.
func (c *Coordinator) waitForSiteLeases(plans []Plan) error {
	timing, rangeCount := policy.Timing{Period: c.LeasePeriod}, 0
	for _, plan := range plans {
		if plan.awaitsSiteLease {
			rangeCount++
			if plan.mayLackLeasePeriod {
				timing.Period = config.MaxLeasePeriod
			}
		}
	}
	if rangeCount == 0 {
		return nil
	}
	c.ReportProgress(Progress{"wait for the leases of the unreachable voters", 0, rangeCount})
	return c.Nodes.Sleep(clock.AddDriftMargin(timing.GetSiteLeaseDuration()))
}
