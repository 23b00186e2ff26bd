package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/storage"
)

// Rule R10: a leader knows nothing of the writes in another node's window, and may seal their keys. So a renewal waits there only if it
// would still reach the leader before any seal after maxWindowDelay.

// checkQueuedRenewal loads the records of a queued write that can renew a key, and ends its wait if one of them expires too soon.
func (w *writeWindow) checkQueuedRenewal(op *operation) {
	if !op.request.CanRenewKey() || op.request.Priority.IsBulk() {
		return
	}
	first := getFirstProtectedTime(op.arrival)
	last := first + (maxWindowDelay + op.replica.engine.timing.GetMaxRoundTrip()).Milliseconds()
	expiresSoon := func(record storage.Record) bool { return first <= record.ExpiresAt && record.ExpiresAt <= last }
	op.replica.startLoad(op.request.Keys, func(records []storage.Record, _ *lease.View) {
		if op.ticket.IsWaiting() && slices.ContainsFunc(records, expiresSoon) {
			w.startQueuedRenewal(op)
		}
	})
}

// startQueuedRenewal starts op after the waiting writes that it must follow, or refuses it if they exceed the reserved rate.
func (w *writeWindow) startQueuedRenewal(op *operation) {
	stream := w.streams[op.getStreamID()]
	var cost policy.Cost
	for write := range stream.tickets.IterateWrites() {
		if cost += write.getCost(); write == op {
			break
		}
	}
	if !w.renewals.ReserveCost(op.replica.engine.clock.now, cost) {
		w.refuseQueuedWrite(op)
	}
	for op.ticket.IsWaiting() {
		w.startQueuedWrite(stream.tickets.GetFirst().Write)
	}
}
