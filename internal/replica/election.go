package replica

import (
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/core/consensus"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/message"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// election replaces Raft's timeouts and PreVote. A voter without a working leader tells all voters its last
// position. Each then derives the same successor, which campaigns once a majority has reported: one message
// delay after the failure is detected, and never by a voter that is cut off.
type election struct {
	roleTerm uint64 // The term when updateRole last ran.
	// uninformedUntil is a round trip after this voter last lacked a usable majority.
	uninformedUntil clock.Instant
	// electableSince is since when a majority has reported logs that this voter's is not behind.
	electableSince      clock.Instant
	lastReportAt        clock.Instant
	candidacyStartedAt  clock.Instant
	candidacyReports    []leaderlessReport // Those on which this voter last campaigned.
	rejectionCount      int
	rejecter            *peer // The last usable voter that rejected this candidacy.
	isCandidacyPassedOn bool
	failedElectionCount int // Since this voter last knew a leader.
	// undecidedUntil gives candidate, if it is known, the time to win before this voter reports again.
	undecidedUntil  clock.Instant
	candidate       *peer
	voteRequestedAt clock.Instant
	// ignoredRequest is a vote request that arrived during an election from a voter that seemed to have failed.
	ignoredRequest *consensus.Message
	reports        []leaderlessReport
	// deferredAppends come from a leader that this voter has reported, and wait until deferralEndsAt. They would make
	// the log longer than the report says, and the successor would lose the vote that it counts on.
	deferredAppends                   []*consensus.Message
	deferralStartedAt, deferralEndsAt clock.Instant
}

type leaderlessReport struct {
	from          *peer
	term          uint64
	last          storage.Position
	health        health
	reachesLeader bool // The voter only joins the reports of others.
	receivedAt    clock.Instant
}

// updateRole follows a change of Raft's term, role or leader.
func (v *voter) updateRole() {
	r, e := v.replica, v.replica.engine
	status := v.raft.GetStatus()
	var leaderPeer *peer
	if status.Leader != 0 {
		leaderPeer = e.getPeer(status.Leader)
	}
	isNewTerm := status.Term != v.roleTerm
	if !isNewTerm && status.Role == v.role && leaderPeer == v.leaderPeer {
		return
	}
	if isNewTerm {
		if v.leaderPeer == nil && e.now >= v.undecidedUntil {
			v.failedElectionCount++
		}
		v.undecidedUntil = e.now.Add(v.getElectionTimeout())
		v.candidate, v.deferredAppends, v.deferralEndsAt = nil, nil, 0
	} else if v.role == consensus.Candidate {
		v.undecidedUntil = 0 // It has won or lost.
	}
	if leaderPeer != nil {
		v.undecidedUntil, v.failedElectionCount, v.ignoredRequest = 0, 0, nil
		if leaderPeer != v.leaderPeer {
			v.reports = nil // They do not concern this leader.
		}
		r.broadcastRecord(message.Leader{Term: status.Term, Node: leaderPeer.id})
	}
	v.roleTerm, v.role, v.leaderPeer, v.electableSince, v.lastReportAt = status.Term, status.Role, leaderPeer, 0, 0
	e.logger.Debug("role changed", "range", r.id, "term", v.roleTerm, "role", v.role, "leader", status.Leader)
	v.stopLeading()
	if v.role == consensus.Leader {
		v.startLeading()
	}
	r.requestReroute()
}

// reachesLeader reports whether the leader is known, reachable, and has not restarted since.
func (v *voter) reachesLeader() bool {
	return v.leader != nil || v.leaderPeer != nil && v.replica.isCoveredBy(v.leaderPeer)
}

// hasWorkingLeader also requires that the voters that have lost the leader leave it a majority. Otherwise this voter
// joins their reports, which would be too few to replace it.
func (v *voter) hasWorkingLeader() bool {
	r, e := v.replica, v.replica.engine
	if v.leader != nil || len(v.reports) == 0 || !v.reachesLeader() {
		return v.reachesLeader()
	}
	var lostCount, supporterCount int
	for _, id := range v.appliedVoters {
		if report := v.findReport(id); report != nil && !report.reachesLeader {
			lostCount++
		} else if id == e.self.id && e.now >= v.deferralEndsAt || id != e.self.id && r.isUsableVoter(e.peers[id]) {
			supporterCount++
		}
	}
	return lostCount == 0 || supporterCount >= rangelog.GetMajority(len(v.appliedVoters)) && !v.leaderPeer.health.isFaulty()
}

// isCutOffFromLeader reports whether the range has a leader that this voter cannot reach.
func (v *voter) isCutOffFromLeader() bool {
	hint := v.replica.leaderHint
	return hint != nil && !hint.isLive
}

// observeTerm adopts a higher term that another voter is in.
func (v *voter) observeTerm(term uint64) {
	if term > v.getTerm() && consensus.ValidateTerm(term) == nil {
		v.raft.RaiseTerm(term)
		v.processReady()
	}
}

func (v *voter) receiveLeaderlessReport(report leaderlessReport) {
	if v.ignoredRequest != nil && v.ignoredRequest.From == report.from.id {
		v.ignoredRequest = nil // That candidate has given up.
	}
	v.processReady()
	if report.term > v.getTerm() && report.from != v.leaderPeer && v.isDisruptive(report.from) {
		return
	}
	if v.leader != nil && report.term <= v.getTerm() {
		v.sendHeartbeats(func(id topology.NodeID, _ uint64) bool { return id == report.from.id })
		return
	}
	if report.from == v.leaderPeer && report.term >= v.getTerm() {
		v.raft.ForgetLeader()
		v.processReady()
	}
	if report.term > v.getTerm() && (v.leader != nil || !v.hasWorkingLeader()) {
		v.observeTerm(report.term)
		v.undecidedUntil = 0
	}
	if report.term == v.getTerm() && report.from == v.candidate {
		v.undecidedUntil = 0 // The candidate has given up.
	}
	if !slices.Contains(v.appliedVoters, report.from.id) {
		return
	}
	report.receivedAt = v.replica.engine.now
	v.reports = append(slices.DeleteFunc(v.reports, func(old leaderlessReport) bool { return old.from == report.from }), report)
	if v.advanceElection() {
		v.replica.scheduleTick()
	}
}

func (v *voter) advanceElection() (isLeaderless bool) {
	r, e := v.replica, v.replica.engine
	if request := v.ignoredRequest; request != nil {
		v.ignoredRequest = nil
		v.receiveVoteRequest(request)
	}
	v.passCandidacyIfRejected()
	last, interval := v.log.GetLast(), v.getReportInterval()
	v.reports = slices.DeleteFunc(v.reports, func(report leaderlessReport) bool {
		return report.term < v.getTerm() || e.now.Sub(report.receivedAt) > 2*interval
	})
	if v.hasWorkingLeader() && e.options.PolicyOverride.ApplyToChoice(true) {
		v.electableSince, v.lastReportAt = 0, 0
		return len(v.reports)+len(v.deferredAppends) > 0
	}
	if !v.isElectable() {
		v.uninformedUntil = e.now.Add(e.maxRoundTrip + e.timing.GetRenewalInterval())
	}
	if e.now < v.undecidedUntil && !v.hasCandidateFailed() {
		return true
	}
	if !slices.Contains(v.appliedVoters, e.self.id) || !v.canWin(last, false) {
		v.electableSince = 0
	} else if v.electableSince == 0 {
		v.electableSince = e.now
	}
	if e.tickBudget.campaigns > 0 && e.options.PolicyOverride.ApplyToChoice(v.electableSince != 0 && e.now.Sub(v.electableSince) >= v.getCampaignDelay()) {
		term := v.getTerm()
		v.campaign(false)
		if v.getTerm() != term {
			return true // A report ahead of the vote requests would make a waiting voter campaign too.
		}
	}
	if v.lastReportAt == 0 || e.now.Sub(v.lastReportAt) >= interval {
		v.lastReportAt = e.now
		v.startDeferral()
		last = storage.GetLaterPosition(last, v.requiredPosition) // No shorter log may count on this vote.
		for index := range r.links {
			if p := r.links[index].peer; p != e.self && p.isLive {
				r.sendVoterRecord(p, message.Leaderless{Term: v.getTerm(), Last: last, Health: uint8(v.getCandidateHealth()), ReachesLeader: v.reachesLeader()})
			}
		}
	}
	return true
}

// getReportInterval returns the time between two reports in one term, each of which counts for twice as long. When thousands
// of ranges have no leader, the repetitions alone can saturate the voters, and delay every vote beyond its candidacy.
func (v *voter) getReportInterval() time.Duration {
	e := v.replica.engine
	if v.leaderPeer == nil && e.isOverloadRecent() {
		return e.timing.GetMaxCandidacy()
	}
	return e.timing.GetSilenceTimeout()
}

func (v *voter) findReport(id topology.NodeID) *leaderlessReport {
	for index := range v.reports {
		if report := &v.reports[index]; report.from.id == id && report.term == v.getTerm() {
			return report
		}
	}
	return nil
}
