package message

// The records of the lease channel that exclude a slow holder. Release b1d367f skips them.
const (
	SlownessKind Kind = iota + 40
	ExclusionKind
)

// Slowness follows each HolderReport of a holder that does not keep up. Its fields are those of a policy.Slowness.
type Slowness struct{ Cause, Level uint8 }

// AppendTo appends the record, or nothing if Cause is zero.
func (m Slowness) AppendTo(buffer []byte) []byte {
	if m.Cause == 0 {
		return buffer
	}
	return appendRecord(buffer, SlownessKind, 0, uint64(m.Cause), uint64(m.Level))
}

// ReadSlowness decodes the current record.
func (d *Decoder) ReadSlowness() Slowness {
	return Slowness{Cause: uint8(d.body.ReadUvarint()), Level: uint8(d.body.ReadUvarint())}
}

// Exclusion follows each VoterReport to a holder that the voter excludes. Its value is a policy.SlowCause.
type Exclusion uint8

// AppendTo appends the record, or nothing if it is zero.
func (m Exclusion) AppendTo(buffer []byte) []byte {
	if m == 0 {
		return buffer
	}
	return appendRecord(buffer, ExclusionKind, 0, uint64(m))
}

// ReadExclusion decodes the current record.
func (d *Decoder) ReadExclusion() Exclusion { return Exclusion(d.body.ReadUvarint()) }
