package rangelog

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/storage"
)

// packedEntry is an entry that the store has. A voter retains hundreds of thousands of those, only for replicas that fall
// behind. Decoded, they would be most of what the garbage collector marks, and reads are slow while it does (journal/packed-log.md).
type packedEntry struct {
	membership *Membership
	data       []byte
	term       uint64
	request    RequestID
	kind       EntryKind
}

// minPackedCount amortizes the new array of the decoded entries.
const minPackedCount = 8

func packEntry(e *Entry) packedEntry {
	return packedEntry{membership: e.Membership, data: e.Data, term: e.Term, request: e.Request, kind: e.Kind}
}

// PackPrefix may pack the entries up to index, which is at most the last index. They lose SeenAt and CommittedAt.
func (l *Log) PackPrefix(index uint64) {
	if index < l.getLastPackedIndex()+minPackedCount {
		return
	}
	count := int(index - l.getLastPackedIndex())
	for _, e := range l.Decoded[:count] {
		l.packed.appendEntry(packEntry(e))
	}
	l.Decoded = dropElements(l.Decoded, count, 2*minPackedCount)
}

func (l *Log) getLastPackedIndex() uint64 { return l.Base.Index + uint64(l.packed.getLength()) }

// getPackedForm requires base.Index < index <= the last index.
func (l *Log) getPackedForm(index uint64) packedEntry {
	if packedIndex := l.getLastPackedIndex(); index > packedIndex {
		return packEntry(l.Decoded[index-packedIndex-1])
	}
	return l.packed.getEntry(int(index - l.Base.Index - 1))
}

func (l *Log) unpackEntry(index uint64) *Entry {
	packed := l.getPackedForm(index)
	e, err := DecodeEntry(storage.Position{Term: packed.term, Index: index}, packed.data)
	if err != nil {
		panic(fmt.Errorf("the data of a log entry has changed in memory: %w", err))
	}
	e.Membership = packed.membership
	return e
}
