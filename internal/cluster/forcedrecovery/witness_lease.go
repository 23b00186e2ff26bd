package forcedrecovery

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// Fencing says whether a recovery stops the voters that it does not reach, by the end of their witness lease (rule R12).
type Fencing struct {
	// UnfencedWitnesses do not answer, and could let a majority of the voters serve beside the new epoch.
	UnfencedWitnesses []topology.NodeID `json:"unfenced_witnesses,omitempty"`
	// awaitsWitnessLease is set if voters that do not answer may serve until that lease ends.
	awaitsWitnessLease bool
}

// PlanFencing takes no node as stopped because it was declared destroyed.
func PlanFencing(cluster *topology.Cluster, voterSets [][]topology.NodeID, isAnswered func(topology.NodeID) bool) (fencing Fencing) {
	layout := cluster.GetLayoutWithDestroyedNodes()
	for _, voters := range voterSets {
		if silent := slices.DeleteFunc(slices.Clone(voters), isAnswered); 2*len(silent) > len(voters) && layout.GetWitnessQuorum() > 0 {
			fencing.awaitsWitnessLease = true
			fencing.UnfencedWitnesses = append(fencing.UnfencedWitnesses, layout.ListUnfencedWitnesses(voters, isAnswered)...)
		}
	}
	slices.Sort(fencing.UnfencedWitnesses)
	fencing.UnfencedWitnesses = slices.Compact(fencing.UnfencedWitnesses)
	return fencing
}

// lacksWitnesses reports whether the nodes that answered the last survey are too few for the witness lease of some range.
func (c *Coordinator) lacksWitnesses() bool {
	layout := c.Cluster.BuildSiteLayout()
	return layout.GetWitnessQuorum() > 0 && slices.ContainsFunc(c.lastSurveys, func(s survey) bool {
		isSilent := func(id topology.NodeID) bool { return !s.isAnswered[id] }
		return !s.isServing(0) && layout.ListUnfencedWitnesses(c.Cluster.GetVoters(s.rangeID), isSilent) == nil
	})
}

// waitForWitnessLeases follows the fences, after which no site that has answered extends a witness lease.
func (c *Coordinator) waitForWitnessLeases(plans []Plan) error {
	timing, rangeCount := policy.Timing{Period: c.LeasePeriod}, 0
	for _, plan := range plans {
		if plan.awaitsWitnessLease {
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
	return c.Nodes.Sleep(clock.AddDriftMargin(timing.GetWitnessLeaseDuration()))
}
