package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// grantorState is the node-level state of the voter role.
type grantorState struct {
	grantor                                        lease.Grantor
	maxHolderRoundTrip                             time.Duration
	followerCount                                  int
	feedLoad                                       float64 // Counts each follower by the share of its ranges that it follows here.
	roundedFeedLoad                                uint64
	lastGeneralFaultAt                             clock.Instant
	needsMembershipCheck, hasPostponedRosterChange bool
}

// decideGrant reports whether to grant the latest request, which it does if the holder keeps up with the stream. confirmedAt is
// the send time of the last reply that it has processed. A holder that gets no grants delays no write, so a
// slow, half-connected or flapping holder loses them here, for all ranges at once.
func (e *Engine) decideGrant(s *voterStream, confirmedAt clock.Instant) bool {
	maxDelay := min(s.roundTrip+e.timing.GetSlack()+s.load.steal.StallDuration+e.slowNode.steal.StallDuration, e.timing.GetMaxRoundTrip()) + 2*max(e.timing.GetRenewalInterval(), e.getPacingInterval())
	if e.options.PolicyOverride.ApplyToChoice(confirmedAt == 0 || e.getRunningTime().Sub(confirmedAt) > maxDelay || s.grantDuration == 0) {
		s.peer.backoff.RecordSilence()
		return false
	}
	s.peer.backoff.RecordResponse(e.clock.now)
	if s.exclusion.WithholdsGrants || s.roundTrip > e.timing.GetMaxRoundTrip() {
		s.isGranted = false
		return false
	}
	if !s.isGranted {
		// A holder that a majority grants to delays writes anyway. Withholding would only make its lease depend on
		// every one of those voters.
		if e.options.PolicyOverride.ApplyToChoice(!s.hasLease && s.peer.backoff.IsWithheld(e.clock.now)) {
			return false
		}
		s.isGranted, e.grants.needsMembershipCheck, e.leases.lastPeerChangeAt = true, true, e.clock.now
	}
	return true
}

// detectLapsedHolders detects holders whose grants lapsed, and summarizes the reports of the others.
func (e *Engine) detectLapsedHolders(stall time.Duration) {
	var lapsed []*voterStream
	var holderCount, renewedCount int
	e.grants.maxHolderRoundTrip, e.grants.followerCount, e.grants.feedLoad = 0, 0, 0
	for _, p := range e.peerList {
		s := p.voterStream
		if s == nil {
			continue
		}
		s.lastRequestAt = s.lastRequestAt.Add(stall)
		if e.clock.now.Sub(s.lastRequestAt) > 2*e.timing.Period || e.isSnapshotStalled(s) {
			e.closeVoterStream(p)
			continue
		}
		e.probeSnapshotChannel(s)
		if e.clock.now.Sub(s.lastRequestAt) > e.timing.GetSilenceTimeout() {
			p.backoff.RecordSilence()
		}
		if s.feed.followCount > 0 {
			e.grants.followerCount++
			e.grants.feedLoad += float64(s.feed.followCount) / float64(s.subscriptionCount)
		}
		if !s.isGranted {
			continue
		}
		holderCount++
		age := e.clock.now.Sub(s.state.Grantee.GetLastGrantTime())
		if age > max(e.timing.GetMaxRoundTrip(), s.grantDuration-e.timing.GetSlack()) {
			lapsed = append(lapsed, s)
			continue
		}
		if age < e.timing.GetSilenceTimeout() {
			renewedCount++
		}
		if !s.exclusion.IsExcluded() {
			s.leadRoundTrip = s.roundTrip
		}
		e.grants.maxHolderRoundTrip = max(e.grants.maxHolderRoundTrip, s.leadRoundTrip)
	}
	// A lapse causes no backoff when most are silent at once, or when the cluster is overloaded.
	if 2*renewedCount <= holderCount || e.congestionMonitor.status == policy.GeneralCongestion {
		e.grants.lastGeneralFaultAt = e.clock.now
	}
	for _, s := range lapsed {
		s.isGranted, e.leases.lastPeerChangeAt = false, e.clock.now
		if e.clock.now.Sub(e.grants.lastGeneralFaultAt) > e.timing.GetMaxRoundTrip() && s.grantDuration != 0 {
			s.peer.backoff.RecordLapse(e.timing)
			e.logger.Info("a holder's grants lapsed", "holder", e.getNodeName(s.peer.id))
		}
	}
	e.excludeSlowHolders()
	e.updateLead()
	e.grants.grantor.PruneGrantees(&e.clock.reading, 30*e.timing.Period, e.isSuperseded) // The rosters have dropped them by then.
	if e.grants.needsMembershipCheck || e.grants.hasPostponedRosterChange && e.clock.now.Sub(e.grants.lastGeneralFaultAt) > e.timing.Period {
		e.grants.needsMembershipCheck, e.grants.hasPostponedRosterChange = false, false
		for _, r := range e.replicaList {
			r.requestMembershipCheck()
		}
	}
}

// isSuperseded reports whether the node has left the cluster, or runs another process by now.
func (e *Engine) isSuperseded(node topology.NodeID, process rangelog.ProcessID) bool {
	if p := e.peers[node]; p != nil && p.voterStream != nil && p.voterStream.state.Grantee.Process != process {
		return true
	}
	return e.cluster.GetNode(node) == nil
}
