package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"leasekv/internal/clock"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
	"leasekv/internal/wire"
)

// election replaces Raft's timeouts and PreVote. A voter without a working leader tells all voters its last
// position. Each then derives the same successor, which campaigns once a majority has reported: one message
// delay after the failure is detected, and never by a voter that is cut off.
type election struct {
	roleTerm uint64 // The term when updateRole last ran.
	// electableSince is since when a majority has reported logs that this voter's is not behind.
	electableSince     clock.Instant
	lastReportAt       clock.Instant
	candidacyStartedAt clock.Instant
	rejectionCount     int
	// undecidedUntil gives candidate, if it is known, the time to win before this voter reports again.
	undecidedUntil  clock.Instant
	candidate       *peer
	voteRequestedAt clock.Instant
	reports         []leaderlessReport
	// deferredAppends come from a leader that this voter has reported, and wait until frozenUntil. They would make
	// the log longer than the report says, and the successor would lose the vote that it counts on.
	deferredAppends          []*pb.Message
	frozenSince, frozenUntil clock.Instant
}

// maxDeferredAppends bounds their memory. The leader sends the rest again.
const maxDeferredAppends = 64

type leaderlessReport struct {
	from          *peer
	term          uint64
	last          storage.Position
	health        health
	reachesLeader bool // The voter only joins the reports of others.
	receivedAt    clock.Instant
}

func readLeaderlessReport(from *peer, reader *wire.Reader) leaderlessReport {
	return leaderlessReport{
		from: from, term: reader.ReadUvarint(), last: readPosition(reader), health: health(reader.ReadUvarint()), reachesLeader: reader.ReadBool(),
	}
}

// updateRole follows a change of Raft's term, role or leader.
func (v *voter) updateRole() {
	r, e := v.replica, v.replica.engine
	status := v.rawNode.BasicStatus()
	var leaderPeer *peer
	if status.Lead != raft.None {
		leaderPeer = e.getPeer(topology.NodeID(status.Lead))
	}
	isNewTerm := status.GetTerm() != v.roleTerm
	if !isNewTerm && status.RaftState == v.role && leaderPeer == v.leaderPeer {
		return
	}
	if isNewTerm {
		timeout := e.maxRoundTrip*3/2 + e.timing.GetSilenceTimeout()/2
		if e.isOverloadRecent() {
			// Votes queue behind other work, and a second candidate would only lengthen that queue.
			timeout = max(timeout, e.timing.GetMaxCandidacy()*3/2)
		}
		v.undecidedUntil = e.now.Add(timeout)
		v.candidate, v.deferredAppends, v.frozenUntil = nil, nil, 0
	} else if v.role == raft.StateCandidate {
		v.undecidedUntil = 0 // It has won or lost.
	}
	if leaderPeer != nil {
		v.undecidedUntil = 0
		if leaderPeer != v.leaderPeer {
			v.reports = nil // They do not concern this leader.
		}
		r.broadcastRecord(leaderRecord, status.GetTerm(), status.Lead)
	}
	v.roleTerm, v.role, v.leaderPeer, v.electableSince, v.lastReportAt = status.GetTerm(), status.RaftState, leaderPeer, 0, 0
	e.logger.Debug("role changed", "range", r.id, "term", v.roleTerm, "role", v.role, "leader", status.Lead)
	v.stopLeading()
	if v.role == raft.StateLeader {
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
		} else if id == e.self.id && e.now >= v.frozenUntil || id != e.self.id && r.isCoveredBy(e.peers[id]) {
			supporterCount++
		}
	}
	return lostCount == 0 || supporterCount >= getMajority(len(v.appliedVoters)) && v.leaderPeer.health != impaired
}

// freezeLog defers appends for the time in which a report leads to a vote request. It does so for at most a third of
// the time, because the reports may never become a majority, and the leader may need this voter.
func (v *voter) freezeLog() {
	e := v.replica.engine
	if v.frozenUntil == 0 || e.now.Sub(v.frozenUntil) > e.timing.Period {
		v.frozenSince = e.now
	}
	v.frozenUntil = min(e.now.Add(e.maxRoundTrip+e.timing.GetSilenceTimeout()/2), v.frozenSince.Add(e.timing.Period/2))
}

// deferAppend reports whether the message must wait, and keeps it if so.
func (v *voter) deferAppend(message *pb.Message) bool {
	if message.GetTerm() != v.getTerm() || len(v.deferredAppends) == 0 && v.replica.engine.now >= v.frozenUntil {
		return false
	}
	if len(v.deferredAppends) < maxDeferredAppends {
		v.deferredAppends = append(v.deferredAppends, message)
	}
	v.replica.activate()
	return true
}

// resumeAppends processes the deferred appends if no election has followed the report. One of them can stop Raft.
func (v *voter) resumeAppends() (isVoting bool) {
	if deferred := v.deferredAppends; v.replica.engine.now >= v.frozenUntil {
		v.deferredAppends = nil
		for _, message := range deferred {
			if v.rawNode != nil {
				v.receiveRaftMessage(message)
			}
		}
	}
	return v.rawNode != nil
}

// isCutOffFromLeader reports whether the range has a leader that this voter cannot reach.
func (v *voter) isCutOffFromLeader() bool {
	hint := v.replica.leaderHint
	return hint != nil && !hint.isLive
}

// observeTerm adopts a higher term that another voter is in.
func (v *voter) observeTerm(term uint64) {
	if term > v.getTerm() {
		v.stepRaft(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term})
		v.processReady()
	}
}

func (v *voter) receiveLeaderlessReport(report leaderlessReport) {
	v.processReady()
	if v.leader != nil && report.term <= v.getTerm() {
		v.sendHeartbeats(func(id topology.NodeID, _ uint64) bool { return id == report.from.id })
		return
	}
	if report.from == v.leaderPeer && report.term >= v.getTerm() {
		_ = v.rawNode.ForgetLeader() // It cannot fail at a follower.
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
	if v.reviewElection() {
		v.replica.activate()
	}
}

// receiveVoteRequest campaigns again at once if a late candidate, which cannot win, unseats this voter as the winner.
func (v *voter) receiveVoteRequest(message *pb.Message) {
	e := v.replica.engine
	isNewLeader := v.leader != nil && e.now.Sub(v.leader.electedAt) < e.maxRoundTrip+e.timing.GetSilenceTimeout()
	v.stepRaft(message)
	if v.processReady(); message.GetTerm() != v.getTerm() || v.role != raft.StateFollower || v.leaderPeer != nil {
		return
	}
	v.candidate, v.voteRequestedAt = e.getPeer(topology.NodeID(message.GetFrom())), e.now
	last := storage.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if isNewLeader && last.IsBefore(v.log.getLast()) && v.getHealth() < impaired {
		v.campaign(true)
	}
}

// receiveRejection passes the candidacy to a voter with a longer log if the other working voters are no majority.
// This one would otherwise wait for the votes of failed voters until its timeout.
func (v *voter) receiveRejection(from *peer) {
	r, e := v.replica, v.replica.engine
	isWorking := func(p *peer) bool { return r.isCoveredBy(p) && p.health != impaired }
	if v.role != raft.StateCandidate || !isWorking(from) {
		return
	}
	possibleCount := 1
	for _, id := range v.appliedVoters {
		if p := e.getPeer(id); p != e.self && isWorking(p) {
			possibleCount++
		}
	}
	if v.rejectionCount++; possibleCount-v.rejectionCount == getMajority(len(v.appliedVoters))-1 {
		v.sendDirectMessage(from, &pb.Message{Type: pb.MsgTimeoutNow.Enum()})
	}
}

// getHealth returns this node's fitness to lead the range.
func (v *voter) getHealth() health {
	r := v.replica
	if !r.isLoaded || r.install != nil || r.log.getLastIndex() < v.log.base.Index {
		return max(r.engine.health, impaired)
	}
	return r.engine.health
}

func (v *voter) getCandidateHealth() health {
	return v.getHealth().penalize(v.replica.engine.isCatchingUp())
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

func (v *voter) reviewElection() (isLeaderless bool) {
	r, e := v.replica, v.replica.engine
	last, interval := v.log.getLast(), e.timing.GetSilenceTimeout()
	v.reports = slices.DeleteFunc(v.reports, func(report leaderlessReport) bool {
		return report.term < v.getTerm() || e.now.Sub(report.receivedAt) > 2*interval
	})
	if v.hasWorkingLeader() {
		v.electableSince, v.lastReportAt = 0, 0
		return len(v.reports)+len(v.deferredAppends) > 0
	}
	if e.now < v.undecidedUntil && (v.candidate == nil || v.candidate.isLive || v.candidate.stableSince < v.voteRequestedAt) {
		return true
	}
	if !slices.Contains(v.appliedVoters, e.self.id) || !v.canWin(last, false) {
		v.electableSince = 0
	} else if v.electableSince == 0 {
		v.electableSince = e.now
	}
	if e.tickBudget.campaigns > 0 && v.electableSince != 0 && e.now.Sub(v.electableSince) >= v.getCampaignDelay() {
		term := v.getTerm()
		if v.campaign(false); v.getTerm() != term {
			return true // A report ahead of the vote requests would make a waiting voter campaign too.
		}
	}
	if v.lastReportAt == 0 || e.now.Sub(v.lastReportAt) >= interval {
		if v.lastReportAt = e.now; v.leaderPeer != nil {
			v.freezeLog()
		}
		for index := range r.links {
			if p := r.links[index].peer; p != e.self && p.isLive {
				outbox := e.getOutbox(p, transport.RaftChannel)
				*outbox = appendRecord(*outbox, leaderlessRecord, r.id, v.getTerm(), last.Term, last.Index, uint64(v.getCandidateHealth()),
					wire.EncodeBool(v.reachesLeader()))
			}
		}
	}
	return true
}

func (v *voter) findReport(id topology.NodeID) *leaderlessReport {
	for index := range v.reports {
		if report := &v.reports[index]; report.from.id == id && report.term == v.getTerm() {
			return report
		}
	}
	return nil
}

// canWin reports whether a majority would vote for a log that ends at last. If isOptimistic is set, working
// voters that have not reported yet count in favour.
func (v *voter) canWin(last storage.Position, isOptimistic bool) bool {
	e, voteCount := v.replica.engine, 0
	for _, id := range v.appliedVoters {
		var isVote bool
		if report := v.findReport(id); id == e.self.id {
			isVote = !last.IsBefore(v.log.getLast())
		} else if report != nil {
			isVote = !last.IsBefore(report.last)
		} else {
			isVote = isOptimistic && e.peers[id] != v.leaderPeer && v.replica.isCoveredBy(e.peers[id])
		}
		if isVote {
			voteCount++
		}
	}
	return voteCount >= getMajority(len(v.appliedVoters))
}

// getCampaignDelay returns the time in which the vote request of a voter would arrive that precedes this one and may
// be able to win. Needless candidates cost work but no time, since their terms differ.
func (v *voter) getCampaignDelay() (delay time.Duration) {
	e := v.replica.engine
	for _, id := range v.appliedVoters {
		p, report := e.getPeer(id), v.findReport(id)
		isAble, candidateHealth := p != v.leaderPeer && v.replica.isCoveredBy(p), p.health.penalize(p.isCatchingUp)
		if report != nil {
			isAble, candidateHealth = v.canWin(report.last, true), report.health
		}
		if p != e.self && isAble && v.compareLeaders(id, candidateHealth, e.self.id, v.getCandidateHealth()) < 0 {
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
	if v.isCopyAheadOfLog() {
		return
	}
	e, term := v.replica.engine, v.getTerm()
	skippedCount := len(v.appliedVoters) - 1 - v.getRank(e.self.id)
	if hasLongerLog {
		skippedCount += len(v.appliedVoters)
	}
	if skippedCount > 0 {
		v.stepRaft(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(term + uint64(skippedCount))})
	}
	_ = v.rawNode.Campaign() // Raft declines silently, and the next review tries again.
	if v.processReady(); v.getTerm() != term {
		v.candidacyStartedAt, v.rejectionCount = e.now, 0
		e.counters.ElectionCount++
		e.tickBudget.campaigns--
	}
}
