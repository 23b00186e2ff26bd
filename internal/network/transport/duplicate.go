package transport

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"
)

// duplicatePollInterval separates two looks at a process that a second one is about to replace.
const duplicatePollInterval = 10 * time.Millisecond

// listenerProcess is the process that last accepted a connection at a peer's address. If two processes run as one
// node, only this one receives messages, so the other must not take its inbound slots.
type listenerProcess struct {
	incarnation atomic.Uint64
	// activityCount counts its messages and receipts.
	activityCount atomic.Uint64
	// refusedIncarnation is the last process that was refused in its favor.
	refusedIncarnation atomic.Uint64
	firstRefusedAt     atomic.Int64
}

func (p *listenerProcess) recordActivity(incarnation uint64) {
	if incarnation == p.incarnation.Load() {
		p.activityCount.Add(1)
	}
}

// checkDuplicate returns an error if the request is not from the listener, and the listener still runs. After a
// restart the old connections are closed, so it waits only if the listener's host has vanished.
func (p *peer) checkDuplicate(request handshake, source net.Addr) error {
	t, listener := p.transport, &p.listener
	incarnation, activityCount := listener.incarnation.Load(), listener.activityCount.Load()
	if incarnation == 0 || incarnation == request.Incarnation || !p.hasInboundConnection(incarnation) {
		return nil
	}
	p.testConnections()
	// Polls are counted, not timed, so that a pause of this process does not end the wait.
	for range min(t.getReceiptTimeout(), t.timeouts.handshake/2) / duplicatePollInterval {
		time.Sleep(duplicatePollInterval)
		if listener.incarnation.Load() != incarnation || !p.hasInboundConnection(incarnation) {
			break
		}
		if listener.activityCount.Load() == activityCount {
			continue
		}
		now := t.scheduler.GetTime()
		if listener.refusedIncarnation.Load() != request.Incarnation {
			listener.firstRefusedAt.Store(int64(now))
			listener.refusedIncarnation.Store(request.Incarnation)
		}
		if now-time.Duration(listener.firstRefusedAt.Load()) < maxRedialDelay {
			return errPredecessorActive
		}
		host, _, _ := net.SplitHostPort(source.String())
		node := t.membership.Load().nodes[p.id]
		return refusal{duplicateCode, fmt.Sprintf("%s runs at %s, and a copy of it connects from %s", node.Name, node.PeerAddress, host)}
	}
	return nil
}

// errPredecessorActive is not reported, because the activity may be the last messages of a process that has exited.
var errPredecessorActive = refusal{deliveringCode, "the previous process still delivers"}

func (p *peer) hasInboundConnection(incarnation uint64) bool {
	for channel := range p.inbound {
		slot := &p.inbound[channel]
		slot.mutex.Lock()
		isOpen := slot.socket != nil && slot.incarnation == incarnation && !slot.socket.isClosed()
		slot.mutex.Unlock()
		if isOpen {
			return true
		}
	}
	return false
}
