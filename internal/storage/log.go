package storage

import "github.com/leasekv/leasekv/internal/cluster/topology"

// HardState is Raft's persistent state of one range.
type HardState struct {
	Term   uint64
	Vote   topology.NodeID
	Commit uint64
}

// LogBase describes the last entry that a Raft log no longer contains.
type LogBase struct {
	Position
	Voters []topology.NodeID // The voter set after that entry.
}

// LogEntry is a Raft log entry.
type LogEntry struct {
	Position
	Data []byte
}

// RangeLog is the stored Raft state of one range.
type RangeLog struct {
	HardState HardState
	Base      LogBase
	Entries   []LogEntry // Contiguous from Base.Index+1.
	// IsRecovering is set while the stored state may lack something that this voter acknowledged (rule R6).
	IsRecovering bool
	// Metadata is the last LogUpdate.Metadata, or nil if that is empty or there is none.
	Metadata []byte
}

// LogUpdate changes the Raft state of one range. The log applies its fields in the order of their declaration.
type LogUpdate struct {
	Range topology.RangeID
	// Clear removes all state of the range, including IsRecovering and Metadata.
	Clear bool
	// Base, unless nil, replaces the base and removes the entries up to its index.
	Base *LogBase
	// Entries replace the suffix that starts at the index of the first one.
	Entries []LogEntry
	// HardState replaces the hard state unless its term is zero.
	HardState HardState
	// Metadata replaces RangeLog.Metadata unless it is nil. It is opaque to the log.
	Metadata []byte
}

// Log is the Raft log of all ranges of a node. One goroutine uses it at a time.
type Log interface {
	// LoadRanges returns the state, at the time of opening, of every range that has a base or metadata.
	// It is called once.
	LoadRanges() (map[topology.RangeID]*RangeLog, error)
	// Append makes the updates durable, with one fsync. After a crash each update is stored whole or not at all,
	// and the stored ones are a prefix. After an error, every later call fails.
	Append(updates []LogUpdate) error
	Close() error
}
