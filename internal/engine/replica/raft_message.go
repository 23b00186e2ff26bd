package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// stepRaft passes a validated message to Raft.
func (v *voter) stepRaft(m *consensus.Message) {
	v.raft.StepMessage(m)
	v.markDirty()
}

func (v *voter) sendRaftMessage(m *consensus.Message) {
	e := v.replica.engine
	if len(m.Entries) > 0 && len(m.Entries[0].Data) > maxBatchBytes {
		// A message is delivered whole. The follower would campaign if the term's first append waited for this one.
		e.sendOutbox(e.getPeer(m.To), transport.RaftChannel)
	}
	outbox := e.getOutbox(e.getPeer(m.To), transport.RaftChannel)
	*outbox = message.AppendRaft(*outbox, v.replica.id, m)
	if l := v.leader; m.Type == consensus.Snapshot && l != nil && l.offeredIndex != v.log.Base.Index {
		l.offeredIndex, l.offerExpiresAt = v.log.Base.Index, e.clock.now.Add(e.timing.Period)
	}
}

func (v *voter) receiveRaftMessage(m *consensus.Message) {
	r, e := v.replica, v.replica.engine
	switch m.Type {
	case consensus.VoteResponse:
		if e.clock.now.Sub(v.election.candidacy.startedAt) > e.timing.GetMaxCandidacy() {
			return // Rule R6: the voter may have lost its disk since, and voted again.
		}
		if v.election.candidacy.isAbandoned {
			return // A winner's log would be longer than that of the next candidate, which would unseat it and lose.
		}
		if m.IsRejected && m.Term == v.getTerm() {
			v.receiveRejection(e.getPeer(m.From))
		}
	case consensus.TimeoutNow:
		v.election.deferralEndsAt = 0
		if !v.resumeAppends() {
			return
		}
		v.processReady()
		if m.Term == v.getTerm() && v.role == consensus.Follower && v.isElectable() {
			v.campaign(true)
		}
		return
	case consensus.Snapshot:
		r.raiseReleasedIndex(m.Snapshot.Index)
		if !r.hasDurablePosition(m.Snapshot.Position) {
			return
		}
		v.stepRaft(m)
		v.processReady() // The snapshot may replace entries: see receiveAppend.
		return
	case consensus.Append:
		// The leader repeats a dropped append, as after a loss in the network.
		if r.canTakeAppends() && !e.isLogBacklogFull() && r.reserveAppendSpace(m.Entries) && !v.deferAppend(m) && !v.conflictsWithCommitted(m) {
			v.receiveAppend(m)
		}
		return
	case consensus.AppendResponse:
		if v.deferAck(m) || !r.acceptsMessage(m.From, v.validateAppendResponse(m)) {
			return
		}
	case consensus.Heartbeat:
		if m.Term >= v.getTerm() && m.CommitIndex > v.log.GetLastIndex() {
			v.markLogLost() // The leader sends only a commit index that this voter has acknowledged.
			return
		}
	case consensus.HeartbeatResponse:
		// Heartbeats that queued behind a large append are answered together, and Raft would repeat the append for each.
		if l := v.leader; l != nil && m.Term == v.getTerm() {
			if !l.awaitedFollowers[m.From] {
				return
			}
			delete(l.awaitedFollowers, m.From)
		}
	case consensus.VoteRequest:
		if v.maySupportCandidate(m.Position) {
			v.receiveVoteRequest(m)
		}
		return
	default:
	}
	v.stepRaft(m)
}

// canTakeAppends bounds the entries that the voter cannot compact yet. A voter that has given up an intact copy takes
// none until the next is durable: its acknowledgement would let another one do the same. One that has started without a
// copy is a failed disk already.
func (r *replica) canTakeAppends() bool {
	e := r.engine
	hasStartedWithoutCopy := !r.hasHadCopy && e.stateWriter.uncopiedLogBytes < e.options.MemoryBytes/8
	return r.canExtendLog() && r.hasDurableIndex(r.replacementIndex) || hasStartedWithoutCopy
}

// countUncopiedEntries charges the new entries of an append until the range has a copy.
func (v *voter) countUncopiedEntries(m *consensus.Message) {
	r := v.replica
	for _, next := range m.Entries {
		if !r.hasHadCopy && v.log.HasPosition(m.Position) && !v.log.HasPosition(next.Position) {
			r.uncopiedLogBytes += next.GetMemorySize()
			r.engine.stateWriter.uncopiedLogBytes += next.GetMemorySize()
		}
	}
}

// receiveAppend records replaced entries at once, so v.log is always a prefix of Raft's log. Otherwise a commit index, or
// the completion of an earlier write, could name an entry that only one of the two has.
func (v *voter) receiveAppend(m *consensus.Message) {
	if !v.replica.acceptsMessage(m.From, v.validateAppend(m)) {
		return
	}
	v.countUncopiedEntries(m)
	mayReplace := v.raft.MayReplaceEntries(m)
	v.stepRaft(m)
	if mayReplace || !v.replica.hasHadCopy {
		v.processReady()
	}
}

// conflictsWithCommitted reports whether an append contradicts a committed entry, which Raft assumes to be impossible.
// If the leader's entry is committed too, checkCopies stops the range.
func (v *voter) conflictsWithCommitted(m *consensus.Message) bool {
	isConflict := func(term, index uint64) bool {
		return index >= v.log.Base.Index && index <= v.log.HardState.Commit && v.log.GetPosition(index).Term != term
	}
	return isConflict(m.Position.Term, m.Position.Index) ||
		slices.ContainsFunc(m.Entries, func(appended *rangelog.Entry) bool { return isConflict(appended.Term, appended.Index) })
}

// acceptsTerm reports whether a running voter of the epoch of term is here.
func (r *replica) acceptsTerm(term uint64) bool {
	return r.isVoting() && lineage.GetEpoch(term) == r.state.Epoch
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
		m, err := d.ReadRaft()
		if d.IsValid() && r.acceptsMessage(from.id, err) && r.acceptsMessage(from.id, consensus.ValidateMessage(&m, from.id, e.self.id)) && r.acceptsTerm(m.Term) {
			r.voter.receiveRaftMessage(&m)
		}
	case message.DurableKind:
		if position := d.ReadPosition(); r.isVoting() && d.IsValid() {
			r.voter.recordDurableAck(lease.DurableAck{Voter: from.id, Position: position, ReceivedAt: e.clock.now, GrantAges: grantAges})
		}
	case message.LeaderlessKind:
		report := d.ReadLeaderless()
		if d.IsValid() && r.acceptsMessage(from.id, consensus.ValidateTerm(report.Term)) && r.acceptsTerm(report.Term) {
			r.voter.receiveLeaderlessReport(leaderlessReport{
				from: from, term: report.Term, last: report.Last, health: health(report.Health), reachesLeader: report.ReachesLeader,
			})
		}
	case message.RecoveryQueryKind:
		if query := d.ReadRecoveryQuery(); d.IsValid() && query.Epoch <= r.state.Epoch {
			r.receiveRecoveryQuery(from, query)
		}
	case message.RecoveryAnswerKind:
		answer := d.ReadRecoveryAnswer(from.id)
		isValid := d.IsValid() && !e.receiveProbeAnswer(from, answer.Nonce) && !r.epochs.ancestry.DivergesFrom(answer.Ancestry) && r.acceptsMessage(from.id, validateRecoveryAnswer(answer))
		if isValid && lineage.GetEpoch(answer.Term) == r.state.Epoch && !r.isVoting() && r.voter != nil && r.acceptsMessage(from.id, r.voter.validateRecoveredLog(answer)) {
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
