package message

import "leasekv/internal/capacity"

// Exhaustion follows each HolderReport of a holder that has no capacity for more data. Wire version 6 ignores it.
type Exhaustion capacity.Resource

// AppendTo appends the record, or nothing for capacity.None.
func (m Exhaustion) AppendTo(buffer []byte) []byte {
	if capacity.Resource(m) == capacity.None {
		return buffer
	}
	return appendRecord(buffer, ExhaustionKind, 0, uint64(m))
}

// ReadExhaustion decodes the current record.
func (d *Decoder) ReadExhaustion() capacity.Resource { return capacity.Resource(d.body.ReadUvarint()) }
