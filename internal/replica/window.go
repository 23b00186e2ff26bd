package replica

import (
	"time"

	"leasekv/internal/command"
	"leasekv/internal/message"
	"leasekv/internal/policy"
	"leasekv/internal/wire"
)

// maxWindowDelay is how long a write waits for room in a window. It leaves time for the leader's queue and a failover.
const maxWindowDelay = 1500 * time.Millisecond

// writeWindow bounds this node's writes in progress at one leader, by the share of its rate that the leader has
// assigned. The excess waits, or is refused, here: a refusal by the leader would first send the value over the
// WAN, and forty origins that retry would overload the leader with nothing else.
type writeWindow struct {
	limit, used, queued policy.Ticket
	// The first queue has the writes that are alone on their connections, so that a pipelined bulk load does not
	// get them refused. No earlier write of their connections can be in the second.
	queues [2][]*operation
}

func (w *writeWindow) hasRoom(op *operation) bool {
	limit := max(w.limit, policy.MinWindow)
	if op.request.IsUnpipelined {
		limit += policy.MinWindow
	}
	return w.used < limit
}

func (op *operation) getCost() policy.Ticket { return policy.GetCost(op.request.GetSize()) }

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
	queue := &w.queues[wire.EncodeBool(!op.request.IsUnpipelined)]
	r.windowCount, *queue, w.queued = r.windowCount+1, append(*queue, op), w.queued+op.getCost()
	op.request.ReportQueued(1)
	r.engine.advanceWindow(w)
}

func (e *Engine) advanceWindow(w *writeWindow) {
	for index := range w.queues {
		e.advanceQueue(w, &w.queues[index])
	}
}

func (e *Engine) advanceQueue(w *writeWindow, queue *[]*operation) {
	for len(*queue) > 0 {
		op := (*queue)[0]
		isOverdue := e.now.Sub(op.arrivedAt) > maxWindowDelay || e.now > op.deadline
		if !isOverdue && !w.hasRoom(op) {
			return
		}
		(*queue)[0], *queue, w.queued = nil, (*queue)[1:], w.queued-op.getCost()
		op.replica.windowCount--
		op.request.ReportQueued(-1)
		if isOverdue {
			op.finish(command.EncodeTryAgain("the leader of the key's range is overloaded"), message.Refused)
		} else {
			op.window, w.used = w, w.used+op.getCost()
			op.route()
		}
	}
}

func (e *Engine) advanceWindows() {
	e.hasWindowRoom = false
	for _, p := range e.peerList {
		e.advanceWindow(&p.window)
	}
}
