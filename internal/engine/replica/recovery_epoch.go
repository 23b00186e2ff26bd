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
func (r *replica) isFenced() bool { return r.minEpoch > r.Epoch }

// isStopped reports whether the voter only keeps its log, from which an operator may still resume the range.
func (v *voter) isStopped() bool { return v.epoch < max(v.replica.Epoch, v.replica.minEpoch) }

// raiseFence durably ends this node's part as a voter in the epochs below minEpoch.
func (r *replica) raiseFence(minEpoch lineage.Epoch, cause recovery.Blockage) {
	if minEpoch <= r.minEpoch {
		return
	}
	if !r.isFenced() {
		r.fenceCause = cause
	}
	r.minEpoch, r.acceptedFence = minEpoch, nil
	r.saveVoterMetadata(nil)
	r.reportCopy()
	r.stopObsoleteVoter()
}

func (r *replica) stopObsoleteVoter() {
	if v := r.voter; v != nil && v.isStopped() {
		v.restartRecovery(recovery.Intact)
	}
	if r.isFenced() && (r.voter != nil || slices.Contains(r.engine.cluster.GetVoters(r.id), r.engine.self.id)) {
		r.setBlockage(r.fenceCause)
		r.logBlockage()
	}
}

// isCurrentEpoch compares ballot only if both ballots are known.
func (r *replica) isCurrentEpoch(epoch lineage.Epoch, ballot lineage.Ballot) bool {
	return epoch == r.Epoch && (ballot == 0 || len(r.ancestry) == 0 || ballot == r.ancestry.GetBallot())
}

// compareEpochs tells the holder of a later epoch, or takes the one that it has reported.
func (r *replica) compareEpochs(holder *subscriber) {
	epoch := lineage.GetEpoch(holder.report.Term)
	if epoch < r.Epoch {
		r.writeVoterRecord(holder.stream, message.Epoch{Number: r.Epoch, Ancestry: r.ancestry})
	}
	r.observeEpoch(epoch, holder.report.Ancestry)
	if r.isDivergent(holder) {
		r.hasDivergentHolder = true
		r.scheduleTick()
	}
}

// observeEpoch takes an epoch that has begun. A divergent one may have been given up despite its higher number, so only a
// node that waits for a new epoch enters it.
func (r *replica) observeEpoch(epoch lineage.Epoch, ancestry lineage.Ancestry) {
	switch {
	case epoch == r.Epoch && len(r.ancestry) == 0:
		r.ancestry = ancestry
	case epoch > r.Epoch && (!r.ancestry.DivergesFrom(ancestry) || r.isFenced() && epoch >= r.minEpoch):
		r.enterEpoch(epoch, ancestry)
	}
}

// enterEpoch forgets everything beyond the visible prefix. The feed source then sends the changes since that prefix, or a
// whole copy if the epoch does not contain it.
func (r *replica) enterEpoch(epoch lineage.Epoch, ancestry lineage.Ancestry) {
	r.Epoch, r.ancestry, r.engine.filters[r.id] = epoch, ancestry, duplicateFilter{}
	if r.install != nil && !r.install.isComplete {
		r.abortInstall()
	}
	if r.IsLoaded {
		r.Log.Entries, r.Lineage = slices.Clip(r.Log.Entries[:r.Visible.Index-r.Log.Base.Index]), r.Lineage.GetPrefix(r.Visible)
	}
	r.ReleasedIndex, r.announcedRelease, r.sampledIndex = r.Visible.Index, 0, r.Visible.Index
	r.promises = lease.PromiseTable{}
	r.promiser.EnterEpoch()
	r.Intents, r.digests, r.MinLeasePosition = nil, nil, storage.Position{Term: epoch.GetFirstTerm()}
	r.abandonWrites()
	for len(r.waiters) > 0 {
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
		r.hasDivergentHolder = r.hasDivergentHolder || r.isDivergent(&r.subscribers[index])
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
	origin, self := r.GetOrigin(), r.engine.self.id
	isSource := r.BaseMembership.RemovedVoter == self && r.Log.Base.Term == uint64(r.getAcceptedBallot())
	return r.acceptedFence != nil && r.getAcceptedBallot() == origin.Ancestry.GetBallot() &&
		(slices.Contains(origin.Acceptors, self) || isSource)
}

// joinEpoch replaces the Raft log of an earlier epoch, once the copy of the new one is durable. Until then, the old log
// may be needed to begin another epoch.
func (r *replica) joinEpoch() {
	e, origin, voters := r.engine, r.GetOrigin(), r.BaseMembership.Voters
	r.requestReconciliation()
	if r.voter != nil && !r.hasDurableIndex(r.Log.Base.Index) {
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
		r.acceptedFence = nil
		v := r.createVoter(r.Epoch, recovery.Lost)
		v.resetLog(r.Log.Base, voters)
		v.recovery.MarkDecided()
	case isIntact && slices.Contains(voters, e.self.id):
		v := r.createVoter(r.Epoch, recovery.Intact)
		v.resetLog(r.Log.Base, voters)
		e.queueLogUpdate(&storage.LogUpdate{Range: r.id, Clear: true, Base: new(v.log.GetBase(v.log.Base.Index)), HardState: v.log.HardState}, nil)
	case r.getDiskState() != recovery.Lost && slices.Contains(voters, e.self.id) && (r.minEpoch >= r.Epoch || !slices.Contains(origin.Acceptors, e.self.id)):
		// Unless its disk was restored, this node has acknowledged nothing in the epoch. The stored log shows that after a restart too.
		r.createVoter(r.Epoch, recovery.Unproven).resetLog(r.Log.Base, voters)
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
