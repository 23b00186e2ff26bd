package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

// Rule R8: an epoch begins from one copy, and may lack entries that other nodes have. A voter belongs to one epoch, and stops
// when a later one begins or is announced by a fence. Only subscriptions and Epoch records spread an epoch.

type epochState struct {
	ancestry lineage.Ancestry // Of Epoch.
	// acceptedFence is the last fence that this process has accepted, until it is a voter in that epoch.
	acceptedFence      *forcedrecovery.Fence
	resumption         *resumption
	hasDivergentHolder bool
}

// isFenced reports whether this node must not be a voter in the latest epoch that has begun.
func (r *replica) isFenced() bool { return r.voterMetadata.minEpoch > r.state.Epoch }

// isStopped reports whether the voter only keeps its log, from which an operator may still resume the range.
func (v *voter) isStopped() bool {
	return v.epoch < max(v.replica.state.Epoch, v.replica.voterMetadata.minEpoch)
}

// raiseFence durably ends this node's part as a voter in the epochs below minEpoch.
func (r *replica) raiseFence(minEpoch lineage.Epoch, cause recovery.Blockage) {
	if minEpoch <= r.voterMetadata.minEpoch {
		return
	}
	if !r.isFenced() {
		r.voterMetadata.fenceCause = cause
	}
	r.voterMetadata.minEpoch, r.epochs.acceptedFence = minEpoch, nil
	r.saveVoterMetadata(nil)
	r.reportCopy()
	r.stopObsoleteVoter()
}

func (r *replica) stopObsoleteVoter() {
	if v := r.voter; v != nil && v.isStopped() {
		v.restartRecovery(recovery.Intact)
	}
	if r.isFenced() && (r.voter != nil || slices.Contains(r.engine.cluster.GetVoters(r.id), r.engine.self.id)) {
		r.setBlockage(r.voterMetadata.fenceCause)
		r.logBlockage()
	}
}

// isCurrentEpoch compares ballot only if both ballots are known.
func (r *replica) isCurrentEpoch(epoch lineage.Epoch, ballot lineage.Ballot) bool {
	return epoch == r.state.Epoch && (ballot == 0 || len(r.epochs.ancestry) == 0 || ballot == r.epochs.ancestry.GetBallot())
}

// compareEpochs tells the holder of a later epoch, or takes the one that it has reported.
func (r *replica) compareEpochs(holder *subscriber) {
	epoch := lineage.GetEpoch(holder.report.Term)
	if epoch < r.state.Epoch {
		r.writeVoterRecord(holder.stream, message.Epoch{Number: r.state.Epoch, Ancestry: r.epochs.ancestry})
	}
	r.observeEpoch(epoch, holder.report.Ancestry)
	if r.isDivergent(holder) {
		r.epochs.hasDivergentHolder = true
		r.scheduleTick()
	}
}

// observeEpoch takes an epoch that has begun. A divergent one may have been given up despite its higher number, so only a
// node that waits for a new epoch enters it.
func (r *replica) observeEpoch(epoch lineage.Epoch, ancestry lineage.Ancestry) {
	switch {
	case epoch == r.state.Epoch && len(r.epochs.ancestry) == 0:
		r.epochs.ancestry = ancestry
	case epoch > r.state.Epoch && (!r.epochs.ancestry.DivergesFrom(ancestry) || r.isFenced() && epoch >= r.voterMetadata.minEpoch):
		r.enterEpoch(epoch, ancestry)
	}
}

// enterEpoch forgets everything beyond the visible prefix. The feed source then sends the changes since that prefix, or a
// whole copy if the epoch does not contain it.
func (r *replica) enterEpoch(epoch lineage.Epoch, ancestry lineage.Ancestry) {
	r.state.Epoch, r.epochs.ancestry, r.engine.filters[r.id] = epoch, ancestry, duplicateFilter{}
	if r.follower.install != nil && !r.follower.install.isComplete {
		r.abortInstall()
	}
	if r.state.IsLoaded {
		r.state.Log.DropSuffix(r.state.Visible.Index)
		r.state.Lineage = r.state.Lineage.GetPrefix(r.state.Visible)
	}
	r.state.ReleasedIndex, r.announcedRelease, r.sampledIndex = r.state.Visible.Index, 0, r.state.Visible.Index
	r.promises = lease.PromiseTable{}
	r.promiser.EnterEpoch()
	r.state.ClearIntents()
	r.digests, r.state.MinLeasePosition = nil, storage.Position{Term: epoch.GetFirstTerm()}
	r.abandonWrites()
	for len(r.waiters) > 0 {
		r.waiters[0].abandonReadForward()
		r.waiters[0].fail("the key's range entered a new epoch")
	}
	for index := range r.voterSubscriptions {
		l := &r.voterSubscriptions[index]
		l.IsCovering = false
		r.writeHolderRecord(l.peer, message.UnsubscribeKind) // Only a new subscription repeats a cover that was ignored.
		r.resubscribe(l.peer)
	}
	for index := range r.subscribers {
		r.subscribers[index].stopFeed()
		r.epochs.hasDivergentHolder = r.epochs.hasDivergentHolder || r.isDivergent(&r.subscribers[index])
	}
	r.setBlockage(recovery.Blockage{})
	r.stopObsoleteVoter()
	r.broadcastRecord(message.Epoch{Number: epoch, Ancestry: ancestry})
	r.invalidateLease()
	r.requestReconciliation()
}

// isAcceptor reports whether this process accepted the fence of the epoch of its copy, and has not been a voter in it yet.
// It has run since before the epoch began, so the node has given no vote or acknowledgement in it, from any disk.
func (r *replica) isAcceptor() bool {
	origin, self := r.state.GetOrigin(), r.engine.self.id
	isSource := r.state.BaseMembership.RemovedVoter == self && r.state.Log.Base.Term == uint64(r.getAcceptedBallot())
	return r.epochs.acceptedFence != nil && r.getAcceptedBallot() == origin.Ancestry.GetBallot() &&
		(slices.Contains(origin.Acceptors, self) || isSource)
}

// joinEpoch replaces the Raft log of an earlier epoch, once the copy of the new one is durable. Until then, the old log
// may be needed to begin another epoch.
func (r *replica) joinEpoch() {
	e, origin, voters := r.engine, r.state.GetOrigin(), r.state.BaseMembership.Voters
	r.requestReconciliation()
	if r.voter != nil && !r.hasDurableIndex(r.state.Log.Base.Index) {
		return
	}
	// An intact log of an earlier epoch proves what an intact empty log of this one would. An acceptor may have used another disk.
	isIntact := r.getDiskState() == recovery.Intact && len(origin.Acceptors) > 0 && !slices.Contains(origin.Acceptors, e.self.id)
	generations := recovery.Generations{}
	for _, id := range origin.Acceptors {
		generations[id] = recovery.Generation(origin.Generation)
	}
	r.mergeGenerations(generations)
	switch {
	case r.isAcceptor():
		r.epochs.acceptedFence = nil
		v := r.createVoter(r.state.Epoch, recovery.Lost)
		v.resetLog(r.state.Log.Base, voters)
		v.recovery.MarkDecided()
	case isIntact && slices.Contains(voters, e.self.id):
		v := r.createVoter(r.state.Epoch, recovery.Intact)
		v.resetLog(r.state.Log.Base, voters)
		e.queueLogUpdate(&storage.LogUpdate{Range: r.id, Clear: true, Base: new(v.log.GetBase(v.log.Base.Index)), HardState: v.log.HardState}, nil)
	case r.getDiskState() != recovery.Lost && slices.Contains(voters, e.self.id) && (r.voterMetadata.minEpoch >= r.state.Epoch || !slices.Contains(origin.Acceptors, e.self.id)):
		// Unless its disk was restored, this node has acknowledged nothing in the epoch. The stored log shows that after a restart too.
		r.createVoter(r.state.Epoch, recovery.Unproven).resetLog(r.state.Log.Base, voters)
	default:
		r.voter.remove()
	}
}

// getDiskState is the state of the Raft log, even if that is of an earlier epoch.
func (r *replica) getDiskState() recovery.State {
	if v := r.voter; v != nil && v.recovery != nil {
		return v.recovery.GetLogState()
	}
	return r.getLogState()
}
