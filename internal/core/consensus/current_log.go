package consensus

import (
	"slices"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// currentLog is the log as Raft sees it: that of the last Ready, with the changes since. The caller's log changes only
// in a Ready, because the caller must announce each entry as it enters the log (rule R1).
type currentLog struct {
	reported *VoterLog
	snapshot *storage.LogBase  // Unless it is nil, it replaces the whole of reported.
	entries  []*rangelog.Entry // They replace the suffix from their first index on. The array may be the caller's.
	// durableIndex is the last entry that the disk is known to have, unless writtenSnapshotIndex is set.
	durableIndex uint64
	// writtenSnapshotIndex is that of a snapshot that is not durable yet, or zero.
	writtenSnapshotIndex uint64
}

func (l *currentLog) getLastIndex() uint64 {
	switch {
	case len(l.entries) > 0:
		return l.entries[len(l.entries)-1].Index
	case l.snapshot != nil:
		return l.snapshot.Index
	default:
		return l.reported.GetLastIndex()
	}
}

func (l *currentLog) getBase() storage.Position {
	if l.snapshot != nil {
		return l.snapshot.Position
	}
	return l.reported.Base
}

func (l *currentLog) getLast() storage.Position { return l.getPosition(l.getLastIndex()) }

func (l *currentLog) hasIndex(index uint64) bool {
	return index >= l.getBase().Index && index <= l.getLastIndex()
}

func (l *currentLog) hasPosition(position storage.Position) bool {
	return l.hasIndex(position.Index) && l.getPosition(position.Index) == position
}

// findNewEntry returns nil unless index is among entries. It requires hasIndex.
func (l *currentLog) findNewEntry(index uint64) *rangelog.Entry {
	if len(l.entries) == 0 || index < l.entries[0].Index {
		return nil
	}
	return l.entries[index-l.entries[0].Index]
}

// getPosition requires hasIndex.
func (l *currentLog) getPosition(index uint64) storage.Position {
	if added := l.findNewEntry(index); added != nil {
		return added.Position
	}
	if l.snapshot != nil {
		return l.snapshot.Position
	}
	return l.reported.GetPosition(index)
}

// getKind requires an index after the base.
func (l *currentLog) getKind(index uint64) rangelog.EntryKind {
	if added := l.findNewEntry(index); added != nil {
		return added.Kind
	}
	return l.reported.GetKind(index)
}

// getDataSize requires an index after the base.
func (l *currentLog) getDataSize(index uint64) int {
	if added := l.findNewEntry(index); added != nil {
		return len(added.Data)
	}
	return l.reported.GetDataSize(index)
}

// appendOverhead approximates the bytes of an entry in an append, beyond its data.
const appendOverhead = 32

// findAppendEnd returns the last index of the longest append after index within maxSize, which has at least one
// entry unless the log ends at index.
func (l *currentLog) findAppendEnd(index uint64, maxSize int) (endIndex uint64, size int) {
	lastIndex := l.getLastIndex()
	for endIndex = index; endIndex < lastIndex; endIndex++ {
		entrySize := l.getDataSize(endIndex+1) + appendOverhead
		if size+entrySize > maxSize && endIndex > index {
			break
		}
		size += entrySize
	}
	return endIndex, size
}

// findPossibleMatch returns the last position up to limit.Index whose term is at most limit.Term. Two logs can match
// at no later one. If the search leaves the log, the term of the result is zero.
func (l *currentLog) findPossibleMatch(limit storage.Position) storage.Position {
	index := limit.Index
	for ; l.hasIndex(index); index-- {
		if position := l.getPosition(index); position.Term <= limit.Term {
			return position
		}
	}
	return storage.Position{Index: index}
}

// appendEntries replaces the suffix from the index of the first on.
func (l *currentLog) appendEntries(entries []*rangelog.Entry) {
	firstIndex := entries[0].Index
	l.durableIndex = min(l.durableIndex, firstIndex-1)
	if len(l.entries) == 0 || firstIndex <= l.entries[0].Index {
		l.entries = slices.Clip(entries)
	} else if keptCount := int(firstIndex - l.entries[0].Index); keptCount == len(l.entries) {
		l.entries = append(l.entries, entries...)
	} else {
		l.entries = slices.Concat(l.entries[:keptCount], entries)
	}
}

func (l *currentLog) replaceWithSnapshot(base storage.LogBase) {
	l.snapshot, l.entries, l.durableIndex, l.writtenSnapshotIndex = &base, nil, base.Index, base.Index
}

// reportChanges moves the changes to the caller's log, and returns the added entries.
func (l *currentLog) reportChanges() []*rangelog.Entry {
	if l.snapshot != nil {
		*l.reported = NewRaftLog(*l.snapshot)
	}
	for _, added := range l.entries {
		l.reported.AppendEntry(added)
	}
	addedCount := uint64(len(l.entries))
	l.snapshot, l.entries = nil, nil
	return l.reported.GetEntriesAfter(l.reported.GetLastIndex() - addedCount)
}
