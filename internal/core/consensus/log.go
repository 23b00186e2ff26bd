// Package consensus runs etcd raft on a range's log, and validates everything that reaches that library.
// No other package imports it.
package consensus

import (
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// VoterLog is a voter's Raft state as held in memory, durable or not.
type VoterLog struct {
	rangelog.Log
	HardState    storage.HardState
	BaseVoters   []topology.NodeID
	LatestVoters []topology.NodeID // After the last entry.
}

func NewRaftLog(base storage.LogBase) VoterLog {
	return VoterLog{Log: rangelog.Log{Base: base.Position}, BaseVoters: base.Voters, LatestVoters: base.Voters}
}

// GetVoters returns the voter set after the entry at index.
func (l *VoterLog) GetVoters(index uint64) []topology.NodeID {
	for ; index > l.Base.Index; index-- {
		if l.GetKind(index) == rangelog.VoterEntry {
			return l.GetEntry(index).Change.Voters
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
		l.DropSuffix(next.Index - 1)
		l.LatestVoters = l.GetVoters(next.Index - 1)
	}
	l.Log.AppendEntry(next)
	if next.Kind == rangelog.VoterEntry {
		l.LatestVoters = next.Change.Voters
	}
}

func BuildLogEntries(entries []*rangelog.Entry) []storage.LogEntry {
	logEntries := make([]storage.LogEntry, len(entries))
	for index, e := range entries {
		logEntries[index] = storage.LogEntry{Position: e.Position, Data: e.Data}
	}
	return logEntries
}
