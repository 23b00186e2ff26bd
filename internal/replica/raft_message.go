package replica

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"leasekv/internal/core/consensus"
	"leasekv/internal/core/field"
	"leasekv/internal/core/lease"
	"leasekv/internal/core/lineage"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
	"leasekv/internal/wire"
)

// stepRaft passes a message to Raft, which rejects those of nodes that are not voters.
func (v *voter) stepRaft(message *pb.Message) {
	if v.rawNode.Step(message) == nil {
		v.markDirty()
	}
}

func (v *voter) sendRaftMessage(message *pb.Message) {
	e, target := v.replica.engine, topology.NodeID(message.GetTo())
	if target == e.self.id {
		v.receiveRaftMessage(message)
		return
	}
	if target == 0 {
		return
	}
	outbox := e.getOutbox(e.getPeer(target), transport.RaftChannel)
	buffer := binary.AppendUvarint(appendRecord(*outbox, raftRecord, v.replica.id), uint64(proto.Size(message)))
	buffer, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message)
	if err != nil {
		e.options.Host.Fail(fmt.Errorf("encode a Raft message of range %d: %w", v.replica.id, err))
		return
	}
	*outbox = buffer
	if message.GetType() == pb.MsgSnap {
		// The follower accepts it only once it has the keys, so the offer is repeated with each heartbeat.
		v.rawNode.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
		if l := v.leader; l != nil && l.offeredIndex != v.log.Base.Index {
			l.offeredIndex, l.offerExpiresAt = v.log.Base.Index, e.now.Add(e.timing.Period)
		}
	}
}

func (v *voter) receiveRaftMessage(message *pb.Message) {
	r, e := v.replica, v.replica.engine
	switch message.GetType() {
	case pb.MsgVoteResp:
		if e.now.Sub(v.candidacyStartedAt) > e.timing.GetMaxCandidacy() {
			return // Rule R6: the voter may have lost its disk since, and voted again.
		}
		if v.isCandidacyPassedOn {
			return // A winner's log would be longer than that of the next candidate, which would unseat it and lose.
		}
		if message.GetReject() && message.GetTerm() == v.getTerm() {
			v.receiveRejection(e.getPeer(topology.NodeID(message.GetFrom())))
		}
	case pb.MsgTimeoutNow:
		if v.deferralEndsAt = 0; !v.resumeAppends() {
			return
		}
		if v.processReady(); message.GetTerm() == v.getTerm() && v.role == raft.StateFollower && v.isElectable() {
			v.campaign(true)
		}
		return
	case pb.MsgSnap:
		snapshot := message.GetSnapshot().GetMetadata()
		index := snapshot.GetIndex()
		if state := snapshot.GetConfState(); state != nil && !slices.Contains(state.GetVoters(), uint64(e.self.id)) {
			// The snapshot precedes this voter's addition, and Raft ignores one that does not name it.
			state.Learners = []uint64{uint64(e.self.id)}
		}
		r.raiseReleasedIndex(index)
		if !r.hasDurablePosition(storage.Position{Term: snapshot.GetTerm(), Index: index}) {
			return
		}
		v.stepRaft(message)
		v.processReady() // The snapshot may replace entries: see receiveAppend.
		return
	case pb.MsgApp:
		if !v.deferAppend(message) && !v.conflictsWithCommitted(message) {
			v.receiveAppend(message)
		}
		return
	case pb.MsgAppResp:
		if !r.acceptsMessage(topology.NodeID(message.GetFrom()), v.validateAppendResponse(message)) {
			return
		}
	case pb.MsgHeartbeat:
		if message.GetTerm() >= v.getTerm() && message.GetCommit() > v.log.GetLastIndex() {
			v.markLogLost() // The leader sends only a commit index that this voter has acknowledged.
			return
		}
	case pb.MsgVote:
		v.receiveVoteRequest(message)
		return
	default:
	}
	v.stepRaft(message)
}

// receiveAppend records replaced entries at once, so v.log is always a prefix of Raft's log. Otherwise a commit index, or
// the completion of an earlier write, could name an entry that only one of the two has.
func (v *voter) receiveAppend(message *pb.Message) {
	entries, err := v.decodeAppend(message)
	if !v.replica.acceptsMessage(topology.NodeID(message.GetFrom()), err) {
		return
	}
	v.stepRaft(message)
	mayReplace := v.log.AddReceived(entries)
	if mayReplace {
		v.processReady()
	}
}

// conflictsWithCommitted reports whether an append contradicts a committed entry, which Raft assumes to be impossible.
// If the leader's entry is committed too, checkCopies stops the range.
func (v *voter) conflictsWithCommitted(message *pb.Message) bool {
	isConflict := func(term, index uint64) bool {
		return index >= v.log.Base.Index && index <= v.log.HardState.Commit && v.log.GetPosition(index).Term != term
	}
	return isConflict(message.GetLogTerm(), message.GetIndex()) ||
		slices.ContainsFunc(message.GetEntries(), func(appended *pb.Entry) bool { return isConflict(appended.GetTerm(), appended.GetIndex()) })
}

// acceptsTerm observes the epoch of a peer's term, and reports whether a running voter of that epoch is here.
func (r *replica) acceptsTerm(term uint64) bool {
	r.observeEpoch(lineage.GetEpoch(term))
	return r.isVoting() && lineage.GetEpoch(term) == r.Epoch
}

func (e *Engine) receiveVoterRecords(from *peer, reader *wire.Reader) {
	var silences []lease.Silence
	for reader.HasMore() {
		kind, r := readKind(reader), e.readReplica(reader)
		switch kind {
		case raftRecord:
			message := &pb.Message{}
			if proto.Unmarshal(reader.ReadBytes(), message) != nil {
				reader.Fail()
			} else if r.acceptsMessage(from.id, consensus.ValidateRaftMessage(message, from.id, e.self.id)) && r.acceptsTerm(message.GetTerm()) {
				r.voter.receiveRaftMessage(message)
			}
		case silenceRecord:
			silences = readSilences(reader)
		case durableRecord:
			if position := field.ReadPosition(reader); r.isVoting() && reader.GetError() == nil {
				r.voter.recordDurableAck(lease.DurableAck{Voter: from.id, Position: position, ReceivedAt: e.now, Silences: silences})
			}
		case leaderlessRecord:
			report := readLeaderlessReport(from, reader)
			if reader.GetError() == nil && r.acceptsMessage(from.id, consensus.ValidateTerm(report.term)) && r.acceptsTerm(report.term) {
				r.voter.receiveLeaderlessReport(report)
			}
		case recoveryQueryRecord:
			if query := readRecoveryQuery(reader); reader.GetError() == nil {
				r.receiveRecoveryQuery(from, query)
			}
		case recoveryAnswerRecord:
			nonce, answer := readRecoveryAnswer(from, reader)
			isValid := reader.GetError() == nil && r.acceptsMessage(from.id, validateRecoveryAnswer(answer))
			if isValid && !r.acceptsTerm(answer.Term) && r.voter != nil && r.acceptsMessage(from.id, r.voter.validateRecoveredLog(nonce, answer)) {
				r.voter.receiveRecoveryAnswer(nonce, answer)
			}
		default:
			reader.Fail()
		}
	}
}
