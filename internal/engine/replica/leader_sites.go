package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// isAtLeaderSite is false in a regional keyspace, whose ranges would only add to the load of a leader site among its voters.
func (e *Engine) isAtLeaderSite(id topology.NodeID) bool {
	return e.GetKeyspace() == topology.GlobalKeyspace && e.cluster.IsAtLeaderSite(id, e.settings.GetLeaderSites(e.options.LeaderSites))
}

// applyLeaderSites follows a change of the settings or the configuration.
func (e *Engine) applyLeaderSites() {
	isChanged := false
	for _, p := range e.peerList {
		isAtLeaderSite := e.isAtLeaderSite(p.id)
		isChanged, p.isAtLeaderSite = isChanged || p.isAtLeaderSite != isAtLeaderSite, isAtLeaderSite
	}
	for _, r := range e.replicaList {
		if isChanged && r.voter != nil && r.voter.leader != nil {
			r.requestReroute()
		}
	}
}

// getRank returns the position of the voter id in the order in which equally healthy voters lead the range.
func (v *voter) getRank(id topology.NodeID) int {
	e := v.replica.engine
	isPreferred := make([]bool, 0, field.MaxVoterCount)
	for _, voterID := range v.appliedVoters {
		isPreferred = append(isPreferred, e.isAtLeaderSite(voterID))
	}
	return policy.GetPreferredRank(int(v.replica.id), max(e.options.Shard.Count, 1), slices.Index(v.appliedVoters, id), isPreferred)
}

// getMargins returns those for the entries of the range's current leader.
func (r *replica) getMargins() policy.Margins {
	return policy.GetMargins(r.leaderHint != nil && r.leaderHint.isAtLeaderSite)
}

// getOrdinaryLead returns the lead that an entry would have with the ordinary margins. The lead of a leader site is too short
// for the releases of the slowest voters, which would postpone every entry if they derived their timeout from it.
func (r *replica) getOrdinaryLead(lead time.Duration) time.Duration {
	if !r.leaderHint.isAtLeaderSite {
		return lead
	}
	return max(lead, policy.GetMargins(false).GetMinLead(max(r.leaderHint.maxHolderRoundTrip, r.engine.grants.maxHolderRoundTrip)))
}
