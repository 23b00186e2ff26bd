package pebblestore

import (
	"encoding/binary"
	"fmt"

	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// The key space. Integers are big-endian, so that keys sort numerically.
//
//	'd' time[8] recordKey                 version[8] of the tombstone written at that time
//	'e' expiresAt[8] recordKey            version[8] of the record
//	'f'                                   formatVersion, in decimal
//	'r' range[2] scanPosition[6] key      version[8] for a tombstone, else version[8] expiresAt[8] value
//	's' range[2] field[1]                 see the field constants
const (
	tombstoneIndexPrefix = 'd'
	expiryIndexPrefix    = 'e'
	formatKey            = "f"
	recordPrefix         = 'r'
	statePrefix          = 's'

	appliedField    = 'a' // term[8] index[8]
	floorField      = 'f' // tombstoneFloor[8]
	metadataField   = 'm'
	hasRecordsField = 'r' // Empty; present if the range was written since its last Clear.

	formatVersion = "1"

	recordKeyHeaderBytes = 9
	indexKeyHeaderBytes  = 9
	stateKeyBytes        = 4
	tombstoneBytes       = 8
	recordHeaderBytes    = 16
)

// appendRecordBound appends the lowest record key of rangeID with a scan position of at least position.
func appendRecordBound(buffer []byte, rangeID topology.RangeID, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, recordPrefix), uint64(rangeID)<<48|position)
}

func appendRecordKey(buffer []byte, rangeID topology.RangeID, key []byte) []byte {
	return append(appendRecordBound(buffer, rangeID, storage.GetScanPosition(key)), key...)
}

// getRangeID returns the range of a record key or state key.
func getRangeID(key []byte) topology.RangeID {
	return topology.RangeID(binary.BigEndian.Uint16(key[1:]))
}

func encodeStateKey(rangeID topology.RangeID, field byte) []byte {
	return []byte{statePrefix, byte(rangeID >> 8), byte(rangeID), field}
}

func getRecordSize(record *storage.Record) int {
	if !record.Exists {
		return tombstoneBytes
	}
	return recordHeaderBytes + len(record.Value)
}

// encodeRecord fills encoded, whose length is getRecordSize(record).
func encodeRecord(encoded []byte, record *storage.Record) {
	binary.BigEndian.PutUint64(encoded, record.Version)
	if record.Exists {
		binary.BigEndian.PutUint64(encoded[8:], uint64(record.ExpiresAt))
		copy(encoded[recordHeaderBytes:], record.Value)
	}
}

// decodeRecord returns a record whose value aliases encoded.
func decodeRecord(encoded []byte) (storage.Record, error) {
	if len(encoded) == tombstoneBytes {
		return storage.Record{Version: binary.BigEndian.Uint64(encoded)}, nil
	}
	if len(encoded) < recordHeaderBytes {
		return storage.Record{}, fmt.Errorf("%w: a record has %d bytes, expected at least %d", storage.ErrCorrupt, len(encoded), recordHeaderBytes)
	}
	return storage.Record{
		Value: encoded[recordHeaderBytes:], Version: binary.BigEndian.Uint64(encoded),
		ExpiresAt: int64(binary.BigEndian.Uint64(encoded[8:])), Exists: true,
	}, nil
}
