package rangelog

import "github.com/leasekv/leasekv/internal/storage"

// Log is a contiguous sequence of entries. Views share its array, so it never overwrites an element.
type Log struct {
	Base    storage.Position // The entry before the first.
	Entries []*Entry         // Only AppendEntry extends it.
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
	l.Entries = append(l.Entries, next)
}

func (l *Log) GetLast() storage.Position { return l.GetPosition(l.GetLastIndex()) }

func (l *Log) GetLastIndex() uint64 { return l.Base.Index + uint64(len(l.Entries)) }

// GetEntry requires base.Index < index <= the last index.
func (l *Log) GetEntry(index uint64) *Entry { return l.Entries[index-l.Base.Index-1] }

// GetEntriesAfter requires base.Index <= index.
func (l *Log) GetEntriesAfter(index uint64) []*Entry {
	return l.Entries[min(index-l.Base.Index, uint64(len(l.Entries))):]
}

// GetPosition requires base.Index <= index <= the last index.
func (l *Log) GetPosition(index uint64) storage.Position {
	if index == l.Base.Index {
		return l.Base
	}
	if l.lastRun.hasIndex(index) {
		return storage.Position{Term: l.lastRun.term, Index: index}
	}
	return l.GetEntry(index).Position
}

func (l *Log) HasPosition(position storage.Position) bool {
	return position.Index >= l.Base.Index && position.Index <= l.GetLastIndex() && l.GetPosition(position.Index) == position
}

// spareEntryCount saves a holder, whose log is short, a new array for almost every entry.
const spareEntryCount = 4

// DropPrefix removes the entries up to index. It copies the rest if that is cheap, so that their memory is freed.
func (l *Log) DropPrefix(index uint64) {
	droppedCount, rest := int(index-l.Base.Index), l.GetEntriesAfter(index)
	l.Base = l.GetPosition(index)
	l.Entries = rest
	if len(rest) <= 8*droppedCount {
		l.Entries = append(make([]*Entry, 0, len(rest)+spareEntryCount), rest...)
	}
}
