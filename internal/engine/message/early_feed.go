package message

import (
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// UncommittedEntry is an entry of the sender's Raft log that has the term of the one before it.
type UncommittedEntry struct{ Entry *rangelog.Entry }

// AppendTo implements Record.
func (m UncommittedEntry) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, UncommittedEntryKind, rangeID, m.Entry.Term, m.Entry.Index)
	return finishWithBytes(buffer, offset, m.Entry.Data)
}

// ReadUncommittedEntry decodes the current record.
func (d *Decoder) ReadUncommittedEntry() UncommittedEntry { return UncommittedEntry{d.readEntry()} }

// ReleasedTerm is the term of the entries that the range's later Cover and Release records on this stream name.
type ReleasedTerm uint64

// AppendTo implements Record.
func (m ReleasedTerm) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	return appendRecord(buffer, ReleasedTermKind, rangeID, uint64(m))
}
