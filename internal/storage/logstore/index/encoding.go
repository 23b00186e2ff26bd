package index

import (
	"encoding/binary"
	"fmt"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// AppendEntry appends hash[8] check[4] expiry[4] location[8] version[8].
func AppendEntry(buffer []byte, e *Entry) []byte {
	order := binary.LittleEndian
	buffer = order.AppendUint32(order.AppendUint32(order.AppendUint64(buffer, e.Hash), e.Check), e.Expiry)
	return order.AppendUint64(order.AppendUint64(buffer, e.Location), e.Version)
}

// AppendMove appends a record of record.MoveKind.
func AppendMove(buffer []byte, rangeID topology.RangeID, moved *Entry) []byte {
	start := len(buffer)
	buffer = AppendEntry(record.BeginRecord(buffer, record.MoveKind, rangeID), moved)
	record.FinishRecord(buffer[start:])
	return buffer
}

// IsMoveRecord reports whether r has the kind and size of a result of AppendMove.
func IsMoveRecord(r record.Record) bool {
	return r.GetKind() == record.MoveKind && len(r.GetBody()) == EntryBytes
}

// DecodeFrom sets e to the first EntryBytes of encoded.
func (e *Entry) DecodeFrom(encoded []byte) error {
	order := binary.LittleEndian
	e.Version, e.Location = order.Uint64(encoded[24:]), order.Uint64(encoded[16:])
	e.Hash, e.Check, e.Expiry = order.Uint64(encoded), order.Uint32(encoded[8:]), order.Uint32(encoded[12:])
	if size := record.Location(e.Location).GetSize(); e.Hash == 0 || size < record.WriteHeaderBytes {
		return fmt.Errorf("%w: an index entry has hash %x and a record of %d bytes", storage.ErrCorrupt, e.Hash, size)
	}
	return nil
}
