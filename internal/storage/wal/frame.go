package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/leasekv/leasekv/internal/storage"
)

// A segment file is a header followed by frames. Integers are little-endian.
//
//	header: magic[8] formatVersion[4] salt[8] checksum[4] previousSalt[8] owner[36] checksum[4]
//	frame:  salt[8] checksum[4] batchNumber[8] payloadLength[8] payload
//
// A header of format 1 ends after its first checksum.
//
// The first frame holds a checkpoint, and every later one the updates of one Append. Batch numbers are consecutive
// across segments. The salt is random per segment, so neither the old content of a recycled file nor a client's
// value can be taken for a frame.
const (
	segmentMagic       = "leasekvW"
	formatVersion      = 2
	format1HeaderBytes = 24
	segmentHeaderBytes = format1HeaderBytes + 12 + storage.OwnerBytes
	frameHeaderBytes   = 28
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// appendChecksum appends the checksum of buffer to it.
func appendChecksum(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer, castagnoliTable))
}

// hasValidChecksum reports whether data, of at least 4 bytes, is a result of appendChecksum.
func hasValidChecksum(data []byte) bool {
	end := len(data) - 4
	return crc32.Checksum(data[:end], castagnoliTable) == binary.LittleEndian.Uint32(data[end:])
}

type segmentHeader struct {
	version uint32
	salt    uint64
	// previousSalt is the salt of the segment with the preceding number.
	previousSalt uint64
	owner        storage.Owner
}

func encodeSegmentHeader(salt, previousSalt uint64, owner storage.Owner) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(segmentMagic), formatVersion)
	header = appendChecksum(binary.LittleEndian.AppendUint64(header, salt))
	return appendChecksum(owner.AppendTo(binary.LittleEndian.AppendUint64(header, previousSalt)))
}

// decodeSegmentHeader decodes the start of data. path is for error messages.
func decodeSegmentHeader(path string, data []byte) (segmentHeader, error) {
	if len(data) < format1HeaderBytes || !bytes.HasPrefix(data, []byte(segmentMagic)) || !hasValidChecksum(data[:format1HeaderBytes]) {
		return segmentHeader{}, newCorruptionError(path, 0, "invalid segment header")
	}
	header := segmentHeader{version: binary.LittleEndian.Uint32(data[8:]), salt: binary.LittleEndian.Uint64(data[12:])}
	switch {
	case header.version == 1:
		return header, nil
	case header.version != formatVersion:
		return segmentHeader{}, fmt.Errorf("%s has format version %d, but this program supports 1 to %d", path, header.version, formatVersion)
	case len(data) < segmentHeaderBytes || !hasValidChecksum(data[:segmentHeaderBytes]):
		return segmentHeader{}, newCorruptionError(path, format1HeaderBytes, "invalid segment header")
	}
	header.previousSalt, header.owner = binary.LittleEndian.Uint64(data[format1HeaderBytes:]), storage.DecodeOwner(data[format1HeaderBytes+8:])
	return header, nil
}

// appendFrame appends a frame whose payload is what appendPayload appends.
func appendFrame(buffer []byte, salt, batchNumber uint64, appendPayload func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendPayload(append(buffer, make([]byte, frameHeaderBytes)...))
	encoded := buffer[start:]
	binary.LittleEndian.PutUint64(encoded, salt)
	binary.LittleEndian.PutUint64(encoded[12:], batchNumber)
	binary.LittleEndian.PutUint64(encoded[20:], uint64(len(encoded)-frameHeaderBytes))
	binary.LittleEndian.PutUint32(encoded[8:], crc32.Checksum(encoded[12:], castagnoliTable))
	return buffer
}

type frame struct {
	offset      int
	batchNumber uint64
	payload     []byte
}

func (f frame) getEndOffset() int { return f.offset + frameHeaderBytes + len(f.payload) }

func parseFrame(data []byte, offset int, salt []byte) (parsed frame, isValid bool) {
	encoded := data[offset:]
	if len(encoded) < frameHeaderBytes || !bytes.HasPrefix(encoded, salt) {
		return frame{}, false
	}
	payloadLength := binary.LittleEndian.Uint64(encoded[20:])
	if payloadLength > uint64(len(encoded)-frameHeaderBytes) {
		return frame{}, false
	}
	encoded = encoded[:frameHeaderBytes+payloadLength]
	parsed = frame{offset: offset, batchNumber: binary.LittleEndian.Uint64(encoded[12:]), payload: encoded[frameHeaderBytes:]}
	return parsed, crc32.Checksum(encoded[12:], castagnoliTable) == binary.LittleEndian.Uint32(encoded[8:])
}

// parseSegment returns the valid frames of a segment, at least one. At most one frame is unsynced at a time, so an
// invalid frame is a torn tail only if no valid frame follows it. path is for error messages.
func parseSegment(path string, header segmentHeader, data []byte) ([]frame, error) {
	salt := binary.LittleEndian.AppendUint64(nil, header.salt)
	var frames []frame
	offset := segmentHeaderBytes
	if header.version == 1 {
		offset = format1HeaderBytes
	}
	for {
		parsed, isValid := parseFrame(data, offset, salt)
		if !isValid {
			break
		}
		if len(frames) > 0 && parsed.batchNumber != frames[len(frames)-1].batchNumber+1 {
			return nil, newCorruptionError(path, offset, "batch %d follows batch %d", parsed.batchNumber, frames[len(frames)-1].batchNumber)
		}
		frames, offset = append(frames, parsed), parsed.getEndOffset()
	}
	if len(frames) == 0 {
		return nil, newCorruptionError(path, offset, "invalid checkpoint frame")
	}
	for searchOffset := offset; ; searchOffset++ {
		distance := bytes.Index(data[searchOffset:], salt)
		if distance < 0 {
			return frames, nil
		}
		searchOffset += distance
		if _, isValid := parseFrame(data, searchOffset, salt); isValid {
			return nil, newCorruptionError(path, offset, "invalid frame before the valid frame at offset %d", searchOffset)
		}
	}
}

func newCorruptionError(path string, offset int, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s at offset %d: %s", storage.ErrCorrupt, path, offset, fmt.Sprintf(format, arguments...))
}
