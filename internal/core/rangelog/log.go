package rangelog

import "leasekv/internal/storage"

// Log is a contiguous sequence of entries. Views share its array, so it never overwrites an element.
type Log struct {
	Base    storage.Position // The entry before the first.
	Entries []*Entry
}

func (l *Log) GetLast() storage.Position {
	if len(l.Entries) == 0 {
		return l.Base
	}
	return l.Entries[len(l.Entries)-1].Position
}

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
	return l.GetEntry(index).Position
}

func (l *Log) HasPosition(position storage.Position) bool {
	return position.Index >= l.Base.Index && position.Index <= l.GetLastIndex() && l.GetPosition(position.Index) == position
}

// DropPrefix removes the entries up to index. It copies the rest if that is cheap, so that their memory is freed.
func (l *Log) DropPrefix(index uint64) {
	droppedCount, rest := int(index-l.Base.Index), l.GetEntriesAfter(index)
	l.Base = l.GetPosition(index)
	l.Entries = rest
	if len(rest) <= 8*droppedCount {
		l.Entries = append([]*Entry(nil), rest...)
	}
}
