package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// maxWindowDelay is how long a write waits for capacity in a window. It leaves time for the leader's queue and a failover.
const maxWindowDelay = 1500 * time.Millisecond

// writeWindow bounds this node's writes in progress at one leader, by the limits that the leader has
// assigned. The excess waits, or is refused, here: a refusal by the leader would first send the value over the
// WAN, and a write that has its sequence delays all later ones of this node to its range.
type writeWindow struct {
	usage           policy.OriginWindow
	unpipelinedCost policy.Cost // The part of usage that has command.UnpipelinedPriority.
	queue           policy.FairQueue[*operation]
	urgent          policy.UrgentReserve
	renewals        policy.UrgentReserve          // For startQueuedRenewal, so that renewals cannot displace urgent writes.
	checkedRenewals policy.TicketList[*operation] // Those of checkQueuedRenewal, until their loads end or are slow.
	streams         map[streamID]*writeStream     // Those with a waiting write.
	lastIndex       uint64                        // The last operation.windowIndex.
	proposalDelay   proposalDelay

	deferredRenewals    []deferredRenewal
	nextRenewalReviewAt clock.Instant
}

func (op *operation) getCost() policy.Cost { return policy.GetCost(op.getExpandedSize()) }

func (w *writeWindow) getDemand() policy.Cost { return w.usage.GetUsage() + w.queue.GetTotalCost() }

func (w *writeWindow) hasCapacity(op *operation) bool {
	e, class := op.replica.engine, getFlow(op.request).Class
	return w.usage.HasCapacity(e.clock.now, class) && (w.usage.IsNearlyIdle(class) || e.hasUplinkCapacity(op.request.Priority))
}

// hasUnpipelinedCapacity keeps half of the window for unpipelined writes. The queue shares only the capacity that finished writes
// free, so they would otherwise wait for as long as a slow leader has a full window of pipelined ones.
func (w *writeWindow) hasUnpipelinedCapacity(op *operation) bool {
	if op.request.Priority != command.UnpipelinedPriority || w.unpipelinedCost >= w.usage.GetLimit()/2 {
		return false
	}
	waiting := w.queue.GetArrivals(policy.OrdinaryClass)[0]
	return waiting.GetFirst() == nil && op.replica.engine.hasUplinkCapacity(op.request.Priority)
}

// enterWindow routes a write when its leader's window has room. The writes to a range share a window while any
// of them waits, which keeps their order.
func (op *operation) enterWindow() {
	r := op.replica
	if op.refuseIfOverloaded() {
		return
	}
	if r.windowCount == 0 {
		r.windowPeer = r.leaderHint
	}
	if r.windowPeer == nil {
		op.route()
		return
	}
	w := &r.windowPeer.window
	op.windowIndex, w.lastIndex = w.lastIndex+1, w.lastIndex+1
	op.isUrgent = op.isUrgent && w.urgent.ReserveCost(r.engine.clock.now, w.getPredecessorCost(op)+op.getCost())
	if op.isUrgent || !w.queue.HasWritesAhead(getFlow(op.request).Class) && w.hasCapacity(op) || w.hasUnpipelinedCapacity(op) {
		op.reportImmediateAdmission()
		w.startPredecessors(op)
		w.startWrite(op)
	} else if e := r.engine; e.origin.operationBytes-op.getMemorySize() > e.getWriteMemoryLimit(op.request.Priority, false) {
		op.finish(replyLeaderOverloaded, message.Refused) // It had the memory of urgent writes, but not their rate.
	} else if w.isBehindOverloadedSlot(op) {
		op.refuseExcessWrite(replyLeaderOverloaded)
	} else {
		w.queueWrite(op)
		w.checkQueuedRenewal(op)
	}
}

func (w *writeWindow) queueWrite(op *operation) {
	op.ticket = w.queue.AddWrite(op.replica.engine.clock.now, op, getFlow(op.request), op.getExpandedSize())
	id := op.getStreamID(op.request.Priority)
	stream := w.streams[id]
	if stream == nil {
		if w.streams == nil {
			w.streams = map[streamID]*writeStream{}
		}
		stream = &writeStream{id: id}
		w.streams[id] = stream
	}
	op.stream, stream.tickets, stream.cost = stream, append(stream.tickets, op.ticket), stream.cost+op.getCost()
	op.replica.windowCount++
	op.request.ReportQueued(1)
}

func (w *writeWindow) dequeueWrite(op *operation) {
	w.queue.RemoveTicket(op.ticket)
	if op.stream.cost -= op.getCost(); op.stream.tickets.GetFirst() == nil {
		delete(w.streams, op.stream.id)
	}
	op.replica.windowCount--
	op.request.ReportQueued(-1)
}

func (w *writeWindow) startQueuedWrite(op *operation) {
	w.startPredecessors(op)
	w.queue.ServeTicket(op.ticket)
	w.dequeueWrite(op)
	w.startWrite(op)
}

func (w *writeWindow) refuseQueuedWrite(op *operation) {
	w.dequeueWrite(op)
	op.finish(replyLeaderOverloaded, message.Refused)
}

func (w *writeWindow) refuseOverdueWrite(op *operation) {
	w.dequeueWrite(op)
	op.refuseExcessWrite(replyLeaderOverloaded)
}

func (w *writeWindow) startWrite(op *operation) {
	if !op.isUrgent && op.replica.engine.clock.now.Add(w.getExpectedDelay(op)) > op.deadline {
		op.finish(replyLeaderOverloaded, message.Refused)
		return
	}
	op.window = w
	w.usage.StartWrite(getFlow(op.request).Class, op.getCost())
	w.unpipelinedCost += op.getUnpipelinedCost()
	op.route()
}

func (op *operation) getUnpipelinedCost() policy.Cost {
	if op.request.Priority != command.UnpipelinedPriority {
		return 0
	}
	return op.getCost()
}

func (op *operation) leaveWindow() {
	if w, e := op.window, op.replica.engine; w != nil {
		w.usage.FinishWrite(getFlow(op.request).Class, op.getCost())
		w.unpipelinedCost -= op.getUnpipelinedCost()
		op.window, e.origin.hasFreedWindowCapacity = nil, e.origin.hasFreedWindowCapacity || w.queue.GetTotalCost() > 0
	}
}

func (e *Engine) advanceWindows() {
	e.origin.hasFreedWindowCapacity = false
	var waiting []*writeWindow
	for _, p := range e.peerList {
		w := &p.window
		w.reviewDeferredRenewals(e)
		if w.startUncheckedRenewals(e); w.queue.GetTotalCost() > 0 {
			w.queue.VisitOverdueWrites(e.clock.now, maxWindowDelay, w.refuseOverdueWrite)
			waiting = append(waiting, w)
		}
	}
	// The windows take turns, because they share the uplink.
	for ; len(waiting) > 0; waiting = waiting[1:] {
		if w, next := waiting[0], waiting[0].queue.FindNext(); next != nil && w.hasCapacity(next.Write) {
			w.startQueuedWrite(next.Write)
			waiting = append(waiting, w)
		}
	}
}
