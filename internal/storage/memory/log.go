package memory

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstate"
)

// Log is a storage.Log in memory. Every completed Append is durable.
type Log struct {
	ranges logstate.Ranges[storage.LogEntry]
	// openedRanges is the state at the time of opening, and nil once LoadRanges has returned it.
	openedRanges map[topology.RangeID]*storage.RangeLog
	failure      error
}

// NewLog returns an empty, open log.
func NewLog() *Log {
	log := &Log{ranges: logstate.Ranges[storage.LogEntry]{}}
	log.Reopen(false)
	return log
}

// Clone returns an independent, newly opened and intact copy of the log.
func (l *Log) Clone() *Log {
	clone := &Log{ranges: make(logstate.Ranges[storage.LogEntry], len(l.ranges))}
	for rangeID, state := range l.ranges {
		stateCopy := *state
		stateCopy.Entries = slices.Clone(state.Entries)
		clone.ranges[rangeID] = &stateCopy
	}
	clone.Reopen(true)
	return clone
}

// Reopen simulates a restart, after which LoadRanges returns the current state.
// Unless isIntact, it sets IsRecovering on every range.
func (l *Log) Reopen(isIntact bool) {
	if !isIntact {
		l.ranges.MarkRecovering()
	}
	l.openedRanges = l.ranges.ExportRanges(func(entry storage.LogEntry) storage.LogEntry { return entry })
	l.failure = nil
}

// LoadRanges implements storage.Log.
func (l *Log) LoadRanges() (map[topology.RangeID]*storage.RangeLog, error) {
	if l.openedRanges == nil {
		return nil, logstate.ErrAlreadyLoaded
	}
	ranges := l.openedRanges
	l.openedRanges = nil
	return ranges, nil
}

// HasPosition reports whether position is the base or an entry of the range's log.
func (l *Log) HasPosition(rangeID topology.RangeID, position storage.Position) bool {
	state := l.ranges[rangeID]
	if state == nil || position.Index <= state.Base.Index {
		return state != nil && state.Base.Position == position
	}
	offset := position.Index - state.Base.Index - 1
	return offset < uint64(len(state.Entries)) && state.Entries[offset].Position == position
}

// Append implements storage.Log.
func (l *Log) Append(updates []storage.LogUpdate) error {
	for index := 0; index < len(updates) && l.failure == nil; index++ {
		l.failure = l.ranges.ApplyUpdate(&updates[index], logstate.CloneEntry)
	}
	return l.failure
}

// Close implements storage.Log. The state remains available to Reopen.
func (l *Log) Close() error { return nil }
