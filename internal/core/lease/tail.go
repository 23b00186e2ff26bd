package lease

import (
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// UncommittedTail has the entries that a holder has received before their commit (rule R3). They are consecutive, follow
// the committed log, and have the term of its last entry. Each method takes the position of that entry as committed.
type UncommittedTail struct {
	entries []*rangelog.Entry
}

// PruneEntries drops the entries that no longer follow committed.
func (t *UncommittedTail) PruneEntries(committed storage.Position) {
	for len(t.entries) > 0 && t.entries[0].Index <= committed.Index {
		t.entries[0], t.entries = nil, t.entries[1:]
	}
	if len(t.entries) == 0 || !isSuccessor(t.entries[0].Position, committed) {
		t.entries = nil
	}
}

func isSuccessor(next, previous storage.Position) bool {
	return next == storage.Position{Term: previous.Term, Index: previous.Index + 1}
}

// GetLast returns the position of the last entry, or committed if there is none.
func (t *UncommittedTail) GetLast(committed storage.Position) storage.Position {
	t.PruneEntries(committed)
	return storage.Position{Term: committed.Term, Index: committed.Index + uint64(len(t.entries))}
}

// GetEntriesAfter returns the entries after index, which is from committed.Index on. They are valid until the tail changes.
func (t *UncommittedTail) GetEntriesAfter(committed storage.Position, index uint64) []*rangelog.Entry {
	t.PruneEntries(committed)
	return t.entries[min(index-committed.Index, uint64(len(t.entries))):]
}

// AddEntry reports whether next continues the tail, and appends it if so.
func (t *UncommittedTail) AddEntry(committed storage.Position, next *rangelog.Entry) bool {
	if !isSuccessor(next.Position, t.GetLast(committed)) {
		return false
	}
	t.entries = append(t.entries, next)
	return true
}

// FindCommitted returns the entry after committed if it precedes or is proof, a position that is known to be committed.
// Entries of one term are from one leader's log, whereas a later term may have replaced them.
func (t *UncommittedTail) FindCommitted(committed, proof storage.Position) *rangelog.Entry {
	if t.PruneEntries(committed); len(t.entries) == 0 || proof.Term != committed.Term || proof.Index <= committed.Index {
		return nil
	}
	return t.entries[0]
}
