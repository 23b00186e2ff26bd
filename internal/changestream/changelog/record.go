package changelog

import (
	"encoding/binary"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/storage"
)

const maxHeaderBytes = 5 * binary.MaxVarintLen64

// Record is a visible log entry.
type Record struct {
	Range topology.RangeID
	storage.Position
	PreviousTerm uint64
	// Data is that of the entry, or empty if the entry writes no key. At the start of an epoch, it has the preceding index.
	Data []byte
}

// GetPrevious returns the position of the preceding entry of the range.
func (r *Record) GetPrevious() storage.Position {
	previous := storage.Position{Term: r.PreviousTerm, Index: r.Index - 1}
	if r.isEpochStart() {
		previous.Index, _ = binary.Uvarint(r.Data)
	}
	return previous
}

// NewEpochRecord returns the record of the position at which an epoch begins. That is no entry, and skips indexes.
func NewEpochRecord(rangeID topology.RangeID, first, previous storage.Position) Record {
	return Record{rangeID, first, previous.Term, binary.AppendUvarint(nil, previous.Index)}
}

func (r *Record) isEpochStart() bool {
	return lineage.GetEpoch(r.Term) != lineage.GetEpoch(r.PreviousTerm)
}

// GetEntryData returns the data of the entry, which is empty if it writes no key.
func (r *Record) GetEntryData() []byte {
	if r.isEpochStart() {
		return nil
	}
	return r.Data
}

func (r *Record) appendTo(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendUvarints(buffer, uint64(r.Range), r.Term, r.Index, r.PreviousTerm), r.Data)
}

// ReadRecord decodes the next record of a result of Log.ReadRecords.
func ReadRecord(reader *wire.Reader) Record {
	return Record{topology.RangeID(reader.ReadUvarint()), field.ReadPosition(reader), reader.ReadUvarint(), reader.ReadBytes()}
}
