// Package wire encodes and decodes the primitive fields of peer messages and log entries.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is truncated or has a field out of range.
var ErrMalformed = errors.New("malformed encoding")

// AppendUvarints appends each value as an unsigned varint.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends value with a length prefix.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// EncodeBool returns 1 for true and 0 for false.
func EncodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// Reader decodes fields. After the first error it has no more input, and every method returns a zero value.
type Reader struct {
	data []byte
	// offset advances, and data does not: storing a pointer costs a write barrier while the garbage collector runs.
	offset    int
	hasFailed bool
}

// NewReader returns a reader of data. The byte slices that it returns alias data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Reset is NewReader in place. Copying a new reader stalls the processor, which loads its fields in other sizes than it has just stored.
func (r *Reader) Reset(data []byte) { r.data, r.offset, r.hasFailed = data, 0, false }

// GetError returns ErrMalformed if any read failed.
func (r *Reader) GetError() error {
	if r.hasFailed {
		return ErrMalformed
	}
	return nil
}

// HasMore reports whether input remains.
func (r *Reader) HasMore() bool { return r.offset < len(r.data) }

// GetRemainingSize returns the number of unread bytes.
func (r *Reader) GetRemainingSize() int { return len(r.data) - r.offset }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.offset, r.hasFailed = len(r.data), true }

// ReadUvarint reads an unsigned varint.
func (r *Reader) ReadUvarint() uint64 {
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.offset += size
	return value
}

// ReadBool reads a value of EncodeBool.
func (r *Reader) ReadBool() bool { return r.ReadUvarint() != 0 }

// ReadCount reads the length of a list whose elements take at least one byte each.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(r.GetRemainingSize()) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads a value of AppendBytes.
func (r *Reader) ReadBytes() []byte { return r.readSlice(r.ReadCount()) }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if field := r.readSlice(1); field != nil {
		return field[0]
	}
	return 0
}

// ReadUint32 reads a little-endian integer.
func (r *Reader) ReadUint32() uint32 {
	if field := r.readSlice(4); field != nil {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

// ReadUint64 reads a little-endian integer.
func (r *Reader) ReadUint64() uint64 {
	if field := r.readSlice(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

func (r *Reader) readSlice(size int) []byte {
	if size > r.GetRemainingSize() {
		r.Fail()
		return nil
	}
	field := r.data[r.offset:][:size:size]
	r.offset += size
	return field
}

// ReadUvarintBelow fails the reader unless the value is below limit.
func (r *Reader) ReadUvarintBelow(limit uint64) uint64 {
	value := r.ReadUvarint()
	if value >= limit {
		r.Fail()
		return 0
	}
	return value
}
