package command

import (
	"slices"

	"github.com/leasekv/leasekv/internal/storage"
)

// maxRepeatedSize bounds a reply with repeated fields that a connection builds itself. The engine builds larger ones
// one at a time, which bounds their memory.
const maxRepeatedSize = 2 * MaxValueSize

// countRepeats returns an upper bound, at least 1, of how often the reply to arguments has one field of a hash.
func (s *Spec) countRepeats(arguments [][]byte) int {
	switch {
	case s.Name == "hmget":
		return len(arguments[2:])
	case s.Name == "hrandfield" && len(arguments) > 2:
		if count, _, err := parseRandomFieldOptions(arguments[2:]); err == nil && count < 0 {
			return int(-count)
		}
	}
	return 1
}

// getRepeatedSize returns an upper bound of the bytes that the command copies from record's value.
func (s *Spec) getRepeatedSize(arguments [][]byte, record *storage.Record) int {
	if record.Encoding != storage.PlainHash {
		return len(record.Value)
	}
	size := len(record.Value) * s.countRepeats(arguments)
	if size > maxRepeatedSize && s.Name == "hmget" { // A check of a few fields of a large hash stays on the fast path.
		size = measureFieldValues(record.Value, arguments[2:])
	}
	return max(size, len(record.Value))
}

// estimateReplySize returns an upper bound of the bytes that a read's reply has from record's value. It looks up
// fields only if the size of the value gives no bound within maxSize.
func (s *Spec) estimateReplySize(arguments [][]byte, record *storage.Record, maxSize int) int {
	size := len(record.Value)
	switch s.Name {
	case "exists", "strlen", "type", "memory", "ttl", "pttl", "expiretime", "pexpiretime", "hexists", "hstrlen", "hlen":
		return 0
	case "getrange", "substr":
		start, last, _ := parseSubstringOffsets(arguments)
		return len(getSubstring(record.Value, start, last))
	case "hget", "hmget":
		if size *= s.countRepeats(arguments); size > maxSize && record.Encoding == storage.PlainHash {
			return measureFieldValues(record.Value, arguments[2:])
		}
		return size
	default:
		return s.getRepeatedSize(arguments, record)
	}
}

// MayRepeatLargeValue reports whether the reply of a read may exceed maxRepeatedSize by repeating fields of its first key.
func (s *Spec) MayRepeatLargeValue(arguments [][]byte, records []storage.Record) bool {
	return s.Flags&flagHash != 0 && s.getRepeatedSize(arguments, &records[0]) > maxRepeatedSize
}

// MayRepeatLargeValue is Spec.MayRepeatLargeValue for any command of the request, given records[i] for Keys[i].
func (r *Request) MayRepeatLargeValue(records []storage.Record) bool {
	return slices.ContainsFunc(r.operations, func(o operation) bool {
		return len(o.keyIndexes) > 0 && o.spec.MayRepeatLargeValue(o.arguments, records[o.keyIndexes[0]:])
	})
}
