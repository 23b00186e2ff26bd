package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// raftLog is a voter's Raft state as held in memory, durable or not. It implements raft.Storage.
type raftLog struct {
	entryLog
	hardState    storage.HardState
	baseVoters   []topology.NodeID
	latestVoters []topology.NodeID // After the last entry.
	// received has the entries of the appends since the last Ready, by ascending index, so that each is decoded once.
	received []*entry
}

func newRaftLog(base storage.LogBase) raftLog {
	return raftLog{entryLog: entryLog{base: base.Position}, baseVoters: base.Voters, latestVoters: base.Voters}
}

// getVoters returns the voter set after the entry at index.
func (l *raftLog) getVoters(index uint64) []topology.NodeID {
	for _, e := range slices.Backward(l.entries[:index-l.base.Index]) {
		if e.kind == voterEntry {
			return e.change.voters
		}
	}
	return l.baseVoters
}

func (l *raftLog) getBase(index uint64) storage.LogBase {
	return storage.LogBase{Position: l.getPosition(index), Voters: l.getVoters(index)}
}

// appendEntry replaces the suffix that starts at the index of next.
func (l *raftLog) appendEntry(next *entry) {
	if next.Index <= l.getLastIndex() {
		l.entries = l.entries[:next.Index-1-l.base.Index]
		l.latestVoters = l.getVoters(next.Index - 1)
	}
	l.entries = append(l.entries, next)
	if next.kind == voterEntry {
		l.latestVoters = next.change.voters
	}
}

func buildConfState(voters []topology.NodeID) *pb.ConfState {
	state := &pb.ConfState{}
	for _, id := range voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	return state
}

func buildSnapshotBase(snapshot *pb.SnapshotMetadata) storage.LogBase {
	base := storage.LogBase{Position: storage.Position{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}}
	for _, id := range snapshot.GetConfState().GetVoters() {
		base.Voters = append(base.Voters, topology.NodeID(id))
	}
	return base
}

// buildConfChange wraps the data of a voter entry.
func buildConfChange(change *membershipChange, data []byte) *pb.ConfChange {
	changeType := pb.ConfChangeRemoveNode
	if slices.Contains(change.voters, change.changedVoter) {
		changeType = pb.ConfChangeAddNode
	}
	return &pb.ConfChange{Type: changeType.Enum(), NodeId: new(uint64(change.changedVoter)), Context: data}
}

func decodeRaftEntry(raftEntry *pb.Entry) (*entry, error) {
	data := raftEntry.GetData()
	if raftEntry.GetType() == pb.EntryConfChange {
		change := &pb.ConfChange{}
		if err := proto.Unmarshal(data, change); err != nil {
			return nil, fmt.Errorf("voter change at index %d: %w", raftEntry.GetIndex(), err)
		}
		data = change.GetContext()
	}
	decoded, err := decodeEntry(storage.Position{Term: raftEntry.GetTerm(), Index: raftEntry.GetIndex()}, data)
	if err != nil {
		return nil, err
	}
	expectedType := pb.EntryNormal
	if decoded.kind == voterEntry {
		expectedType = pb.EntryConfChange
	}
	if raftEntry.GetType() != expectedType {
		return nil, fmt.Errorf("entry %+v of kind %d has type %v, expected %v", decoded.Position, decoded.kind, raftEntry.GetType(), expectedType)
	}
	decoded.raftEntry = raftEntry
	return decoded, nil
}

// takeEntry returns the decoded form of the next entry of a Ready.
func (l *raftLog) takeEntry(raftEntry *pb.Entry) (*entry, error) {
	for len(l.received) > 0 {
		next := l.received[0]
		l.received = l.received[1:]
		if next.raftEntry == raftEntry {
			return next, nil
		}
	}
	return decodeRaftEntry(raftEntry)
}

// addReceived keeps the entries of an append for takeEntry, and reports whether they may replace others.
func (l *raftLog) addReceived(entries []*entry) (mayReplace bool) {
	if len(entries) == 0 {
		return false
	}
	lastIndex := l.getLastIndex()
	if len(l.received) == 0 {
		l.received = entries
	} else {
		lastIndex, l.received = l.received[len(l.received)-1].Index, append(l.received, entries...)
	}
	return entries[0].Index <= lastIndex
}

func (e *entry) getRaftEntry() (_ *pb.Entry, err error) {
	if e.raftEntry == nil {
		e.raftEntry = &pb.Entry{Term: &e.Term, Index: &e.Index, Data: e.data}
		if e.kind == voterEntry {
			e.raftEntry.Type = pb.EntryConfChange.Enum()
			e.raftEntry.Data, err = proto.Marshal(buildConfChange(e.change, e.data))
		}
	}
	return e.raftEntry, err
}

func buildLogEntries(entries []*entry) []storage.LogEntry {
	logEntries := make([]storage.LogEntry, len(entries))
	for index, e := range entries {
		logEntries[index] = storage.LogEntry{Position: e.Position, Data: e.data}
	}
	return logEntries
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := l.hardState
	return &pb.HardState{Term: &state.Term, Vote: new(uint64(state.Vote)), Commit: &state.Commit}, buildConfState(l.baseVoters), nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*pb.Entry
	var size uint64
	for _, e := range l.getEntriesAfter(low - 1)[:high-low] {
		if size += uint64(len(e.data)) + 32; size > maxSize && len(entries) > 0 {
			break
		}
		raftEntry, err := e.getRaftEntry()
		if err != nil {
			return nil, err
		}
		entries = append(entries, raftEntry)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	if index < l.base.Index {
		return 0, raft.ErrCompacted
	}
	if index > l.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return l.getPosition(index).Term, nil
}

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// Snapshot implements raft.Storage. It has no data: the follower gets the keys as any holder does.
func (l *raftLog) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(l.base.Index), Term: new(l.base.Term), ConfState: buildConfState(l.baseVoters),
	}}, nil
}
