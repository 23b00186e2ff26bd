package sim

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// unknownKind is a record kind that no version has yet.
const unknownKind = 255

// extendRecords rewrites a message as a later version might send it: each record gets a further field, and is followed by
// a record of an unknown kind.
func extendRecords(payload []byte) (extended []byte) {
	for reader := wire.NewReader(payload); reader.HasMore(); {
		kind, rangeID := reader.ReadUint8(), reader.ReadUvarint()
		body := append(slices.Clip(reader.ReadBytes()), 0, 0xff, 0x01) // The zero stands for an omitted last field.
		extended = wire.AppendBytes(wire.AppendUvarints(append(extended, kind), rangeID), body)
		extended = wire.AppendBytes(wire.AppendUvarints(append(extended, unknownKind), rangeID), []byte{1, 2, 3})
	}
	return extended
}

// omitRecords rewrites a message as an earlier version, which has no records of omittedKind, would send it.
func omitRecords(payload []byte, omittedKind message.Kind) (remaining []byte) {
	for reader := wire.NewReader(payload); reader.HasMore(); {
		if kind, rangeID, body := reader.ReadUint8(), reader.ReadUvarint(), reader.ReadBytes(); message.Kind(kind) != omittedKind {
			remaining = wire.AppendBytes(wire.AppendUvarints(append(remaining, kind), rangeID), body)
		}
	}
	return remaining
}
