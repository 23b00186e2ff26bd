// Package consensus adapts a range's log to etcd raft, and validates everything that reaches that library.
package consensus

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"leasekv/internal/core/rangelog"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// VoterLog is a voter's Raft state as held in memory, durable or not.
type VoterLog struct {
	rangelog.Log
	HardState    storage.HardState
	BaseVoters   []topology.NodeID
	LatestVoters []topology.NodeID // After the last entry.
	// Received has the entries of the appends since the last Ready, by ascending index, so that each is decoded once.
	Received []*rangelog.Entry
}

func NewRaftLog(base storage.LogBase) VoterLog {
	return VoterLog{Log: rangelog.Log{Base: base.Position}, BaseVoters: base.Voters, LatestVoters: base.Voters}
}

// GetVoters returns the voter set after the entry at index.
func (l *VoterLog) GetVoters(index uint64) []topology.NodeID {
	for _, e := range slices.Backward(l.Entries[:index-l.Base.Index]) {
		if e.Kind == rangelog.VoterEntry {
			return e.Change.Voters
		}
	}
	return l.BaseVoters
}

func (l *VoterLog) GetBase(index uint64) storage.LogBase {
	return storage.LogBase{Position: l.GetPosition(index), Voters: l.GetVoters(index)}
}

// AppendEntry replaces the suffix that starts at the index of next.
func (l *VoterLog) AppendEntry(next *rangelog.Entry) {
	if next.Index <= l.GetLastIndex() {
		l.Entries = l.Entries[:next.Index-1-l.Base.Index]
		l.LatestVoters = l.GetVoters(next.Index - 1)
	}
	l.Entries = append(l.Entries, next)
	if next.Kind == rangelog.VoterEntry {
		l.LatestVoters = next.Change.Voters
	}
}

func BuildConfState(voters []topology.NodeID) *pb.ConfState {
	state := &pb.ConfState{}
	for _, id := range voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	return state
}

func BuildSnapshotBase(snapshot *pb.SnapshotMetadata) storage.LogBase {
	base := storage.LogBase{Position: storage.Position{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}}
	for _, id := range snapshot.GetConfState().GetVoters() {
		base.Voters = append(base.Voters, topology.NodeID(id))
	}
	return base
}

// BuildConfChange wraps the data of a voter entry.
func BuildConfChange(change *rangelog.MembershipChange, data []byte) *pb.ConfChange {
	changeType := pb.ConfChangeRemoveNode
	if slices.Contains(change.Voters, change.ChangedVoter) {
		changeType = pb.ConfChangeAddNode
	}
	return &pb.ConfChange{Type: changeType.Enum(), NodeId: new(uint64(change.ChangedVoter)), Context: data}
}

func DecodeRaftEntry(raftEntry *pb.Entry) (*rangelog.Entry, error) {
	data := raftEntry.GetData()
	if raftEntry.GetType() == pb.EntryConfChange {
		change := &pb.ConfChange{}
		if err := proto.Unmarshal(data, change); err != nil {
			return nil, fmt.Errorf("voter change at index %d: %w", raftEntry.GetIndex(), err)
		}
		data = change.GetContext()
	}
	decoded, err := rangelog.DecodeEntry(storage.Position{Term: raftEntry.GetTerm(), Index: raftEntry.GetIndex()}, data)
	if err != nil {
		return nil, err
	}
	expectedType := pb.EntryNormal
	if decoded.Kind == rangelog.VoterEntry {
		expectedType = pb.EntryConfChange
	}
	if raftEntry.GetType() != expectedType {
		return nil, fmt.Errorf("entry %+v of kind %d has type %v, expected %v", decoded.Position, decoded.Kind, raftEntry.GetType(), expectedType)
	}
	decoded.RaftEntry = raftEntry
	return decoded, nil
}

// TakeEntry returns the decoded form of the next entry of a Ready.
func (l *VoterLog) TakeEntry(raftEntry *pb.Entry) (*rangelog.Entry, error) {
	for len(l.Received) > 0 {
		next := l.Received[0]
		l.Received = l.Received[1:]
		if next.RaftEntry == raftEntry {
			return next, nil
		}
	}
	return DecodeRaftEntry(raftEntry)
}

// AddReceived keeps the entries of an append for takeEntry, and reports whether they may replace others.
func (l *VoterLog) AddReceived(entries []*rangelog.Entry) (mayReplace bool) {
	if len(entries) == 0 {
		return false
	}
	lastIndex := l.GetLastIndex()
	if len(l.Received) == 0 {
		l.Received = entries
	} else {
		lastIndex, l.Received = l.Received[len(l.Received)-1].Index, append(l.Received, entries...)
	}
	return entries[0].Index <= lastIndex
}

func getRaftEntry(e *rangelog.Entry) (_ *pb.Entry, err error) {
	if e.RaftEntry == nil {
		e.RaftEntry = &pb.Entry{Term: &e.Term, Index: &e.Index, Data: e.Data}
		if e.Kind == rangelog.VoterEntry {
			e.RaftEntry.Type = pb.EntryConfChange.Enum()
			e.RaftEntry.Data, err = proto.Marshal(BuildConfChange(e.Change, e.Data))
		}
	}
	return e.RaftEntry, err
}

func BuildLogEntries(entries []*rangelog.Entry) []storage.LogEntry {
	logEntries := make([]storage.LogEntry, len(entries))
	for index, e := range entries {
		logEntries[index] = storage.LogEntry{Position: e.Position, Data: e.Data}
	}
	return logEntries
}
