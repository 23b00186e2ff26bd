package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// In a partial partition, a voter that reaches a bare majority reports itself as healthy. As a leader it is unseated if those
// voters do not reach each other (hasWorkingLeader), or if one of them stops. So each voter tells the others which voters
// it does not reach. A voter of wire version 9 does not, so the others remember that they have unseated it.

// listSilentVoters omits short silences, which stalls and queues cause without a partition.
func (e *Engine) listSilentVoters() (silent message.SilentVoters) {
	for _, p := range e.peerList {
		if p.subscribedRangeCount > 0 && !p.isLive && e.clock.now.Sub(p.stableSince) > e.timing.Period/2 {
			silent = append(silent, p.id)
		}
	}
	return silent
}

// sweepIfReconnected repeats the leaders' checks if p reaches a voter again.
func (e *Engine) sweepIfReconnected(p *peer, previous message.SilentVoters) {
	if slices.ContainsFunc(previous, func(id topology.NodeID) bool { return !slices.Contains(p.silentVoters, id) }) {
		e.unsweptCount = len(e.replicaList)
	}
}

// hasUnstableMajority reports whether p, which may be this voter, would soon lose the range as its leader. It then needs a voter that is
// stopping; or it needs this one, and fails to reach a voter that this one reaches.
func (v *voter) hasUnstableMajority(p *peer) bool {
	r, e, silent := v.replica, v.replica.engine, p.silentVoters
	if p == e.self {
		silent = e.listSilentVoters()
	}
	if len(silent) == 0 {
		return !e.cluster.SupportsSilentVoters() && v.wouldRejectLeader(p)
	}
	isLessConnected := slices.ContainsFunc(silent, func(id topology.NodeID) bool { return r.isCoveredBy(e.peers[id]) })
	return !rangelog.IsQuorum(v.appliedVoters, func(id topology.NodeID) bool {
		if id == e.self.id {
			return !isLessConnected && e.healthMonitor.level != leaving
		}
		return !slices.Contains(silent, id) && e.getPeer(id).health != leaving
	})
}

// wouldRejectLeader reports whether the partial partition in which this voter joined the reports against p may persist: the
// liveness and health of p are unchanged, and some voter does not answer. A transfer to p would cause another election.
func (v *voter) wouldRejectLeader(p *peer) bool {
	return p == v.election.rejectedLeader && p.stableSince <= v.election.leaderRejectedAt &&
		v.replica.engine.countVoters(v.appliedVoters, func(other *peer) bool { return other == nil || !other.isLive }) > 0
}
