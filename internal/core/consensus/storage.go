package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// raftStorage implements raft.Storage.
type raftStorage struct{ log *VoterLog }

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := s.log.HardState
	return &pb.HardState{Term: &state.Term, Vote: new(uint64(state.Vote)), Commit: &state.Commit}, buildConfState(s.log.BaseVoters), nil
}

// Entries implements raft.Storage.
func (s raftStorage) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	if low <= s.log.Base.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.log.GetLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	return buildRaftEntries(s.log.getAppendEntries(low-1, high-1, maxSize)), nil
}

// appendOverhead approximates the bytes of an entry in an append, beyond its data.
const appendOverhead = 32

func getAppendSize(entries []*rangelog.Entry) (size int) {
	for _, e := range entries {
		size += len(e.Data) + appendOverhead
	}
	return size
}

// getAppendEntries returns the longest prefix of GetEntries(index, lastIndex) within maxSize, and at least its first entry.
func (l *VoterLog) getAppendEntries(index, lastIndex, maxSize uint64) []*rangelog.Entry {
	var size uint64
	for endIndex := index; endIndex < lastIndex; endIndex++ {
		if size += uint64(l.GetDataSize(endIndex+1) + appendOverhead); size > maxSize && endIndex > index {
			return l.GetEntries(index, endIndex)
		}
	}
	return l.GetEntries(index, lastIndex)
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

// Snapshot implements raft.Storage.
func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	return buildSnapshot(storage.LogBase{Position: s.log.Base, Voters: s.log.BaseVoters}), nil
}
