package resp

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// redirectInterval is the least time between the redirections of two slots on a connection. One makes a client
	// reload its map, and until then the node answers for the other slots.
	redirectInterval = 250 * time.Millisecond
	// redirectPeriod exceeds the time that a client takes to receive a reply, and so to stop sending for a slot.
	redirectPeriod = 5 * time.Second
	// busyRedirectInterval exceeds the time in which a MOVED behind writes reaches the client, and it reloads its map.
	busyRedirectInterval = time.Second
	// minBusyDuration exceeds the time in which a batch arrives. Its client cannot confirm a queuedRedirection.
	minBusyDuration = 50 * time.Millisecond
	// redirectTurnCount bounds the intervals for which a node waits for the others of its site.
	redirectTurnCount = 4
)

// routingState is what a connection shows of its client's slot map.
type routingState struct {
	// redirectedAt has the time of the last MOVED of each slot, and lastSlotAddedAt that of the last new slot.
	redirectedAt    map[topology.Slot]time.Time
	lastSlotAddedAt time.Time
	// busySince is the time of the first command for a moved slot since the connection was last idle, or zero.
	busySince time.Time
	queued    *queuedRedirection
	// unconfirmedMap is that of the last queuedRedirection that became a refusal.
	unconfirmedMap *SlotMap
}

// redirectCommand returns MOVED if a cluster client should reload its slot map.
//
// A client resends a redirected command elsewhere, so the later commands of its pipeline for that slot must not run here.
func (c *connection) redirectCommand(spec *command.Spec, arguments [][]byte) (isReplyQueued bool, err error) {
	if c.clientKind != ClusterClient || spec.FirstKey == 0 {
		return false, nil
	}
	if !c.pipeline.isBusy.Load() {
		c.routing.busySince = time.Time{}
	}
	if c.routing.queued != nil {
		c.confirmRedirection(arguments[spec.FirstKey])
	}
	if len(c.routing.redirectedAt) > 0 {
		if isReplyQueued, err := c.repeatRedirection(spec, arguments); isReplyQueued || err != nil {
			return isReplyQueued, err
		}
	}
	if !c.mayStartRedirection(spec) {
		return false, nil
	}
	slot, slotMap := topology.HashSlot(arguments[spec.FirstKey]), c.server.backend.GetSlotMap()
	if !c.hasSlotMoved(slot, slotMap) || c.routing.queued != nil {
		return false, nil
	}
	now := c.server.getTime()
	mayConfirm, mustQueue := c.routing.recordMovedCommand(slotMap, now), c.pipeline.isRedirectionUnsafe(spec.Flags&command.FlagWrite != 0)
	if mustQueue && !mayConfirm {
		return false, nil
	}
	if now.Sub(c.routing.lastSlotAddedAt) < redirectInterval || (c.hasFurtherInput || c.pipeline.isBusy.Load()) && c.pipeline.hasPipelinedWrite() &&
		!c.isBusyRedirectionDue(arguments[spec.FirstKey], now) {
		return false, nil
	}
	if !isInSlot(spec, arguments, slot) {
		return false, nil
	}
	if c.routing.lastSlotAddedAt = now; c.routing.redirectedAt == nil {
		c.routing.redirectedAt = make(map[topology.Slot]time.Time)
	}
	if err = c.redirectSlot(slot, slotMap, now); mustQueue {
		c.enqueueRedirection(slot, slotMap, err)
		return true, nil
	}
	return false, err
}

// mayStartRedirection holds only for the first command of each batch, which keeps the cost out of pipelined reads.
func (c *connection) mayStartRedirection(spec *command.Spec) bool {
	return len(c.output) == 0 && c.transaction == nil && len(c.watchSet.watches) == 0 && spec.Flags&command.FlagTransaction == 0
}

func isInSlot(spec *command.Spec, arguments [][]byte, slot topology.Slot) bool {
	for index, end := spec.GetKeyBounds(arguments); index < end; index += spec.KeyStep {
		if topology.HashSlot(arguments[index]) != slot {
			return false
		}
	}
	return true
}

func (c *connection) hasSlotMoved(slot topology.Slot, slotMap *SlotMap) bool {
	rangeID := slot.GetRange(len(slotMap.ServingNodes))
	return slotMap.ServingNodes[rangeID] != c.server.options.NodeID && slotMap.IsClaimed[rangeID]
}

func newMovedSlotRefusal(slot topology.Slot) error {
	return fmt.Errorf("TRYAGAIN%s slot %d has moved", protocol.PipelinedSuffix, slot)
}

// isBusyRedirectionDue reports whether a MOVED may wait behind writes. If the client reloads its map meanwhile, the
// command is refused (see queuedRedirection). A client that is never idle needs one all the same, so
// it gets no second one while the first waits: not from this connection, and not from the other nodes, which take turns.
func (c *connection) isBusyRedirectionDue(key []byte, now time.Time) bool {
	if c.pipeline.hasUnfinishedRequest([][]byte{key}) { // The resend could overtake that request.
		return false
	}
	if age, isKnown := c.getUnsentReplyAge(); !isKnown || now.Sub(c.routing.lastSlotAddedAt) < busyRedirectInterval+age {
		return false
	}
	scopes, cluster := c.server.scopes.updateScopes(now), c.server.backend.GetCluster()
	node := cluster.GetNode(c.server.options.NodeID)
	if node == nil || len(scopes.served.intervals) == 0 { // The node may be about to stop.
		return true
	}
	turn := 1 + slices.Index(cluster.GetSiteNodes(node.Site), node.ID)%redirectTurnCount
	return now.Sub(time.UnixMilli(scopes.epoch)) >= time.Duration(turn)*busyRedirectInterval
}

// getUnsentReplyAge returns the age of the oldest command whose reply is unsent, or zero without one.
func (c *connection) getUnsentReplyAge() (age time.Duration, isKnown bool) {
	p := &c.pipeline
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(c.output) > 0 || p.isFlushing || p.head != nil && p.head.receivedAt.IsZero():
		return 0, false
	case p.head == nil:
		return 0, true
	}
	return time.Since(p.head.receivedAt), true
}

// repeatRedirection refuses a command whose MOVED would be unsafe. A refusal makes no client reload its map, so one that has loaded
// an outdated map gets a queuedRedirection after redirectPeriod.
func (c *connection) repeatRedirection(spec *command.Spec, arguments [][]byte) (isReplyQueued bool, _ error) {
	now := c.server.getTime()
	if age, isKnown := c.getUnsentReplyAge(); isKnown {
		maps.DeleteFunc(c.routing.redirectedAt, func(_ topology.Slot, queuedAt time.Time) bool { return now.Sub(queuedAt) > redirectPeriod+age })
	}
	for index, end := spec.GetKeyBounds(arguments); index < end; index += spec.KeyStep {
		slot := topology.HashSlot(arguments[index])
		if _, isRedirected := c.routing.redirectedAt[slot]; isRedirected {
			slotMap := c.server.backend.GetSlotMap()
			err := c.redirectSlot(slot, slotMap, now)
			switch {
			case c.routing.queued == nil && !c.pipeline.isRedirectionUnsafe(spec.Flags&command.FlagWrite != 0):
				return false, err
			case c.routing.queued == nil && now.Sub(c.routing.lastSlotAddedAt) > redirectPeriod && c.mayStartRedirection(spec) &&
				c.hasSlotMoved(slot, slotMap) && isInSlot(spec, arguments, slot) && c.isBusyRedirectionDue(arguments[index], now):
				c.routing.lastSlotAddedAt = now
				c.enqueueRedirection(slot, slotMap, err)
				return true, nil
			default:
				return false, newMovedSlotRefusal(slot)
			}
		}
	}
	return false, nil
}

// isRedirectionUnsafe reports whether a repeated MOVED could reorder writes. The client reloads its map at the first
// one, so while the repeat waits behind a request, later commands for the slot go to the other node.
func (p *pipeline) isRedirectionUnsafe(isWrite bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.order.usages) > 0 && (isWrite || p.resends.hasPipelinedWrite)
}

// redirectSlot closes the connection if the slot has returned to this node, so that the client resends on a new one.
func (c *connection) redirectSlot(slot topology.Slot, slotMap *SlotMap, now time.Time) error {
	id := slotMap.ServingNodes[slot.GetRange(len(slotMap.ServingNodes))]
	c.routing.redirectedAt[slot] = now
	c.isClosing = c.isClosing || id == c.server.options.NodeID
	target, err := c.server.newShard(c.server.backend.GetCluster(), id)
	if err != nil {
		return err
	}
	return fmt.Errorf("MOVED %d %s:%d", slot, target.host, target.port)
}
