package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/storage"
)

// election connects policy.Election, which decides when a voter reports and campaigns, with Raft and the other voters.
type election struct {
	machine       policy.Election
	roleTerm      uint64 // The term when updateRole last ran.
	termStartedAt clock.Instant
	reports       []leaderlessReport
	isQueued      bool // It is in the engine's queued.
	// candidate is the other voter that has requested a vote in this term, at voteRequestedAt.
	candidate       *peer
	voteRequestedAt clock.Instant
	candidacy       candidacy
	// deferredAppends come from a leader that this voter has reported, and wait until deferralEndsAt. They would make
	// the log longer than the report says, and the successor would lose the vote that it counts on.
	deferredAppends                   []*consensus.Message
	deferralStartedAt, deferralEndsAt clock.Instant
	// rejectedLeader is the last leader that this voter reached but did not count as working, at leaderRejectedAt.
	rejectedLeader   *peer
	leaderRejectedAt clock.Instant
}

// electionQueue bounds the elections that a node has in progress.
type electionQueue struct {
	window policy.ElectionWindow
	queued []*voter
	pacing startPacing
	// openCount is that of the last tick. It omits those that have lasted for long, which may lack a majority.
	openCount         int
	electorateScratch []policy.Voter
}

// startQueuedElections runs in a tick, ahead of the ranges.
func (e *Engine) startQueuedElections() {
	e.tickBudget.elections = max(e.elections.window.UpdateSize(e.hasBacklog())-e.elections.openCount, 0)
	startedCount := min(e.tickBudget.elections, len(e.elections.queued))
	for _, v := range e.elections.queued[:startedCount] {
		v.election.isQueued = false
		v.replica.scheduleTick()
	}
	e.elections.queued, e.elections.openCount = slices.Delete(e.elections.queued, 0, startedCount), 0
}

// enterElection reports whether the election starts now, and otherwise queues it. It never waits if another voter has
// started it, or if a write needs its result.
func (v *voter) enterElection() bool {
	e := v.replica.engine
	if len(v.election.reports)+len(v.proposals) > 0 || e.tickBudget.elections > 0 && !v.election.isQueued && v.replica.admitStart() {
		e.tickBudget.elections--
		return true
	}
	if !v.election.isQueued {
		v.election.isQueued, e.elections.queued = true, append(e.elections.queued, v)
	}
	return false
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
	isNewTerm := status.Term != v.election.roleTerm
	if !isNewTerm && status.Role == v.role && leaderPeer == v.leaderPeer {
		return
	}
	if isNewTerm {
		v.awaitCandidate()
		v.election.candidate, v.election.deferredAppends, v.election.deferralEndsAt, v.election.termStartedAt = nil, nil, 0, e.clock.now
	} else if v.role == consensus.Candidate {
		v.election.machine.AbandonCandidacy(e.clock.now) // It has won or lost.
	}
	if leaderPeer != nil {
		v.election.machine.ObserveLeader()
		if leaderPeer != v.leaderPeer {
			v.election.reports = nil // They do not concern this leader.
		}
		r.broadcastRecord(message.Leader{Term: status.Term, Node: leaderPeer.id})
	}
	v.election.roleTerm, v.role, v.leaderPeer = status.Term, status.Role, leaderPeer
	e.logger.Debug("role changed", "range", r.id, "term", v.election.roleTerm, "role", v.role, "leader", status.Leader)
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
	if v.leader != nil || len(v.election.reports) == 0 || !v.reachesLeader() {
		return v.reachesLeader()
	}
	hasLostLeader := func(id topology.NodeID) bool {
		report := v.findReport(id)
		return report != nil && !report.reachesLeader
	}
	isSupporter := func(id topology.NodeID) bool {
		return !hasLostLeader(id) && (id == e.self.id && e.clock.now >= v.election.deferralEndsAt || id != e.self.id && r.isUsableVoter(e.peers[id]))
	}
	return !slices.ContainsFunc(v.appliedVoters, hasLostLeader) || rangelog.IsQuorum(v.appliedVoters, isSupporter) && !v.leaderPeer.health.isFaulty()
}

// isFirstAppendQueued reports whether only a lease stream has named the winner of this term, and an overload explains that.
// This voter's reports or candidacy would unseat it.
func (v *voter) isFirstAppendQueued() bool {
	r, e := v.replica, v.replica.engine
	return v.leaderPeer == nil && r.leaderTerm == v.getTerm() && r.leaderHint != e.self && r.isCoveredBy(r.leaderHint) && v.findReport(r.leaderHint.id) == nil &&
		e.isOverloadRecent() && e.clock.now.Sub(v.election.termStartedAt) < 2*e.timing.Period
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
	report.receivedAt = v.replica.engine.clock.now
	v.processReady()
	if report.term > v.getTerm() && report.from != v.leaderPeer && v.isDisruptive(report.from, report.last) {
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
		v.election.machine.AbandonCandidacy(report.receivedAt)
	}
	if report.term == v.getTerm() && report.from == v.election.candidate {
		v.election.machine.AbandonCandidacy(report.receivedAt) // The candidate has given up.
	}
	if !slices.Contains(v.appliedVoters, report.from.id) {
		return
	}
	v.election.reports = append(slices.DeleteFunc(v.election.reports, func(old leaderlessReport) bool { return old.from == report.from }), report)
	if v.advanceElection() {
		v.replica.scheduleTick()
	}
}

func (v *voter) awaitCandidate() {
	e := v.replica.engine
	roundTrip := e.leases.maxRoundTrip
	if e.isOverloadRecent() && len(v.proposals) == 0 { // The votes queue, and a second candidate would void them.
		roundTrip = max(roundTrip, e.timing.GetMaxCandidacy())
	}
	v.election.machine.ObserveCandidacy(e.clock.now, roundTrip, e.options.Random.Float64(), e.timing)
}

func (v *voter) runElectionTick() (isActive bool) {
	e := v.replica.engine
	if len(v.election.reports) == 0 && v.isAwaitingAddition() {
		return false // No leader sends it anything.
	}
	isActive = v.advanceElection()
	if v.election.machine.GetState() != policy.Following && v.election.machine.GetAge(e.clock.now) < 2*e.timing.Period {
		e.elections.openCount++
	}
	return isActive
}

func (v *voter) advanceElection() (isActive bool) {
	e := v.replica.engine
	v.election.reports = slices.DeleteFunc(v.election.reports, func(report leaderlessReport) bool {
		return report.term < v.getTerm() || e.clock.now.Sub(report.receivedAt) > 2*v.getReportInterval()
	})
	if v.hasWorkingLeader() && e.options.PolicyOverride.ApplyToChoice(true) {
		v.election.machine.ObserveLeader()
		return len(v.election.reports)+len(v.election.deferredAppends) > 0
	}
	if v.leader == nil && v.reachesLeader() {
		v.election.rejectedLeader, v.election.leaderRejectedAt = v.leaderPeer, e.clock.now
	}
	if v.isFirstAppendQueued() {
		return true
	}
	if v.election.machine.GetState() == policy.Following && !v.enterElection() {
		return len(v.election.deferredAppends) > 0
	}
	if v.abandonCandidacyIfLost(); v.hasCandidateFailed() {
		v.election.machine.AbandonCandidacy(e.clock.now)
	}
	shouldCampaign := v.election.machine.Advance(e.clock.now, v.buildElectorate(), e.timing)
	if v.election.machine.GetState() != policy.Voting && e.options.PolicyOverride.ApplyToChoice(shouldCampaign) {
		v.campaign(false) // A report ahead of the vote requests would make a deferring voter campaign too.
	}
	if v.election.machine.TakeReport(e.clock.now, v.getReportInterval()) {
		v.sendReports()
	}
	return true
}

// getReportInterval returns the time between two reports in one term, each of which counts for twice as long. The
// repetitions alone can keep overloaded voters saturated, and delay every vote beyond its candidacy.
func (v *voter) getReportInterval() time.Duration {
	e := v.replica.engine
	if v.leaderPeer == nil && e.isOverloadRecent() {
		return min(max(e.timing.GetMaxCandidacy(), v.election.machine.GetAge(e.clock.now)/2), 2*e.timing.Period)
	}
	return e.timing.GetSilenceTimeout()
}

func (v *voter) sendReports() {
	r := v.replica
	v.startDeferral()
	report := message.Leaderless{
		Term: v.getTerm(), Health: uint8(v.getCandidateHealth()), ReachesLeader: v.reachesLeader(),
		Last: storage.GetLaterPosition(v.log.GetLast(), v.requiredPosition), // No shorter log may count on this vote.
	}
	for index := range r.voterSubscriptions {
		if p := r.voterSubscriptions[index].peer; p != r.engine.self && p.isLive {
			r.sendVoterRecord(p, report)
		}
	}
}

func (v *voter) findReport(id topology.NodeID) *leaderlessReport {
	for index := range v.election.reports {
		if report := &v.election.reports[index]; report.from.id == id && report.term == v.getTerm() {
			return report
		}
	}
	return nil
}
