package hashvalue

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// edit replaces the fields from startIndex up to endIndex, which are at most one, by field unless that is nil.
type edit struct {
	startIndex, endIndex int
	field                *Field
}

// Build returns the hash of fields, as SetFields does.
func Build(fields []Field) Hash { return Hash(nil).SetFields(fields) }

// SetFields returns a copy of h with fields, which it reorders. The last of several fields with one name applies.
// The caller checks the result against MaxSize.
func (h Hash) SetFields(fields []Field) Hash { return h.applyEdits(h.listEdits(fields)) }

// DeleteFields returns a copy of h without the fields that have names.
func (h Hash) DeleteFields(names [][]byte) Hash {
	fields := make([]Field, len(names))
	for index, name := range names {
		fields[index].Name = name
	}
	edits := h.listEdits(fields)
	for index := range edits {
		edits[index].field = nil
	}
	return h.applyEdits(edits)
}

func (h Hash) listEdits(fields []Field) []edit {
	slices.SortStableFunc(fields, func(left, right Field) int { return bytes.Compare(left.Name, right.Name) })
	edits := make([]edit, 0, len(fields))
	for index := range fields {
		if index+1 == len(fields) || !bytes.Equal(fields[index].Name, fields[index+1].Name) {
			startIndex, _, isFound := h.searchField(fields[index].Name)
			edits = append(edits, edit{startIndex, startIndex + int(wire.EncodeBool(isFound)), &fields[index]})
		}
	}
	return edits
}

// applyEdits copies the fields between two edits as one block.
func (h Hash) applyEdits(edits []edit) Hash {
	fieldCount, size := h.CountFields(), len(h)
	for _, next := range edits {
		fieldCount -= next.endIndex - next.startIndex
		size -= offsetSize*(next.endIndex-next.startIndex) + h.getStart(next.endIndex) - h.getStart(next.startIndex)
		if next.field != nil {
			fieldCount, size = fieldCount+1, size+next.field.getSize()
		}
	}
	result := make(Hash, offsetSize*fieldCount, size)
	offsets, index := result[:0], 0
	for _, next := range append(edits, edit{startIndex: h.CountFields()}) {
		start := h.getStart(index)
		for shift := len(result) - start; index < next.startIndex; index++ {
			offsets = binary.LittleEndian.AppendUint32(offsets, uint32(h.getOffset(index)+shift))
		}
		result, index = append(result, h[start:h.getStart(index)]...), next.endIndex
		if next.field != nil {
			offsets = binary.LittleEndian.AppendUint32(offsets, uint32(len(result)))
			result = next.field.appendTo(result)
		}
	}
	return result
}
