package replica

import (
	"slices"

	"leasekv/internal/clock"
	"leasekv/internal/lease"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
	"leasekv/internal/wire"
)

// recovery implements rule R6 for a voter whose disk may lack something that it acknowledged.
type recovery struct {
	startedAt clock.Instant
	nonce     uint64
	queriedAt clock.Instant
	answers   []*recoveryAnswer
	// extraVoters were named by answers, and are queried too.
	extraVoters []topology.NodeID
	// isDecided is set once the log in memory is the recovered one. It replaces the stored log when the store
	// durably has its base.
	isDecided bool
	isWriting bool
	// isDeclared is set once the operator has declared the disk intact. See DeclareIntact.
	isDeclared bool
}

// recoveryAnswer is a voter's Raft state as held in memory.
type recoveryAnswer struct {
	from                               topology.NodeID
	term, commitIndex                  uint64
	last                               storage.Position
	committedVoters, latestVoters      []topology.NodeID
	isRecovering, isLeader, isDeclared bool
	// entries follow base, which is the end of the querier's log or a committed position near its store's.
	// They are absent if the querier's log is not behind.
	base    storage.LogBase
	entries []*entry
}

// hasWaitedOutCandidacy reports whether every vote that an earlier state of this voter cast has lost its effect.
func (e *Engine) hasWaitedOutCandidacy(since clock.Instant) bool {
	return e.reading.GetMinAge(since) > lease.AddDriftMargin(e.timing.GetMaxCandidacy())
}

// rebaseOnStore replaces a log that ends before the stored state by an empty one that starts there.
func (v *voter) rebaseOnStore() {
	r := v.replica
	if r.isLoaded && r.durableIndex >= r.log.base.Index && v.log.getLast().IsBefore(r.log.getPosition(r.durableIndex)) {
		position, hardState := r.log.getPosition(r.durableIndex), v.log.hardState
		v.log = newRaftLog(storage.LogBase{Position: position, Voters: r.getMembership(position.Index).voters})
		v.log.hardState = storage.HardState{Term: max(hardState.Term, position.Term), Commit: position.Index}
	}
}

func (v *voter) reviewRecovery() {
	r, e, state := v.replica, v.replica.engine, v.recovery
	if state.isWriting {
		return
	}
	if e.nextRecovering++; state.isDecided {
		if r.hasLostPosition(v.log.base) {
			v.restartRecovery()
		} else if r.raiseReleasedIndex(v.log.base.Index); r.hasDurableIndex(v.log.base.Index) {
			v.writeRecoveredLog()
		}
		return
	}
	if state.queriedAt != 0 && e.now.Sub(state.queriedAt) <= e.timing.GetMaxCandidacy() {
		if state.isDeclared {
			v.finishRecovery()
		}
		return
	}
	// The keys come first, through the feed, so that the answers need to carry only the end of the log.
	if r.isSnapshotPending || v.log.base.Index == 0 && (!r.isLoaded || !r.hasDurableIndex(r.log.base.Index)) {
		return
	}
	r.hasDurableIndex(r.storedIndex)
	if !e.hasWaitedOutCandidacy(state.startedAt) || e.tickBudget.recoveries <= 0 {
		return
	}
	e.tickBudget.recoveries--
	v.rebaseOnStore()
	// A first round may succeed by rule R6 alone. Stopping the running voters for it could repeat for ever.
	last, isBlocked := v.log.getLast(), state.isDeclared && state.queriedAt != 0
	state.nonce, state.queriedAt, state.answers = e.options.Random.Uint64(), e.now, nil
	voters := slices.Compact(slices.Sorted(slices.Values(append(r.getKnownVoters(), state.extraVoters...))))
	for _, id := range voters {
		if id != e.self.id {
			outbox := e.getOutbox(e.getPeer(id), transport.RaftChannel)
			*outbox = appendRecord(*outbox, recoveryQueryRecord, r.id, state.nonce, last.Term, last.Index, r.durableIndex,
				wire.EncodeBool(isBlocked))
		}
	}
	v.finishRecovery()
}

func (r *replica) describeLog() *recoveryAnswer {
	answer := &recoveryAnswer{from: r.engine.self.id, isRecovering: !r.isVoting()}
	if v := r.voter; v != nil && v.log.base.Index != 0 {
		answer.term, answer.commitIndex, answer.last, answer.isLeader = v.getTerm(), v.log.hardState.Commit, v.log.getLast(), v.leader != nil
		answer.isDeclared = v.recovery != nil && v.recovery.isDeclared
		answer.committedVoters, answer.latestVoters = v.log.getVoters(answer.commitIndex), v.log.latestVoters
	}
	return answer
}

func (r *replica) answerRecoveryQuery(from *peer, reader *wire.Reader) {
	e := r.engine
	nonce, querierLast, durableIndex := reader.ReadUvarint(), readPosition(reader), reader.ReadUvarint()
	if reader.ReadBool() && r.isVoting() && getEpoch(querierLast.Term) >= r.epoch {
		r.voter.joinDeclaration()
	}
	v := r.voter
	if reader.GetError() != nil || !r.isVoting() && !e.hasWaitedOutCandidacy(e.startedAt) {
		return
	}
	if r.isVoting() {
		v.processReady()
		// The channel's order guarantees that no acknowledgement of the querier's earlier state is still in flight.
		v.durableAcks = slices.DeleteFunc(v.durableAcks, func(ack durableAck) bool { return ack.voter == from.id })
	}
	answer := r.describeLog()
	if querierLast.IsBefore(answer.last) {
		if v.log.hasPosition(querierLast) {
			answer.base.Position = querierLast
		} else {
			answer.base = v.log.getBase(max(min(durableIndex, answer.commitIndex), v.log.base.Index))
		}
		answer.entries = v.log.getEntriesAfter(answer.base.Index)
	}
	outbox := e.getOutbox(from, transport.RaftChannel)
	buffer := appendRecord(*outbox, recoveryAnswerRecord, r.id, nonce, answer.term, answer.commitIndex, answer.last.Term, answer.last.Index,
		wire.EncodeBool(answer.isRecovering), wire.EncodeBool(answer.isLeader), wire.EncodeBool(answer.isDeclared),
		answer.base.Term, answer.base.Index)
	buffer = appendVoters(appendVoters(appendVoters(buffer, answer.base.Voters), answer.committedVoters), answer.latestVoters)
	buffer = wire.AppendUvarints(buffer, uint64(len(answer.entries)))
	for _, next := range answer.entries {
		buffer = appendEntry(buffer, next)
	}
	*outbox = buffer
}

func (r *replica) receiveRecoveryAnswer(from *peer, reader *wire.Reader) {
	e, nonce := r.engine, reader.ReadUvarint()
	answer := &recoveryAnswer{
		from: from.id, term: reader.ReadUvarint(), commitIndex: reader.ReadUvarint(), last: readPosition(reader),
		isRecovering: reader.ReadBool(), isLeader: reader.ReadBool(), isDeclared: reader.ReadBool(),
		base:            storage.LogBase{Position: readPosition(reader), Voters: readVoters(reader)},
		committedVoters: readVoters(reader), latestVoters: readVoters(reader),
	}
	for offset := range uint64(reader.ReadCount()) {
		next := readEntry(reader)
		if next == nil || next.Index != answer.base.Index+offset+1 {
			reader.Fail()
			return
		}
		answer.entries = append(answer.entries, next)
	}
	if r.observeEpoch(getEpoch(answer.term)); reader.GetError() != nil || r.voter == nil || r.voter.recovery == nil {
		return
	}
	if state := r.voter.recovery; state.nonce == nonce && !state.isDecided && e.now.Sub(state.queriedAt) <= e.timing.GetMaxCandidacy() {
		state.answers = append(state.answers, answer)
		r.voter.finishRecovery()
	}
}

// finishRecovery adopts the highest log if the answers must include every entry that this voter helped to commit.
func (v *voter) finishRecovery() {
	r, state := v.replica, v.recovery
	own := r.describeLog()
	highest, term := own, own.term
	for _, answer := range state.answers {
		if term = max(term, answer.term); highest.last.IsBefore(answer.last) {
			highest = answer
		}
	}
	state.extraVoters = slices.Concat(highest.committedVoters, highest.latestVoters)
	hasLeader := slices.ContainsFunc(state.answers, func(a *recoveryAnswer) bool { return a.isLeader && a.term == term })
	hasMajority, hasEveryVoter := true, true
	for _, voters := range [...][]topology.NodeID{highest.committedVoters, highest.latestVoters} {
		var recoveredCount int
		for _, id := range voters {
			index := slices.IndexFunc(state.answers, func(a *recoveryAnswer) bool { return a.from == id })
			hasEveryVoter = hasEveryVoter && (index >= 0 || id == own.from)
			if index >= 0 && !state.answers[index].isRecovering {
				recoveredCount++
			}
		}
		hasMajority = hasMajority && recoveredCount >= getMajority(len(voters))
	}
	if highest.last.Index == 0 {
		return
	}
	if hasEveryVoter {
		term = max(term, getFirstTerm(r.epoch))
	} else if !hasMajority || !hasLeader || getEpoch(term) < r.epoch {
		if !v.hasDeclaredMajority(highest) {
			return
		}
		// The voters of the old epoch stop feeding when they see the new one, so the keys come first.
		if base := highest.base.Position; base.Index != 0 && base != own.last && !hasLeader && !r.hasDurableIndex(base.Index) {
			r.raiseReleasedIndex(base.Index)
			return
		}
		term = max(term, getFirstTerm(max(getEpoch(own.term)+1, r.epoch)))
	}
	if highest != own {
		if highest.base.Index == 0 {
			return
		}
		if highest.base.Position != own.last {
			if getEpoch(r.log.base.Term) < r.epoch && !r.log.hasPosition(highest.base.Position) && !state.isDeclared {
				return // The keys are from an older epoch, and not verified yet.
			}
			own.commitIndex = 0
			v.log = newRaftLog(highest.base)
		}
		for _, next := range highest.entries {
			v.log.appendEntry(next)
		}
	}
	commitIndex := max(own.commitIndex, v.log.base.Index)
	for _, answer := range state.answers {
		if getEpoch(answer.last.Term) == getEpoch(highest.last.Term) {
			commitIndex = max(commitIndex, answer.commitIndex)
		}
	}
	v.log.hardState = storage.HardState{Term: term, Vote: own.from, Commit: min(commitIndex, v.log.getLastIndex())}
	r.observeEpoch(getEpoch(term))
	r.engine.counters.RecoveryCount++
	state.isDecided, state.answers = true, nil
	v.reviewRecovery()
}

// writeRecoveredLog replaces the stored log by the one in memory, and then starts Raft.
func (v *voter) writeRecoveredLog() {
	r := v.replica
	v.recovery.isDecided, v.recovery.isWriting = true, true
	base := v.log.getBase(v.log.base.Index)
	r.engine.queueLogUpdate(&storage.LogUpdate{
		Range: r.id, Clear: true, Base: &base, Entries: buildLogEntries(v.log.entries), HardState: v.log.hardState,
	}, func() {
		if r.voter == v {
			v.startRaft()
		}
	})
}
