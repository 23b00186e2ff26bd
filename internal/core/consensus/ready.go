package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// Ready is one batch of Raft's output. The log in memory already has its changes.
type Ready struct {
	// HasSnapshot is set if the log was replaced by an empty one, before Entries were appended.
	HasSnapshot bool
	Entries     []*rangelog.Entry
	// NeedsWrite is set if the changes must become durable. The commit index alone is written with the next ones.
	NeedsWrite bool
	// Responses go to CompleteWrite once these changes and all earlier ones are durable.
	Responses Responses
	// Messages may be sent at once.
	Messages []Message
	// HasStatusChange is set if the term, the role or the leader has changed.
	HasStatusChange bool
	AppliedIndex    uint64
	// AppliedVoters is the voter set at AppliedIndex, or nil if it is unchanged.
	AppliedVoters []topology.NodeID
}

// Responses are the messages that wait for a write.
type Responses struct{ messages []*pb.Message }

// IsEmpty reports whether CompleteWrite may be omitted.
func (r Responses) IsEmpty() bool { return len(r.messages) == 0 }

// TakeReady returns the next batch of output, if any. It appends the messages to buffer.
func (n *Node) TakeReady(buffer []Message) (_ Ready, hasOutput bool) {
	n.stepStableResponse()
	if !n.rawNode.HasReady() {
		n.stepped = slices.Delete(n.stepped, 0, len(n.stepped))
		return Ready{}, false
	}
	output := n.rawNode.Ready()
	ready := n.updateLog(&output)
	for index, m := range output.Messages {
		switch m.GetTo() {
		case raft.None:
		case raft.LocalAppendThread:
			ready.Responses = Responses{m.GetResponses()}
		case raft.LocalApplyThread:
			n.applyEntries(m, &ready)
		default:
			if !isSuperseded(m, output.Messages[index+1:]) {
				buffer = n.appendMessage(buffer, m)
			}
		}
	}
	if len(ready.Entries) > 0 && !ready.HasStatusChange {
		n.recordRecipients(buffer)
	}
	ready.Messages, ready.AppliedIndex = buffer, n.appliedIndex
	return ready, true
}

func (n *Node) updateLog(output *raft.Ready) (ready Ready) {
	previous, current := n.log.HardState, n.log.HardState
	if output.HardState != nil {
		current.Term, current.Vote, current.Commit = output.GetTerm(), topology.NodeID(output.GetVote()), output.GetCommit()
	}
	if !raft.IsEmptySnap(output.Snapshot) {
		*n.log = NewRaftLog(buildSnapshotBase(output.Snapshot.GetMetadata()))
		ready.HasSnapshot, ready.AppliedVoters, n.appliedIndex = true, n.log.BaseVoters, n.log.Base.Index
	}
	n.log.HardState = current
	stepped := n.stepped
	for _, raftEntry := range output.Entries {
		if index := slices.IndexFunc(stepped, func(s steppedEntry) bool { return s.matchesEntry(raftEntry) }); index >= 0 {
			n.log.AppendEntry(stepped[index].decoded)
			stepped = stepped[index+1:]
		} else {
			// Raft creates an empty entry at the start of a term, and in place of a voter change that it declines.
			n.log.AppendEntry(&rangelog.Entry{Position: getEntryPosition(raftEntry)})
		}
	}
	ready.Entries = n.log.GetEntriesAfter(n.log.GetLastIndex() - uint64(len(output.Entries)))
	ready.HasStatusChange = output.SoftState != nil || current.Term != previous.Term
	ready.NeedsWrite = ready.HasSnapshot || len(ready.Entries) > 0 || current.Term != previous.Term || current.Vote != previous.Vote
	return ready
}

func (s steppedEntry) matchesEntry(raftEntry *pb.Entry) bool {
	if s.raftEntry != nil {
		return s.raftEntry == raftEntry
	}
	return s.decoded.Position == getEntryPosition(raftEntry) && (s.decoded.Kind == rangelog.VoterEntry) == (raftEntry.GetType() != pb.EntryNormal)
}

func (n *Node) applyEntries(m *pb.Message, ready *Ready) {
	for _, raftEntry := range m.GetEntries() {
		n.appliedIndex = raftEntry.GetIndex()
		if raftEntry.GetType() != pb.EntryNormal {
			change := n.log.GetEntry(n.appliedIndex).Change
			n.StepDeferredInput()
			n.rawNode.ApplyConfChange(buildConfChange(n.log.GetVoters(n.appliedIndex-1), change))
			ready.AppliedVoters = change.Voters
		}
	}
	for _, response := range m.GetResponses() {
		n.stepRaft(response)
	}
}

func buildConfChange(previous []topology.NodeID, change *rangelog.MembershipChange) pb.ConfChangeI {
	switch departing, arriving := rangelog.GetSwappedVoters(change.Voters); {
	case rangelog.IsJoint(previous):
		return &pb.ConfChangeV2{}
	case departing != 0:
		return &pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Changes: []*pb.ConfChangeSingle{
			{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(arriving))}, {Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(departing))},
		}}
	}
	return &pb.ConfChange{Type: getChangeType(change).Enum(), NodeId: new(uint64(change.ChangedVoter))}
}

// isSuperseded reports whether m is an empty append that a later append to the same follower makes redundant.
func isSuperseded(m *pb.Message, laterMessages []*pb.Message) bool {
	return m.GetType() == pb.MsgApp && len(m.GetEntries()) == 0 &&
		slices.ContainsFunc(laterMessages, func(later *pb.Message) bool { return later.GetType() == pb.MsgApp && later.GetTo() == m.GetTo() })
}

// appendMessage takes the entries from the log, since Raft may not have their data. If the log has been truncated or
// compacted since Raft built the message, that is lost, as it could be in the network.
func (n *Node) appendMessage(buffer []Message, m *pb.Message) []Message {
	converted := convertRaftMessage(m)
	if entries := m.GetEntries(); len(entries) > 0 {
		if m.GetIndex() < n.log.Base.Index || !n.log.HasPosition(getEntryPosition(entries[len(entries)-1])) {
			return buffer
		}
		converted.Entries = n.log.GetEntries(m.GetIndex(), m.GetIndex()+uint64(len(entries)))
	}
	if converted.Type == Snapshot {
		// The follower accepts it only once it has the keys, so the offer is repeated with each heartbeat.
		n.rawNode.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
	return append(buffer, converted)
}

// CompleteWrite appends the responses to buffer, including those that this voter sends to itself.
func (n *Node) CompleteWrite(responses Responses, buffer []Message) (_ []Message, mayHaveOutput bool) {
	for _, response := range responses.messages {
		if response.GetType() == pb.MsgStorageAppendResp {
			n.receiveStableResponse(response)
			mayHaveOutput = n.stableResponse == nil
		} else {
			buffer = append(buffer, convertRaftMessage(response))
		}
	}
	return buffer, mayHaveOutput
}
