package message

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
)

// ProbeKind is a record of the snapshot channel.
const ProbeKind Kind = 119

// Probe measures the round trip between two nodes that may share no lease stream. The reply repeats its fields.
type Probe struct {
	IsReply bool
	// SentAt is on the clock of the process ProcessID.
	ProcessID uint64
	SentAt    clock.Instant
}

// AppendTo appends the record.
func (m Probe) AppendTo(buffer []byte) []byte {
	return appendRecord(buffer, ProbeKind, 0, wire.EncodeBool(m.IsReply), m.ProcessID, uint64(m.SentAt))
}

// ReadProbe decodes the current record.
func (d *Decoder) ReadProbe() Probe {
	return Probe{IsReply: d.body.ReadUvarint() != 0, ProcessID: d.body.ReadUvarint(), SentAt: clock.Instant(d.body.ReadUvarint())}
}
