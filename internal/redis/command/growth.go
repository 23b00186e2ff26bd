package command

import (
	"bytes"
	"slices"

	"github.com/leasekv/leasekv/internal/storage"
)

// EncodeOutOfCapacity returns the reply for a write that had no effect because it would add data.
func EncodeOutOfCapacity(reason string) []byte { return AppendError(nil, Error("OOM "+reason)) }

// IsDeletion reports whether the request writes no value, except the id-keys of ONCE.
func (r *Request) IsDeletion() bool {
	return !slices.ContainsFunc(r.operations, func(o operation) bool { return o.spec.Flags&(FlagWrite|flagDelete) == FlagWrite })
}

// GetGrowth returns the keys and the bytes of values that outcome adds to records. It omits the id-keys of ONCE, which
// expire.
func (r *Request) GetGrowth(records []storage.Record, outcome Outcome) (keyCount, valueBytes int) {
	writes := outcome.Writes // In the order of Keys.
	for keyIndex, key := range r.Keys {
		if len(writes) == 0 || !bytes.Equal(writes[0].Key, key) {
			continue
		}
		previous, next := records[keyIndex], writes[0]
		writes = writes[1:]
		if r.hasOnce && slices.ContainsFunc(r.operations, func(o operation) bool { return o.once != nil && o.once.keyIndex == keyIndex }) {
			continue
		}
		if valueBytes += len(next.Value) - len(previous.Value); next.Exists && !previous.Exists {
			keyCount++
		} else if previous.Exists && !next.Exists {
			keyCount--
		}
	}
	return keyCount, valueBytes
}
