package resp

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// redirectConfirmationTimeout bounds the time for which a queuedRedirection delays the replies behind it.
const redirectConfirmationTimeout = 150 * time.Millisecond

// queuedRedirection is a MOVED behind unfinished requests. If the client reloads its map during that wait, it can send
// a later write of the key to the other node, and the resend would overwrite it. So once the reply is next, it is sent
// only when a further command shows that the client still has its old map. Otherwise it becomes a refusal.
type queuedRedirection struct {
	slot       topology.Slot
	slotMap    *SlotMap
	movedReply []byte
	startTimer func(time.Duration, func()) *time.Timer
	// pending has the refusal until the confirmation. The mutex of the pipeline guards it and timer.
	pending *pendingReply
	timer   *time.Timer
}

// recordMovedCommand reports whether the client may confirm a queuedRedirection. A refusal makes no library reload its
// map, so a connection gets at most one for each map.
func (r *routingState) recordMovedCommand(slotMap *SlotMap, now time.Time) (mayConfirm bool) {
	if r.busySince.IsZero() {
		r.busySince = now
	}
	return now.Sub(r.busySince) >= minBusyDuration && (r.unconfirmedMap == nil || !hasSameServingNodes(r.unconfirmedMap, slotMap))
}

func hasSameServingNodes(left, right *SlotMap) bool {
	return left == right || slices.Equal(left.ServingNodes, right.ServingNodes)
}

func (c *connection) enqueueRedirection(slot topology.Slot, slotMap *SlotMap, moved error) {
	p, refusal := &c.pipeline, command.AppendError(nil, newMovedSlotRefusal(slot))
	queued := &queuedRedirection{
		slot: slot, slotMap: slotMap, movedReply: command.AppendError(nil, moved),
		startTimer: c.server.startTimer, pending: &pendingReply{parts: []part{{reply: refusal}}},
	}
	c.routing.queued = queued
	p.applyChange(func() {
		p.redirection, p.resends.hasPipelinedWrite = queued, true
		p.appendPending(queued.pending)
	})
}

// confirmRedirection takes the key of a later command than that of routing.queued.
func (c *connection) confirmRedirection(key []byte) {
	p, queued, slotMap := &c.pipeline, c.routing.queued, c.server.backend.GetSlotMap()
	// After a further move, a reloaded map can be outdated too. WATCH binds a client to its connection under any map.
	hasOldMap := c.hasSlotMoved(topology.HashSlot(key), slotMap) && len(c.watchSet.watches) == 0 && hasSameServingNodes(slotMap, queued.slotMap)
	p.applyChange(func() {
		switch {
		case p.redirection == nil: // The client got no MOVED, so it resends nothing for the slot.
			delete(c.routing.redirectedAt, queued.slot)
			c.routing.queued, c.routing.unconfirmedMap = nil, queued.slotMap
		case hasOldMap && queued.timer != nil:
			queued.timer.Stop()
			queued.pending.parts[0].reply, p.redirection, c.routing.queued = queued.movedReply, nil, nil
		}
	})
}

func (p *pipeline) isRedirectionNext() bool {
	return p.redirection != nil && p.redirection.pending == p.head
}

// scheduleRedirectionTimeout is called under the mutex, once every earlier reply has been sent.
func (p *pipeline) scheduleRedirectionTimeout() {
	queued := p.redirection
	if queued.timer != nil {
		return
	}
	queued.timer = queued.startTimer(redirectConfirmationTimeout, func() {
		p.applyChange(func() {
			if p.redirection == queued {
				p.redirection = nil
			}
		})
	})
}
