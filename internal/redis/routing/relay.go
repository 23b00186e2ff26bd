package routing

import (
	"context"
	"net"
	"time"
)

// This file has what a proxy needs beyond a client: a memory limit for replies, and connections that keep an order.

// MinTransferSize is the size from which a reply postpones the deadlines of the relayed reads on its link.
const MinTransferSize = 64 << 10

// Relay receives the replies of a Read for another client. That client does its own retries, so the Read fails once
// each node has. Only HandleReplies may call the Reader, or take a mutex.
type Relay interface {
	// ReserveReply accounts for the reply with index in one attempt. If it returns false, the Read ends with the earlier ones.
	ReserveReply(index, size int) (isReserved bool)
	// ReleaseReplies ends reservations. It is not called after HandleReplies.
	ReleaseReplies(size int)
	// GetTransferTimeout returns how long the Read outlasts a large reply on its link, even beyond its Deadline.
	GetTransferTimeout() time.Duration
	// HandleReplies replaces Read.HandleResult. It takes over the reservations of replies. The reply to the last
	// command outlasts the call only through protocol.RetainReply. prepareToBlock must precede anything slow.
	HandleReplies(replies [][]byte, err error, prepareToBlock func())
}

// SelectOrderedNode returns the best node for slot that is not in tried, or nil. A late read does not change the result.
func (r *Router) SelectOrderedNode(slot Slot, tried []*Node) *Node {
	return r.selectNodeWith(selectAvailableNode, slot, tried)
}

// DialNode returns a connection that has logged in. The caller must close it.
func (r *Router) DialNode(ctx context.Context, target *Node, identity Identity) (net.Conn, error) {
	c, err := r.dialForRequests(ctx, poolKey{identity, target}, nil)
	if err != nil {
		return nil, err
	}
	return c.Conn, nil
}

// GetAddress returns the address of the node's client port.
func (n *Node) GetAddress() string { return n.address }

// AppendClockBound appends the CLIENT CLOCK that precedes reads which have started by now. An earlier release answers it
// with an error.
func (n *Node) AppendClockBound(buffer []byte) []byte {
	return n.clock.AppendBound(buffer, readClock())
}

// IsDown reports whether a connection or probe has failed since the last successful probe.
func (n *Node) IsDown() bool { return n.downMask.Load() == allKeyspaces }
