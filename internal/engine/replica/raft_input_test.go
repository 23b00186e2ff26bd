package replica

import (
	"math"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

// requireRejections also requires that the cluster still works, and that a burst of rejections is logged once.
func (n *testNode) requireRejections(expectedCount uint64, cause string) {
	c := n.cluster
	c.t.Helper()
	c.requireConvergence()
	count := n.engine.counters.RejectedMessageCount + n.engine.counters.InvalidLogCount
	if count != expectedCount || strings.Count(c.logOutput.String(), cause) != 1 {
		c.t.Fatalf("%d rejections, expected %d and one log line with %q; log:\n%s", count, expectedCount, cause, &c.logOutput)
	}
}

func buildAppend(v *voter) *pb.Message {
	last := v.log.GetLast()
	return &pb.Message{Type: pb.MsgApp.Enum(), Term: new(v.getTerm()), LogTerm: &last.Term, Index: &last.Index}
}

func TestInvalidRaftMessageIsDropped(t *testing.T) {
	type edit func(*pb.Message)
	setType := func(messageType pb.MessageType) edit { return func(m *pb.Message) { m.Type = &messageType } }
	addEntry := func(entryType pb.EntryType, data []byte) edit {
		return func(m *pb.Message) {
			position := storage.Position{Term: m.GetTerm(), Index: m.GetIndex() + uint64(len(m.GetEntries())) + 1}
			m.Entries, m.Commit = append(m.Entries, (&testCluster{t: t}).buildRaftEntry(position, entryType, data)), &position.Index
		}
	}
	changeVoter := func(id topology.NodeID, voters ...topology.NodeID) edit {
		return addEntry(pb.EntryConfChange, rangelog.EncodeVoterChange(id, voters))
	}
	setSnapshot := func(state *pb.ConfState) edit {
		return func(m *pb.Message) {
			m.Type, m.Snapshot = pb.MsgSnap.Enum(), &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: m.LogTerm, Index: m.Index, ConfState: state}}
		}
	}
	addEmptyEntry := addEntry(pb.EntryNormal, nil)
	for name, test := range map[string]struct {
		isToLeader bool
		cause      string
		edits      []edit
	}{
		"empty proposal":         {true, "MsgProp", []edit{setType(pb.MsgProp)}},
		"read index":             {true, "MsgReadIndex", []edit{setType(pb.MsgReadIndex)}},
		"heartbeat context":      {true, "context", []edit{setType(pb.MsgHeartbeatResp), func(m *pb.Message) { m.Context = []byte{1} }}},
		"ack beyond log":         {true, "acknowledged index", []edit{setType(pb.MsgAppResp), func(m *pb.Message) { *m.Index += 100 }}},
		"vote without term":      {false, "term 0", []edit{setType(pb.MsgVote), func(m *pb.Message) { m.Term = nil }}},
		"last term":              {false, "last of epoch", []edit{setType(pb.MsgHeartbeat), func(m *pb.Message) { *m.Term = math.MaxUint64 }}},
		"other destination":      {false, "destination 9", []edit{func(m *pb.Message) { m.To = new(uint64(9)) }}},
		"index gap":              {false, "cannot follow", []edit{addEmptyEntry, func(m *pb.Message) { *m.Entries[0].Index += 5 }}},
		"entry of later term":    {false, "cannot follow", []edit{addEmptyEntry, func(m *pb.Message) { *m.Entries[0].Term++ }}},
		"decreasing term":        {false, "cannot follow", []edit{addEmptyEntry, func(m *pb.Message) { *m.Entries[0].Term-- }}},
		"undecodable entry":      {false, "malformed", []edit{addEntry(pb.EntryNormal, []byte{99})}},
		"change without voters":  {false, "has type", []edit{addEntry(pb.EntryConfChange, nil)}},
		"voters without change":  {false, "has type", []edit{addEntry(pb.EntryNormal, rangelog.EncodeVoterChange(3, []topology.NodeID{1, 2}))}},
		"removal of every voter": {false, "does not turn", []edit{changeVoter(1, 4), changeVoter(2, 4), changeVoter(3, 4)}},
		"addition of node 0":     {false, "malformed", []edit{changeVoter(0, 0, 1, 2, 3)}},
		"snapshot without voter": {false, "voter set", []edit{setSnapshot(nil)}},
		"snapshot duplicate":     {false, "voter set", []edit{setSnapshot(&pb.ConfState{Voters: []uint64{1, 2, 2, 3}})}},
		"snapshot oversized":     {false, "voter set", []edit{setSnapshot(&pb.ConfState{Voters: []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9}})}},
		"snapshot joint":         {false, "joint", []edit{setSnapshot(&pb.ConfState{Voters: []uint64{1, 2, 3}, LearnersNext: []uint64{1}})}},
	} {
		t.Run(name, func(t *testing.T) {
			defer reportPanic(t)
			c := newTestCluster(t)
			from, to := c.findNode(consensus.Leader), c.findNode(consensus.Follower)
			if test.isToLeader {
				from, to = to, from
			}
			m := buildAppend(to.getVoter())
			for _, applyEdit := range test.edits {
				applyEdit(m)
			}
			for range 3 {
				to.receiveRaftMessage(from.id, m)
			}
			to.requireRejections(3, test.cause)
		})
	}
}

func TestCommitIndexBeyondJustTruncatedLogMarksLogLost(t *testing.T) {
	defer reportPanic(t)
	c := newTestCluster(t)
	from, to := c.findNode(consensus.Leader).id, c.findNode(consensus.Follower)
	v := to.getVoter()
	last, longAppend, shortAppend := v.log.GetLast(), buildAppend(v), buildAppend(v)
	for offset := range uint64(3) {
		longAppend.Entries = append(longAppend.Entries, &pb.Entry{Term: &last.Term, Index: new(last.Index + 1 + offset)})
	}
	*shortAppend.Term++
	shortAppend.Entries = []*pb.Entry{{Term: shortAppend.Term, Index: new(last.Index + 1)}}
	to.receiveRaftMessage(from, longAppend)
	v.processReady()
	to.receiveRaftMessage(from, shortAppend)
	to.receiveRaftMessage(from, &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: shortAppend.Term, Commit: new(last.Index + 3)})
	if !to.getReplica().voterMetadata.isLogLost {
		t.Fatal("isLogLost is false after a commit index beyond the log")
	}
}

func TestInvalidRecoveryAnswerIsDropped(t *testing.T) {
	for cause, edit := range map[string]func(*message.RecoveryAnswer){
		"cannot exist":  func(a *message.RecoveryAnswer) { a.Term = 1 },
		"commit index":  func(a *message.RecoveryAnswer) { a.CommitIndex += 100 },
		"end at":        func(a *message.RecoveryAnswer) { a.Entries[0].Term++ },
		"cannot follow": func(a *message.RecoveryAnswer) { a.Term, a.Base.Term = a.Term+1, a.Term+1 },
		"voter set":     func(a *message.RecoveryAnswer) { a.Base.Term-- },
		"does not turn": func(a *message.RecoveryAnswer) {
			a.Entries[0].Data = rangelog.EncodeVoterChange(1, []topology.NodeID{4})
		},
	} {
		t.Run(cause, func(t *testing.T) {
			defer reportPanic(t)
			c := newTestCluster(t)
			from, to := c.findNode(consensus.Leader), c.findNode(consensus.Follower)
			to.startRecoveryRound()
			answer := from.getReplica().describeLog(to.getVoter().recovery.GetNonce())
			base := answer.Last
			answer.Last.Index++
			to.receiveFromOtherVoters(answer)
			answer.Nonce, answer.Base.Position = to.getVoter().recovery.GetChunkNonce(), base
			answer.Entries = []*rangelog.Entry{{Position: answer.Last}}
			edit(answer)
			to.receiveRecord(from.id, answer.AppendTo(nil, 0))
			to.requireRejections(1, cause)
		})
	}
}

func TestInconsistentStoredLogRecoversAsLost(t *testing.T) {
	for cause, edit := range map[string]func(*storage.RangeLog){
		"below that of the base": func(l *storage.RangeLog) { l.HardState.Term = 0 },
		`in term 1"`:             func(l *storage.RangeLog) { l.HardState.Term = 1 },
		"last of epoch":          func(l *storage.RangeLog) { l.HardState.Term = math.MaxUint64 },
		"commit index":           func(l *storage.RangeLog) { l.HardState.Commit += 100 },
		"voter set":              func(l *storage.RangeLog) { l.Base.Voters = nil },
		"distinct":               func(l *storage.RangeLog) { l.Base.Voters = []topology.NodeID{1, 2, 2, 3} },
		"nonzero":                func(l *storage.RangeLog) { l.Base.Voters = []topology.NodeID{0, 1, 2, 3} },
		"cannot follow":          func(l *storage.RangeLog) { l.Entries[len(l.Entries)-1].Term-- },
		"entry with term":        func(l *storage.RangeLog) { l.Entries[0].Data = []byte{99} },
		"does not turn":          func(l *storage.RangeLog) { l.Entries[0].Data = rangelog.EncodeVoterChange(1, []topology.NodeID{4}) },
		"voter metadata":         func(l *storage.RangeLog) { l.Metadata = []byte{99} },
	} {
		t.Run(cause, func(t *testing.T) {
			defer reportPanic(t)
			c := newTestCluster(t)
			n := c.findNode(consensus.Follower)
			n.editStoredLog(edit)
			c.requireNoError(n.startEngine())
			n.requireRejections(1, cause)
			if count := n.engine.counters.RecoveryCount; count != 1 {
				t.Fatalf("RecoveryCount is %d, expected 1", count)
			}
		})
	}
}

func TestLeaderProposesNoVoterChangeThatContradictsItsLog(t *testing.T) {
	c := newTestCluster(t)
	storedVoters := []topology.NodeID{5}
	if c.findNode(consensus.Leader).getVoter().proposeVoterChange(storedVoters, c.configuration.GetVoters(0)) {
		t.Fatalf("the leader has proposed a change of the voter set %v, which its log does not have", storedVoters)
	}
	c.requireConvergence()
}
