// These tests pin the behavior of etcd raft that Node and its callers rely on beyond the documented API.
// Each test names the function that depends on it.

package consensus_test

import (
	"io"
	"log"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// member is node 1 of the voters 1 to 3. Its log has the base 5 and the uncommitted entries 6 to 8, all of term 1.
type member struct {
	*raft.RawNode
	t       *testing.T
	storage *raft.MemoryStorage
}

func requireEqual[Value comparable](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func buildSnapshot(index uint64, voters ...uint64) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: new(uint64(1)), Index: &index, ConfState: &pb.ConfState{Voters: voters}}}
}

func buildEntry(index uint64) *pb.Entry { return &pb.Entry{Term: new(uint64(1)), Index: &index} }

func buildAppend(index uint64) *pb.Message {
	return &pb.Message{LogTerm: new(uint64(1)), Index: new(index - 1), Entries: []*pb.Entry{buildEntry(index)}}
}

func newFollower(t *testing.T) *member {
	storage := raft.NewMemoryStorage()
	requireEqual(t, "ApplySnapshot error", storage.ApplySnapshot(buildSnapshot(5, 1, 2, 3)), nil)
	requireEqual(t, "Append error", storage.Append([]*pb.Entry{buildEntry(6), buildEntry(7), buildEntry(8)}), nil)
	requireEqual(t, "SetHardState error", storage.SetHardState(&pb.HardState{Term: new(uint64(1)), Vote: new(uint64(1)), Commit: new(uint64(5))}), nil)
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, ElectionTick: 2, HeartbeatTick: 1, Storage: storage, Applied: 5, AsyncStorageWrites: true, DisableProposalForwarding: true,
		StepDownOnRemoval: true, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 256, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	requireEqual(t, "NewRawNode error", err, nil)
	return &member{node, t, storage}
}

// newLeader returns the leader of term 2, whose entry 9 no follower has acknowledged. No election needs a tick.
func newLeader(t *testing.T) *member {
	m := newFollower(t)
	requireEqual(t, "Campaign error", m.Campaign(), nil)
	m.processReady()
	m.receiveMessage(pb.MsgVoteResp, 2, 2, &pb.Message{})
	requireEqual(t, "role", m.Status().RaftState, raft.StateLeader)
	return m
}

// processReady completes all storage work, and returns the messages to other nodes.
func (m *member) processReady() (sent []*pb.Message) {
	for m.HasReady() {
		ready := m.Ready()
		if !raft.IsEmptySnap(ready.Snapshot) {
			requireEqual(m.t, "ApplySnapshot error", m.storage.ApplySnapshot(ready.Snapshot), nil)
		}
		requireEqual(m.t, "Append error", m.storage.Append(ready.Entries), nil)
		for pending := ready.Messages; len(pending) > 0; pending = pending[1:] {
			switch message := pending[0]; message.GetTo() {
			case raft.LocalAppendThread, raft.LocalApplyThread:
				pending = append(pending, message.GetResponses()...)
			case 1:
				requireEqual(m.t, "Step error", m.Step(message), nil)
			default:
				requireEqual(m.t, "context size", len(message.GetContext()), 0) // See DecodeMessage.
				sent = append(sent, message)
			}
		}
	}
	return sent
}

func (m *member) stepMessage(messageType pb.MessageType, from, term uint64, message *pb.Message) {
	message.Type, message.From, message.Term = &messageType, &from, &term
	requireEqual(m.t, "Step error", m.Step(message), nil)
}

func (m *member) receiveMessage(messageType pb.MessageType, from, term uint64, message *pb.Message) []*pb.Message {
	m.stepMessage(messageType, from, term, message)
	return m.processReady()
}

// See StartCampaign and RaiseTerm.
func TestForgetLeaderRaisesTermSilently(t *testing.T) {
	for _, m := range []*member{newFollower(t), newLeader(t)} {
		requireEqual(t, "message count", len(m.receiveMessage(pb.MsgForgetLeader, raft.None, 1<<60, &pb.Message{})), 0)
		requireEqual(t, "soft state", m.Status().SoftState, raft.SoftState{RaftState: raft.StateFollower})
		requireEqual(t, "vote", m.Status().GetVote(), raft.None)
		requireEqual(t, "Campaign error", m.Campaign(), nil)
		requireEqual(t, "term of the vote request", m.processReady()[0].GetTerm(), 1<<60+1)
	}
}

// See RewindProbe.
func TestRejectionWithoutLogTermRewindsProbeToHint(t *testing.T) {
	m := newLeader(t)
	sent := m.receiveMessage(pb.MsgAppResp, 2, 2, &pb.Message{Reject: new(true), Index: new(m.Status().Progress[2].Next - 1), RejectHint: new(uint64(6))})
	requireEqual(t, "preceding index", sent[0].GetIndex(), 6)
	requireEqual(t, "entry count", len(sent[0].GetEntries()), 3)
	requireEqual(t, "match index", m.Status().Progress[2].Match, 0)
}

// See BuildAppend and ProposeEntries.
func TestAcknowledgementOfUnsentAppendCommits(t *testing.T) {
	m := newLeader(t)
	requireEqual(t, "message count while probing", len(m.receiveMessage(pb.MsgProp, 1, 0, &pb.Message{Entries: []*pb.Entry{{}, {}}})), 0)
	m.receiveMessage(pb.MsgAppResp, 2, 2, &pb.Message{Index: new(uint64(11))})
	requireEqual(t, "commit index", m.Status().GetCommit(), 11)
	requireEqual(t, "progress state", m.Status().Progress[2].State, tracker.StateReplicate)
}

// See sendHeartbeats.
func TestUnsolicitedHeartbeatResponseRepeatsAppend(t *testing.T) {
	sent := newLeader(t).receiveMessage(pb.MsgHeartbeatResp, 2, 2, &pb.Message{})
	requireEqual(t, "entry index", sent[0].GetEntries()[0].GetIndex(), 9)
}

// See RaiseCommitIndex.
func TestHeartbeatWithoutSenderCommits(t *testing.T) {
	m := newFollower(t)
	sent := m.receiveMessage(pb.MsgHeartbeat, raft.None, 1, &pb.Message{Commit: new(uint64(7))})
	requireEqual(t, "destination of the response", sent[0].GetTo(), raft.None)
	requireEqual(t, "applied index", m.Status().Applied, 7)
	requireEqual(t, "leader", m.Status().Lead, raft.None)
	requireEqual(t, "vote", m.Status().GetVote(), 1)
}

// See StepMessage.
func TestSnapshotBeforeAdditionRequiresLearner(t *testing.T) {
	m, snapshot := newFollower(t), buildSnapshot(20, 2, 3)
	requireEqual(t, "index without learner", m.receiveMessage(pb.MsgSnap, 2, 1, &pb.Message{Snapshot: snapshot})[0].GetIndex(), 5)
	snapshot.Metadata.ConfState.Learners = []uint64{1}
	requireEqual(t, "index with learner", m.receiveMessage(pb.MsgSnap, 2, 1, &pb.Message{Snapshot: snapshot})[0].GetIndex(), 20)
	vote := m.receiveMessage(pb.MsgVote, 3, 2, &pb.Message{LogTerm: new(uint64(1)), Index: new(uint64(21))})[0]
	requireEqual(t, "rejection by the learner", vote.GetReject(), false)
	state := m.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(1))})
	requireEqual(t, "voter and learner counts", [2]int{len(state.GetVoters()), len(state.GetLearners())}, [2]int{3, 0})
}

// See appendMessage.
func TestFailedSnapshotIsRepeatedOncePerHeartbeat(t *testing.T) {
	m := newLeader(t)
	sent := m.receiveMessage(pb.MsgAppResp, 2, 2, &pb.Message{Reject: new(true), Index: new(uint64(8)), RejectHint: new(uint64(1))})
	requireEqual(t, "message type", sent[0].GetType(), pb.MsgSnap)
	m.ReportSnapshot(2, raft.SnapshotFailure)
	requireEqual(t, "message count", len(m.processReady()), 0)
	requireEqual(t, "message type", m.receiveMessage(pb.MsgHeartbeatResp, 2, 2, &pb.Message{})[0].GetType(), pb.MsgSnap)
	m.ReportSnapshot(2, raft.SnapshotFailure)
	requireEqual(t, "entry count", len(m.receiveMessage(pb.MsgAppResp, 2, 2, &pb.Message{Index: new(uint64(5))})[0].GetEntries()), 4)
}

// See finishRecovery.
func TestStoredVoteForItselfRejectsCandidatesOfThatTerm(t *testing.T) {
	sent := newFollower(t).receiveMessage(pb.MsgVote, 2, 1, &pb.Message{LogTerm: new(uint64(1)), Index: new(uint64(9))})
	requireEqual(t, "rejection", sent[0].GetReject(), true)
}

// See TakeReady and matchesEntry.
func TestAsynchronousReadyHasReceivedEntriesAndOneAppendMessage(t *testing.T) {
	m, message := newFollower(t), buildAppend(9)
	m.stepMessage(pb.MsgApp, 2, 3, message)
	m.stepMessage(pb.MsgApp, 2, 3, buildAppend(10))
	ready := m.Ready()
	requireEqual(t, "term", ready.GetTerm(), 3)
	requireEqual(t, "entry pointer", ready.Entries[0], message.GetEntries()[0])
	requireEqual(t, "message count", len(ready.Messages), 1)
	requireEqual(t, "destination", ready.Messages[0].GetTo(), raft.LocalAppendThread)
	requireEqual(t, "first response", ready.Messages[0].GetResponses()[0].GetType(), pb.MsgAppResp)
}

// See receiveVoteRequest: a follower that knows a leader, and is never ticked, still votes.
func TestFollowerWithLeaderVotesInHigherTerm(t *testing.T) {
	m := newFollower(t)
	m.receiveMessage(pb.MsgHeartbeat, 2, 1, &pb.Message{})
	m.receiveMessage(pb.MsgVote, 3, 2, &pb.Message{LogTerm: new(uint64(1)), Index: new(uint64(8))})
	requireEqual(t, "vote", m.Status().GetVote(), 3)
}
