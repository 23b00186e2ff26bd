package consensus

import (
	"slices"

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

// buildRaftMessage allocates the message together with the values that its fields point to. It omits the entries.
func buildRaftMessage(m *Message) *pb.Message {
	block := &struct {
		message                                      pb.Message
		messageType                                  pb.MessageType
		isRejected                                   bool
		from, to, term, logTerm, index, commit, hint uint64
	}{
		messageType: pb.MessageType(m.Type), isRejected: m.IsRejected, from: uint64(m.From), to: uint64(m.To), term: m.Term,
		logTerm: m.Position.Term, index: m.Position.Index, commit: m.CommitIndex, hint: m.RejectHint,
	}
	built := &block.message
	built.Type, built.Reject, built.From, built.To, built.Term = &block.messageType, &block.isRejected, &block.from, &block.to, &block.term
	built.LogTerm, built.Index, built.Commit, built.RejectHint = &block.logTerm, &block.index, &block.commit, &block.hint
	if m.Snapshot != nil {
		built.Snapshot = buildSnapshot(*m.Snapshot)
	}
	return built
}

// convertRaftMessage omits the entries.
func convertRaftMessage(m *pb.Message) Message {
	converted := Message{
		Type: MessageType(m.GetType()), From: topology.NodeID(m.GetFrom()), To: topology.NodeID(m.GetTo()), IsRejected: m.GetReject(), Term: m.GetTerm(),
		Position: storage.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}, CommitIndex: m.GetCommit(), RejectHint: m.GetRejectHint(),
	}
	if converted.Type == Snapshot {
		converted.Snapshot = new(buildSnapshotBase(m.GetSnapshot().GetMetadata()))
	}
	return converted
}

// buildRaftEntries returns entries that alias the arguments.
func buildRaftEntries(entries []*rangelog.Entry) []*pb.Entry {
	block, built := make([]pb.Entry, len(entries)), make([]*pb.Entry, len(entries))
	for index, e := range entries {
		raftEntry := &block[index]
		built[index], raftEntry.Term, raftEntry.Index, raftEntry.Data = raftEntry, &e.Term, &e.Index, getRaftData(e)
		if e.Kind == rangelog.VoterEntry {
			raftEntry.Type = pb.EntryConfChange.Enum()
		}
	}
	return built
}

func getEntryPosition(raftEntry *pb.Entry) storage.Position {
	return storage.Position{Term: raftEntry.GetTerm(), Index: raftEntry.GetIndex()}
}

func buildConfState(voters []topology.NodeID) *pb.ConfState {
	state := &pb.ConfState{}
	for _, id := range voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	if rangelog.IsJoint(voters) {
		state.Voters, state.VotersOutgoing = state.Voters[1:], slices.Delete(slices.Clone(state.Voters), 1, 2)
	}
	return state
}

// buildSnapshot returns a snapshot without data: the follower gets the keys as any holder does.
func buildSnapshot(base storage.LogBase) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &base.Index, Term: &base.Term, ConfState: buildConfState(base.Voters)}}
}

func buildSnapshotBase(snapshot *pb.SnapshotMetadata) storage.LogBase {
	base := storage.LogBase{Position: storage.Position{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}}
	// Raft passes on the state of buildConfState unchanged, whose first outgoing voter is the departing one.
	state := snapshot.GetConfState()
	for _, id := range slices.Concat(state.GetVotersOutgoing()[:min(len(state.GetVotersOutgoing()), 1)], state.GetVoters()) {
		base.Voters = append(base.Voters, topology.NodeID(id))
	}
	return base
}
