package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// raftStorage implements raft.Storage.
type raftStorage struct{ log *VoterLog }

// GetStorage returns the log as Raft reads it.
func (l *VoterLog) GetStorage() raft.Storage { return raftStorage{l} }

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := s.log.HardState
	return &pb.HardState{Term: &state.Term, Vote: new(uint64(state.Vote)), Commit: &state.Commit}, BuildConfState(s.log.BaseVoters), nil
}

// Entries implements raft.Storage.
func (s raftStorage) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	if low <= s.log.Base.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.log.GetLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*pb.Entry
	var size uint64
	for _, e := range s.log.GetEntriesAfter(low - 1)[:high-low] {
		size += uint64(len(e.Data)) + 32
		if size > maxSize && len(entries) > 0 {
			break
		}
		raftEntry, err := getRaftEntry(e)
		if err != nil {
			return nil, err
		}
		entries = append(entries, raftEntry)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (s raftStorage) Term(index uint64) (uint64, error) {
	if index < s.log.Base.Index {
		return 0, raft.ErrCompacted
	}
	if index > s.log.GetLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return s.log.GetPosition(index).Term, nil
}

// LastIndex implements raft.Storage.
func (s raftStorage) LastIndex() (uint64, error) { return s.log.GetLastIndex(), nil }

// FirstIndex implements raft.Storage.
func (s raftStorage) FirstIndex() (uint64, error) { return s.log.Base.Index + 1, nil }

// Snapshot implements raft.Storage. It has no data: the follower gets the keys as any holder does.
func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(s.log.Base.Index), Term: new(s.log.Base.Term), ConfState: BuildConfState(s.log.BaseVoters),
	}}, nil
}
