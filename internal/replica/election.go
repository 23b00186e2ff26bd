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
	roleTerm           uint64 // The term when updateRole last ran.
	leaderlessSince    clock.Instant
	lastReportAt       clock.Instant
	candidacyStartedAt clock.Instant
	// undecidedUntil gives a candidate the time to win before this voter reports again.
	undecidedUntil clock.Instant
	reports        []leaderlessReport
}

type leaderlessReport struct {
	from       *peer
	term       uint64
	last       storage.Position
	health     health
	receivedAt clock.Instant
}

func readLeaderlessReport(from *peer, reader *wire.Reader) leaderlessReport {
	return leaderlessReport{from: from, term: reader.ReadUvarint(), last: readPosition(reader), health: health(reader.ReadUvarint())}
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
	if isNewTerm && v.roleTerm != 0 {
		timeout := e.maxRoundTrip*3/2 + e.timing.GetSilenceTimeout()/2
		if e.isOverloadRecent() {
			// Votes queue behind other work, and a second candidate would only lengthen that queue.
			timeout = max(timeout, e.timing.GetMaxCandidacy()*3/2)
		}
		v.undecidedUntil = e.now.Add(timeout + time.Duration(e.options.Random.Int64N(int64(timeout/4))))
	}
	if leaderPeer != nil {
		v.undecidedUntil = 0
		r.broadcastRecord(leaderRecord, status.GetTerm(), status.Lead)
	}
	v.roleTerm, v.role, v.leaderPeer, v.leaderlessSince, v.lastReportAt = status.GetTerm(), status.RaftState, leaderPeer, 0, 0
	v.stopLeading()
	if v.role == raft.StateLeader {
		v.startLeading()
	}
	r.requestReroute()
}

// hasWorkingLeader reports whether the leader is known, reachable, and has not restarted since.
func (v *voter) hasWorkingLeader() bool {
	return v.leader != nil || v.leaderPeer != nil && v.replica.isCoveredBy(v.leaderPeer)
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
	if report.term == v.getTerm() && report.from.id == v.log.hardState.Vote {
		v.undecidedUntil = 0 // The candidate has given up.
	}
	report.receivedAt = v.replica.engine.now
	v.reports = append(slices.DeleteFunc(v.reports, func(old leaderlessReport) bool { return old.from == report.from }), report)
	if v.reviewElection() {
		v.replica.activate()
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
	if v.hasWorkingLeader() {
		v.leaderlessSince, v.lastReportAt = 0, 0
		return false
	}
	if e.now < v.undecidedUntil {
		return true
	}
	if v.leaderlessSince == 0 {
		v.leaderlessSince = e.now
	}
	last, interval := v.log.getLast(), e.timing.GetSilenceTimeout()
	v.reports = slices.DeleteFunc(v.reports, func(report leaderlessReport) bool {
		return report.term < v.getTerm() || e.now.Sub(report.receivedAt) > 3*interval
	})
	if e.tickBudget.campaigns > 0 && slices.Contains(v.appliedVoters, e.self.id) && v.canWin(last, false) &&
		e.now.Sub(v.leaderlessSince) >= time.Duration(v.countBetterCandidates())*(e.maxRoundTrip+interval) {
		term := v.getTerm()
		if v.campaign(); v.getTerm() != term {
			return true // A report ahead of the vote requests would make a waiting voter campaign in the same term.
		}
	}
	if v.lastReportAt == 0 || e.now.Sub(v.lastReportAt) >= interval {
		v.lastReportAt = e.now
		for index := range r.links {
			if p := r.links[index].peer; p != e.self && p.isLive {
				outbox := e.getOutbox(p, transport.RaftChannel)
				*outbox = appendRecord(*outbox, leaderlessRecord, r.id, v.getTerm(), last.Term, last.Index, uint64(v.getHealth()))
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
			isVote = isOptimistic && v.replica.isCoveredBy(e.peers[id])
		}
		if isVote {
			voteCount++
		}
	}
	return voteCount >= getMajority(len(v.appliedVoters))
}

// countBetterCandidates counts the voters that precede this one and may be able to win.
func (v *voter) countBetterCandidates() (count int) {
	e := v.replica.engine
	for _, id := range v.appliedVoters {
		p, report := e.getPeer(id), v.findReport(id)
		isAble, candidateHealth := v.replica.isCoveredBy(p), p.health
		if report != nil {
			isAble, candidateHealth = v.canWin(report.last, true), report.health
		}
		if p != e.self && isAble && v.compareLeaders(id, candidateHealth, e.self.id, v.getHealth()) < 0 {
			count++
		}
	}
	return count
}

func (v *voter) campaign() {
	if v.isCopyAheadOfLog() {
		return
	}
	e, term := v.replica.engine, v.getTerm()
	_ = v.rawNode.Campaign() // Raft declines silently, and the next review tries again.
	if v.processReady(); v.getTerm() != term {
		v.candidacyStartedAt = e.now
		e.counters.ElectionCount++
		e.tickBudget.campaigns--
	}
}
