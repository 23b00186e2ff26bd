package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"leasekv/internal/core/consensus"
	"leasekv/internal/core/lease"
	"leasekv/internal/core/lineage"
	"leasekv/internal/message"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
)

// stepRaft passes a message to Raft, which rejects those of nodes that are not voters.
func (v *voter) stepRaft(m *pb.Message) {
	if v.rawNode.Step(m) == nil {
		v.markDirty()
	}
}

func (v *voter) sendRaftMessage(m *pb.Message) {
	e, target := v.replica.engine, topology.NodeID(m.GetTo())
	if target == e.self.id {
		v.receiveRaftMessage(m)
		return
	}
	if target == 0 {
		return
	}
	outbox := e.getOutbox(e.getPeer(target), transport.RaftChannel)
	buffer, err := message.AppendRaft(*outbox, v.replica.id, m)
	if err != nil {
		e.options.Host.Fail(fmt.Errorf("encode a Raft message of range %d: %w", v.replica.id, err))
		return
	}
	*outbox = buffer
	if m.GetType() == pb.MsgSnap {
		// The follower accepts it only once it has the keys, so the offer is repeated with each heartbeat.
		v.rawNode.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		if l := v.leader; l != nil && l.offeredIndex != v.log.Base.Index {
			l.offeredIndex, l.offerExpiresAt = v.log.Base.Index, e.now.Add(e.timing.Period)
		}
	}
}

func (v *voter) receiveRaftMessage(m *pb.Message) {
	r, e := v.replica, v.replica.engine
	switch m.GetType() {
	case pb.MsgVoteResp:
		if e.now.Sub(v.candidacyStartedAt) > e.timing.GetMaxCandidacy() {
			return // Rule R6: the voter may have lost its disk since, and voted again.
		}
		if v.isCandidacyPassedOn {
			return // A winner's log would be longer than that of the next candidate, which would unseat it and lose.
		}
		if m.GetReject() && m.GetTerm() == v.getTerm() {
			v.receiveRejection(e.getPeer(topology.NodeID(m.GetFrom())))
		}
	case pb.MsgTimeoutNow:
		v.deferralEndsAt = 0
		if !v.resumeAppends() {
			return
		}
		v.processReady()
		if m.GetTerm() == v.getTerm() && v.role == raft.StateFollower && v.isElectable() {
			v.campaign(true)
		}
		return
	case pb.MsgSnap:
		snapshot := m.GetSnapshot().GetMetadata()
		index := snapshot.GetIndex()
		if state := snapshot.GetConfState(); state != nil && !slices.Contains(state.GetVoters(), uint64(e.self.id)) {
			// The snapshot precedes this voter's addition, and Raft ignores one that does not name it.
			state.Learners = []uint64{uint64(e.self.id)}
		}
		r.raiseReleasedIndex(index)
		if !r.hasDurablePosition(storage.Position{Term: snapshot.GetTerm(), Index: index}) {
			return
		}
		v.stepRaft(m)
		v.processReady() // The snapshot may replace entries: see receiveAppend.
		return
	case pb.MsgApp:
		// The leader repeats a dropped append, as after a loss in the network.
		if !e.isLogBacklogFull() && !v.deferAppend(m) && !v.conflictsWithCommitted(m) {
			v.receiveAppend(m)
		}
		return
	case pb.MsgAppResp:
		if !r.acceptsMessage(topology.NodeID(m.GetFrom()), v.validateAppendResponse(m)) {
			return
		}
	case pb.MsgHeartbeat:
		if m.GetTerm() >= v.getTerm() && m.GetCommit() > v.log.GetLastIndex() {
			v.markLogLost() // The leader sends only a commit index that this voter has acknowledged.
			return
		}
	case pb.MsgVote:
		if v.maySupportCandidate(consensus.GetLogPosition(m)) {
			v.receiveVoteRequest(m)
		}
		return
	default:
	}
	v.stepRaft(m)
}

// receiveAppend records replaced entries at once, so v.log is always a prefix of Raft's log. Otherwise a commit index, or
// the completion of an earlier write, could name an entry that only one of the two has.
func (v *voter) receiveAppend(m *pb.Message) {
	entries, err := v.decodeAppend(m)
	if !v.replica.acceptsMessage(topology.NodeID(m.GetFrom()), err) {
		return
	}
	v.stepRaft(m)
	mayReplace := v.log.AddReceived(entries)
	if mayReplace {
		v.processReady()
	}
}

// conflictsWithCommitted reports whether an append contradicts a committed entry, which Raft assumes to be impossible.
// If the leader's entry is committed too, checkCopies stops the range.
func (v *voter) conflictsWithCommitted(m *pb.Message) bool {
	isConflict := func(term, index uint64) bool {
		return index >= v.log.Base.Index && index <= v.log.HardState.Commit && v.log.GetPosition(index).Term != term
	}
	return isConflict(m.GetLogTerm(), m.GetIndex()) ||
		slices.ContainsFunc(m.GetEntries(), func(appended *pb.Entry) bool { return isConflict(appended.GetTerm(), appended.GetIndex()) })
}

// acceptsTerm reports whether a running voter of the epoch of term is here.
func (r *replica) acceptsTerm(term uint64) bool {
	return r.isVoting() && lineage.GetEpoch(term) == r.Epoch
}

func (e *Engine) receiveVoterRecords(from *peer, d *message.Decoder) {
	var grantAges message.GrantAges
	for d.ReadNext() {
		switch d.Kind {
		case message.GrantAgesKind:
			grantAges = d.ReadGrantAges()
		case message.RaftKind, message.DurableKind, message.LeaderlessKind, message.RecoveryQueryKind, message.RecoveryAnswerKind:
			if r := e.getReplica(d.Range); r.mayShareEpoch(from, d.Kind) {
				r.receiveVoterRecord(from, d, grantAges)
			}
		default:
		}
	}
}

func (r *replica) receiveVoterRecord(from *peer, d *message.Decoder, grantAges message.GrantAges) {
	switch e := r.engine; d.Kind {
	case message.RaftKind:
		m := d.ReadRaft()
		if d.IsValid() && r.acceptsMessage(from.id, consensus.ValidateRaftMessage(m, from.id, e.self.id)) && r.acceptsTerm(m.GetTerm()) {
			r.voter.receiveRaftMessage(m)
		}
	case message.DurableKind:
		if position := d.ReadPosition(); r.isVoting() && d.IsValid() {
			r.voter.recordDurableAck(lease.DurableAck{Voter: from.id, Position: position, ReceivedAt: e.now, GrantAges: grantAges})
		}
	case message.LeaderlessKind:
		report := d.ReadLeaderless()
		if d.IsValid() && r.acceptsMessage(from.id, consensus.ValidateTerm(report.Term)) && r.acceptsTerm(report.Term) {
			r.voter.receiveLeaderlessReport(leaderlessReport{
				from: from, term: report.Term, last: report.Last, health: health(report.Health), reachesLeader: report.ReachesLeader,
			})
		}
	case message.RecoveryQueryKind:
		if query := d.ReadRecoveryQuery(); d.IsValid() && query.Epoch <= r.Epoch {
			r.receiveRecoveryQuery(from, query)
		}
	case message.RecoveryAnswerKind:
		answer := d.ReadRecoveryAnswer(from.id)
		isValid := d.IsValid() && r.acceptsMessage(from.id, validateRecoveryAnswer(answer))
		if isValid && lineage.GetEpoch(answer.Term) == r.Epoch && !r.isVoting() && r.voter != nil && r.acceptsMessage(from.id, r.voter.validateRecoveredLog(answer)) {
			r.voter.receiveRecoveryAnswer(answer)
		}
	default:
	}
}

// sendVoterRecord sends a record on the Raft channel.
func (r *replica) sendVoterRecord(to *peer, record message.Record) {
	outbox := r.engine.getOutbox(to, transport.RaftChannel)
	*outbox = record.AppendTo(*outbox, r.id)
}
