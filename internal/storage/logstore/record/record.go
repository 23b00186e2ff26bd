// Package record defines the format of the records in the files of a logstore.Store, and their addresses.
package record

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// Every file is a sequence of records. Integers are little-endian.
//
//	record: checksum[4] size[4] kind[1] range[2] body
//
// The checksum is the CRC-32C of the rest of the record, and size includes the header. A record does not depend on
// its position, so garbage collection copies it verbatim.
const (
	FormatVersion     = 2
	HeaderBytes       = 11
	WriteHeaderBytes  = HeaderBytes + 18
	UpdateHeaderBytes = HeaderBytes + 37
	OwnerRecordBytes  = HeaderBytes + storage.OwnerBytes
	MaxKeyBytes       = 1<<16 - 1
	// MaxUpdateBytes bounds the records of one update, and so any record but a page of an earlier release.
	MaxUpdateBytes = 32 << 20
	ReadChunkBytes = 256 << 10
)

// Kind selects the layout of a body.
type Kind uint8

const (
	valueKind           Kind = iota + 1 // version[8] expiresAt[8] keyLength[2] key value
	tombstoneKind                       // As valueKind, without a value.
	UpdateKind                          // flags[1] WriteCount[4] floor[8] PurgedVersion[8] term[8] index[8] metadata
	SegmentStartKind                    // The log address at which the previous segment ends[8].
	CheckpointStartKind                 // FormatVersion[8] hashKey[16] firstReplayedSegment[8]
	PageKind                            // depth[1], then the entries. Each part of a page but the last has the depth continuedPageDepth.
	CheckpointEndKind                   // The log address up to which the checkpoint may reflect updates[8], and optionally checkpointRevision[8].
	SyncMarkKind                        // A log address up to which the log is durable[8].
	MoveKind                            // The entry of a record that garbage collection has copied.
	OwnerKind                           // storage.Owner. Since format 2 it is the second record of a checkpoint, and the first of any other file.
	ManifestKind                        // number[8] size[8] digest[8] for each segment
	LegacyHintKind                      // As HintKind. Release 15a9483 damages metadata when it replays this kind, and ignores the other.
	SummaryKind                         // The log addresses of its start[8] and end[8], then records as in HintKind.
	HintKind                            // The segment's size[8] and digest[8], then update and move records. It is the only record of a hint file.
	encodedValueKind                    // As valueKind, with the storage.Encoding[1] between the key and the value.
)

// CastagnoliTable is the CRC table of every checksum.
var CastagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ErrInvalidRecord reports a truncated record or a checksum mismatch, which at the end of the log is a torn write.
var ErrInvalidRecord = fmt.Errorf("%w: truncated record or checksum mismatch", storage.ErrCorrupt)

// Record is an encoded record of at least HeaderBytes.
type Record []byte

// GetKind returns the kind in the header.
func (r Record) GetKind() Kind { return Kind(r[8]) }

// GetBody returns the bytes after the header.
func (r Record) GetBody() []byte { return r[HeaderBytes:] }

// GetRangeID returns the range in the header.
func (r Record) GetRangeID() topology.RangeID {
	return topology.RangeID(binary.LittleEndian.Uint16(r[9:]))
}

// IsValid accepts a slice of any length.
func (r Record) IsValid() bool {
	return len(r) >= HeaderBytes && int(binary.LittleEndian.Uint32(r[4:])) == len(r) &&
		r.GetRangeID() < topology.SlotCount && crc32.Checksum(r[4:], CastagnoliTable) == binary.LittleEndian.Uint32(r)
}

// BeginRecord appends a header. The caller appends the body and calls FinishRecord.
func BeginRecord(buffer []byte, kind Kind, rangeID topology.RangeID) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, 0, 0, 0, 0, 0, 0, 0, 0, byte(kind)), uint16(rangeID))
}

// FinishRecord sets the size and the checksum of encoded.
func FinishRecord(encoded Record) {
	binary.LittleEndian.PutUint32(encoded[4:], uint32(len(encoded)))
	binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], CastagnoliTable))
}

// AppendIntegers appends 8 bytes for each of integers.
func AppendIntegers(buffer []byte, integers ...uint64) []byte {
	for _, integer := range integers {
		buffer = binary.LittleEndian.AppendUint64(buffer, integer)
	}
	return buffer
}

// AppendIntegerRecord appends a record whose body is integers.
func AppendIntegerRecord(buffer []byte, kind Kind, integers ...uint64) []byte {
	start := len(buffer)
	buffer = AppendIntegers(BeginRecord(buffer, kind, 0), integers...)
	FinishRecord(buffer[start:])
	return buffer
}

// NewFormatError returns a storage.ErrCorrupt that says that r is not what expected describes.
func (r Record) NewFormatError(expected string) error {
	return fmt.Errorf("%w: a record of kind %d and %d bytes is not %s", storage.ErrCorrupt, r.GetKind(), len(r), expected)
}

// DecodeIntegers decodes the start of a result of AppendIntegerRecord.
func (r Record) DecodeIntegers(kind Kind, integers ...*uint64) error {
	if r.GetKind() != kind || len(r.GetBody()) < 8*len(integers) {
		return r.NewFormatError(fmt.Sprintf("of kind %d with %d integers", kind, len(integers)))
	}
	for index, integer := range integers {
		*integer = binary.LittleEndian.Uint64(r.GetBody()[8*index:])
	}
	return nil
}

// GetWriteSize returns the number of bytes that AppendWrite appends.
func GetWriteSize(write *storage.Write) int {
	if !write.Exists {
		return WriteHeaderBytes + len(write.Key)
	}
	if write.Encoding != storage.PlainString {
		return WriteHeaderBytes + len(write.Key) + 1 + len(write.Value)
	}
	return WriteHeaderBytes + len(write.Key) + len(write.Value)
}

// AppendWrite appends a value or tombstone record.
func AppendWrite(buffer []byte, rangeID topology.RangeID, write *storage.Write) []byte {
	start, kind, stored := len(buffer), valueKind, write.Record
	if !write.Exists {
		kind, stored = tombstoneKind, storage.Record{Version: write.Version}
	} else if write.Encoding != storage.PlainString {
		kind = encodedValueKind
	}
	buffer = AppendIntegers(BeginRecord(buffer, kind, rangeID), stored.Version, uint64(stored.ExpiresAt))
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(len(write.Key))), write.Key...)
	if kind == encodedValueKind {
		buffer = append(buffer, byte(stored.Encoding))
	}
	buffer = append(buffer, stored.Value...)
	FinishRecord(buffer[start:])
	return buffer
}

// IsWrite reports whether r is a value or a tombstone.
func (r Record) IsWrite() bool {
	return r.GetKind() == valueKind || r.GetKind() == encodedValueKind || r.GetKind() == tombstoneKind
}

// DecodeValue returns what follows the key, which ends at keyEnd. It accepts any bytes, because the cache may be overwriting r.
func (r Record) DecodeValue(keyEnd int) (_ storage.Encoding, value []byte, isValid bool) {
	switch {
	case r.GetKind() != encodedValueKind && keyEnd <= len(r):
		return storage.PlainString, r[keyEnd:], true
	case keyEnd < len(r):
		return storage.Encoding(r[keyEnd]), r[keyEnd+1:], true
	default:
		return 0, nil, false
	}
}

// VerifyWrite is DecodeWrite for the unverified bytes at source, a location in the index of rangeID.
func (r Record) VerifyWrite(rangeID topology.RangeID, source Location, write *storage.Write) error {
	if !r.IsValid() {
		return ErrInvalidRecord
	}
	if r.GetRangeID() != rangeID || (r.GetKind() == tombstoneKind) != source.IsTombstone() {
		return r.NewFormatError(fmt.Sprintf("the one that the index of range %d refers to", rangeID))
	}
	return r.DecodeWrite(write)
}

// DecodeWrite fills write with references to the record's memory.
func (r Record) DecodeWrite(write *storage.Write) error {
	if !r.IsWrite() || len(r) < WriteHeaderBytes || len(r) > MaxWriteBytes {
		return r.NewFormatError("a write")
	}
	body := r.GetBody()
	keyEnd := WriteHeaderBytes + int(binary.LittleEndian.Uint16(body[16:]))
	encoding, value, isValid := r.DecodeValue(keyEnd)
	if !isValid {
		return r.NewFormatError("as long as its key")
	}
	write.Key, write.Value, write.Exists, write.Encoding = r[WriteHeaderBytes:keyEnd], nil, r.GetKind() != tombstoneKind, encoding
	write.Version, write.ExpiresAt = binary.LittleEndian.Uint64(body), int64(binary.LittleEndian.Uint64(body[8:]))
	if write.Exists {
		write.Value = value
	}
	return nil
}

// UpdateHeader precedes the WriteCount writes or moves of an update. Replay applies all of them or none.
type UpdateHeader struct {
	RangeID        topology.RangeID
	IsClear        bool
	IsContinued    bool // Replay applies the update only together with the next one.
	WriteCount     uint32
	TombstoneFloor uint64
	PurgedVersion  uint64 // Unless zero, the tombstones up to this version are removed.
	State          storage.RangeState
}

const (
	clearFlag = 1 << iota
	metadataFlag
	continuedFlag
)

// AppendTo appends a record of UpdateKind.
func (h *UpdateHeader) AppendTo(buffer []byte) []byte {
	var flags byte
	if h.IsClear {
		flags |= clearFlag
	}
	if h.State.Metadata != nil {
		flags |= metadataFlag
	}
	if h.IsContinued {
		flags |= continuedFlag
	}
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(BeginRecord(buffer, UpdateKind, h.RangeID), flags), h.WriteCount)
	buffer = AppendIntegers(buffer, h.TombstoneFloor, h.PurgedVersion, h.State.Applied.Term, h.State.Applied.Index)
	buffer = append(buffer, h.State.Metadata...)
	FinishRecord(buffer[start:])
	return buffer
}

// DecodeUpdate returns a header that refers to none of the record's memory.
func (r Record) DecodeUpdate() (UpdateHeader, error) {
	if r.GetKind() != UpdateKind || len(r) < UpdateHeaderBytes {
		return UpdateHeader{}, r.NewFormatError("an update header")
	}
	body, order := r.GetBody(), binary.LittleEndian
	header := UpdateHeader{
		RangeID: r.GetRangeID(), IsClear: body[0]&clearFlag != 0, IsContinued: body[0]&continuedFlag != 0,
		WriteCount: order.Uint32(body[1:]), TombstoneFloor: order.Uint64(body[5:]), PurgedVersion: order.Uint64(body[13:]),
		State: storage.RangeState{Applied: storage.Position{Term: order.Uint64(body[21:]), Index: order.Uint64(body[29:])}},
	}
	if body[0]&metadataFlag != 0 {
		header.State.Metadata = slices.Clone(r[UpdateHeaderBytes:])
	}
	return header, nil
}

// IsOwner accepts a nil record.
func (r Record) IsOwner() bool { return len(r) == OwnerRecordBytes && r.GetKind() == OwnerKind }
