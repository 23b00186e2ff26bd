package rangelog

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/storage"
)

// SealLimit is how far a sealed expiration time can be ahead of the true time (rule R10). Every release must agree on it.
const SealLimit = time.Second

// Seal makes expiration times final (rule R10): every entry after Index takes the records that it covers as expired.
type Seal struct {
	Index uint64
	Until int64 // Unix milliseconds.
}

// CoversRecord reports whether record was written before the seal, with an expiration time up to Until.
func (s Seal) CoversRecord(record *storage.Record) bool {
	return record.ExpiresAt != 0 && record.ExpiresAt <= s.Until && record.Version < s.Index
}

// Seals is the effect of all seals of a log, by rising Index and falling Until. It is immutable. It has one element
// unless a leader's clock was behind that of an earlier seal.
type Seals []Seal

// CoversRecord reports whether any seal covers record.
func (s Seals) CoversRecord(record *storage.Record) bool {
	for _, seal := range s {
		if seal.CoversRecord(record) {
			return true
		}
	}
	return false
}

// AddEntries returns the seals after entries.
func (s Seals) AddEntries(entries ...*Entry) Seals {
	for _, next := range entries {
		if next.Kind == SealEntry {
			s = append(slices.DeleteFunc(slices.Clone(s), func(seal Seal) bool { return seal.Until <= next.SealedUntil }), next.GetSeal())
		}
	}
	return s
}

// GetSeal returns a seal that covers nothing unless the entry is a SealEntry.
func (e *Entry) GetSeal() Seal { return Seal{e.Index, e.SealedUntil} }

// GetSeal returns the seal of the announced entry.
func (i *Intent) GetSeal() Seal { return Seal{i.Index, i.SealedUntil} }

// FindSeal returns the first of entries whose seal covers record, or nil.
func FindSeal(entries []*Entry, record *storage.Record) *Entry {
	for _, next := range entries {
		if next.GetSeal().CoversRecord(record) {
			return next
		}
	}
	return nil
}

// EncodeSeal returns the data of a SealEntry.
func EncodeSeal(until int64) []byte {
	return binary.AppendUvarint([]byte{byte(SealEntry)}, uint64(until))
}

// ReadSealTime decodes Seal.Until, which it bounds so that it fits Unix nanoseconds.
func ReadSealTime(reader *wire.Reader) int64 { return field.ReadDuration(reader).Milliseconds() }

func (s Seals) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(s)))
	for _, seal := range s {
		buffer = wire.AppendUvarints(buffer, seal.Index, uint64(seal.Until))
	}
	return buffer
}

func readSeals(reader *wire.Reader) (s Seals) {
	for range reader.ReadCount() {
		s = append(s, Seal{reader.ReadUvarint(), ReadSealTime(reader)})
	}
	return s
}
