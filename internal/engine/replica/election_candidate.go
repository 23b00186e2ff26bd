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
	candidacyStartedAt clock.Instant
	candidacyReports   []leaderlessReport // Those on which it campaigned.
	rejecters          []*peer
	// isCandidacyAbandoned makes it discard votes, since another voter is to win.
	isCandidacyAbandoned bool
}

func (v *voter) hasCurrentCopy() bool {
	r := v.replica
	return r.IsLoaded && r.install == nil && r.Log.GetLastIndex() >= v.log.Base.Index
}

// getHealth returns this node's fitness to lead the range.
func (v *voter) getHealth() health {
	if !v.hasCurrentCopy() {
		return max(v.replica.engine.healthMonitor.health, impaired)
	}
	return v.replica.engine.healthMonitor.health
}

func (v *voter) getCandidateHealth() health {
	e := v.replica.engine
	promptCount := e.countVoters(v.appliedVoters, func(p *peer) bool { return p != nil && p.isLive && !e.isDelayed(p) })
	return v.getHealth().penalize(e.isCatchingUp() || promptCount < rangelog.GetMajority(len(v.appliedVoters)))
}

func (v *voter) getPrecedence(id topology.NodeID, reported health) policy.Precedence {
	rank := policy.GetRank(int(v.replica.id), slices.Index(v.appliedVoters, id), len(v.appliedVoters))
	return policy.Precedence{Health: uint8(reported), Rank: rank}
}

func (v *voter) hasUsableMajority() bool {
	return v.replica.engine.countVoters(v.appliedVoters, v.replica.isUsableVoter) >= rangelog.GetMajority(len(v.appliedVoters))
}

// isElectable reports whether this voter could win an election soon, if its log is long enough.
func (v *voter) isElectable() bool {
	return v.replica.engine.healthMonitor.health != stalled && v.hasUsableMajority()
}

// hasCandidateFailed reports whether waiting for the result of the current election is useless.
func (v *voter) hasCandidateFailed() bool {
	r, e, p := v.replica, v.replica.engine, v.candidate
	if r.leaderTerm == v.getTerm() {
		p = r.leaderHint // It has won, and only other voters have told this one.
	}
	if p == nil {
		return false
	}
	if len(v.reports) >= rangelog.GetMajority(len(v.appliedVoters)) {
		return true // A majority has stopped waiting for the candidate.
	}
	isHealthCurrent := e.clock.now.Sub(v.voteRequestedAt) > 3*e.timing.GetRenewalInterval()
	return !p.isLive && v.hasUsableMajority() || isHealthCurrent && !p.health.canWinElection() && e.healthMonitor.isolatedSince == 0
}

// buildElectorate returns a result that is valid until the next call for any range.
func (v *voter) buildElectorate() policy.Electorate {
	r, e := v.replica, v.replica.engine
	e.elections.electorateScratch = e.elections.electorateScratch[:0]
	for _, id := range v.appliedVoters {
		p := e.getPeer(id)
		known := policy.Voter{RoundTrip: p.roundTrip.GetEstimate() + min(p.queueDelay, e.timing.GetSilenceTimeout()), IsOldLeader: p == v.leaderPeer, HasRejected: slices.Contains(v.rejecters, p)}
		reported := p.health.penalize(p.isCatchingUp || e.isDelayed(p))
		if report := v.findReport(id); p == e.self {
			known.HasReported, known.Last, reported = true, v.log.GetLast(), v.getCandidateHealth()
		} else if report != nil {
			known.HasReported, known.Last, reported = true, report.last, report.health
		}
		known.Precedence, known.IsUsable = v.getPrecedence(id, reported), r.isUsableVoter(p) && reported != stalled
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
		HasJustReconnected: e.healthMonitor.lastIsolatedAt != 0 && e.clock.now.Sub(e.healthMonitor.lastIsolatedAt) < e.leases.maxRoundTrip+e.timing.GetRenewalInterval(),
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
	v.candidacyReports = slices.Clone(v.reports)
	v.raft.StartCampaign(v.replica.terms.AllocateTerm(term, skippedCount, uint64(e.processID))) // Raft declines silently, and the next review tries again.
	v.processReady()
	if v.getTerm() != term {
		v.candidacyStartedAt, v.rejecters, v.isCandidacyAbandoned = e.clock.now, nil, false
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
	if p.returnedAt <= v.termStartedAt || e.clock.now.Sub(v.termStartedAt) > e.timing.GetMaxCandidacy() || v.log.GetLast().IsBefore(last) {
		return false
	}
	hasCandidate := v.machine.GetState() == policy.Voting && v.candidate != p && !v.hasCandidateFailed()
	isOtherVoter := func(other *peer) bool { return other != p && r.isUsableVoter(other) }
	return (hasCandidate || v.hasWorkingLeader() && v.leaderPeer != p) &&
		e.countVoters(v.appliedVoters, isOtherVoter) >= rangelog.GetMajority(len(v.appliedVoters))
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
		if v.candidate == nil && v.leaderPeer == nil && v.machine.GetState() != policy.Voting { // It had learned of the term from a report.
			v.awaitCandidate()
		}
		v.candidate, v.voteRequestedAt = from, e.clock.now
	}
}

func (v *voter) receiveRejection(from *peer) {
	if v.role == consensus.Candidate && !slices.Contains(v.rejecters, from) {
		v.rejecters = append(v.rejecters, from)
		v.abandonCandidacyIfLost()
	}
}

// abandonCandidacyIfLost asks a voter with a longer log to campaign, which saves a round of reports.
func (v *voter) abandonCandidacyIfLost() {
	if v.role != consensus.Candidate || len(v.rejecters) == 0 {
		return
	}
	e, electorate := v.replica.engine, v.buildElectorate()
	for index, id := range v.appliedVoters {
		if v.wouldRejectLeader(e.getPeer(id)) {
			electorate.Voters[index].Health = uint8(leaving) // It ranks behind every other voter with a longer log.
		}
	}
	switch successorIndex := electorate.FindLongerLog(); {
	case !electorate.IsCandidacyLost(e.clock.now.Sub(v.candidacyStartedAt), e.timing):
		return
	case successorIndex < 0:
		v.machine.AbandonCandidacy(e.clock.now) // Its next report ends the wait of the other voters.
	case !v.isCandidacyAbandoned:
		v.sendDirectMessage(e.getPeer(v.appliedVoters[successorIndex]), &consensus.Message{Type: consensus.TimeoutNow})
	}
	v.isCandidacyAbandoned = true
}
