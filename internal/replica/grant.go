package replica

import (
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/core/lease"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/message"
	"leasekv/internal/policy"
	"leasekv/internal/topology"
)

// grantee records the grants of this voter process to one holder process.
type grantee struct {
	node    topology.NodeID
	process rangelog.ProcessID
	// lastGrantAt starts at this process's start, since an earlier process may have granted until then.
	lastGrantAt clock.Instant
	// lastCurrentAt is the last time at which this was the latest known process of a node in the cluster.
	lastCurrentAt clock.Instant
}

// grantorState is the node-level state of the voter role.
type grantorState struct {
	grantees                                       []*grantee
	maxHolderRoundTrip                             time.Duration
	followerCount                                  int
	feedLoad                                       float64 // Counts each follower by the share of its ranges that it follows here.
	lastGeneralFaultAt                             clock.Instant
	needsMembershipCheck, hasPostponedRosterChange bool
}

func (e *Engine) getGrantee(node topology.NodeID, process rangelog.ProcessID) *grantee {
	for _, g := range e.grantees {
		if g.process == process {
			return g
		}
	}
	g := &grantee{node: node, process: process, lastGrantAt: e.startedAt, lastCurrentAt: e.now}
	e.grantees = append(e.grantees, g)
	return g
}

// decideGrant answers the holder's latest request with a grant if it keeps up with the stream. confirmedAt is
// the send time of the last reply that it has processed. A holder that gets no grants delays no write, so a
// slow, half-connected or flapping holder is excluded here, for all ranges at once.
func (e *Engine) decideGrant(s *voterStream, confirmedAt clock.Instant) {
	maxDelay := min(s.roundTrip+e.timing.GetSlack(), e.timing.GetMaxRoundTrip()) + 2*e.timing.GetRenewalInterval()
	if e.options.PolicyOverride.ApplyToChoice(confirmedAt == 0 || e.getRunningTime().Sub(confirmedAt) > maxDelay || s.grantDuration == 0) {
		s.responsiveSince = 0
		return
	}
	if s.responsiveSince == 0 {
		s.responsiveSince = e.now
	}
	if !s.isGranted {
		// A holder that a majority grants to delays writes anyway. Withholding would only make its lease depend on
		// every one of those voters.
		if e.options.PolicyOverride.ApplyToChoice(!s.hasLease && s.peer.backoff.IsWithheld(e.now, s.responsiveSince)) {
			return
		}
		s.isGranted, e.needsMembershipCheck, e.lastPeerChangeAt = true, true, e.now
	}
	s.grantAt, s.grantee.lastGrantAt = s.echoAt, e.now
}

// hasLease reports whether this node, as a holder, has a lease of any range.
func (e *Engine) hasLease() bool {
	for _, group := range e.leaseGroups {
		if group.IsValid(e.now) {
			return true
		}
	}
	return false
}

// detectLapsedHolders detects holders whose grants lapsed, and summarizes the reports of the others.
func (e *Engine) detectLapsedHolders(stall time.Duration) {
	var lapsed []*voterStream
	var holderCount, renewedCount int
	e.maxHolderRoundTrip, e.followerCount, e.feedLoad = 0, 0, 0
	for _, p := range e.peerList {
		s := p.voterStream
		if s == nil {
			continue
		}
		s.lastRequestAt = s.lastRequestAt.Add(stall)
		if e.now.Sub(s.lastRequestAt) > 2*e.timing.Period || e.isSnapshotStalled(s) {
			e.closeVoterStream(p)
			continue
		}
		e.probeSnapshotChannel(s)
		if e.now.Sub(s.lastRequestAt) > e.timing.GetSilenceTimeout() {
			s.responsiveSince = 0
		}
		if s.followCount > 0 {
			e.followerCount++
			e.feedLoad += float64(s.followCount) / float64(s.subscriptionCount)
		}
		if !s.isGranted {
			continue
		}
		holderCount++
		age := e.now.Sub(s.grantee.lastGrantAt)
		if age > e.timing.GetMaxRoundTrip() {
			lapsed = append(lapsed, s)
			continue
		}
		if age < e.timing.GetSilenceTimeout() {
			renewedCount++
		}
		e.maxHolderRoundTrip = max(e.maxHolderRoundTrip, s.roundTrip)
	}
	// A lapse causes no backoff when most are silent at once, or when the cluster is overloaded.
	if 2*renewedCount <= holderCount || e.congestion == policy.GeneralCongestion {
		e.lastGeneralFaultAt = e.now
	}
	for _, s := range lapsed {
		s.isGranted, s.responsiveSince, e.lastPeerChangeAt = false, 0, e.now
		if e.now.Sub(e.lastGeneralFaultAt) > e.timing.GetMaxRoundTrip() && s.grantDuration != 0 {
			s.peer.backoff.RecordLapse(e.now, e.timing)
			e.logger.Info("a holder's grants lapsed", "holder", e.getNodeName(s.peer.id))
		}
	}
	e.updateLead()
	e.pruneGrantees()
	if e.needsMembershipCheck || e.hasPostponedRosterChange && e.now.Sub(e.lastGeneralFaultAt) > e.timing.Period {
		e.needsMembershipCheck, e.hasPostponedRosterChange = false, false
		for _, r := range e.replicaList {
			r.requestMembershipCheck()
		}
	}
}

// isSuperseded reports whether the node has left the cluster, or runs another process by now.
func (e *Engine) isSuperseded(node topology.NodeID, process rangelog.ProcessID) bool {
	if p := e.peers[node]; p != nil && p.voterStream != nil && p.voterStream.grantee.process != process {
		return true
	}
	return e.cluster.GetNode(node) == nil
}

// pruneGrantees forgets superseded processes, long after their grants expired and the rosters dropped them.
func (e *Engine) pruneGrantees() {
	e.grantees = slices.DeleteFunc(e.grantees, func(g *grantee) bool {
		if !e.isSuperseded(g.node, g.process) {
			g.lastCurrentAt = e.now
		}
		p := e.peers[g.node]
		isInUse := p != nil && p.voterStream != nil && p.voterStream.grantee == g
		return !isInUse && e.now.Sub(g.lastCurrentAt) > 30*e.timing.Period
	})
}

// listGrantAges reports the holders that are not being renewed. The ages are valid for every entry that is
// already in this voter's log, because a later grant follows that entry's intent (rule R3).
func (e *Engine) listGrantAges() (grantAges message.GrantAges) {
	for _, g := range e.grantees {
		if age := e.reading.GetMinAge(g.lastGrantAt); age > 2*e.timing.GetRenewalInterval() {
			grantAges = append(grantAges, lease.GrantAge{Process: g.process, Age: min(age, e.timing.Period)})
		}
	}
	return grantAges
}
