package message

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// FeedHeader starts a message of committed entries.
type FeedHeader struct {
	Token uint64 // Of the lease stream.
	// Offset is the cost of all earlier entries on the stream.
	Offset uint64
	// CompleteAt is a time of the holder by which the voter had committed no entry that it has not sent.
	CompleteAt clock.Instant
}

// AppendTo appends the record.
func (m FeedHeader) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, FeedHeaderKind, 0, m.Offset, field.EncodeInstant(m.CompleteAt))
	return finishWithID(buffer, offset, m.Token)
}

// ReadFeedHeader decodes the current record.
func (d *Decoder) ReadFeedHeader() FeedHeader {
	return FeedHeader{Offset: d.ReadNumber(), CompleteAt: field.ReadInstant(&d.body), Token: d.body.ReadUint64()}
}

// FeedEntry is a committed entry, and the term of the one before it.
type FeedEntry struct {
	Entry         *rangelog.Entry
	PrecedingTerm uint64
}

// AppendTo implements Record.
func (m FeedEntry) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, FeedEntryKind, rangeID, m.Entry.Term-m.PrecedingTerm, m.Entry.Term, m.Entry.Index)
	return finishWithBytes(buffer, offset, m.Entry.Data)
}

// ReadFeedEntry decodes the current record.
func (d *Decoder) ReadFeedEntry() FeedEntry {
	termIncrease, decoded := d.ReadNumber(), d.readEntry()
	if decoded == nil {
		return FeedEntry{}
	}
	return FeedEntry{decoded, decoded.Term - termIncrease}
}

func (d *Decoder) readEntry() *rangelog.Entry {
	decoded, err := rangelog.DecodeEntry(d.ReadPosition(), d.body.ReadBytes())
	if err != nil {
		d.RejectRecord()
	}
	return decoded
}

// SnapshotChunk is a part of a range's state at a visible position.
type SnapshotChunk struct {
	Token, Sequence uint64
	// These fields are set in the first chunk only. If AfterIndex is not zero, the snapshot has only later changes.
	Position                   storage.Position
	AfterIndex, TombstoneFloor uint64
	Metadata                   []byte

	IsLast bool
	writes []byte
}

// AddWrite copies write into the chunk.
func (m *SnapshotChunk) AddWrite(write *storage.Write) {
	m.writes = keyvalue.AppendWrite(wire.AppendUvarints(m.writes, write.Version), write)
}

// Reset empties the chunk, and keeps its memory.
func (m *SnapshotChunk) Reset(token, sequence uint64) {
	*m = SnapshotChunk{Token: token, Sequence: sequence, writes: m.writes[:0]}
}

// GetCost returns the share of the snapshot window that the chunk takes, which is about its size.
func (m *SnapshotChunk) GetCost() uint64 { return uint64(len(m.Metadata)+len(m.writes)) + 64 }

// AppendTo implements Record.
func (m *SnapshotChunk) AppendTo(buffer []byte, rangeID topology.RangeID) []byte {
	buffer, offset := beginRecord(buffer, SnapshotChunkKind, rangeID, m.Token, m.Sequence, m.Position.Term, m.Position.Index,
		m.AfterIndex, m.TombstoneFloor, wire.EncodeBool(m.IsLast))
	return finishWithBytes(wire.AppendBytes(buffer, m.Metadata), offset, m.writes)
}

// ReadSnapshotChunk decodes the current record.
func (d *Decoder) ReadSnapshotChunk() (m *SnapshotChunk, writes []storage.Write) {
	r := &d.body
	m = &SnapshotChunk{
		Token: r.ReadUvarint(), Sequence: r.ReadUvarint(), Position: d.ReadPosition(), AfterIndex: r.ReadUvarint(), TombstoneFloor: r.ReadUvarint(),
		IsLast: r.ReadBool(), Metadata: r.ReadBytes(), writes: r.ReadBytes(),
	}
	list := wire.NewReader(m.writes)
	for list.HasMore() {
		writes = append(writes, keyvalue.ReadWrite(&list, list.ReadUvarint()))
	}
	if list.GetError() != nil {
		d.RejectRecord()
	}
	return m, writes
}

// AppendConfiguration appends a record with a configuration of the cluster.
func AppendConfiguration(buffer []byte, cluster *topology.Cluster) []byte {
	buffer, offset := beginRecord(buffer, ConfigurationKind, 0)
	return finishWithBytes(buffer, offset, cluster.Encode())
}

// ReadConfiguration decodes the current record.
func (d *Decoder) ReadConfiguration() *topology.Cluster {
	cluster, err := topology.Decode(d.body.ReadBytes())
	if err != nil {
		d.RejectRecord()
	}
	return cluster
}
