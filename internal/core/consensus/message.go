package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// MessageType has the values of etcd raft, which are part of the wire format.
type MessageType pb.MessageType

// The types of the messages that voters exchange.
const (
	Append            = MessageType(pb.MsgApp)
	AppendResponse    = MessageType(pb.MsgAppResp)
	VoteRequest       = MessageType(pb.MsgVote)
	VoteResponse      = MessageType(pb.MsgVoteResp)
	Snapshot          = MessageType(pb.MsgSnap)
	Heartbeat         = MessageType(pb.MsgHeartbeat)
	HeartbeatResponse = MessageType(pb.MsgHeartbeatResp)
	TimeoutNow        = MessageType(pb.MsgTimeoutNow)
)

func (t MessageType) String() string { return pb.MessageType(t).String() }

// Message is a Raft message between two voters.
type Message struct {
	Type       MessageType
	From, To   topology.NodeID
	IsRejected bool
	Term       uint64
	// Position precedes the entries of an append, and is the last of a candidate. In an append's response, its index is
	// the acknowledged or rejected one, and its term that of RejectHint.
	Position    storage.Position
	CommitIndex uint64
	RejectHint  uint64
	Entries     []*rangelog.Entry
	Snapshot    *storage.LogBase
}
