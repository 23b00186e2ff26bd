// Package hashvalue is the format of a hash in records, backups and the change stream.
package hashvalue

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/base/wire"
)

const (
	// MaxSize bounds an encoded hash, because each change sends all of it to every site.
	MaxSize = 1 << 20
	// MaxFieldCount is an upper bound of the fields that fit in MaxSize.
	MaxFieldCount = MaxSize / (offsetSize + 1)

	offsetSize = 4
)

// Hash is the offset of each field as four little-endian bytes, followed by the fields in ascending order of their names.
// A field is the length of its name as a varint, the name, and the value. The first offset gives the number of fields.
// A hash has exactly one encoding, so equal hashes have equal bytes. The methods need a valid Hash; see Parse.
type Hash []byte

// Field is a name and its value.
type Field struct{ Name, Value []byte }

func (f Field) appendTo(buffer []byte) []byte {
	return append(wire.AppendBytes(buffer, f.Name), f.Value...)
}

// getSize includes the field's offset.
func (f Field) getSize() int {
	var length [binary.MaxVarintLen64]byte
	return offsetSize + binary.PutUvarint(length[:], uint64(len(f.Name))) + len(f.Name) + len(f.Value)
}

// Parse returns data as a Hash if it is the encoding of one with at least one field.
func Parse(data []byte) (Hash, error) {
	if len(data) <= offsetSize || len(data) > MaxSize {
		return nil, fmt.Errorf("the encoded hash has %d bytes, expected %d to %d", len(data), offsetSize+1, MaxSize)
	}
	h := Hash(data)
	if first := h.getOffset(0); first <= 0 || first%offsetSize != 0 || first >= len(h) {
		return nil, fmt.Errorf("the encoded hash of %d bytes has the invalid first offset %d", len(h), first)
	}
	var previousName []byte
	for index := range h.CountFields() {
		start, end := h.getStart(index), h.getStart(index+1)
		if end <= start || end > len(h) {
			return nil, fmt.Errorf("field %d of the encoded hash has the invalid offsets %d and %d", index, start, end)
		}
		reader := wire.NewReader(h[start:end])
		field := Field{Name: reader.ReadBytes()}
		field.Value = h[end-reader.GetRemainingSize() : end]
		if reader.GetError() != nil || field.getSize() != offsetSize+end-start || index > 0 && bytes.Compare(previousName, field.Name) >= 0 {
			return nil, fmt.Errorf("the name of field %d of the encoded hash is malformed or out of order", index)
		}
		previousName = field.Name
	}
	return h, nil
}

// GetMaxFieldCount returns an upper bound of the fields that Parse checks in data, which may be invalid.
func GetMaxFieldCount(data []byte) int {
	if len(data) <= offsetSize {
		return 0
	}
	return min(Hash(data).CountFields(), len(data)/offsetSize)
}

func (h Hash) getOffset(index int) int { return int(binary.LittleEndian.Uint32(h[offsetSize*index:])) }

// getStart is getOffset, except that the index after the last field is valid.
func (h Hash) getStart(index int) int {
	if index == h.CountFields() {
		return len(h)
	}
	return h.getOffset(index)
}

// CountFields returns the number of fields, which is zero for a nil Hash.
func (h Hash) CountFields() int {
	if len(h) == 0 {
		return 0
	}
	return h.getOffset(0) / offsetSize
}

// GetField returns the name and the value at index, which alias h.
func (h Hash) GetField(index int) (name, value []byte) {
	field := h[h.getOffset(index):h.getStart(index+1)]
	nameSize, lengthSize := binary.Uvarint(field)
	nameEnd := lengthSize + int(nameSize)
	return field[lengthSize:nameEnd:nameEnd], slices.Clip(field[nameEnd:])
}

// IterateFields yields each name and value, in order.
func (h Hash) IterateFields(yield func(name, value []byte) bool) {
	for index := range h.CountFields() {
		if !yield(h.GetField(index)) {
			return
		}
	}
}

// FindValue returns the value of the field name. It does not allocate.
func (h Hash) FindValue(name []byte) (value []byte, isFound bool) {
	_, value, isFound = h.searchField(name)
	return value, isFound
}

// searchField also returns the index that the field has, or would have.
func (h Hash) searchField(name []byte) (index int, value []byte, isFound bool) {
	for end := h.CountFields(); index < end; {
		middle := (index + end) >> 1
		middleName, value := h.GetField(middle)
		switch order := bytes.Compare(middleName, name); {
		case order == 0:
			return middle, value, true
		case order < 0:
			index = middle + 1
		default:
			end = middle
		}
	}
	return index, nil, false
}
