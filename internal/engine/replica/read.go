package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

// hasCurrentLease evaluates rule R2 with every intent that has arrived.
func (r *replica) hasCurrentLease() bool {
	if r.needsLeaseUpdate {
		r.updateLease()
	}
	return r.lease.IsValid(r.engine.clock.now)
}

func (op *operation) canUseLease() bool {
	return !op.isClockBehind(op.replica.engine.clock.now) && op.replica.hasCurrentLease() && op.replica.lease.IsValid(op.readTimeEndsAt)
}

// startRead makes a read that has a lease wait for the entries that rule R4 names. It reports false, and does
// nothing, if the copy is not readable.
func (r *replica) startRead(op *operation) bool {
	e, v := r.engine, r.view.Load()
	if r.isChanged {
		r.publishChanges()
		v = r.view.Load()
	}
	if v.Generation == 0 {
		return false
	}
	op.target, op.startedAt = r.findBlocker(op), e.getReadTime(v, e.clock.expiryTime)
	if op.target.Index == 0 {
		r.loadRead(op)
		return true
	}
	if r.addWaiter(op); op.hop != message.FromRemoteSite && r.isFeedLate() {
		op.tryForward()
	}
	return true
}

// isFeedLate reports whether another holder may answer a read sooner than this log gets its target. Such a read is forwarded
// and remains a waiter, so it has the earlier of the two answers.
func (r *replica) isFeedLate() bool {
	return r.getFeedLag() > r.engine.leases.maxRoundTrip+r.engine.timing.GetSilenceTimeout()
}

// forwardWaitingReads forwards the reads that had no target, or began to wait before the feed was late. It skips those in the second
// half of their timeout, which would otherwise use up optionalForwardsPerTick just before they fail.
func (r *replica) forwardWaitingReads() {
	hasTarget := true
	tryForward := func(op *operation) bool {
		if !hasTarget || op.done == nil || op.hop == message.FromRemoteSite || op.deadline.Sub(r.engine.clock.now) < clientTimeout/2 {
			return false
		}
		isForwarded := op.tryForward()
		hasTarget = isForwarded || len(op.triedPeers) > 0
		return isForwarded
	}
	r.unconfirmed = slices.DeleteFunc(r.unconfirmed, tryForward)
	for index := 0; index < len(r.waiters) && hasTarget; index++ {
		if op := r.waiters[index]; !op.needsEntry && op.forwardedTo == nil && r.state.Log.GetLast().IsBefore(op.target) {
			tryForward(op)
		}
	}
}

func (r *replica) findBlocker(op *operation) storage.Position {
	var scratch [8]rangelog.KeyHash
	v := r.view.Load()
	return v.FindBlocker(rangelog.AppendKeyHashes(scratch[:0], op.request.Keys), v.VisibleIndex, r.engine.clock.wall)
}

func (r *replica) addWaiter(op *operation) {
	r.waiters.addOperation(op)
	r.engine.origin.timeouts.addOperation(op)
	if r.waiters[0] == op { // Whatever continues an earlier target considers this one too.
		r.markChanged()
	}
}

// notifyWaiters continues the operations whose target is visible, or has proved not to be in the log.
func (r *replica) notifyWaiters() {
	for len(r.waiters) > 0 && r.state.IsLoaded && r.follower.install == nil && !r.state.Visible.IsBefore(r.waiters[0].target) {
		op := r.waiters[0]
		r.waiters.removeOperation(op)
		if op.needsEntry {
			op.finish(op.reply, message.AnsweredRemotely)
			continue
		}
		op.abandonReadForward()
		op.waitCause = r.waitCause
		r.loadRead(op)
	}
	r.waitCause = r.findWaitCause()
}

// awaitConfirmation makes a read without a usable lease wait in queue for one, or for fresh replies of a majority.
func (r *replica) awaitConfirmation(queue *[]*operation, op *operation) {
	*queue, op.waitCause = append(*queue, op), missingLease
	r.engine.origin.timeouts.addOperation(op)
	r.scheduleTick()
}

// startConfirmedReads continues the reads of awaitConfirmation in order. Rule R4: replies to requests that were sent
// after a read arrived replace the duration and the roster.
func (r *replica) startConfirmedReads(queue *[]*operation) {
	if len(*queue) == 0 {
		return
	}
	if !r.state.IsLoaded { // No confirmation comes for a discarded copy. Without one, routeRead adds no read to queue.
		for _, op := range *queue {
			if op.done != nil {
				op.routeRead()
			}
		}
		*queue = nil
		return
	}
	q := r.buildQuorum()
	confirmedAt, isRefused := q.GetConfirmationTime(), !r.hasLiveMajority() && !r.mayRegainMajority()
	for len(*queue) > 0 {
		op := (*queue)[0]
		if isRefused {
			op.refuse()
		}
		if op.done != nil && (confirmedAt <= op.arrivedAt && !op.canUseLease() || !r.startRead(op) && !op.tryForward()) {
			return
		}
		(*queue)[0], *queue = nil, (*queue)[1:]
	}
}

// advanceOperations does the periodic work for the range's clients.
func (r *replica) advanceOperations() (isActive bool) {
	r.writes = slices.DeleteFunc(r.writes, func(op *operation) bool { return op.done == nil })
	if len(r.writes) > 0 {
		r.resendWritesIfDue()
	}
	r.routeHeldWrites()
	if r.isFeedLate() || r.isExcludedAndBehind() {
		r.forwardWaitingReads()
	}
	r.startConfirmedReads(&r.unconfirmed)
	r.startConfirmedReads(&r.clockBoundReads)
	return len(r.writes)+len(r.heldWrites)+len(r.unconfirmed)+len(r.clockBoundReads) > 0
}
