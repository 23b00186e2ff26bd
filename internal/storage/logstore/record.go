package logstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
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
	formatVersion     = 2
	recordHeaderBytes = 11
	writeHeaderBytes  = recordHeaderBytes + 18
	updateHeaderBytes = recordHeaderBytes + 37
	ownerRecordBytes  = recordHeaderBytes + storage.OwnerBytes
	maxKeyBytes       = 1<<16 - 1
	// maxUpdateBytes bounds the records of one update, and so any record but a page of an earlier release.
	maxUpdateBytes = 32 << 20
	readChunkBytes = 256 << 10
)

type recordKind uint8

const (
	valueKind           recordKind = iota + 1 // version[8] expiresAt[8] keyLength[2] key value
	tombstoneKind                             // As valueKind, without a value.
	updateKind                                // flags[1] writeCount[4] floor[8] purgedVersion[8] term[8] index[8] metadata
	segmentStartKind                          // The log address at which the previous segment ends[8].
	checkpointStartKind                       // formatVersion[8] hashKey[16] firstReplayedSegment[8]
	pageKind                                  // depth[1], then the entries. Each part of a page but the last has the depth continuedPageDepth.
	checkpointEndKind                         // The log address up to which the checkpoint may reflect updates[8], and optionally checkpointRevision[8].
	syncMarkKind                              // A log address up to which the log is durable[8].
	moveKind                                  // The entry of a record that garbage collection has copied.
	ownerKind                                 // storage.Owner. Since format 2 it is the second record of a checkpoint, and the first of any other file.
	manifestKind                              // number[8] size[8] digest[8] for each segment
	legacyHintKind                            // As hintKind. Release 15a9483 damages metadata when it replays this kind, and ignores the other.
	summaryKind                               // The log addresses of its start[8] and end[8], then records as in hintKind.
	hintKind                                  // The segment's size[8] and digest[8], then update and move records. It is the only record of a hint file.
	encodedValueKind                          // As valueKind, with the storage.Encoding[1] between the key and the value.
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// errInvalidRecord reports a truncated record or a checksum mismatch, which at the end of the log is a torn write.
var errInvalidRecord = fmt.Errorf("%w: truncated record or checksum mismatch", storage.ErrCorrupt)

// record is an encoded record of at least recordHeaderBytes.
type record []byte

func (r record) getKind() recordKind { return recordKind(r[8]) }
func (r record) getBody() []byte     { return r[recordHeaderBytes:] }
func (r record) getRangeID() topology.RangeID {
	return topology.RangeID(binary.LittleEndian.Uint16(r[9:]))
}

// isValid accepts a slice of any length.
func (r record) isValid() bool {
	return len(r) >= recordHeaderBytes && int(binary.LittleEndian.Uint32(r[4:])) == len(r) &&
		r.getRangeID() < topology.SlotCount && crc32.Checksum(r[4:], castagnoliTable) == binary.LittleEndian.Uint32(r)
}

// beginRecord appends a header. The caller appends the body and calls finishRecord.
func beginRecord(buffer []byte, kind recordKind, rangeID topology.RangeID) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, 0, 0, 0, 0, 0, 0, 0, 0, byte(kind)), uint16(rangeID))
}

func finishRecord(encoded record) {
	binary.LittleEndian.PutUint32(encoded[4:], uint32(len(encoded)))
	binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], castagnoliTable))
}

func appendIntegers(buffer []byte, integers ...uint64) []byte {
	for _, integer := range integers {
		buffer = binary.LittleEndian.AppendUint64(buffer, integer)
	}
	return buffer
}

func appendIntegerRecord(buffer []byte, kind recordKind, integers ...uint64) []byte {
	start := len(buffer)
	buffer = appendIntegers(beginRecord(buffer, kind, 0), integers...)
	finishRecord(buffer[start:])
	return buffer
}

func (r record) newFormatError(expected string) error {
	return fmt.Errorf("%w: a record of kind %d and %d bytes is not %s", storage.ErrCorrupt, r.getKind(), len(r), expected)
}

// decodeIntegers decodes the start of a result of appendIntegerRecord.
func (r record) decodeIntegers(kind recordKind, integers ...*uint64) error {
	if r.getKind() != kind || len(r.getBody()) < 8*len(integers) {
		return r.newFormatError(fmt.Sprintf("of kind %d with %d integers", kind, len(integers)))
	}
	for index, integer := range integers {
		*integer = binary.LittleEndian.Uint64(r.getBody()[8*index:])
	}
	return nil
}

func getWriteSize(write *storage.Write) int {
	if !write.Exists {
		return writeHeaderBytes + len(write.Key)
	}
	if write.Encoding != storage.PlainString {
		return writeHeaderBytes + len(write.Key) + 1 + len(write.Value)
	}
	return writeHeaderBytes + len(write.Key) + len(write.Value)
}

func appendWrite(buffer []byte, rangeID topology.RangeID, write *storage.Write) []byte {
	start, kind, stored := len(buffer), valueKind, write.Record
	if !write.Exists {
		kind, stored = tombstoneKind, storage.Record{Version: write.Version}
	} else if write.Encoding != storage.PlainString {
		kind = encodedValueKind
	}
	buffer = appendIntegers(beginRecord(buffer, kind, rangeID), stored.Version, uint64(stored.ExpiresAt))
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(len(write.Key))), write.Key...)
	if kind == encodedValueKind {
		buffer = append(buffer, byte(stored.Encoding))
	}
	buffer = append(buffer, stored.Value...)
	finishRecord(buffer[start:])
	return buffer
}

func (r record) isWrite() bool {
	return r.getKind() == valueKind || r.getKind() == encodedValueKind || r.getKind() == tombstoneKind
}

// decodeValue returns what follows the key, which ends at keyEnd. It accepts any bytes, because the cache may be overwriting r.
func (r record) decodeValue(keyEnd int) (_ storage.Encoding, value []byte, isValid bool) {
	switch {
	case r.getKind() != encodedValueKind && keyEnd <= len(r):
		return storage.PlainString, r[keyEnd:], true
	case keyEnd < len(r):
		return storage.Encoding(r[keyEnd]), r[keyEnd+1:], true
	default:
		return 0, nil, false
	}
}

// verifyWrite is decodeWrite for the unverified bytes at source, a location in the index of rangeID.
func (r record) verifyWrite(rangeID topology.RangeID, source location, write *storage.Write) error {
	if !r.isValid() {
		return errInvalidRecord
	}
	if r.getRangeID() != rangeID || (r.getKind() == tombstoneKind) != source.isTombstone() {
		return r.newFormatError(fmt.Sprintf("the one that the index of range %d refers to", rangeID))
	}
	return r.decodeWrite(write)
}

// decodeWrite fills write with references to the record's memory.
func (r record) decodeWrite(write *storage.Write) error {
	if !r.isWrite() || len(r) < writeHeaderBytes || len(r) > maxWriteBytes {
		return r.newFormatError("a write")
	}
	body := r.getBody()
	keyEnd := writeHeaderBytes + int(binary.LittleEndian.Uint16(body[16:]))
	encoding, value, isValid := r.decodeValue(keyEnd)
	if !isValid {
		return r.newFormatError("as long as its key")
	}
	write.Key, write.Value, write.Exists, write.Encoding = r[writeHeaderBytes:keyEnd], nil, r.getKind() != tombstoneKind, encoding
	write.Version, write.ExpiresAt = binary.LittleEndian.Uint64(body), int64(binary.LittleEndian.Uint64(body[8:]))
	if write.Exists {
		write.Value = value
	}
	return nil
}

// updateHeader precedes the writeCount writes or moves of an update. Replay applies all of them or none.
type updateHeader struct {
	rangeID        topology.RangeID
	isClear        bool
	isContinued    bool // Replay applies the update only together with the next one.
	writeCount     uint32
	tombstoneFloor uint64
	purgedVersion  uint64 // Unless zero, the tombstones up to this version are removed.
	state          storage.RangeState
}

const (
	clearFlag = 1 << iota
	metadataFlag
	continuedFlag
)

func (h *updateHeader) appendTo(buffer []byte) []byte {
	var flags byte
	if h.isClear {
		flags |= clearFlag
	}
	if h.state.Metadata != nil {
		flags |= metadataFlag
	}
	if h.isContinued {
		flags |= continuedFlag
	}
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(beginRecord(buffer, updateKind, h.rangeID), flags), h.writeCount)
	buffer = appendIntegers(buffer, h.tombstoneFloor, h.purgedVersion, h.state.Applied.Term, h.state.Applied.Index)
	buffer = append(buffer, h.state.Metadata...)
	finishRecord(buffer[start:])
	return buffer
}

// decodeUpdate returns a header that refers to none of the record's memory.
func (r record) decodeUpdate() (updateHeader, error) {
	if r.getKind() != updateKind || len(r) < updateHeaderBytes {
		return updateHeader{}, r.newFormatError("an update header")
	}
	body, order := r.getBody(), binary.LittleEndian
	header := updateHeader{
		rangeID: r.getRangeID(), isClear: body[0]&clearFlag != 0, isContinued: body[0]&continuedFlag != 0,
		writeCount: order.Uint32(body[1:]), tombstoneFloor: order.Uint64(body[5:]), purgedVersion: order.Uint64(body[13:]),
		state: storage.RangeState{Applied: storage.Position{Term: order.Uint64(body[21:]), Index: order.Uint64(body[29:])}},
	}
	if body[0]&metadataFlag != 0 {
		header.state.Metadata = slices.Clone(r[updateHeaderBytes:])
	}
	return header, nil
}

// appendEntry appends hash[8] check[4] expiry[4] location[8] version[8].
func appendEntry(buffer []byte, e *entry) []byte {
	order := binary.LittleEndian
	buffer = order.AppendUint32(order.AppendUint32(order.AppendUint64(buffer, e.hash), e.check), e.expiry)
	return order.AppendUint64(order.AppendUint64(buffer, e.location), e.version)
}

func appendMove(buffer []byte, rangeID topology.RangeID, moved *entry) []byte {
	start := len(buffer)
	buffer = appendEntry(beginRecord(buffer, moveKind, rangeID), moved)
	finishRecord(buffer[start:])
	return buffer
}

func (r record) isMove() bool { return r.getKind() == moveKind && len(r.getBody()) == entryBytes }

// decodeEntry decodes the first entryBytes of encoded.
func decodeEntry(encoded []byte) (entry, error) {
	order := binary.LittleEndian
	e := entry{order.Uint64(encoded), order.Uint32(encoded[8:]), order.Uint32(encoded[12:]), order.Uint64(encoded[16:]), order.Uint64(encoded[24:])}
	if size := location(e.location).getSize(); e.hash == 0 || size < writeHeaderBytes {
		return entry{}, fmt.Errorf("%w: an index entry has hash %x and a record of %d bytes", storage.ErrCorrupt, e.hash, size)
	}
	return e, nil
}

// recordReader reads the records of a file in order.
type recordReader struct {
	file   io.ReaderAt
	offset int64  // Of the next record.
	unread []byte // The bytes at offset; part of buffer.
	buffer []byte
	// chunkBytes is the minimum size of a read. Zero means readChunkBytes.
	chunkBytes int
	// maxRecordBytes is the size above which a record is invalid. Zero means maxUpdateBytes.
	maxRecordBytes int64
}

func (r *recordReader) resetTo(file io.ReaderAt) { r.file, r.offset, r.unread = file, 0, nil }

// readRecord returns a valid record, which the next call overwrites. At the end of the file the error is
// errInvalidRecord.
func (r *recordReader) readRecord() (record, error) {
	if err := r.fillBuffer(recordHeaderBytes); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(r.unread[4:]))
	if int64(size) > cmp.Or(r.maxRecordBytes, maxUpdateBytes) {
		return nil, errInvalidRecord
	}
	if err := r.fillBuffer(size); err != nil {
		return nil, err
	}
	next := record(r.unread[:size])
	if !next.isValid() {
		return nil, errInvalidRecord
	}
	r.unread, r.offset = r.unread[size:], r.offset+int64(size)
	return next, nil
}

// hasBufferedRecord reports whether the next call of readRecord leaves the earlier records intact.
func (r *recordReader) hasBufferedRecord() bool {
	return len(r.unread) >= recordHeaderBytes && int(binary.LittleEndian.Uint32(r.unread[4:])) <= len(r.unread)
}

func (r *recordReader) fillBuffer(requiredBytes int) error {
	if len(r.unread) >= requiredBytes {
		return nil
	}
	bufferBytes := max(requiredBytes, cmp.Or(r.chunkBytes, readChunkBytes))
	r.buffer = slices.Grow(r.buffer[:0], bufferBytes)[:bufferBytes]
	keptBytes := copy(r.buffer, r.unread)
	readBytes, err := r.file.ReadAt(r.buffer[keptBytes:], r.offset+int64(keptBytes))
	r.unread = r.buffer[:keptBytes+readBytes]
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if len(r.unread) < requiredBytes {
		return errInvalidRecord
	}
	return nil
}
