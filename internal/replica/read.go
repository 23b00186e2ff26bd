package replica

import (
	"slices"

	"leasekv/internal/core/rangelog"
	"leasekv/internal/message"
	"leasekv/internal/storage"
)

// startRead makes a read that has a lease wait for the entries that rule R4 names. It reports false, and does
// nothing, if another holder would answer sooner because this log is behind.
func (r *replica) startRead(op *operation) bool {
	e, v := r.engine, r.view.Load()
	if r.isChanged {
		r.publishChanges()
		v = r.view.Load()
	}
	if v.Generation == 0 {
		return false
	}
	op.target = v.FindBlocker(rangelog.AppendKeyHashes(nil, op.request.Keys), v.VisibleIndex, e.wall)
	if op.target.Index == 0 {
		r.loadRead(op)
		return true
	}
	if op.hop != message.FromRemoteSite && r.getFeedLag() > e.maxRoundTrip+e.timing.GetSilenceTimeout() && op.chooseForwardTarget() != nil {
		return false
	}
	r.addWaiter(op)
	return true
}

func (r *replica) addWaiter(op *operation) {
	r.waiters = append(r.waiters, op)
	r.markChanged()
	r.scheduleTick()
}

// notifyWaiters continues the operations whose target is visible, or has proved not to be in the log.
func (r *replica) notifyWaiters() {
	r.waiters = slices.DeleteFunc(r.waiters, func(op *operation) bool {
		if !r.IsLoaded || r.install != nil || r.Visible.IsBefore(op.target) {
			return false
		}
		if op.needsEntry {
			op.finish(op.reply, message.AnsweredRemotely)
		} else {
			r.loadRead(op)
		}
		return true
	})
}

// loadRead answers a read from the visible prefix. Entries that arrived after the read do not delay it.
func (r *replica) loadRead(op *operation) {
	e, generation := r.engine, r.generation
	r.loading, op.isLoading = append(r.loading, op), true
	r.scheduleTick()
	r.startLoad(op.request.Keys, func(records []storage.Record, visibleIndex uint64) {
		op.isLoading = false // The next review removes it from r.loading.
		switch {
		case op.done == nil:
		case records == nil || r.generation != generation:
			op.forwardOrRefuse()
		case finishRecords(records, visibleIndex, e.expiryTime):
			op.finish(op.request.Evaluate(records, e.expiryTime).Reply, message.AnsweredLocally)
		default:
			op.needsEntry = true
			op.route()
		}
	})
}

// advanceOperations applies the timeouts, and continues the reads that a majority has confirmed.
func (r *replica) advanceOperations() (isActive bool) {
	e := r.engine
	isOverdue := func(op *operation) bool {
		if e.now > op.deadline {
			op.fail("timeout while waiting for the voters of the key's range")
		}
		return op.done == nil
	}
	r.waiters = slices.DeleteFunc(r.waiters, isOverdue)
	r.writes = slices.DeleteFunc(r.writes, isOverdue)
	r.loading = slices.DeleteFunc(r.loading, func(op *operation) bool { return !op.isLoading || isOverdue(op) })
	if len(r.writes) > 0 {
		r.resendWritesIfDue()
	}
	r.routeHeldWrites()
	if len(r.unconfirmed) > 0 {
		// Rule R4: replies to requests that were sent after the read arrived replace the duration and the roster.
		q := r.buildQuorum()
		confirmedAt := q.GetConfirmationTime()
		r.unconfirmed = slices.DeleteFunc(r.unconfirmed, func(op *operation) bool {
			if !r.hasLiveMajority() && !r.mayRegainMajority() {
				op.refuse()
			}
			return isOverdue(op) || confirmedAt > op.arrivedAt && r.startRead(op)
		})
	}
	return len(r.waiters)+len(r.writes)+len(r.heldWrites)+len(r.unconfirmed)+len(r.loading) > 0
}
