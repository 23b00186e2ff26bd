// Package history records client operations and checks that they are linearizable, in O(n log n) time.
//
// Each key is either a register whose writes have unique values, or a counter that starts at zero and is incremented
// by one. A reported violation is always real. The check is also complete, with one exception: each failed
// compare-and-set is tested by itself, so failures that contradict only each other can pass.
package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Kind is the type of an operation.
type Kind uint8

// The operations on registers, then those on counters.
const (
	Read Kind = iota
	Write
	CompareAndSet
	ReadCounter
	Increment
)

// Outcome is what the client learned about the effect of an operation.
type Outcome uint8

const (
	// Succeeded means that the operation took effect between Start and End.
	Succeeded Outcome = iota
	// Refused means that the operation never takes effect.
	Refused
	// Indeterminate means that the operation takes effect at any time after Start, or never.
	Indeterminate
	// Mismatched means that a compare-and-set found a value other than Expected.
	Mismatched
)

// InitialBit marks a register value that predates the history. A register has one such value, which need not be known.
const InitialBit = uint64(1) << 63

const (
	minTime = time.Duration(math.MinInt64)
	maxTime = time.Duration(math.MaxInt64)
)

// Operation is one request and its reply. All reads of one value may be combined into one Operation with the latest
// Start and the earliest End, even if End then precedes Start.
type Operation struct {
	Key        uint64
	Value      uint64 // The value read or written, or the result of an increment.
	Expected   uint64 // The value that a compare-and-set replaces.
	Start, End time.Duration
	Kind       Kind
	Outcome    Outcome
}

// IsRead reports whether the operation only observes its key.
func (o Operation) IsRead() bool { return o.Kind == Read || o.Kind == ReadCounter }

// Options describes how a history was recorded.
type Options struct {
	// ClockError is the largest error of any timestamp.
	ClockError time.Duration
	// IsPartial is set if writes may be missing from the history. The rules that need every write are then not applied.
	IsPartial bool
}

// Violation is the first contradiction found in the operations of one key.
type Violation struct {
	Key     uint64
	Message string
}

// Check returns one Violation for each key whose operations are not linearizable. It reorders operations.
func Check(operations []Operation, options Options) []Violation {
	slices.SortFunc(operations, func(a, b Operation) int { return cmp.Compare(a.Key, b.Key) })
	var violations []Violation
	var widened []Operation
	for len(operations) > 0 {
		key, checkKey := operations[0].Key, checkRegister
		if operations[0].Kind >= ReadCounter {
			checkKey = checkCounter
		}
		for widened = widened[:0]; len(operations) > 0 && operations[0].Key == key; operations = operations[1:] {
			operation := operations[0]
			operation.Start -= options.ClockError
			operation.End += options.ClockError
			if operation.Outcome == Indeterminate {
				operation.End = maxTime
			}
			if !operation.IsRead() || operation.Outcome == Succeeded {
				widened = append(widened, operation)
			}
		}
		if err := checkKey(widened, options.IsPartial); err != nil {
			violations = append(violations, Violation{Key: key, Message: err.Error()})
		}
	}
	return violations
}

// zone summarizes operations that are adjacent in every linearization. Zone a must precede zone b
// if a.minEnd < b.maxStart.
type zone struct{ minEnd, maxStart time.Duration }

var emptyZone = zone{minEnd: maxTime, maxStart: minTime}

func (z *zone) extend(start, end time.Duration) {
	z.minEnd, z.maxStart = min(z.minEnd, end), max(z.maxStart, start)
}

func (z zone) String() string {
	if z.minEnd == minTime {
		return fmt.Sprintf("initial, last started %v", z.maxStart)
	}
	return fmt.Sprintf("first completed %v, last started %v", z.minEnd, z.maxStart)
}
