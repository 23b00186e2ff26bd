package replica

import (
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/storage"
)

// voter is the Raft member of one range. Raft is never ticked: elections and retransmissions are driven by the
// liveness of node pairs, so an idle range costs nothing.
type voter struct {
	// A holder's acknowledgement reads only the first two fields.
	raft           *consensus.Node // Nil while recovering (rule R6), and after removal.
	releaseTracker lease.ReleaseTracker

	replica     *replica
	epoch       lineage.Epoch
	log         consensus.VoterLog
	isDirty     bool
	isBatched   bool // It is in the engine's batchedVoters.
	isRaftDirty bool // Raft may have output.

	role          consensus.Role
	leaderPeer    *peer // Nil if Raft knows no leader.
	appliedIndex  uint64
	appliedVoters []topology.NodeID

	blockerExpiresAt clock.Instant // No later than the blocker's expiry, by what is known so far.
	orphanResolvedAt clock.Instant // When every feed source can resolve the last orphaned intent.
	proposals        []*proposal
	// awaitsPauseCheck is set while the voter is in pauseCheckState.waitingVoters.
	awaitsPauseCheck bool
	leader           *leader
	recovery         *recoveryState
	election         election

	recoveredAt      clock.Instant
	requiredPosition storage.Position // See recovery.Decision.
	lastCopyCheck    copyCheckInput
	addition         pendingAddition
}

func (r *replica) isVoting() bool { return r.voter != nil && r.voter.raft != nil }

func (r *replica) createVoter(epoch lineage.Epoch, logState recovery.State) *voter {
	r.voter = &voter{replica: r, epoch: epoch, recovery: r.engine.newRecoveryState(logState)}
	r.resetExpirationHistory()
	r.requestCheckpoint()
	r.requestReconciliation()
	return r.voter
}

func (v *voter) startRaft() {
	r, e := v.replica, v.replica.engine
	node, err := consensus.NewNode(e.self.id, &v.log, e.options.MaxBatchBytes)
	if err != nil {
		e.options.Host.Fail(fmt.Errorf("start Raft for range %d: %w", r.id, err))
		return
	}
	v.raft, v.recovery, v.appliedIndex, v.appliedVoters = node, nil, v.log.Base.Index, v.log.BaseVoters
	v.election.roleTerm = v.getTerm()
	r.setBlockage(recovery.Blockage{})
	v.coverSubscribers()
	v.observeTerm(r.voterMetadata.minTerm)
	v.markDirty()
	r.requestReconciliation()
}

func (v *voter) stopRaft() {
	v.stopLeading()
	v.dropProposals(func(*proposal) bool { return true })
	v.raft = nil
	v.replica.broadcastRecord(message.UncoverKind)
}

// remove ends the voter role.
func (v *voter) remove() {
	r := v.replica
	v.stopRaft()
	r.voter, r.state.DurableIndex, r.compactableIndex = nil, 0, 0
	r.voterMetadata.removedAt, r.voterMetadata.successors, r.voterMetadata.isLogLost = r.state.Log.GetLast(), r.getVoters(), false
	if !r.isFenced() {
		r.setBlockage(recovery.Blockage{})
	}
	r.engine.queueLogUpdate(&storage.LogUpdate{Range: r.id, Clear: true}, nil)
	r.compactLog(r.state.StoredIndex)
}

// markDirty schedules step after an input to Raft.
func (v *voter) markDirty() {
	v.isRaftDirty = true
	v.requestStep()
}

func (v *voter) requestStep() {
	if e := v.replica.engine; !v.isDirty {
		v.isDirty, e.dirtyVoters = true, append(e.dirtyVoters, v)
		e.requestFlush()
	}
}

func (v *voter) getTerm() uint64 { return v.log.HardState.Term }

// step does all pending work of the voter. It runs in a flush.
func (v *voter) step() {
	if v.raft == nil {
		return
	}
	if v.isRaftDirty {
		v.processReady()
	}
	if len(v.proposals) > 0 {
		v.processProposals()
	}
	// advanceRelease is the step that each committed entry requests.
	wasDirty := v.isDirty
	v.isDirty = true
	v.advanceCommit()
	v.isDirty = wasDirty
	v.confirmAdmittedBatches()
	v.advanceRelease()
	if r := v.replica; r.fedIndex == 0 {
		r.pushFeeds()
	}
	if v.replica.hasUncheckedCopy {
		v.replica.markChanged() // The Raft log may have reached a reported position.
	}
	v.checkInvariants()
}

// processReady moves Raft's output into the log and the outboxes. An entry is announced as it enters the log.
func (v *voter) processReady() {
	for {
		ready, hasOutput := v.raft.TakeReady(v.replica.engine.leadership.messageBuffer[:0])
		if !hasOutput {
			break
		}
		v.recordReady(&ready)
		for index := range ready.Messages {
			v.sendRaftMessage(&ready.Messages[index])
		}
		clear(ready.Messages)
		v.queueLogWrite(&ready)
		if ready.HasStatusChange {
			v.updateRole()
		}
	}
	v.isRaftDirty = false
}

// recordReady derives what follows from the changes of the log in memory.
func (v *voter) recordReady(ready *consensus.Ready) {
	r := v.replica
	if ready.HasSnapshot {
		v.coverSubscribers()
	}
	if len(ready.Entries) > 0 {
		v.announceEntries(ready.Entries)
	}
	for _, next := range ready.Entries {
		if next.Kind == rangelog.CommandEntry {
			v.replica.engine.congestionMonitor.appendedCost += policy.GetCost(len(next.Data))
			v.replica.sampleTransit(v.replica.engine.self, next)
		}
	}
	if ready.AppliedVoters != nil {
		v.appliedVoters = ready.AppliedVoters
		r.requestReconciliation()
	}
	if v.appliedIndex = ready.AppliedIndex; len(ready.Entries) > 0 || v.appliedIndex > r.state.Log.GetLastIndex() {
		r.scheduleTick()
	}
}

// queueLogWrite makes the changes durable, and then sends the responses.
func (v *voter) queueLogWrite(ready *consensus.Ready) {
	if !ready.NeedsWrite && ready.Responses.IsEmpty() {
		return
	}
	var update *storage.LogUpdate
	if ready.NeedsWrite {
		update = &storage.LogUpdate{Range: v.replica.id, HardState: v.log.HardState, Entries: consensus.BuildLogEntries(ready.Entries)}
		if ready.HasSnapshot {
			update.Clear, update.Base = true, new(v.log.GetBase(v.log.Base.Index))
		}
	}
	var appended storage.Position
	if last := v.log.GetLast(); len(ready.Entries) > 0 && last.Term == v.getTerm() {
		appended = last
	}
	responses := ready.Responses
	v.replica.engine.queueLogUpdate(update, func() { v.completeLogWrite(responses, appended) })
}

func (v *voter) completeLogWrite(responses consensus.Responses, appended storage.Position) {
	if v.raft == nil {
		return
	}
	var buffer [2]consensus.Message
	messages, mayHaveOutput := v.raft.CompleteWrite(responses, buffer[:0])
	if mayHaveOutput {
		v.markDirty()
	}
	for index := range messages {
		if m := &messages[index]; m.To == v.replica.engine.self.id {
			v.receiveRaftMessage(m)
		} else {
			v.sendRaftMessage(m)
		}
	}
	if appended.Index != 0 {
		v.broadcastDurableAck(appended)
	}
}

// compactLog drops the entries up to index, which the store has durably.
// It reports false if that must be repeated later.
func (v *voter) compactLog(index uint64) (isDone bool) {
	if v.leader != nil && v.replica.engine.clock.now < v.leader.offerExpiresAt {
		return false
	}
	index = min(index, v.appliedIndex)
	if v.raft != nil && index > v.log.Base.Index {
		base := v.log.GetBase(index)
		v.log.DropPrefix(index)
		v.log.BaseVoters = base.Voters
		v.replica.engine.queueLogUpdate(&storage.LogUpdate{Range: v.replica.id, Base: &base}, nil)
	}
	return true
}

func (v *voter) runTick() (isActive bool) {
	if v.isStopped() {
		return false
	}
	if r := v.replica; r.state.IsLoaded && r.state.GetCommittedMembership().IsAwaitingQuorum && lineage.GetEpoch(r.state.Visible.Term) == v.epoch {
		r.raiseFence(v.epoch+1, recovery.Blockage{Cause: recovery.StoppedByOperator})
		return false
	}
	if v.hasConflictingCopy() {
		v.stopForConflict(v.replica.engine.self.id)
		return false
	}
	if v.raft == nil {
		v.advanceRecovery()
		return true
	}
	if v.isRecoveryOutdated() {
		v.restartRecovery(recovery.Intact)
		return true
	}
	if !v.resumeAppends() {
		return true
	}
	if v.isRaftDirty {
		v.processReady()
	}
	v.countLateEntries()
	isActive = v.replica.state.ReleasedIndex < v.replica.state.Log.GetLastIndex()
	if isActive && v.isExpiryNear() {
		v.requestStep()
	}
	if v.appliedIndex > v.replica.state.Log.GetLastIndex() && v.replica.state.IsLoaded {
		v.requestStep() // The committed log was stopped.
		isActive = true
	}
	v.expireProposals()
	if len(v.proposals) > 0 {
		if v.probeDiskIfLoadIsSlow(v.proposals[0]); !v.isBatched || v.leader == nil {
			v.requestStep()
		}
		isActive = true
	}
	if v.leader != nil {
		return v.runLeaderTick() || isActive
	}
	v.learnVoterChange()
	return v.runElectionTick() || isActive
}

// learnVoterChange tells Raft of a committed voter change that only the feed has reported. Otherwise voters
// could disagree on the voter set after the leader's failure, and no election would succeed.
func (v *voter) learnVoterChange() {
	r := v.replica
	if slices.Equal(v.appliedVoters, v.log.LatestVoters) || !r.state.IsLoaded {
		return
	}
	for _, next := range v.log.GetEntriesAfter(v.log.HardState.Commit) {
		if next.Kind == rangelog.VoterEntry && r.state.Log.HasPosition(next.Position) {
			var leaderID topology.NodeID
			if v.leaderPeer != nil {
				leaderID = v.leaderPeer.id
			}
			v.raft.RaiseCommitIndex(next.Index, leaderID)
			v.markDirty()
		}
	}
}
