package replica

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

// replica is this node's copy of one range, with its roles as holder, voter and origin of commands.
type replica struct {
	engine   *Engine
	id       topology.RangeID
	view     atomic.Pointer[lease.View]
	isLeader atomic.Bool
	// dictionaries caches a version of the range's dictionaries for readers.
	dictionaries atomic.Pointer[compression.Set]
	// replacementIndex is that of the last snapshot that has replaced a copy.
	replacementIndex uint64
	// discardedBatchNumber is the last batch of updates before DiscardOutdatedCopies discarded the copy.
	discardedBatchNumber atomic.Uint64
	discardUpdate        atomic.Pointer[storage.Update] // The Clear that replaces those batches. It is stored first.

	isChanged, isActive, isTimed                        bool // Membership of the engine's lists.
	needsReconciliation, needsReroute, needsLeaseUpdate bool
	isPlaced                                            bool // The configuration assigns the range to this node.

	state rangelog.ReplicaState
	// generation changes whenever the stored keys are replaced other than by applying the log.
	generation   uint64
	sampledIndex uint64 // The last entry whose delay went into a lead estimate.

	orphanedPosition    storage.Position // Zero unless the store has an orphaned copy.
	hasRefusedOlderCopy bool             // Than the orphaned one.

	// isStoreBehindLog is set from a start with a store that ends before the Raft log's base, until the store has that base durably.
	isStoreBehindLog bool

	hasHadCopy       bool  // In this process, or by clearedCopyMetadata.
	uncopiedLogBytes int64 // Of the entries that the voter took before its first copy.

	// The holder role.
	voterSubscriptions []voterSubscription
	lease              *lease.Group
	// isAwaitingLog is set while a longer committed log may improve the lease.
	isAwaitingLog         bool
	promises              lease.PromiseTable
	hasNewPostponement    bool // Since the waiting reads were last evaluated.
	acknowledgementHeldAt clock.Instant
	follower              feedFollower
	relayCursors          []relayCursor

	// Clients.
	leaderHint  *peer
	leaderTerm  uint64
	writeTarget *peer        // Where the writes were last sent; nil for every voter.
	writes      []*operation // Sent from this node and not yet in the committed log, in sequence order.
	// hasUnsentCopy is set if sendProposal has omitted a copy of one of writes.
	hasUnsentCopy   bool
	waiters         operationHeap[targetOrder] // Wait for the visible prefix to reach their target.
	waitCause       waitCause                  // Of the waiters, as of the last change.
	heldWrites      []*operation               // Wait for the writes on the previous path to end, which keeps their order.
	unconfirmed     []*operation               // Reads without a lease that wait for fresh replies of a majority.
	clockBoundReads []*operation               // Reads that wait likewise, because the clock is behind their bound.
	forwardedWrites []*operation               // Sent to forwardPeer, from the oldest that is unanswered on.
	forwardPeer     *peer
	// lastEffectiveForward is the highest sequence of a forwarded write that has taken effect, or may have.
	lastEffectiveForward uint64
	uncertainPath        *peer // Of the last uncertain write.
	uncertainUntil       clock.Instant
	windowCount          int // Writes that wait in the window of windowPeer.
	windowPeer           *peer
	refusals             policy.RefusalCache
	wakeAt               clock.Instant

	// The voter role.
	voter                *voter
	terms                lineage.TermAllocator // It outlives each voter.
	voterMetadata        voterMetadata
	blockage             recovery.Blockage
	epochs               epochState
	hasUncheckedCopy     bool         // Of a subscriber.
	subscribers          []subscriber // Sorted by node.
	fedIndex             uint64       // The end of the log when no follower last lacked an entry.
	promiser             lease.Promiser
	postponedAt          clock.Instant
	announcedRelease     uint64
	announcedTerm        uint64 // The last ReleasedTerm of every subscriber, or zero if they may differ.
	isCheckpointRequired bool
	compactableIndex     uint64 // The durable index of the previous checkpoint.
	digests              *digestRound
	expiry               rangeExpiry
}

// markChanged schedules publishChanges, which publishes the change to readers.
func (r *replica) markChanged() {
	if !r.isChanged {
		r.isChanged = true
		r.engine.changedReplicas = append(r.engine.changedReplicas, r)
	}
}

// scheduleTick schedules runTick.
func (r *replica) scheduleTick() {
	if !r.isActive {
		r.isActive = true
		r.engine.activeReplicas = append(r.engine.activeReplicas, r)
	}
}

func (r *replica) requestReconciliation() {
	r.needsReconciliation = true
	r.requestReroute()
}

func (r *replica) requestReroute() {
	r.needsReroute = true
	r.scheduleTick()
}

func (r *replica) invalidateLease() {
	r.needsLeaseUpdate = true
	r.markChanged()
}

// getVoters returns the committed voter set, or the configured one while there is no copy.
func (r *replica) getVoters() []topology.NodeID {
	if r.state.IsLoaded {
		return r.state.GetCommittedMembership().Voters
	}
	return r.engine.cluster.GetVoters(r.id)
}

// DecodeState returns the metadata of a stored range, or an error if the engine cannot use the range.
func DecodeState(state storage.RangeState) (rangelog.Metadata, error) {
	stored, err := rangelog.DecodeMetadata(state.Metadata)
	return stored, cmp.Or(err, consensus.ValidateCopy(state.Applied, stored))
}

// loadState leaves the keys of a range with invalid metadata in the store until another voter sends a snapshot.
func (r *replica) loadState(state storage.RangeState) error {
	e := r.engine
	stored, err := DecodeState(state)
	if err != nil {
		e.logInvalidInput("the stored metadata of a range is invalid, so the range needs another voter's copy or leasekv recover", "range", r.id, "error", err)
		return r.loadOrphanedCopy(state.Applied)
	}
	r.resetState(state.Applied, stored)
	r.observeEpoch(lineage.GetEpoch(stored.ConsistentFrom.Term), nil) // A delta from a later epoch may have been interrupted.
	return nil
}

// resetState starts the committed log at a stored position, which is released and visible by construction.
func (r *replica) resetState(position storage.Position, stored rangelog.Metadata) {
	r.observeEpoch(lineage.GetEpoch(position.Term), stored.Membership.Origin.Ancestry)
	if !r.state.IsCopyInEpoch() {
		r.state.ReleasedIndex, r.announcedRelease, r.state.DurableIndex, r.engine.filters[r.id].releasedIndex = 0, 0, 0, 0
	}
	r.promises.ForgetMajority()
	r.state.Lineage = stored.Lineage
	r.engine.stateWriter.uncopiedLogBytes -= r.uncopiedLogBytes
	r.hasHadCopy, r.uncopiedLogBytes, r.orphanedPosition = true, 0, storage.Position{}
	r.state.IsLoaded, r.state.Log, r.state.BaseMembership, r.state.ConsistentFrom = true, rangelog.Log{Base: position}, stored.Membership, stored.ConsistentFrom
	r.state.Visible, r.state.StoredIndex, r.sampledIndex = position, position.Index, position.Index
	r.resetExpirationHistory()
	r.generation, r.fedIndex = r.generation+1, 0
	r.engine.options.Changes.SetHead(r.id, position)
	// clampReleasedIndex finds the promises beyond the log through ReleasedIndex.
	r.raiseReleasedIndex(max(position.Index, r.promises.GetReleasedIndex()))
	r.resolveIntents()
	r.abandonWrites()
	r.requestCheckpoint()
	r.invalidateLease()
	r.requestReconciliation()
	r.follower.lastProgressAt = r.engine.clock.now
	if r.isVoting() {
		r.voter.requestStep()
	}
}

// discardState removes the copy from memory and from the store.
func (r *replica) discardState() {
	r.abortInstall()
	r.unloadState()
	r.queueClear()
}

// unloadState precedes an update that clears the range. Rule R7: what this holder has acknowledged is no longer known to it.
func (r *replica) unloadState() {
	r.discardTail()
	r.state.MinLeasePosition = storage.GetLaterPosition(r.state.MinLeasePosition, r.state.Log.GetLast())
	r.state.IsLoaded, r.state.Log, r.state.BaseMembership, r.state.Lineage = false, rangelog.Log{}, nil, lineage.Lineage{}
	r.state.Visible, r.state.StoredIndex, r.state.DurableIndex, r.state.ConsistentFrom = storage.Position{}, 0, 0, storage.Position{}
	r.generation, r.orphanedPosition = r.generation+1, storage.Position{}
	r.abandonWrites()
	r.publishView()
	r.invalidateLease()
	r.requestReconciliation()
}

// canExtendLog reports whether appendCommitted may be called. A slow disk stops the log, which bounds its memory.
func (r *replica) canExtendLog() bool {
	return r.state.IsLoaded && r.follower.install == nil && r.engine.stateWriter.unstoredBytes < r.engine.options.MemoryBytes/8
}

// appendCommitted extends the committed log by its next entry.
func (r *replica) appendCommitted(next *rangelog.Entry) {
	now := r.engine.clock.now
	preceding := r.state.GetCommittedMembership()
	isNewTerm := next.Term != r.state.Log.GetLast().Term
	if r.state.Log.GetLast().IsBefore(r.voterMetadata.removedAt) {
		r.requestReconciliation() // After a crash, updateVoterRole waits until the log reaches removedAt again.
	}
	r.state.ExtendLog(next, now)
	if isNewTerm {
		r.requestPrefixVerification()
	}
	r.countCommittedBytes(len(next.Data))
	r.follower.lastProgressAt = now
	r.resolveIntents()
	if next.Change != nil {
		r.engine.memberships.ShareSlices(next.Membership)
		r.invalidateLease()
		if next.Kind == rangelog.VoterEntry || preceding.RemovedVoter != 0 || !r.isPlaced {
			r.requestReconciliation()
		}
	}
	if next.Request.Origin == r.engine.processID {
		r.completeWrite(next)
	}
	if r.isVoting() {
		r.voter.requestStep()
	}
	r.markChanged()
}

func (r *replica) raiseReleasedIndex(index uint64) {
	if index > r.state.ReleasedIndex {
		r.state.ReleasedIndex = index
		r.markChanged()
		if index > r.state.Log.GetLastIndex() {
			r.scheduleTick()
		}
	}
}

// publishChanges derives everything that follows from a change of the log, the intents or the released index.
func (r *replica) publishChanges() {
	if v := r.voter; r.hasUncheckedCopy && v != nil && !v.isStopped() {
		v.checkCopies()
	}
	r.evaluatePromises()
	if r.state.IsLoaded {
		r.sampleLead()
		r.advanceVisibility()
	}
	if r.needsLeaseUpdate {
		r.updateLease()
	}
	r.checkInvariants()
	r.publishView()
	if len(r.waiters) > 0 {
		if r.hasNewPostponement {
			r.repeatWaitingReads()
		}
		r.notifyWaiters()
	}
	if r.voter != nil {
		if r.isVoting() && r.voter.getReleasedIndex() > r.announcedRelease {
			r.voter.announceRelease()
		}
		if r.fedIndex != r.state.Log.GetLastIndex() {
			r.pushFeeds()
		}
	}
}

func (r *replica) getRaftBase() storage.Position {
	if r.voter == nil {
		return storage.Position{}
	}
	return r.voter.log.Base
}

func (r *replica) advanceVisibility() {
	e := r.engine
	if r.follower.install != nil {
		return
	}
	if wait := r.promises.AdvanceVisibility(&r.state, r.getRaftBase(), &e.clock.reading, e.clock.wall, r.storeEntry); wait > 0 {
		r.scheduleTick()
		if len(r.waiters) > 0 {
			r.scheduleWake(e.clock.now.Add(wait))
		}
	}
}

func (r *replica) scheduleWake(wakeAt clock.Instant) {
	e := r.engine
	if r.isTimed && r.wakeAt > e.clock.now {
		wakeAt = min(wakeAt, r.wakeAt)
	}
	r.wakeAt, e.nextWakeAt = wakeAt, min(e.nextWakeAt, wakeAt)
	if !r.isTimed {
		r.isTimed = true
		e.timedReplicas = append(e.timedReplicas, r)
	}
}

func (e *Engine) wakeTimedReplicas() {
	e.nextWakeAt = clock.Never
	e.timedReplicas = slices.DeleteFunc(e.timedReplicas, func(r *replica) bool {
		r.isTimed = r.wakeAt > e.clock.now
		if r.isTimed {
			e.nextWakeAt = min(e.nextWakeAt, r.wakeAt)
		} else {
			r.markChanged()
		}
		return !r.isTimed
	})
	e.repeatDelayedReads()
}

// runTick does the range's periodic work, and reports whether more may follow without a further event.
func (r *replica) runTick() (isActive bool) {
	if r.needsReconciliation {
		r.needsReconciliation = false
		r.reconcileSubscriptions()
	}
	if r.needsReroute {
		r.needsReroute = false
		r.updateRoutes()
	}
	if next, wait := r.promises.FindNextVisible(&r.state, r.getRaftBase(), &r.engine.clock.reading, r.engine.clock.wall); next != nil && r.follower.install == nil {
		isActive = wait > 0
		if !isActive {
			r.markChanged()
		}
	}
	isActive = r.checkFeedProgress() || isActive
	isActive = r.improveSourceIfDue() || isActive
	isActive = r.releaseAcknowledgementIfDue() || isActive
	r.checkMissingCopy()
	isActive = r.advanceOperations() || isActive
	isActive = r.epochs.resumption != nil && r.resumeIfDue() || isActive
	isActive = r.epochs.hasDivergentHolder && r.replaceDivergentEpochs() || isActive
	if r.voter != nil {
		if r.fedIndex != r.state.Log.GetLastIndex() {
			r.pushFeeds()
		}
		isActive = r.voter.runTick() || isActive
		isActive = r.isVoting() && r.checkPostponement() || isActive
	}
	return isActive
}
