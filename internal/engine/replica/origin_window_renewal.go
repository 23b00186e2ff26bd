package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// Rule R10: a leader knows nothing of the writes in another node's window, and may seal their keys. So a renewal waits there only if it
// would still reach the leader before any seal.

// checkQueuedRenewal loads the records of a queued write that can renew a key, and ends its wait if one of them expires too soon.
func (w *writeWindow) checkQueuedRenewal(op *operation) {
	if !op.request.CanRenewKey() || op.request.Priority == command.LowPriority {
		return
	}
	e := op.replica.engine
	first := getFirstProtectedTime(op.arrival) - op.waitTime.Milliseconds()
	if op.isLoadingRecords = true; w != &e.self.window { // A leader seals nothing that its own window protects.
		w.checkedRenewals = append(w.checkedRenewals, op.ticket)
	}
	op.replica.startLoad(op.request.Keys, func(records []storage.Record, _ *lease.View) {
		op.isLoadingRecords = false
		maxWait := maxWindowDelay + 1
		for _, record := range records {
			if margin := min(record.ExpiresAt-getFirstProtectedTime(op.arrival), time.Hour.Milliseconds()); record.ExpiresAt >= first {
				maxWait = min(maxWait, time.Duration(margin)*time.Millisecond-e.timing.GetMaxRoundTrip())
			}
		}
		if op.ticket.IsWaiting() && maxWait <= maxWindowDelay && !w.startQueuedRenewal(op) {
			w.deferRenewal(deferredRenewal{op.ticket, op.arrivedAt.Add(maxWait)})
		}
	})
}

// deferredRenewal has exceeded the reserved rate. It may wait for its turn until dueAt.
type deferredRenewal struct {
	ticket *policy.Ticket[*operation]
	dueAt  clock.Instant
}

// isDue reports whether the next review could be too late.
func (d deferredRenewal) isDue(e *Engine) bool {
	return d.dueAt.Sub(e.clock.now) <= 3*e.timing.GetRenewalInterval()
}

func (w *writeWindow) deferRenewal(renewal deferredRenewal) {
	if op := renewal.ticket.Write; renewal.isDue(op.replica.engine) {
		w.refuseQueuedWrite(op)
	} else {
		w.deferredRenewals = append(w.deferredRenewals, renewal)
	}
}

// reviewDeferredRenewals runs once in each renewal interval. After one has exceeded the reserved rate, it tries only those that
// are due, because each attempt visits the predecessors.
func (w *writeWindow) reviewDeferredRenewals(e *Engine) {
	if len(w.deferredRenewals) == 0 || e.clock.now < w.nextRenewalReviewAt {
		return
	}
	renewals := w.deferredRenewals
	w.deferredRenewals, w.nextRenewalReviewAt = nil, e.clock.now.Add(e.timing.GetRenewalInterval())
	isExhausted := false
	for _, renewal := range renewals {
		if renewal.ticket.IsWaiting() && (isExhausted && !renewal.isDue(e) || !w.startQueuedRenewal(renewal.ticket.Write)) {
			isExhausted = true
			w.deferRenewal(renewal)
		}
	}
}

// startUncheckedRenewals treats the writes whose loads are slow as renewals of keys that expire soon. Those beyond the reserved rate
// keep waiting, since most keys do not expire soon: the leader refuses the ones that turn out to be late.
func (w *writeWindow) startUncheckedRenewals(e *Engine) {
	for first := w.checkedRenewals.GetFirst(); first != nil; first = w.checkedRenewals.GetFirst() {
		op := first.Write
		if op.isLoadingRecords && e.clock.now.Sub(op.arrivedAt) < e.timing.GetRenewalInterval() {
			return
		}
		if w.checkedRenewals = w.checkedRenewals[1:]; op.isLoadingRecords {
			w.startQueuedRenewal(op)
		}
	}
}

// startQueuedRenewal starts op after the waiting writes that it must follow, and reports false if they exceed the reserved rate.
// A renewal in a batch first gets the priority that it would have outside one.
func (w *writeWindow) startQueuedRenewal(op *operation) (isStarted bool) {
	e := op.replica.engine
	isPromoted := op.request.Priority == command.BulkPriority && op.replica.canOriginate()
	hasCapacity := isPromoted && !w.queue.HasWritesAhead(policy.OrdinaryClass) && w.usage.HasCapacity(e.clock.now, policy.OrdinaryClass) &&
		e.hasUplinkCapacity(command.PipelinedPriority)
	cost := w.getPredecessorCost(op)
	if !hasCapacity {
		cost += op.getCost()
	}
	if !w.renewals.ReserveCost(e.clock.now, cost) {
		return false
	}
	if isPromoted {
		op.request.Priority, op.followsLowerPriorities = command.PipelinedPriority, true
	}
	w.startQueuedWrite(op)
	return true
}
