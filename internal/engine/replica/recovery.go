package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

// recoveryState is the progress of rule R6 at a voter that has not started Raft.
type recoveryState struct {
	recovery.Machine
	// extraVoters were named by answers, or must report their positions.
	extraVoters  []topology.NodeID
	sourceLeader topology.NodeID // See recovery.Decision.Leader.
	warningDueAt clock.Instant   // Zero until a round has expired.
}

func (e *Engine) newRecoveryState(logState recovery.State) *recoveryState {
	return &recoveryState{Machine: recovery.NewMachine(e.self.id, logState, e.clock.now, e.timing.GetMaxCandidacy())}
}

// restartRecovery replaces the voter by a recovering one with the same log, whose state is at most logState.
func (v *voter) restartRecovery(logState recovery.State) {
	if v.recovery != nil {
		logState = min(logState, v.recovery.GetLogState())
	}
	v.stopRaft()
	next := v.replica.createVoter(v.epoch, logState)
	next.log = v.log
	next.recovery.MarkRepeated()
}

// markLogLost makes the voter recover as one whose log lacks something that it has acknowledged.
func (v *voter) markLogLost() {
	r := v.replica
	r.voterMetadata.isLogLost = true
	r.saveVoterMetadata(nil)
	if v.recovery == nil || v.recovery.GetLogState() == recovery.Intact {
		r.engine.counters.LostLogCount++
		v.restartRecovery(recovery.Lost)
	} else {
		v.recovery.MarkLogLost()
	}
}

// markLogSuperseded takes the generation that this node has had on another disk.
func (v *voter) markLogSuperseded(known recovery.Generation) {
	r := v.replica
	r.mergeGenerations(recovery.Generations{r.engine.self.id: known})
	v.markLogLost()
}

// rebaseOnStore replaces a log that ends before the stored state by an empty one that starts there.
func (v *voter) rebaseOnStore() {
	r := v.replica
	if r.state.IsLoaded && r.state.DurableIndex >= r.state.Log.Base.Index && v.log.GetLast().IsBefore(r.state.Log.GetPosition(r.state.DurableIndex)) {
		v.resetLog(r.state.Log.GetPosition(r.state.DurableIndex), r.state.GetMembership(r.state.DurableIndex).Voters)
	}
}

// resetLog replaces the log in memory by an empty one that starts at a committed position.
func (v *voter) resetLog(base storage.Position, voters []topology.NodeID) {
	term := max(v.getTerm(), base.Term)
	v.log = consensus.NewRaftLog(storage.LogBase{Position: base, Voters: voters})
	v.log.HardState = storage.HardState{Term: term, Commit: base.Index}
}

// advanceRecovery runs at every tick, and takes constant time unless a round starts, ends or has new input.
func (v *voter) advanceRecovery() {
	r, e, state := v.replica, v.replica.engine, v.recovery
	if phase := state.GetPhase(); phase == recovery.Proposing || phase == recovery.Storing {
		return
	}
	if state.GetLogState() != recovery.Intact || r.blockage.Cause != recovery.NotBlocked {
		e.healthMonitor.nextRecovering++
	}
	state.SetTimeouts(e.timing.GetMaxCandidacy(), e.getLongestCandidacy())
	switch state.GetPhase() {
	case recovery.Idle:
		v.startRoundIfDue()
	case recovery.Collecting, recovery.Fetching:
		v.endExpiredRound()
		v.evaluateRound()
	default:
		r.raiseReleasedIndex(v.log.Base.Index)
		if r.hasDurablePosition(v.log.Base) && e.reserveLogSpace(getLogBytes(v.log.GetEntriesAfter(v.log.Base.Index))) {
			v.writeRecoveredLog()
		}
	}
}

func (v *voter) startRoundIfDue() {
	r, e, state := v.replica, v.replica.engine, v.recovery
	if state.GetLogState() != recovery.Intact {
		// The keys come first, through the feed, so that only the end of the log is fetched.
		if r.follower.isSnapshotPending || v.log.Base.Index == 0 && (!r.state.IsLoaded || !r.hasDurableIndex(r.state.Log.Base.Index)) {
			return
		}
		r.hasDurableIndex(r.state.StoredIndex)
	}
	if e.tickBudget.recoveries <= 0 || !state.IsRoundDue(e.clock.reading) || !r.admitStart() {
		return
	}
	e.tickBudget.recoveries--
	// The wall clock is only a hint: with it, a voter that has forgotten its generation rarely proposes one that is too low.
	var minGeneration recovery.Generation
	if e.clock.wall.IsBounded() {
		minGeneration = recovery.Generation(max(e.clock.wall.Earliest, 0) / int64(time.Millisecond))
	}
	generation := state.ProposeGeneration(&r.voterMetadata.proposals, r.voterMetadata.generations[e.self.id], minGeneration)
	if generation == 0 {
		v.sendRecoveryQueries(0)
		return
	}
	r.mergeGenerations(recovery.Generations{e.self.id: generation})
	r.saveVoterMetadata(func() {
		if r.voter == v {
			v.rebaseOnStore()
			v.sendRecoveryQueries(generation)
		}
	})
}

// sendRecoveryQueries starts a round. A zero generation asks only for a confirmation of this voter's own log.
func (v *voter) sendRecoveryQueries(generation recovery.Generation) {
	r, e := v.replica, v.replica.engine
	query := message.RecoveryQuery{Nonce: e.options.Random.Uint64(), Epoch: r.state.Epoch, Generation: generation, Last: recovery.MaxPosition}
	v.recovery.StartRound(e.clock.now, query.Nonce)
	for _, id := range r.getKnownVoters() {
		if id != e.self.id {
			r.sendVoterRecord(e.getPeer(id), query)
		}
	}
	v.evaluateRound()
}

func (v *voter) receiveRecoveryAnswer(answer *message.RecoveryAnswer) {
	e, state := v.replica.engine, v.recovery
	if state != nil && state.AcceptsChunk(answer.Nonce) {
		v.applyDecision(state.AddChunk(&answer.Answer))
		return
	}
	if state == nil {
		return
	}
	if !state.AcceptsAnswer(e.clock.now, answer.Nonce) {
		if state.AddLateAnswer(answer.Nonce, &answer.Answer) {
			v.markLogSuperseded(answer.Generations[e.self.id])
		}
		return
	}
	v.contactNodes(answer.CommittedVoters)
	v.contactNodes(answer.LatestVoters)
	if state.AddAnswer(&answer.Answer) {
		v.markLogSuperseded(answer.Generations[e.self.id])
	}
	if v.replica.voter == v {
		v.evaluateRound()
	}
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

func (r *replica) getRecoveryInput() recovery.Round {
	e := r.engine
	return recovery.Round{
		Answers: []*recovery.Answer{&r.describeLog(0).Answer}, ConfiguredVoters: e.cluster.GetVoters(r.id), NewerNode: e.findNewerNode(),
		HolderReports: r.visitPositionReports, HasSiteMajority: func() bool { return len(r.listUnreportedHolders()) == 0 },
	}
}

// evaluateRound starts Raft, or adopts the highest log, if the round allows it.
func (v *voter) evaluateRound() {
	v.applyDecision(v.recovery.Decide(v.replica.engine.clock.now, &v.log, v.replica.getRecoveryInput))
}

// initialRecoveryChunkBytes bounds the time for which one range's log occupies a slow Raft channel.
const initialRecoveryChunkBytes = 256 << 10

// requestChunkIfDue asks for the next entries of the log that the round has chosen.
func (v *voter) requestChunkIfDue() {
	r, e, state := v.replica, v.replica.engine, v.recovery
	if state.GetPhase() != recovery.Fetching || state.GetChunkNonce() != 0 {
		return
	}
	nonce := e.options.Random.Uint64()
	source, last := state.RequestChunk(e.clock.now, nonce)
	r.setBlockage(recovery.Blockage{})
	r.sendVoterRecord(e.getPeer(source), message.RecoveryQuery{
		Nonce: nonce, Epoch: r.state.Epoch, Generation: state.GetProposedGeneration(), Last: last, DurableIndex: r.state.DurableIndex,
		MaxEntryBytes: state.GetChunkBytes(min(e.options.MaxBatchBytes, initialRecoveryChunkBytes)),
	})
}

// applyDecision continues the recovery if decision is nil.
func (v *voter) applyDecision(decision *recovery.Decision) {
	r, e := v.replica, v.replica.engine
	if decision == nil {
		v.requestChunkIfDue()
		return
	}
	r.commitFromOwnLog(decision.Log.Base)
	v.log, v.requiredPosition, v.recoveredAt = decision.Log, decision.RequiredPosition, e.clock.now
	if !decision.IsAdopted {
		v.startRaft()
		return
	}
	v.recovery.sourceLeader = decision.Leader
	r.mergeGenerations(decision.Generations)
	e.counters.RecoveryCount++
	r.setBlockage(recovery.Blockage{})
	v.advanceRecovery()
}

func (v *voter) endExpiredRound() {
	r := v.replica
	blockage, isEnded := v.recovery.EndExpiredRound(r.engine.clock.now, r.getRecoveryInput)
	if !isEnded {
		return
	}
	r.setBlockage(blockage)
	r.raiseMinTerm(v.recovery.GetMinTerm()) // The proposal of the next round saves it.
	// After an ordinary restart, the answers of the first rounds can be late behind appends.
	if e, state := r.engine, v.recovery; state.warningDueAt == 0 {
		state.warningDueAt = e.clock.now.Add(2 * e.timing.Period)
	} else if e.clock.now >= state.warningDueAt {
		r.logBlockage()
	}
	// A new holder knows only the configured voters.
	isConfigured := slices.Contains(r.engine.cluster.GetVoters(r.id), r.engine.self.id)
	if blockage.Cause == recovery.PositionReportsMissing || blockage.Cause == recovery.VoterMissing && !isConfigured {
		v.contactNodes(r.listUnreportedHolders())
	}
}

// maySupportCandidate reports whether this voter may vote for a log that ends at last.
func (v *voter) maySupportCandidate(last storage.Position) bool {
	return !last.IsBefore(v.requiredPosition)
}

// hasRequiredEntries reports whether this voter may campaign, and verify holders' copies.
func (v *voter) hasRequiredEntries() bool { return v.maySupportCandidate(v.log.GetLast()) }

// isRecoveryOutdated reports whether no leader has supplied the committed entries that this voter lacked at its start. The
// log that had them may be gone, which only a new round can report.
func (v *voter) isRecoveryOutdated() bool {
	e := v.replica.engine
	return !v.hasRequiredEntries() && !v.reachesLeader() && e.clock.now.Sub(v.recoveredAt) > 5*e.timing.Period
}

// writeRecoveredLog replaces the stored log by the one in memory, and then starts Raft.
func (v *voter) writeRecoveredLog() {
	r := v.replica
	v.recovery.MarkStoring()
	r.voterMetadata.isLogLost, r.voterMetadata.proposals = false, recovery.Proposals{}
	base := v.log.GetBase(v.log.Base.Index)
	r.engine.queueLogUpdate(&storage.LogUpdate{
		Range: r.id, Clear: true, Base: &base, Entries: consensus.BuildLogEntries(v.log.GetEntriesAfter(base.Index)), HardState: v.log.HardState,
	}, func() {
		if r.voter == v {
			sourceLeader := v.recovery.sourceLeader
			v.startRaft()
			v.acknowledgeAdoptedLog(sourceLeader)
		}
	})
}

// acknowledgeAdoptedLog keeps the leader from resending every entry since this voter's last acknowledgement.
func (v *voter) acknowledgeAdoptedLog(leader topology.NodeID) {
	if leader != 0 && !v.isAwaitingAddition() {
		v.sendDirectMessage(v.replica.engine.getPeer(leader), &consensus.Message{Type: consensus.AppendResponse, Position: storage.Position{Index: v.log.HardState.Commit}})
	}
}
