package rangelog

import (
	"slices"

	"github.com/leasekv/leasekv/internal/storage"
)

// Log is a contiguous sequence of entries: a packed prefix, and a decoded suffix. Views share the array of the suffix, so
// it never overwrites an element.
type Log struct {
	Base    storage.Position // The entry before the first.
	Decoded []*Entry         // The entries after packed. Only AppendEntry extends it.
	packed  packedEntries
	lastRun run
}

// run describes consecutive entries with one term and membership. The frequent queries use it, because reading an
// entry costs two cache misses.
type run struct {
	firstIndex, count uint64
	term              uint64
	membership        *Membership
}

func (r *run) hasIndex(index uint64) bool { return index-r.firstIndex < r.count }

// AppendEntry requires that next follows the last entry.
func (l *Log) AppendEntry(next *Entry) {
	if r := &l.lastRun; next.Index != r.firstIndex+r.count || next.Term != r.term || next.Membership != r.membership {
		*r = run{firstIndex: next.Index, term: next.Term, membership: next.Membership}
	}
	l.lastRun.count++
	l.Decoded = append(l.Decoded, next)
}

func (l *Log) GetLast() storage.Position { return l.GetPosition(l.GetLastIndex()) }

func (l *Log) GetLastIndex() uint64 { return l.Base.Index + uint64(l.GetLength()) }

// GetLength returns the number of entries.
func (l *Log) GetLength() int { return l.packed.getLength() + len(l.Decoded) }

// GetEntry requires base.Index < index <= the last index. It decodes a packed entry at each call.
func (l *Log) GetEntry(index uint64) *Entry {
	if offset := index - l.getLastPackedIndex() - 1; offset < uint64(len(l.Decoded)) {
		return l.Decoded[offset]
	}
	return l.unpackEntry(index)
}

// GetEntries returns the entries after index and up to lastIndex. It requires base.Index <= index <= lastIndex <= the last index.
func (l *Log) GetEntries(index, lastIndex uint64) []*Entry {
	if packedIndex := l.getLastPackedIndex(); index >= packedIndex {
		return l.Decoded[index-packedIndex : lastIndex-packedIndex]
	}
	entries := make([]*Entry, lastIndex-index)
	for offset := range entries {
		entries[offset] = l.GetEntry(index + 1 + uint64(offset))
	}
	return entries
}

// GetEntriesAfter requires base.Index <= index. A caller that may need only a few of many stored entries uses GetEntries.
func (l *Log) GetEntriesAfter(index uint64) []*Entry {
	return l.GetEntries(min(index, l.GetLastIndex()), l.GetLastIndex())
}

// GetPosition requires base.Index <= index <= the last index.
func (l *Log) GetPosition(index uint64) storage.Position {
	if index == l.Base.Index {
		return l.Base
	}
	if l.lastRun.hasIndex(index) {
		return storage.Position{Term: l.lastRun.term, Index: index}
	}
	return storage.Position{Term: l.getPackedForm(index).term, Index: index}
}

// GetKind is GetEntry(index).Kind without decoding.
func (l *Log) GetKind(index uint64) EntryKind { return l.getPackedForm(index).kind }

// GetDataSize is len(GetEntry(index).Data) without decoding.
func (l *Log) GetDataSize(index uint64) int { return len(l.getPackedForm(index).data) }

func (l *Log) HasPosition(position storage.Position) bool {
	return position.Index >= l.Base.Index && position.Index <= l.GetLastIndex() && l.GetPosition(position.Index) == position
}

// DropSuffix removes the entries after index, which is from base.Index to the last index. Later changes of the log do not
// affect an earlier copy or view of it.
func (l *Log) DropSuffix(index uint64) {
	if packedIndex := l.getLastPackedIndex(); index >= packedIndex {
		l.packed.dropSuffix(l.packed.getLength())
		l.Decoded = slices.Clip(l.Decoded[:index-packedIndex])
	} else {
		l.packed.dropSuffix(int(index - l.Base.Index))
		l.Decoded = nil
	}
}

// DropPrefix removes the entries up to index.
func (l *Log) DropPrefix(index uint64) {
	droppedCount := int(index - l.Base.Index)
	packedCount := min(droppedCount, l.packed.getLength())
	l.Base = l.GetPosition(index)
	l.packed.dropPrefix(packedCount)
	l.Decoded = dropElements(l.Decoded, droppedCount-packedCount, spareEntryCount)
}

// spareEntryCount saves a holder, whose log is short, a new array for almost every entry.
const spareEntryCount = 4

// dropElements returns elements without the first count. It copies the rest if that is cheap, so that what the dropped ones
// refer to is freed.
func dropElements[T any](elements []T, count, spareCapacity int) []T {
	rest := elements[count:]
	if count == 0 || len(rest) > 8*count {
		return rest
	}
	return append(make([]T, 0, len(rest)+spareCapacity), rest...)
}
