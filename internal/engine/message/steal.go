package message

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/core/field"
)

// StealKind is a record of the lease channel. Release b1d367f skips it.
const StealKind Kind = 44

// Steal follows a LoadReport while a hypervisor or other processes withhold CPU time from the holder. Its fields are those of a policy.StealReport.
type Steal struct {
	Percent          uint64
	StallDuration    time.Duration
	HasStandingQueue bool
}

// AppendTo appends the record, or nothing for the zero value.
func (m Steal) AppendTo(buffer []byte) []byte {
	if m == (Steal{}) {
		return buffer
	}
	return appendRecord(buffer, StealKind, 0, m.Percent, field.EncodeDuration(m.StallDuration), wire.EncodeBool(m.HasStandingQueue))
}

// ReadSteal decodes the current record.
func (d *Decoder) ReadSteal() Steal {
	return Steal{Percent: d.body.ReadUvarint(), StallDuration: field.ReadDuration(&d.body), HasStandingQueue: d.body.ReadBool()}
}
