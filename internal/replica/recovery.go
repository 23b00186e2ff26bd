package replica

import (
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/core/consensus"
	"leasekv/internal/core/recovery"
	"leasekv/internal/message"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// recoveryState is the progress of rule R6 at a voter that has not started Raft.
type recoveryState struct {
	// logState is Intact, Unproven or Lost.
	logState  recovery.State
	startedAt clock.Instant

	// The current round. priorGeneration is this voter's generation before it.
	nonce           uint64
	priorGeneration recovery.Generation
	queriedAt       clock.Instant
	answers         []*message.RecoveryAnswer
	// extraVoters were named by answers, or are needed as witnesses.
	extraVoters []topology.NodeID

	// isDecided is set once the log in memory is the recovered one. It replaces the stored log when the store
	// durably has its base.
	isDecided bool
	isWriting bool
}

// hasWaitedOutCandidacy reports whether every vote and answer that an earlier state of this voter gave has lost its effect.
func (e *Engine) hasWaitedOutCandidacy(since clock.Instant) bool {
	return e.reading.GetMinAge(since) > clock.AddDriftMargin(e.timing.GetMaxCandidacy())
}

// restartRecovery replaces the voter by a recovering one with the same log, which is worth at most logState.
func (v *voter) restartRecovery(logState recovery.State) {
	if v.recovery != nil {
		logState = min(logState, v.recovery.logState)
	}
	v.stopRaft()
	v.replica.createVoter(v.epoch, logState).log = v.log
}

// markLogLost makes the voter recover as one whose log lacks something that it has acknowledged.
func (v *voter) markLogLost() {
	r := v.replica
	r.isLogLost = true
	r.saveVoterMetadata(nil)
	if v.recovery == nil || v.recovery.logState == recovery.Intact {
		r.engine.counters.LostLogCount++
		v.restartRecovery(recovery.Lost)
	} else {
		v.recovery.logState = recovery.Lost
	}
}

// checkGeneration takes the generation that another node knows of this voter. It is higher than expected only if this
// node has run on another disk.
func (v *voter) checkGeneration(known, expected recovery.Generation) {
	if r := v.replica; known > expected {
		r.mergeGenerations(recovery.Generations{r.engine.self.id: known})
		v.markLogLost()
	}
}

// rebaseOnStore replaces a log that ends before the stored state by an empty one that starts there.
func (v *voter) rebaseOnStore() {
	r := v.replica
	if r.IsLoaded && r.DurableIndex >= r.Log.Base.Index && v.log.GetLast().IsBefore(r.Log.GetPosition(r.DurableIndex)) {
		v.resetLog(r.Log.GetPosition(r.DurableIndex), r.GetMembership(r.DurableIndex).Voters)
	}
}

// resetLog replaces the log in memory by an empty one that starts at a committed position.
func (v *voter) resetLog(base storage.Position, voters []topology.NodeID) {
	term := max(v.getTerm(), base.Term)
	v.log = consensus.NewRaftLog(storage.LogBase{Position: base, Voters: voters})
	v.log.HardState = storage.HardState{Term: term, Commit: base.Index}
}

func (v *voter) advanceRecovery() {
	r, e, state := v.replica, v.replica.engine, v.recovery
	if state.isWriting {
		return
	}
	isIntact := state.logState == recovery.Intact
	if !isIntact || r.blockage.Cause != recovery.NotBlocked {
		e.nextRecovering++
	}
	switch {
	case state.isDecided:
		r.raiseReleasedIndex(v.log.Base.Index)
		if r.hasDurablePosition(v.log.Base) {
			v.writeRecoveredLog()
		}
	case state.queriedAt != 0 && e.now.Sub(state.queriedAt) <= e.timing.GetMaxCandidacy():
		v.finishRecovery() // The witnesses report, and the wait ends, without an answer.
	case state.queriedAt != 0:
		r.setBlockage(v.buildRound().FindBlockage())
		if r.blockage.Cause == recovery.WitnessesMissing {
			v.contactNodes(r.listMissingWitnesses()) // A new holder knows only the configured voters.
		}
		state.queriedAt, state.answers = 0, nil
	case isIntact && e.tickBudget.recoveries > 0:
		e.tickBudget.recoveries--
		state.priorGeneration = r.generations[e.self.id]
		v.sendRecoveryQueries(0)
	// The keys come first, through the feed, so that the answers need to carry only the end of the log.
	case r.isSnapshotPending || v.log.Base.Index == 0 && (!r.IsLoaded || !r.hasDurableIndex(r.Log.Base.Index)):
	default:
		r.hasDurableIndex(r.StoredIndex)
		if e.hasWaitedOutCandidacy(state.startedAt) && e.tickBudget.recoveries > 0 {
			e.tickBudget.recoveries--
			v.proposeGeneration()
		}
	}
}

// proposeGeneration starts a round under a new generation, once that is durable here. The wall clock is only a hint: with
// it, a voter that has forgotten its generation rarely proposes one that is too low.
func (v *voter) proposeGeneration() {
	r, e, state := v.replica, v.replica.engine, v.recovery
	state.priorGeneration, state.isWriting = r.generations[e.self.id], true
	generation := state.priorGeneration + 1
	if e.wall.IsBounded() {
		generation = max(generation, recovery.Generation(max(e.wall.Earliest, 0)/int64(time.Millisecond)))
	}
	if r.firstProposal == 0 {
		r.logGeneration, r.firstProposal = state.priorGeneration, generation
	}
	r.mergeGenerations(recovery.Generations{e.self.id: generation})
	r.saveVoterMetadata(func() {
		state.isWriting = false
		if r.voter == v {
			v.rebaseOnStore()
			v.sendRecoveryQueries(generation)
		}
	})
}

// sendRecoveryQueries starts a round. A zero generation asks only for a confirmation of this voter's own log.
func (v *voter) sendRecoveryQueries(generation recovery.Generation) {
	r, e, state := v.replica, v.replica.engine, v.recovery
	state.nonce, state.queriedAt = e.options.Random.Uint64(), e.now
	query := message.RecoveryQuery{Nonce: state.nonce, Epoch: r.Epoch, Generation: generation, Last: v.log.GetLast(), DurableIndex: r.DurableIndex}
	for _, id := range r.getKnownVoters() {
		if id != e.self.id {
			r.sendVoterRecord(e.getPeer(id), query)
		}
	}
	v.finishRecovery()
}

// getLogState ignores a fence.
func (r *replica) getLogState() recovery.State {
	switch v := r.voter; {
	case v == nil || v.epoch < r.Epoch:
		return recovery.Lost
	case v.recovery == nil:
		return recovery.Running
	default:
		return v.recovery.logState
	}
}

func (r *replica) describeLog(nonce uint64) *message.RecoveryAnswer {
	e := r.engine
	answer := &message.RecoveryAnswer{Nonce: nonce, Answer: recovery.Answer{
		From: e.self.id, State: r.getLogState(), Term: r.Epoch.GetFirstTerm(), Witnessed: r.getWitnessedPosition(),
		Generations: r.generations, ConfigurationRank: e.cluster.GetID().Rank,
	}}
	switch v := r.voter; {
	case r.isFenced():
		answer.State = recovery.Stopped
	case v != nil && v.epoch == r.Epoch && v.log.Base.Index != 0:
		answer.Term, answer.CommitIndex, answer.Last, answer.IsLeader = v.getTerm(), v.log.HardState.Commit, v.log.GetLast(), v.leader != nil
		answer.CommittedVoters, answer.LatestVoters = v.log.GetVoters(answer.CommitIndex), v.log.LatestVoters
	case r.IsLoaded && r.removedAt.IsBefore(r.Log.GetLast()):
		answer.LatestVoters = r.getVoters()
	default:
		answer.LatestVoters = r.successors
	}
	return answer
}

func (r *replica) receiveRecoveryQuery(from *peer, query message.RecoveryQuery) {
	e := r.engine
	r.observeEpoch(query.Epoch)
	if query.Generation == 0 {
		r.sendVoterRecord(from, r.describeLog(query.Nonce))
		return
	}
	if v := r.voter; r.isVoting() {
		// The channel's order guarantees that no acknowledgement of the querier's earlier state is still in flight.
		v.DiscardAcks(from.id)
	} else if !e.hasWaitedOutCandidacy(e.startedAt) {
		return
	}
	// A later proposal of this node may not be durable when it answers, and after a crash would prove its own log old.
	priorGeneration, ownGeneration := r.generations[from.id], r.generations[e.self.id]
	r.mergeGenerations(recovery.Generations{from.id: query.Generation})
	r.saveVoterMetadata(func() {
		if r.isVoting() {
			r.voter.processReady()
		}
		answer := r.describeLog(query.Nonce)
		answer.Generations = answer.Generations.Merge(nil)
		answer.Generations[e.self.id] = ownGeneration
		answer.Generations[from.id] = priorGeneration
		if v := r.voter; query.Last.IsBefore(answer.Last) {
			if v.log.HasPosition(query.Last) {
				answer.Base.Position = query.Last
			} else {
				answer.Base = v.log.GetBase(max(min(query.DurableIndex, answer.CommitIndex), v.log.Base.Index))
			}
			answer.Entries = v.log.GetEntriesAfter(answer.Base.Index)
		}
		r.sendVoterRecord(from, answer)
	})
}

func (v *voter) receiveRecoveryAnswer(answer *message.RecoveryAnswer) {
	r, e, state := v.replica, v.replica.engine, v.recovery
	if state == nil || state.nonce != answer.Nonce || state.isDecided || state.queriedAt == 0 || e.now.Sub(state.queriedAt) > e.timing.GetMaxCandidacy() {
		return
	}
	v.contactNodes(slices.Concat(answer.CommittedVoters, answer.LatestVoters))
	// A node that knew a generation as high as the proposed one ends the round. It may have learned of this very
	// proposal from a third node, so only another generation proves that this log is old.
	known, proposed := answer.Generations[e.self.id], r.generations[e.self.id]
	if known < r.firstProposal {
		v.checkGeneration(known, r.logGeneration)
	} else if known != proposed {
		v.checkGeneration(known, state.priorGeneration)
	}
	if known > state.priorGeneration && known >= proposed {
		state.queriedAt, state.answers = 0, nil
		return
	}
	state.answers = append(state.answers, answer)
	v.finishRecovery()
}

// contactNodes subscribes at the nodes, which then subscribe here, and includes them in the next round.
func (v *voter) contactNodes(nodes []topology.NodeID) {
	for _, id := range nodes {
		if !slices.Contains(v.recovery.extraVoters, id) {
			v.recovery.extraVoters = append(v.recovery.extraVoters, id)
			v.replica.requestReconciliation()
		}
	}
}

func (v *voter) buildRound() *recovery.Round {
	r, e := v.replica, v.replica.engine
	round := &recovery.Round{
		Answers: []*recovery.Answer{&r.describeLog(0).Answer}, ConfiguredVoters: e.cluster.GetVoters(r.id), NewerNode: e.findNewerNode(),
		HasWaited: e.now.Sub(v.recovery.startedAt) > e.timing.GetMaxCandidacy()*3/4,
	}
	for _, answer := range v.recovery.answers {
		round.Answers = append(round.Answers, &answer.Answer)
	}
	round.Witnesses, round.HasWitnessMajority = r.listWitnesses(), len(r.listMissingWitnesses()) == 0
	return round
}

// finishRecovery starts Raft, or adopts the highest log, if the round allows it.
func (v *voter) finishRecovery() {
	r, state, round := v.replica, v.recovery, v.buildRound()
	if round.FindBlockage().Cause != recovery.NotBlocked {
		return
	}
	if state.logState == recovery.Intact {
		v.startRaft()
		return
	}
	highestIndex := slices.Index(round.Answers, round.FindHighest())
	if highestIndex > 0 {
		highest := state.answers[highestIndex-1]
		if highest.Base.Index == 0 {
			return
		}
		if highest.Base.Position != v.log.GetLast() {
			v.log = consensus.NewRaftLog(highest.Base)
		}
		for _, next := range highest.Entries {
			v.log.AppendEntry(next)
		}
	}
	// The answers are of different times, so the commit index of another one may name entries that have replaced these.
	commitIndex := max(v.log.Base.Index, round.FindHighest().CommitIndex)
	v.log.HardState = storage.HardState{Term: round.GetHighestTerm(), Vote: r.engine.self.id, Commit: min(commitIndex, v.log.GetLastIndex())}
	r.mergeGenerations(round.MergeGenerations())
	r.engine.counters.RecoveryCount++
	state.isDecided, state.answers = true, nil
	r.setBlockage(recovery.Blockage{})
	v.advanceRecovery()
}

// writeRecoveredLog replaces the stored log by the one in memory, and then starts Raft.
func (v *voter) writeRecoveredLog() {
	r := v.replica
	v.recovery.isDecided, v.recovery.isWriting, r.isLogLost = true, true, false
	r.logGeneration, r.firstProposal = 0, 0
	base := v.log.GetBase(v.log.Base.Index)
	r.engine.queueLogUpdate(&storage.LogUpdate{
		Range: r.id, Clear: true, Base: &base, Entries: consensus.BuildLogEntries(v.log.Entries), HardState: v.log.HardState,
	}, func() {
		if r.voter == v {
			v.startRaft()
		}
	})
}
