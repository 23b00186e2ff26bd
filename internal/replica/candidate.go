package replica

import (
	"cmp"
	"slices"
	"time"

	"leasekv/internal/core/consensus"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// getHealth returns this node's fitness to lead the range.
func (v *voter) getHealth() health {
	r := v.replica
	if !r.IsLoaded || r.install != nil || r.Log.GetLastIndex() < v.log.Base.Index {
		return max(r.engine.health, impaired)
	}
	return r.engine.health
}

func (v *voter) getCandidateHealth() health {
	var timelyCount int
	for _, l := range v.replica.links {
		if l.peer.isLive && !l.peer.isSlowed {
			timelyCount++
		}
	}
	return v.getHealth().penalize(v.replica.engine.isCatchingUp() || timelyCount < rangelog.GetMajority(len(v.appliedVoters)))
}

// getRank orders the voters as leaders of the range. The first ranks spread evenly over the voters, and so do
// the successors of each.
func (v *voter) getRank(id topology.NodeID) int {
	count, rangeID := len(v.appliedVoters), int(v.replica.id)
	offset := (slices.Index(v.appliedVoters, id) + count - rangeID%count) % count
	if offset == 0 {
		return 0
	}
	return 1 + (offset+rangeID/count)%(count-1)
}

func (v *voter) compareLeaders(first topology.NodeID, firstHealth health, second topology.NodeID, secondHealth health) int {
	return cmp.Or(cmp.Compare(firstHealth, secondHealth), cmp.Compare(v.getRank(first), v.getRank(second)))
}

// countUsableVoters includes this voter.
func (v *voter) countUsableVoters() int {
	return v.replica.engine.countVoters(v.appliedVoters, v.replica.isUsableVoter)
}

// isStableVoter is false for a voter that has just returned from a short silence. It may be flapping, and its next
// failure takes twice as long to detect.
func (v *voter) isStableVoter(p *peer) bool {
	e := v.replica.engine
	return v.replica.isUsableVoter(p) && (p.lastFalsePositiveAt == 0 || e.now.Sub(p.lastFalsePositiveAt) > e.timing.Period)
}

func (v *voter) hasUsableMajority() bool {
	return v.countUsableVoters() >= rangelog.GetMajority(len(v.appliedVoters))
}

// isElectable reports whether this voter could win an election soon, if its log is long enough.
func (v *voter) isElectable() bool {
	return v.replica.engine.health != stalled && v.hasUsableMajority()
}

// hasCandidateFailed reports whether waiting for the result of the current election is useless.
func (v *voter) hasCandidateFailed() bool {
	e, p := v.replica.engine, v.candidate
	if p == nil {
		return false
	}
	if len(v.reports) >= rangelog.GetMajority(len(v.appliedVoters)) {
		return true // A majority has stopped waiting for the candidate.
	}
	isHealthCurrent := e.now.Sub(v.voteRequestedAt) > 3*e.timing.GetRenewalInterval()
	return !p.isLive && p.stableSince >= v.voteRequestedAt || isHealthCurrent && !p.health.canWinElection() && e.isolatedSince == 0
}

// canWin reports whether a majority would vote for a log that ends at last. If isOptimistic is set, working
// voters that have not reported yet count in favour. Voters that may be flapping count only if the stable ones are no majority.
func (v *voter) canWin(last storage.Position, isOptimistic bool) bool {
	e, voteCount := v.replica.engine, 0
	hasStableMajority := e.countVoters(v.appliedVoters, v.isStableVoter) >= rangelog.GetMajority(len(v.appliedVoters))
	for _, id := range v.appliedVoters {
		var isVote bool
		if report := v.findReport(id); id == e.self.id {
			isVote = !last.IsBefore(v.log.GetLast())
		} else if report != nil {
			isVote = !last.IsBefore(report.last) && (report.health != stalled || !v.hasUsableMajority())
		} else {
			isVote = isOptimistic && e.peers[id] != v.leaderPeer && v.replica.isUsableVoter(e.peers[id])
		}
		if isVote && (!hasStableMajority || id == e.self.id || !v.replica.isUsableVoter(e.peers[id]) || v.isStableVoter(e.peers[id])) {
			voteCount++
		}
	}
	return voteCount >= rangelog.GetMajority(len(v.appliedVoters))
}

// getCampaignDelay returns the time in which the vote request of a voter would arrive that precedes this one and may
// be able to win. Needless candidates cost work but no time, since their terms differ.
func (v *voter) getCampaignDelay() (delay time.Duration) {
	e, ownHealth := v.replica.engine, v.getCandidateHealth()
	if e.now < v.uninformedUntil {
		delay = e.timing.GetMaxCandidacy() // Its term would only unseat a winner among the voters that it could not hear.
	}
	for _, id := range v.appliedVoters {
		p, report := e.getPeer(id), v.findReport(id)
		isAble, candidateHealth := p != v.leaderPeer && v.replica.isCoveredBy(p), p.health.penalize(p.isCatchingUp || p.isSlowed)
		if report != nil {
			isAble, candidateHealth = v.canWin(report.last, true), report.health
		}
		if p != e.self && isAble && v.compareLeaders(id, candidateHealth, e.self.id, ownHealth) < 0 {
			delay = max(delay, p.roundTrip.GetEstimate()+e.timing.GetSilenceTimeout()/2) + e.timing.GetRenewalInterval()
		}
	}
	if e.isOverloadRecent() {
		return 3 * delay
	}
	return delay
}

// campaign skips a term for each voter of a worse rank, so that simultaneous candidates split no vote: the best wins.
// A voter that is known to have a longer log precedes them all.
func (v *voter) campaign(hasLongerLog bool) {
	if !v.hasRequiredEntries() {
		return
	}
	e, term := v.replica.engine, v.getTerm()
	skippedCount := len(v.appliedVoters) - 1 - v.getRank(e.self.id)
	if hasLongerLog {
		skippedCount += len(v.appliedVoters)
	}
	v.candidacyReports = slices.Clone(v.reports)
	v.raft.StartCampaign(v.replica.terms.AllocateTerm(term, skippedCount, uint64(e.processID))) // Raft declines silently, and the next review tries again.
	v.processReady()
	if v.getTerm() != term {
		v.candidacyStartedAt, v.rejectionCount, v.rejecter, v.isCandidacyPassedOn = e.now, 0, nil, false
		e.counters.ElectionCount++
		e.tickBudget.campaigns--
	}
}

// isDisruptive reports whether a higher term of p must be ignored: it is slow or half connected, so it cannot lead,
// and the leader works or the other voters can elect one. The term takes effect once p is live again.
func (v *voter) isDisruptive(p *peer) bool {
	return !p.isLive && p.linkCount > 0 && (v.hasWorkingLeader() || v.hasUsableMajority())
}

func (v *voter) receiveVoteRequest(m *consensus.Message) {
	e := v.replica.engine
	from := e.getPeer(m.From)
	if v.isDisruptive(from) {
		if !v.hasWorkingLeader() && m.Term > v.getTerm() {
			v.ignoredRequest = new(*m)
		}
		return
	}
	v.stepRaft(m)
	v.processReady()
	if m.Term == v.getTerm() && v.role == consensus.Follower {
		if v.candidate == nil && v.leaderPeer == nil && v.undecidedUntil == 0 { // It had learned of the term from a report.
			v.undecidedUntil = e.now.Add(v.getElectionTimeout())
		}
		v.candidate, v.voteRequestedAt = from, e.now
	}
}

// getElectionTimeout returns the time that a candidate gets to win. It doubles while elections fail, since slow syncs
// or a queue of other work can delay every vote, and a further candidate would only add to that.
func (v *voter) getElectionTimeout() time.Duration {
	e := v.replica.engine
	timeout, maxTimeout := e.maxRoundTrip*3/2+e.timing.GetSilenceTimeout()/2, e.timing.GetMaxCandidacy()*3/2
	if e.isOverloadRecent() {
		timeout = maxTimeout
	}
	timeout = max(timeout, min(timeout<<min(max(v.failedElectionCount-1, 0), 4), maxTimeout))
	return timeout + time.Duration(e.options.Random.Int64N(int64(timeout/8)))
}

func (v *voter) receiveRejection(from *peer) {
	if v.role == consensus.Candidate && v.replica.isUsableVoter(from) {
		v.rejectionCount, v.rejecter = v.rejectionCount+1, from
		v.passCandidacyIfRejected()
	}
}

// passCandidacyIfRejected passes the candidacy to a voter with a longer log if the other usable voters are no majority.
// This one would otherwise wait for the votes of failed voters until its timeout.
func (v *voter) passCandidacyIfRejected() {
	if v.role != consensus.Candidate || v.rejecter == nil {
		return
	}
	e, minority := v.replica.engine, rangelog.GetMajority(len(v.appliedVoters))-1
	stableCount := e.countVoters(v.appliedVoters, func(p *peer) bool { return p == v.rejecter || v.isStableVoter(p) })
	if !v.isCandidacyPassedOn && stableCount-v.rejectionCount <= minority && v.countUsableVoters()-v.rejectionCount >= minority {
		v.sendDirectMessage(v.rejecter, &consensus.Message{Type: consensus.TimeoutNow})
		v.isCandidacyPassedOn = true
	}
	if v.isCandidacyPassedOn && !v.rejecter.health.canWinElection() {
		v.undecidedUntil = 0 // The rejecter will not campaign, so this voter's next report must end the election timeout of the other voters.
	}
}
