package rangelog

import (
	"encoding/binary"
	"iter"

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
	// OverwrittenExpirations lists the records that the command found expired and then wrote. A blind write loads no record, and lists none.
	OverwrittenExpirations []KeyExpiration
}

// KeyExpiration is the expiration time of a record of one key.
type KeyExpiration struct {
	Hash      KeyHash
	ExpiresAt int64
}

// ReplacesExpiredRecord reports whether IterateReplacedExpirations may yield an element.
func (d *ExpirationEffects) ReplacesExpiredRecord() bool {
	return d.PassedExpirations != nil || d.OverwrittenExpirations != nil
}

// IterateReplacedExpirations yields the expired records that the entry deletes or overwrites.
func (e *Entry) IterateReplacedExpirations() iter.Seq[KeyExpiration] {
	return func(yield func(KeyExpiration) bool) {
		for index, expiresAt := range e.PassedExpirations {
			if expiresAt != 0 && !yield(KeyExpiration{HashKey(e.Writes[index].Key), expiresAt}) {
				return
			}
		}
		for _, overwritten := range e.OverwrittenExpirations {
			if !yield(overwritten) {
				return
			}
		}
	}
}

// findLastReplacedExpiration returns the latest time that IterateReplacedExpirations yields, or zero. It hashes no key.
func (d *ExpirationEffects) findLastReplacedExpiration() (last int64) {
	for _, expiresAt := range d.PassedExpirations {
		last = max(last, expiresAt)
	}
	for _, overwritten := range d.OverwrittenExpirations {
		last = max(last, overwritten.ExpiresAt)
	}
	return last
}

func (d *ExpirationEffects) getFlags() uint64 {
	return hasRelativeExpirationFlag*wire.EncodeBool(d.HasRelativeExpiration) | hasRenewedExpirationFlag*wire.EncodeBool(d.RenewedExpiration != 0) |
		hasPassedExpirationsFlag*wire.EncodeBool(d.PassedExpirations != nil) | hasOverwrittenExpirationsFlag*wire.EncodeBool(d.OverwrittenExpirations != nil)
}

func (d *ExpirationEffects) appendFields(data []byte) []byte {
	if d.RenewedExpiration != 0 {
		data = binary.AppendUvarint(data, uint64(d.RenewedExpiration))
	}
	for _, expiresAt := range d.PassedExpirations {
		data = binary.AppendUvarint(data, uint64(expiresAt))
	}
	if d.OverwrittenExpirations != nil {
		data = binary.AppendUvarint(data, uint64(len(d.OverwrittenExpirations)))
	}
	for _, overwritten := range d.OverwrittenExpirations {
		data = wire.AppendUvarints(data, uint64(overwritten.Hash), uint64(overwritten.ExpiresAt))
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
	if flags&hasOverwrittenExpirationsFlag != 0 {
		d.OverwrittenExpirations = make([]KeyExpiration, reader.ReadCount())
		for index := range d.OverwrittenExpirations {
			d.OverwrittenExpirations[index] = KeyExpiration{KeyHash(reader.ReadUvarintBelow(1 << 32)), int64(reader.ReadUvarint())}
		}
	}
	return d
}
