package rangelog

import (
	"encoding/binary"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// DeadlineEffects is what a command did to deadlines, as far as its writes do not show it. Times are in Unix milliseconds.
// Every node of wire version 7 keeps the fields in the entry's data, even if it does not decode them.
type DeadlineEffects struct {
	// HasRelativeDeadline is set if the deadline of a key, other than an id-key of ONCE, counts from the entry's
	// visibility time. No read may then skip the entry after that time (rule R9).
	HasRelativeDeadline bool
	// RenewedDeadline is the earliest deadline that the command found unexpired, or zero. It may have renewed that, or
	// only read the key; either way it precedes the expiry.
	RenewedDeadline int64
	// ExpiredDeadlines is nil, or has an element for each write: the deadline if the write is an expiry, and otherwise zero.
	ExpiredDeadlines []int64
}

func (d *DeadlineEffects) getFlags() uint64 {
	return hasRelativeDeadlineFlag*wire.EncodeBool(d.HasRelativeDeadline) | hasRenewedDeadlineFlag*wire.EncodeBool(d.RenewedDeadline != 0) |
		hasExpiredDeadlinesFlag*wire.EncodeBool(d.ExpiredDeadlines != nil)
}

func (d *DeadlineEffects) appendFields(data []byte) []byte {
	if d.RenewedDeadline != 0 {
		data = binary.AppendUvarint(data, uint64(d.RenewedDeadline))
	}
	for _, deadline := range d.ExpiredDeadlines {
		data = binary.AppendUvarint(data, uint64(deadline))
	}
	return data
}

func readDeadlineEffects(reader *wire.Reader, flags uint64, writeCount int) DeadlineEffects {
	d := DeadlineEffects{HasRelativeDeadline: flags&hasRelativeDeadlineFlag != 0}
	if flags&hasRenewedDeadlineFlag != 0 {
		d.RenewedDeadline = int64(reader.ReadUvarint())
	}
	if flags&hasExpiredDeadlinesFlag != 0 {
		d.ExpiredDeadlines = make([]int64, writeCount)
		for index := range writeCount {
			d.ExpiredDeadlines[index] = int64(reader.ReadUvarint())
		}
	}
	return d
}
