package changelog

import (
	"encoding/binary"

	"leasekv/internal/core/field"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/wire"
)

const maxHeaderBytes = 5 * binary.MaxVarintLen64

// Record is a visible log entry.
type Record struct {
	Range topology.RangeID
	storage.Position
	PreviousTerm uint64
	// Data is that of the entry, or empty if the entry writes no key.
	Data []byte
}

// GetPrevious returns the position of the preceding entry of the range.
func (r *Record) GetPrevious() storage.Position {
	return storage.Position{Term: r.PreviousTerm, Index: r.Index - 1}
}

func (r *Record) appendTo(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendUvarints(buffer, uint64(r.Range), r.Term, r.Index, r.PreviousTerm), r.Data)
}

// ReadRecord decodes the next record of a result of Log.ReadRecords.
func ReadRecord(reader *wire.Reader) Record {
	return Record{topology.RangeID(reader.ReadUvarint()), field.ReadPosition(reader), reader.ReadUvarint(), reader.ReadBytes()}
}
