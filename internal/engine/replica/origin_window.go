package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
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
	proposalDelay   proposalDelay
}

// streamID identifies writes whose order a client may rely on. All forwards of one sender count as one connection.
type streamID struct {
	connection command.QueueObserver
	sender     *peer
	slot       topology.Slot
}

// writeStream has the waiting writes of one streamID, in their order of arrival. They start in that order whatever their classes.
type writeStream struct {
	tickets policy.TicketList[*operation]
	cost    policy.Cost
}

func (op *operation) getStreamID() streamID {
	if op.sender != nil {
		return streamID{sender: op.sender, slot: op.request.Slot}
	}
	return streamID{connection: op.request.QueueObserver, slot: op.request.Slot}
}

func (op *operation) getCost() policy.Cost { return policy.GetCost(op.request.GetSize()) }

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
	if r.windowCount == 0 {
		r.windowPeer = r.leaderHint
	}
	if r.windowPeer == nil {
		op.route()
		return
	}
	w := &r.windowPeer.window
	if op.isUrgent = op.isUrgent && w.reserveUrgentWrite(op); op.isUrgent || !w.queue.HasWritesAhead(getFlow(op.request).Class) && w.hasCapacity(op) || w.hasUnpipelinedCapacity(op) {
		op.reportImmediateAdmission()
		w.startPredecessors(op)
		w.startWrite(op)
	} else if e := r.engine; e.origin.operationBytes-op.getMemorySize() > e.getWriteMemoryLimit(op.request.Priority, false) {
		op.finish(replyLeaderOverloaded, message.Refused) // It had the memory of urgent writes, but not their rate.
	} else {
		w.queueWrite(op)
		w.checkQueuedRenewal(op)
	}
}

// findStream returns the stream whose earlier writes op must follow, or nil.
func (w *writeWindow) findStream(op *operation) *writeStream {
	if len(w.streams) == 0 || op.isUnpipelined {
		return nil
	}
	return w.streams[op.getStreamID()]
}

// startPredecessors precedes the start of op. The waiting writes that it must follow inherit its turn and its urgency.
func (w *writeWindow) startPredecessors(op *operation) {
	stream := w.findStream(op)
	if stream == nil {
		return
	}
	for first := stream.tickets.GetFirst(); first != nil && first.Write != op; first = stream.tickets.GetFirst() {
		earlier := first.Write // Serving clears the ticket.
		earlier.isUrgent = op.isUrgent
		w.serveQueuedWrite(earlier)
		w.startWrite(earlier)
	}
}

// reserveUrgentWrite reports whether the reserved rate covers op and the waiting writes that it must follow.
func (w *writeWindow) reserveUrgentWrite(op *operation) bool {
	cost := op.getCost()
	if stream := w.findStream(op); stream != nil {
		cost += stream.cost
	}
	return w.urgent.ReserveCost(op.replica.engine.clock.now, cost)
}

func (w *writeWindow) queueWrite(op *operation) {
	op.ticket = w.queue.AddWrite(op.replica.engine.clock.now, op, getFlow(op.request), op.request.GetSize())
	stream := w.streams[op.getStreamID()]
	if stream == nil {
		if w.streams == nil {
			w.streams = map[streamID]*writeStream{}
		}
		stream = new(writeStream)
		w.streams[op.getStreamID()] = stream
	}
	stream.tickets, stream.cost = append(stream.tickets, op.ticket), stream.cost+op.getCost()
	op.replica.windowCount++
	op.request.ReportQueued(1)
}

func (w *writeWindow) dequeueWrite(op *operation) {
	w.queue.RemoveTicket(op.ticket)
	stream := w.streams[op.getStreamID()]
	if stream.cost -= op.getCost(); stream.tickets.GetFirst() == nil {
		delete(w.streams, op.getStreamID())
	}
	op.replica.windowCount--
	op.request.ReportQueued(-1)
}

func (w *writeWindow) serveQueuedWrite(op *operation) {
	w.queue.ServeTicket(op.ticket)
	w.dequeueWrite(op)
}

func (w *writeWindow) startQueuedWrite(op *operation) {
	w.startPredecessors(op)
	w.serveQueuedWrite(op)
	w.startWrite(op)
}

func (w *writeWindow) refuseQueuedWrite(op *operation) {
	w.dequeueWrite(op)
	op.finish(replyLeaderOverloaded, message.Refused)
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
		if w.startUncheckedRenewals(e); w.queue.GetTotalCost() > 0 {
			w.queue.VisitOverdueWrites(e.clock.now, maxWindowDelay, w.refuseQueuedWrite)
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
