// Package transport carries messages between nodes.
package transport

import "github.com/leasekv/leasekv/internal/cluster/topology"

// Channel is a class of traffic. A backlog on one channel does not delay another.
type Channel uint8

const (
	// LeaseChannel carries the lease streams: small messages whose latency matters most.
	LeaseChannel Channel = iota
	// RaftChannel carries Raft messages, durability acknowledgements, elections and recovery.
	RaftChannel
	// FeedChannel carries committed entries.
	FeedChannel
	// SnapshotChannel carries snapshots and configurations.
	SnapshotChannel
	// RequestChannel carries forwarded commands and their replies.
	RequestChannel
	// ChannelCount is the number of channels.
	ChannelCount
)

// MaxMessageSize bounds the payload of one message.
const MaxMessageSize = 64 << 20

// Network sends messages to other nodes of the cluster.
//
// Messages from one node to another on one channel arrive in order and at most once, also across reconnections
// and restarts of either process. They are lost only when the peer is unreachable for seconds, restarts, or has
// a full queue. The protocol's safety depends on the order and on the absence of duplicates.
type Network interface {
	// Send queues a copy of payload. It never blocks, never calls the Handler, and connects on demand.
	Send(peer topology.NodeID, channel Channel, payload []byte)
	// GetQueuedBytes returns the payload bytes for peer and channel that wait for the network to accept them.
	GetQueuedBytes(peer topology.NodeID, channel Channel) int
}

// Handler receives messages. Calls for one peer and channel are sequential. The handler owns payload.
// While it runs, only the messages of that peer and channel wait. It must ignore an empty payload, which tests a connection.
type Handler func(peer topology.NodeID, channel Channel, payload []byte)
