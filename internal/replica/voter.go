package replica

import (
	"fmt"
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"leasekv/internal/clock"
	"leasekv/internal/core/consensus"
	"leasekv/internal/core/lease"
	"leasekv/internal/core/lineage"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/core/recovery"
	"leasekv/internal/message"
	"leasekv/internal/policy"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// voter is the Raft member of one range. Raft is never ticked: elections and retransmissions are driven by the
// liveness of node pairs, so an idle range costs nothing.
type voter struct {
	replica     *replica
	epoch       lineage.Epoch
	log         consensus.VoterLog
	rawNode     *raft.RawNode // Nil while recovering (rule R6), and after removal.
	isDirty     bool
	isPaced     bool // It is in the engine's pacedVoters.
	isBatched   bool // It is in the engine's batchedVoters.
	isRaftDirty bool // Raft may have output.

	role          raft.StateType
	leaderPeer    *peer // Nil if Raft knows no leader.
	appliedIndex  uint64
	appliedVoters []topology.NodeID

	lease.ReleaseTracker
	blockerExpiresAt clock.Instant // No later than the blocker's expiry, by what is known so far.
	proposals        []*proposal
	leader           *leader
	recovery         *recoveryState
	election

	recoveredAt      clock.Instant
	requiredPosition storage.Position // See recovery.Decision.
	lastCopyCheck    copyCheckInput
}

// raftLogger discards Raft's messages without formatting them, and keeps its assertions.
type raftLogger struct{ *raft.DefaultLogger }

func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warningf(string, ...any) {}

var silentRaftLogger = raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

func (r *replica) isVoting() bool { return r.voter != nil && r.voter.rawNode != nil }

func (r *replica) createVoter(epoch lineage.Epoch, logState recovery.State) *voter {
	r.voter = &voter{replica: r, epoch: epoch, recovery: r.engine.newRecoveryState(logState)}
	r.requestCheckpoint()
	r.requestReconciliation()
	return r.voter
}

func (v *voter) startRaft() {
	r, e := v.replica, v.replica.engine
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: uint64(e.self.id), ElectionTick: 2, HeartbeatTick: 1, Storage: v.log.GetStorage(), Applied: v.log.Base.Index,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true, Logger: silentRaftLogger,
		MaxSizePerMsg: uint64(e.options.MaxBatchBytes), MaxCommittedSizePerReady: math.MaxUint64, MaxInflightMsgs: 256, MaxInflightBytes: 32 << 20,
	})
	if err != nil {
		e.options.Host.Fail(fmt.Errorf("start Raft for range %d: %w", r.id, err))
		return
	}
	v.rawNode, v.recovery, v.appliedIndex, v.appliedVoters = rawNode, nil, v.log.Base.Index, v.log.BaseVoters
	v.roleTerm = v.getTerm()
	r.setBlockage(recovery.Blockage{})
	v.coverSubscribers()
	v.markDirty()
	r.requestReconciliation()
}

func (v *voter) stopRaft() {
	v.stopLeading()
	v.dropProposals(func(*proposal) bool { return true })
	v.rawNode = nil
	v.replica.broadcastRecord(message.UncoverKind)
}

// remove ends the voter role.
func (v *voter) remove() {
	r := v.replica
	v.stopRaft()
	r.voter, r.DurableIndex, r.compactableIndex = nil, 0, 0
	r.removedAt, r.successors, r.isLogLost = r.Log.GetLast(), r.getVoters(), false
	if !r.isFenced() {
		r.setBlockage(recovery.Blockage{})
	}
	r.engine.queueLogUpdate(&storage.LogUpdate{Range: r.id, Clear: true}, nil)
	r.compactLog(r.StoredIndex)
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
	if v.rawNode == nil {
		return
	}
	if v.isRaftDirty {
		v.processReady()
	}
	if len(v.proposals) > 0 {
		v.processProposals()
	}
	v.advanceCommit()
	v.advanceRelease()
	if v.replica.hasUncheckedCopy {
		v.replica.markChanged() // The Raft log may have reached a reported position.
	}
	v.checkInvariants()
}

// processReady moves Raft's output into the log and the outboxes. An entry is announced as it enters the log.
func (v *voter) processReady() {
	for v.rawNode.HasReady() {
		ready := v.rawNode.Ready()
		update, err := v.recordReady(&ready)
		if err != nil {
			v.replica.engine.options.Host.Fail(fmt.Errorf("range %d: %w", v.replica.id, err))
			return
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				v.queueDurableResponses(update, m.GetResponses())
			case raft.LocalApplyThread:
				v.applyEntries(m)
			default:
				v.sendRaftMessage(m)
			}
		}
		if ready.SoftState != nil || update != nil {
			v.updateRole()
		}
	}
	v.isRaftDirty, v.log.Received = false, nil
}

// recordReady updates the log in memory, and returns what must become durable, or nil.
func (v *voter) recordReady(ready *raft.Ready) (*storage.LogUpdate, error) {
	update, previous := storage.LogUpdate{Range: v.replica.id}, v.log.HardState
	hardState := previous
	if ready.HardState != nil {
		hardState = storage.HardState{Term: ready.GetTerm(), Vote: topology.NodeID(ready.GetVote()), Commit: ready.GetCommit()}
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		update.Clear, update.Base = true, new(consensus.BuildSnapshotBase(ready.Snapshot.GetMetadata()))
		v.log, v.appliedIndex, v.appliedVoters = consensus.NewRaftLog(*update.Base), update.Base.Index, update.Base.Voters
		v.coverSubscribers()
		v.replica.requestReconciliation()
	}
	v.log.HardState, update.HardState = hardState, hardState
	for _, raftEntry := range ready.Entries {
		next, err := v.log.TakeEntry(raftEntry)
		if err != nil {
			return nil, err
		}
		v.log.AppendEntry(next)
		v.announceEntry(next)
		if next.Kind == rangelog.CommandEntry {
			v.replica.engine.appendedCost += policy.GetCost(len(next.Data))
		}
	}
	if len(ready.Entries) > 0 {
		update.Entries = consensus.BuildLogEntries(v.log.Entries[len(v.log.Entries)-len(ready.Entries):])
		v.replica.scheduleTick()
	} else if !update.Clear && hardState.Term == previous.Term && hardState.Vote == previous.Vote {
		return nil, nil // The commit index alone is written with the next update.
	}
	return &update, nil
}

func (v *voter) queueDurableResponses(update *storage.LogUpdate, responses []*pb.Message) {
	if update == nil && len(responses) == 0 {
		return
	}
	var appended storage.Position
	if last := v.log.GetLast(); update != nil && len(update.Entries) > 0 && last.Term == v.getTerm() {
		appended = last
	}
	v.replica.engine.queueLogUpdate(update, func() {
		if v.rawNode == nil {
			return
		}
		for _, response := range responses {
			v.sendRaftMessage(response)
		}
		if appended.Index != 0 {
			v.broadcastDurableAck(appended)
		}
	})
}

func (v *voter) applyEntries(m *pb.Message) {
	for _, raftEntry := range m.GetEntries() {
		v.appliedIndex = raftEntry.GetIndex()
		if raftEntry.GetType() == pb.EntryConfChange {
			applied := v.log.GetEntry(v.appliedIndex)
			v.rawNode.ApplyConfChange(consensus.BuildConfChange(applied.Change, nil))
			v.appliedVoters = applied.Change.Voters
			v.replica.requestReconciliation()
		}
	}
	if v.appliedIndex > v.replica.Log.GetLastIndex() {
		v.replica.scheduleTick()
	}
	for _, response := range m.GetResponses() {
		v.stepRaft(response)
	}
}

// compactLog drops the entries up to index, which the store has durably.
// It reports false if that must be repeated later.
func (v *voter) compactLog(index uint64) (isDone bool) {
	if v.leader != nil && v.replica.engine.now < v.leader.offerExpiresAt {
		return false
	}
	index = min(index, v.appliedIndex)
	if v.rawNode != nil && index > v.log.Base.Index {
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
	if r := v.replica; r.IsLoaded && r.GetCommittedMembership().IsForming && lineage.GetEpoch(r.Visible.Term) == v.epoch {
		r.raiseFence(v.epoch+1, recovery.Blockage{Cause: recovery.StoppedByOperator})
		return false
	}
	if v.hasConflictingCopy() {
		v.stopForConflict(v.replica.engine.self.id)
		return false
	}
	if v.rawNode == nil {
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
	e := v.replica.engine
	if v.isRaftDirty {
		v.processReady()
	}
	isActive = v.replica.ReleasedIndex < v.replica.Log.GetLastIndex()
	if isActive && v.isExpiryNear() {
		v.requestStep()
	}
	if v.appliedIndex > v.replica.Log.GetLastIndex() && v.replica.IsLoaded {
		v.requestStep() // The committed log was stopped.
		isActive = true
	}
	v.dropProposals(func(p *proposal) bool { return e.now.Sub(p.receivedAt) > writeTimeout })
	if len(v.proposals) > 0 {
		v.requestStep()
		isActive = true
	}
	if v.leader != nil {
		return v.runLeaderTick() || isActive
	}
	v.learnVoterChange()
	return v.advanceElection() || isActive
}

// learnVoterChange tells Raft of a committed voter change that only the feed has reported. Otherwise voters
// could disagree on the voter set after the leader's failure, and no election would succeed.
func (v *voter) learnVoterChange() {
	r := v.replica
	if slices.Equal(v.appliedVoters, v.log.LatestVoters) || !r.IsLoaded {
		return
	}
	for _, next := range v.log.GetEntriesAfter(v.log.HardState.Commit) {
		if next.Kind == rangelog.VoterEntry && r.Log.HasPosition(next.Position) {
			var leaderID uint64
			if v.leaderPeer != nil {
				leaderID = uint64(v.leaderPeer.id)
			}
			v.stepRaft(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &leaderID, Term: new(v.getTerm()), Commit: &next.Index})
		}
	}
}
