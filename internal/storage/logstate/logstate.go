// Package logstate defines the effect of a storage.LogUpdate, for every implementation of storage.Log.
package logstate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// ErrAlreadyLoaded is the result of a second call of storage.Log.LoadRanges.
var ErrAlreadyLoaded = errors.New("LoadRanges was already called on this log")

// Range is the Raft state of one range. Entry is the implementation's representation of a log entry.
type Range[Entry any] struct {
	HardState    storage.HardState
	Base         storage.LogBase
	Entries      []Entry // Contiguous from Base.Index+1.
	Metadata     []byte  // Immutable, and nil if empty.
	HasBase      bool
	IsRecovering bool
}

// Ranges is the Raft state of every range that has any.
type Ranges[Entry any] map[topology.RangeID]*Range[Entry]

// ApplyUpdate applies update, or changes nothing and returns an error if it would leave a gap in the log.
// Entries at or below the base are dropped. It retains no memory of update except what convertEntry returns.
func (r Ranges[Entry]) ApplyUpdate(update *storage.LogUpdate, convertEntry func(storage.LogEntry) Entry) error {
	if err := storage.ValidateRangeID(update.Range); err != nil {
		return err
	}
	var next Range[Entry]
	stored := r[update.Range]
	if stored != nil && !update.Clear {
		next = *stored
	}
	if update.Base != nil {
		if err := next.replaceBase(update.Base); err != nil {
			return fmt.Errorf("range %d: %w", update.Range, err)
		}
	}
	if len(update.Entries) > 0 {
		if err := next.replaceSuffix(update.Entries, convertEntry); err != nil {
			return fmt.Errorf("range %d: %w", update.Range, err)
		}
	}
	if update.HardState.Term != 0 {
		next.HardState = update.HardState
	}
	next.Metadata = ReplaceMetadata(next.Metadata, update.Metadata)
	switch {
	case !next.HasBase && len(next.Entries) == 0 && next.HardState.Term == 0 && next.Metadata == nil:
		delete(r, update.Range)
	case stored != nil:
		*stored = next
	default:
		r[update.Range] = new(next)
	}
	return nil
}

func (r *Range[Entry]) replaceBase(base *storage.LogBase) error {
	if base.Index < r.Base.Index && len(r.Entries) > 0 {
		return fmt.Errorf("base index %d leaves a gap before the first entry %d", base.Index, r.Base.Index+1)
	}
	if removedCount := base.Index - r.Base.Index; removedCount < uint64(len(r.Entries)) {
		r.Entries = r.Entries[removedCount:]
	} else {
		r.Entries = nil
	}
	r.Base, r.HasBase = cloneBase(*base), true
	return nil
}

func (r *Range[Entry]) replaceSuffix(entries []storage.LogEntry, convertEntry func(storage.LogEntry) Entry) error {
	firstIndex, lastStoredIndex := entries[0].Index, r.Base.Index+uint64(len(r.Entries))
	if firstIndex == 0 || firstIndex-1 > lastStoredIndex {
		return fmt.Errorf("entry index %d does not follow the last stored index %d", firstIndex, lastStoredIndex)
	}
	for offset, entry := range entries {
		if expectedIndex := firstIndex + uint64(offset); entry.Index != expectedIndex {
			return fmt.Errorf("entry index is %d, expected %d", entry.Index, expectedIndex)
		}
	}
	r.Entries = r.Entries[:max(firstIndex-1, r.Base.Index)-r.Base.Index]
	for _, entry := range entries {
		if entry.Index > r.Base.Index {
			r.Entries = append(r.Entries, convertEntry(entry))
		}
	}
	return nil
}

// MarkRecovering sets IsRecovering on every range.
func (r Ranges[Entry]) MarkRecovering() {
	for _, state := range r {
		state.IsRecovering = true
	}
}

// ExportRanges returns a deep copy of every range that has a base or metadata.
func (r Ranges[Entry]) ExportRanges(getEntry func(Entry) storage.LogEntry) map[topology.RangeID]*storage.RangeLog {
	exported := make(map[topology.RangeID]*storage.RangeLog, len(r))
	for rangeID, state := range r {
		if !state.HasBase && state.Metadata == nil {
			continue
		}
		rangeLog := &storage.RangeLog{
			HardState: state.HardState, Base: cloneBase(state.Base), IsRecovering: state.IsRecovering, Metadata: slices.Clone(state.Metadata),
		}
		for _, entry := range state.Entries {
			rangeLog.Entries = append(rangeLog.Entries, CloneEntry(getEntry(entry)))
		}
		exported[rangeID] = rangeLog
	}
	return exported
}

// ReplaceMetadata returns current if replacement is nil, and otherwise a copy of replacement, which is nil if empty.
func ReplaceMetadata(current, replacement []byte) []byte {
	if replacement == nil {
		return current
	}
	return append([]byte(nil), replacement...)
}

// CloneEntry returns a deep copy of entry, in which empty data is nil.
func CloneEntry(entry storage.LogEntry) storage.LogEntry {
	entry.Data = append([]byte(nil), entry.Data...)
	return entry
}

func cloneBase(base storage.LogBase) storage.LogBase {
	base.Voters = slices.Concat(base.Voters)
	return base
}
