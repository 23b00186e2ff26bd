package consensus

import (
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// referenceNode is etcd raft with the interface of Node, as earlier releases ran it.
type referenceNode struct {
	*raft.RawNode
	id           topology.NodeID
	log          *VoterLog
	appliedIndex uint64
	// entries has every entry of the group, since the library returns copies.
	entries map[storage.Position]*rangelog.Entry
}

func newReferenceNode(id topology.NodeID, voterLog *VoterLog, maxAppendBytes int, entries map[storage.Position]*rangelog.Entry) (*referenceNode, error) {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID: uint64(id), ElectionTick: 2, HeartbeatTick: 1, Storage: referenceStorage{voterLog}, Applied: voterLog.Base.Index,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		MaxSizePerMsg: uint64(maxAppendBytes), MaxCommittedSizePerReady: math.MaxUint64, MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
	})
	return &referenceNode{RawNode: rawNode, id: id, log: voterLog, appliedIndex: voterLog.Base.Index, entries: entries}, err
}

func (n *referenceNode) getStatus() Status {
	status := n.BasicStatus()
	return Status{Term: status.GetTerm(), Role: Role(status.RaftState), Leader: topology.NodeID(status.Lead)}
}

func (n *referenceNode) listFollowers() (followers []Progress) {
	n.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if follower := topology.NodeID(id); follower != n.id {
			followers = append(followers, Progress{follower, p.Match, p.Next, p.State == tracker.StateProbe, p.State == tracker.StateReplicate})
		}
	})
	return followers
}

// stepMessage treats what the library refuses as lost: a response of a node that is no voter.
func (n *referenceNode) stepMessage(m *Message) {
	built := buildRaftMessage(m)
	if built.Entries = buildRaftEntries(m.Entries); m.Snapshot != nil && !slices.Contains(m.Snapshot.Voters, n.id) {
		built.Snapshot.Metadata.ConfState.Learners = []uint64{uint64(n.id)} // The library ignores a snapshot that does not name it.
	}
	_ = n.Step(built)
}

func (n *referenceNode) raiseTerm(term uint64) {
	n.stepMessage(&Message{Type: MessageType(pb.MsgForgetLeader), Term: term})
}

func (n *referenceNode) proposeEntries(entries []*rangelog.Entry) {
	proposal := buildRaftMessage(&Message{Type: MessageType(pb.MsgProp), From: n.id})
	proposal.Entries = buildRaftEntries(entries)
	for index, proposed := range entries {
		if proposed.Kind == rangelog.VoterEntry && rangelog.IsJoint(n.log.LatestVoters) { // Only an empty change ends a joint set.
			proposal.Entries[index].Type, proposal.Entries[index].Data = pb.EntryConfChangeV2.Enum(), nil
		}
	}
	_ = n.Step(proposal)
}

// takeReady returns the responses apart from ready.
func (n *referenceNode) takeReady() (ready Ready, responses []*pb.Message, hasOutput bool) {
	if !n.HasReady() {
		return Ready{}, nil, false
	}
	output := n.Ready()
	ready = n.updateLog(&output)
	for index, m := range output.Messages {
		isSuperseded := m.GetType() == pb.MsgApp && len(m.GetEntries()) == 0 &&
			slices.ContainsFunc(output.Messages[index+1:], func(later *pb.Message) bool { return later.GetType() == pb.MsgApp && later.GetTo() == m.GetTo() })
		switch to := m.GetTo(); {
		case to == raft.LocalAppendThread:
			responses = m.GetResponses()
		case to == raft.LocalApplyThread:
			n.applyEntries(m, &ready)
		case to != raft.None && !isSuperseded:
			ready.Messages = n.appendMessage(ready.Messages, m)
		}
	}
	ready.AppliedIndex = n.appliedIndex
	return ready, responses, true
}

func (n *referenceNode) updateLog(output *raft.Ready) (ready Ready) {
	previous, current := n.log.HardState, n.log.HardState
	if output.HardState != nil {
		current = storage.HardState{Term: output.GetTerm(), Vote: topology.NodeID(output.GetVote()), Commit: output.GetCommit()}
	}
	if !raft.IsEmptySnap(output.Snapshot) {
		*n.log = NewRaftLog(buildSnapshotBase(output.Snapshot.GetMetadata()))
		ready.HasSnapshot, ready.AppliedVoters, n.appliedIndex = true, n.log.BaseVoters, n.log.Base.Index
	}
	n.log.HardState = current
	for _, raftEntry := range output.Entries {
		added := &rangelog.Entry{Position: getEntryPosition(raftEntry)}
		if len(raftEntry.GetData()) > 0 || raftEntry.GetType() != pb.EntryNormal {
			added = n.entries[added.Position]
		}
		n.log.AppendEntry(added)
		ready.Entries = append(ready.Entries, added)
	}
	ready.HasStatusChange = output.SoftState != nil || current.Term != previous.Term
	ready.NeedsWrite = ready.HasSnapshot || output.MustSync
	return ready
}

func (n *referenceNode) applyEntries(m *pb.Message, ready *Ready) {
	for _, raftEntry := range m.GetEntries() {
		if n.appliedIndex = raftEntry.GetIndex(); raftEntry.GetType() != pb.EntryNormal {
			change := n.log.GetEntry(n.appliedIndex).Change
			n.ApplyConfChange(buildConfChange(n.log.GetVoters(n.appliedIndex-1), change))
			ready.AppliedVoters = change.Voters
		}
	}
	n.completeWrite(m.GetResponses())
}

func (n *referenceNode) appendMessage(buffer []Message, m *pb.Message) []Message {
	converted := convertRaftMessage(m)
	if entries := m.GetEntries(); len(entries) > 0 {
		if m.GetIndex() < n.log.Base.Index || !n.log.HasPosition(getEntryPosition(entries[len(entries)-1])) {
			return buffer
		}
		converted.Entries = n.log.GetEntries(m.GetIndex(), m.GetIndex()+uint64(len(entries)))
	}
	if converted.Type == Snapshot {
		n.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
	return append(buffer, converted)
}

func (n *referenceNode) completeWrite(responses []*pb.Message) (messages []Message) {
	for _, m := range responses {
		if raft.IsLocalMsgTarget(m.GetFrom()) {
			_ = n.Step(m)
		} else {
			messages = append(messages, convertRaftMessage(m))
		}
	}
	return messages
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

// referenceStorage implements raft.Storage.
type referenceStorage struct{ log *VoterLog }

func (s referenceStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := s.log.HardState
	return &pb.HardState{Term: &state.Term, Vote: new(uint64(state.Vote)), Commit: &state.Commit}, buildConfState(s.log.BaseVoters), nil
}

func (s referenceStorage) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	if low <= s.log.Base.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.log.GetLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	if maxSize == minAppendBytes {
		high = low + 1
	}
	return buildRaftEntries(s.log.GetEntries(low-1, high-1)), nil
}

func (s referenceStorage) Term(index uint64) (uint64, error) {
	if index < s.log.Base.Index {
		return 0, raft.ErrCompacted
	}
	if index > s.log.GetLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return s.log.GetPosition(index).Term, nil
}

func (s referenceStorage) LastIndex() (uint64, error) { return s.log.GetLastIndex(), nil }

func (s referenceStorage) FirstIndex() (uint64, error) { return s.log.Base.Index + 1, nil }

func (s referenceStorage) Snapshot() (*pb.Snapshot, error) {
	return buildSnapshot(storage.LogBase{Position: s.log.Base, Voters: s.log.BaseVoters}), nil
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
