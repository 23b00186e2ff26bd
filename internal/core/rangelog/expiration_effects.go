package rangelog

import (
	"encoding/binary"

	"github.com/leasekv/leasekv/internal/base/wire"
)

// ExpirationEffects is what a command did to expiration times, as far as its writes do not show it. Times are in Unix milliseconds.
// Every node of wire version 7 keeps the fields in the entry's data, even if it does not decode them.
type ExpirationEffects struct {
	// HasRelativeExpiration is set if the expiration time of a key, other than an id-key of ONCE, counts from the entry's
	// visibility time. No read may then skip the entry after that time (rule R9).
	HasRelativeExpiration bool
	// RenewedExpiration is the earliest expiration time that the command found unexpired, or zero. It may have renewed that, or
	// only read the key; either way it precedes the expiry.
	RenewedExpiration int64
	// PassedExpirations is nil, or has an element for each write: the expiration time if the write is an expiry, and otherwise zero.
	PassedExpirations []int64
}

func (d *ExpirationEffects) getFlags() uint64 {
	return hasRelativeExpirationFlag*wire.EncodeBool(d.HasRelativeExpiration) | hasRenewedExpirationFlag*wire.EncodeBool(d.RenewedExpiration != 0) |
		hasPassedExpirationsFlag*wire.EncodeBool(d.PassedExpirations != nil)
}

func (d *ExpirationEffects) appendFields(data []byte) []byte {
	if d.RenewedExpiration != 0 {
		data = binary.AppendUvarint(data, uint64(d.RenewedExpiration))
	}
	for _, expiresAt := range d.PassedExpirations {
		data = binary.AppendUvarint(data, uint64(expiresAt))
	}
	return data
}

func readExpirationEffects(reader *wire.Reader, flags uint64, writeCount int) ExpirationEffects {
	d := ExpirationEffects{HasRelativeExpiration: flags&hasRelativeExpirationFlag != 0}
	if flags&hasRenewedExpirationFlag != 0 {
		d.RenewedExpiration = int64(reader.ReadUvarint())
	}
	if flags&hasPassedExpirationsFlag != 0 {
		d.PassedExpirations = make([]int64, writeCount)
		for index := range writeCount {
			d.PassedExpirations[index] = int64(reader.ReadUvarint())
		}
	}
	return d
}
