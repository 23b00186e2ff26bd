package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

const (
	// maxWindowDelay is how long a write waits for room in a window. It leaves time for the leader's queue and a failover.
	maxWindowDelay = 1500 * time.Millisecond
	// sheddingWindowDelay replaces it in a queue that has just refused a write. A long wait absorbs only bursts: in a
	// lasting overload it admits no more writes, and leaves a backlog that takes many seconds to drain.
	sheddingWindowDelay = 250 * time.Millisecond
)

// writeWindow bounds this node's writes in progress at one leader, by the share of its rate that the leader has
// assigned. The excess waits, or is refused, here: a refusal by the leader would first send the value over the
// WAN, and forty origins that retry would overload the leader with nothing else.
type writeWindow struct {
	limit, used, queued policy.Cost
	// usedByPriority sums to used.
	usedByPriority [command.PriorityCount]policy.Cost
	queues         [command.PriorityCount][]*operation
	proposalDelay  proposalDelay
	shedsUntil     [command.PriorityCount]clock.Instant
}

// lowPriorityShare of a window, and of a leader's queue, is open to writes of LowPriority.
const lowPriorityShare = 0.75

// hasCapacity lets a write exceed the limit by the writes of lower priorities. Those then wait until it is met again.
func (w *writeWindow) hasCapacity(op *operation) bool {
	limit, used := max(w.limit, policy.MinWindow), w.usedByPriority[command.UnpipelinedPriority]
	switch op.request.Priority {
	case command.UnpipelinedPriority:
		return used < limit+policy.MinWindow
	case command.PipelinedPriority:
		return used+w.usedByPriority[command.PipelinedPriority] < limit
	case command.BulkPriority:
		return w.used-w.usedByPriority[command.LowPriority] < limit
	default:
		return w.used < lowPriorityShare*limit
	}
}

func (w *writeWindow) addUsage(priority command.Priority, cost policy.Cost) {
	w.used += cost
	w.usedByPriority[priority] += cost
}

func (op *operation) getCost() policy.Cost { return policy.GetCost(op.request.GetSize()) }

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
	queue := &w.queues[op.request.Priority]
	r.windowCount, *queue, w.queued = r.windowCount+1, append(*queue, op), w.queued+op.getCost()
	op.request.ReportQueued(1)
	r.engine.advanceWindow(w)
}

func (op *operation) leaveWindow() {
	if w, e := op.window, op.replica.engine; w != nil {
		w.addUsage(op.request.Priority, -op.getCost())
		op.window, e.origin.hasFreedWindowCapacity = nil, e.origin.hasFreedWindowCapacity || w.queued > 0
	}
}

func (e *Engine) advanceWindow(w *writeWindow) {
	for _, priority := range command.PriorityOrder {
		e.advanceQueue(w, priority)
	}
}

func (e *Engine) advanceQueue(w *writeWindow, priority command.Priority) {
	queue, maxDelay := &w.queues[priority], maxWindowDelay
	if e.clock.now < w.shedsUntil[priority] {
		maxDelay = sheddingWindowDelay
	}
	for len(*queue) > 0 {
		op := (*queue)[0]
		isOverdue := e.clock.now.Sub(op.arrivedAt) > maxDelay || e.clock.now.Add(w.getExpectedDelay(op)) > op.deadline
		if !isOverdue && (!w.hasCapacity(op) || w.used > 0 && !e.hasUplinkCapacity(priority)) {
			return
		}
		(*queue)[0], *queue, w.queued = nil, (*queue)[1:], w.queued-op.getCost()
		op.replica.windowCount--
		op.request.ReportQueued(-1)
		if isOverdue {
			if !priority.IsBulk() && e.clock.now.Sub(op.arrivedAt) > maxDelay { // The server submits a bulk load's refused writes again.
				w.shedsUntil[priority] = e.clock.now.Add(sheddingWindowDelay)
			}
			op.finish(replyLeaderOverloaded, message.Refused)
		} else {
			op.window = w
			w.addUsage(op.request.Priority, op.getCost())
			op.route()
		}
	}
}

func (e *Engine) advanceWindows() {
	e.origin.hasFreedWindowCapacity = false
	for _, p := range e.peerList {
		e.advanceWindow(&p.window)
	}
}
