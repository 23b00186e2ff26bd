package message

import (
	"encoding/binary"

	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// KeySampleKind is a record of the lease channel. Release b1d367f skips it.
const KeySampleKind Kind = 58

// KeySample tells a key's leader of about Weight reads of it.
type KeySample struct {
	Weight uint64
	Key    rangelog.KeyHash
}

// AppendTo appends the record.
func (m KeySample) AppendTo(buffer []byte) []byte {
	buffer, offset := beginRecord(buffer, KeySampleKind, 0, m.Weight)
	return finishRecord(binary.LittleEndian.AppendUint32(buffer, uint32(m.Key)), offset, 0)
}

// ReadKeySample decodes the current record.
func (d *Decoder) ReadKeySample() KeySample {
	return KeySample{Weight: d.body.ReadUvarint(), Key: rangelog.KeyHash(d.body.ReadUint32())}
}
