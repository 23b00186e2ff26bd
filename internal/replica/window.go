package replica

import (
	"time"

	"leasekv/internal/command"
	"leasekv/internal/lease"
)

// maxWindowDelay is how long a write waits for room in a window. It leaves time for the leader's queue and a failover.
const maxWindowDelay = 1500 * time.Millisecond

// writeWindow bounds this node's writes in progress at one leader, by the share of its rate that the leader has
// assigned. The excess waits, or is refused, here: a refusal by the leader would first carry the value across the
// world, and forty origins that retry would overload the leader with nothing else.
type writeWindow struct {
	limit, used, queued lease.Ticket
	queue               []*operation
}

func (w *writeWindow) hasRoom() bool { return w.used < max(w.limit, lease.MinWindow) }

func (op *operation) getCost() lease.Ticket { return lease.GetCost(op.request.GetSize()) }

// enterWindow routes a write when its leader's window has room. The writes to a range share a queue while any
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
	r.windowCount, w.queue, w.queued = r.windowCount+1, append(w.queue, op), w.queued+op.getCost()
	r.engine.advanceWindow(w)
}

func (e *Engine) advanceWindow(w *writeWindow) {
	for len(w.queue) > 0 {
		op := w.queue[0]
		isOverdue := e.now.Sub(op.arrivedAt) > maxWindowDelay || e.now > op.deadline
		if !isOverdue && !w.hasRoom() {
			return
		}
		w.queue[0], w.queue, w.queued = nil, w.queue[1:], w.queued-op.getCost()
		if op.replica.windowCount--; isOverdue {
			op.finish(command.EncodeTryAgain("the leader of the key's range is overloaded"), refused)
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
