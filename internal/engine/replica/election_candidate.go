package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/storage"
)

// candidacy is this voter's last one.
type candidacy struct {
	startedAt clock.Instant
	reports   []leaderlessReport // Those on which it campaigned.
	rejecters []*peer
	// isAbandoned makes it discard votes, since another voter is to win.
	isAbandoned bool
}

func (v *voter) hasCurrentCopy() bool {
	r := v.replica
	return r.state.IsLoaded && r.follower.install == nil && r.state.Log.GetLastIndex() >= v.log.Base.Index
}

// getHealth returns this node's fitness to lead the range.
func (v *voter) getHealth() health {
	if !v.hasCurrentCopy() {
		return max(v.replica.engine.healthMonitor.level, impaired)
	}
	return v.replica.engine.healthMonitor.level
}

func (v *voter) getCandidateHealth() health {
	e := v.replica.engine
	hasPromptQuorum := e.isQuorum(v.appliedVoters, func(p *peer) bool { return p != nil && p.isLive && !e.isDelayed(p) })
	return v.getHealth().penalize(e.isCatchingUp() || !hasPromptQuorum)
}

func (v *voter) getPrecedence(id topology.NodeID, reported health) policy.Precedence {
	return policy.Precedence{Health: uint8(reported), Rank: v.getRank(id)}
}

func (v *voter) hasUsableMajority() bool {
	return v.replica.engine.isQuorum(v.appliedVoters, v.replica.isUsableVoter)
}

// isElectable reports whether this voter could win an election soon, if its log is long enough.
func (v *voter) isElectable() bool {
	return v.replica.engine.healthMonitor.level != stalled && v.hasUsableMajority()
}

// hasCandidateFailed reports whether waiting for the result of the current election is useless.
func (v *voter) hasCandidateFailed() bool {
	r, e, p := v.replica, v.replica.engine, v.election.candidate
	if r.leaderTerm == v.getTerm() {
		p = r.leaderHint // It has won, and only other voters have told this one.
	}
	if p == nil {
		return false
	}
	if len(v.election.reports) >= rangelog.GetMinQuorumSize(v.appliedVoters) {
		return true // A majority has stopped waiting for the candidate.
	}
	isHealthCurrent := e.clock.now.Sub(v.election.voteRequestedAt) > 3*e.timing.GetRenewalInterval()
	return !p.isLive && v.hasUsableMajority() || isHealthCurrent && !p.health.canWinElection() && e.healthMonitor.isolatedSince == 0
}

// buildElectorate returns a result that is valid until the next call for any range.
func (v *voter) buildElectorate() policy.Electorate {
	r, e := v.replica, v.replica.engine
	e.elections.electorateScratch = e.elections.electorateScratch[:0]
	departing, arriving := rangelog.GetSwappedVoters(v.appliedVoters)
	for _, id := range v.appliedVoters {
		p := e.getPeer(id)
		known := policy.Voter{RoundTrip: p.roundTrip.GetEstimate() + min(p.queueDelay, e.timing.GetSilenceTimeout()), IsOldLeader: p == v.leaderPeer, HasRejected: slices.Contains(v.election.candidacy.rejecters, p)}
		reported := p.health.penalize(p.isCatchingUp || e.isDelayed(p))
		if report := v.findReport(id); p == e.self {
			known.HasReported, known.Last, reported = true, v.log.GetLast(), v.getCandidateHealth()
		} else if report != nil {
			known.HasReported, known.Last, reported = true, report.last, report.health
		}
		known.Precedence, known.IsUsable = v.getPrecedence(id, reported), r.isUsableVoter(p) && reported != stalled
		known.SharesVote = id == departing || id == arriving
		known.IsElectable = known.IsUsable && reported.canWinElection()
		if r.leaderHint == nil { // At a start the voters' health differs only briefly, and each range would move again.
			known.Health = 0
		}
		if p == e.self {
			known.IsElectable = v.isElectable()
		}
		e.elections.electorateScratch = append(e.elections.electorateScratch, known)
	}
	return policy.Electorate{
		Voters: e.elections.electorateScratch, SelfIndex: slices.Index(v.appliedVoters, e.self.id), HasWaitingWrites: len(v.proposals) > 0,
		HasJustReconnected:  e.healthMonitor.lastIsolatedAt != 0 && e.clock.now.Sub(e.healthMonitor.lastIsolatedAt) < e.leases.maxRoundTrip+e.timing.GetRenewalInterval(),
		MayHaveStaleReports: (e.slowNode.isSlowVoter || e.isOverloadRecent()) && v.reachesLeader(),
	}
}

// campaign skips a term for each voter of a worse rank, so that simultaneous candidates split no vote: the best wins.
// A voter that is known to have a longer log precedes them all.
func (v *voter) campaign(hasLongerLog bool) {
	if !v.hasRequiredEntries() {
		return
	}
	e, term := v.replica.engine, v.getTerm()
	skippedCount := len(v.appliedVoters) - 1 - v.getPrecedence(e.self.id, healthy).Rank
	if hasLongerLog {
		skippedCount += len(v.appliedVoters)
	}
	v.election.candidacy.reports = slices.Clone(v.election.reports)
	v.raft.StartCampaign(v.replica.terms.AllocateTerm(term, skippedCount, uint64(e.processID))) // Raft declines silently, and the next review tries again.
	v.processReady()
	if v.getTerm() != term {
		v.election.candidacy.startedAt, v.election.candidacy.rejecters, v.election.candidacy.isAbandoned = e.clock.now, nil, false
		e.counters.ElectionCount++
	}
}

// isDisruptive reports whether a higher term of p, whose log ends at last, must be ignored for now. If p is slow or half
// connected it cannot lead, and the leader works or the other voters can elect one. If p has reconnected during an
// election, its term would unseat the winner before the waiting writes are committed.
func (v *voter) isDisruptive(p *peer, last storage.Position) bool {
	r, e := v.replica, v.replica.engine
	if !p.isLive {
		return p.subscribedRangeCount > 0 && (v.hasWorkingLeader() || v.hasUsableMajority())
	}
	if p.returnedAt <= v.election.termStartedAt || e.clock.now.Sub(v.election.termStartedAt) > e.timing.GetMaxCandidacy() || v.log.GetLast().IsBefore(last) {
		return false
	}
	hasCandidate := v.election.machine.GetState() == policy.Voting && v.election.candidate != p && !v.hasCandidateFailed()
	isOtherVoter := func(other *peer) bool { return other != p && r.isUsableVoter(other) }
	return (hasCandidate || v.hasWorkingLeader() && v.leaderPeer != p) &&
		e.isQuorum(v.appliedVoters, isOtherVoter)
}

func (v *voter) receiveVoteRequest(m *consensus.Message) {
	e := v.replica.engine
	from := e.getPeer(m.From)
	if v.isDisruptive(from, m.Position) {
		return
	}
	v.stepRaft(m)
	v.processReady()
	if m.Term == v.getTerm() && v.role == consensus.Follower {
		if v.election.candidate == nil && v.leaderPeer == nil && v.election.machine.GetState() != policy.Voting { // It had learned of the term from a report.
			v.awaitCandidate()
		}
		v.election.candidate, v.election.voteRequestedAt = from, e.clock.now
	}
}

func (v *voter) receiveRejection(from *peer) {
	if v.role == consensus.Candidate && !slices.Contains(v.election.candidacy.rejecters, from) {
		v.election.candidacy.rejecters = append(v.election.candidacy.rejecters, from)
		v.abandonCandidacyIfLost()
	}
}

// abandonCandidacyIfLost asks a voter with a longer log to campaign, which saves a round of reports.
func (v *voter) abandonCandidacyIfLost() {
	if v.role != consensus.Candidate || len(v.election.candidacy.rejecters) == 0 {
		return
	}
	e, electorate := v.replica.engine, v.buildElectorate()
	for index, id := range v.appliedVoters {
		if v.hasUnstableMajority(e.getPeer(id)) {
			electorate.Voters[index].Health = uint8(leaving) // It ranks behind every other voter with a longer log.
		}
	}
	switch successorIndex := electorate.FindLongerLog(); {
	case !electorate.IsCandidacyLost(e.clock.now.Sub(v.election.candidacy.startedAt), e.timing):
		return
	case successorIndex < 0:
		v.election.machine.AbandonCandidacy(e.clock.now) // Its next report ends the wait of the other voters.
	case !v.election.candidacy.isAbandoned:
		v.sendDirectMessage(e.getPeer(v.appliedVoters[successorIndex]), &consensus.Message{Type: consensus.TimeoutNow})
	}
	v.election.candidacy.isAbandoned = true
}
