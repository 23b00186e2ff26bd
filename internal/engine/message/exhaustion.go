package message

// Exhaustion follows each HolderReport of a holder that has no capacity for more data. Its value is a capacity.Resource.
type Exhaustion uint8

// AppendTo appends the record, or nothing if it is zero.
func (m Exhaustion) AppendTo(buffer []byte) []byte {
	if m == 0 {
		return buffer
	}
	return appendRecord(buffer, ExhaustionKind, 0, uint64(m))
}

// ReadExhaustion decodes the current record.
func (d *Decoder) ReadExhaustion() Exhaustion { return Exhaustion(d.body.ReadUvarint()) }
