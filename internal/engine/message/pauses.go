package message

import (
	"time"

	"github.com/leasekv/leasekv/internal/core/field"
)

// Pauses follows a HolderReport if the holder has recently needed a CPU and got none.
type Pauses struct {
	Level uint8
	Total time.Duration
}

// AppendTo appends the record, unless its total is under a millisecond.
func (m Pauses) AppendTo(buffer []byte) []byte {
	if m.Total < time.Millisecond {
		return buffer
	}
	return appendRecord(buffer, PausesKind, 0, uint64(m.Level), field.EncodeDuration(m.Total))
}

// ReadPauses decodes the current record.
func (d *Decoder) ReadPauses() Pauses {
	return Pauses{Level: uint8(d.body.ReadUvarint()), Total: field.ReadDuration(&d.body)}
}
