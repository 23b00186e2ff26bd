package faultsuite

import (
	"fmt"
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/leasekv/leasekv/internal/dev/history"
)

// spendingLimit is the upper bound of INCREX. Its lower bound is zero.
const spendingLimit = 10

type operationKind uint8

const (
	readOperation operationKind = iota
	writeOperation
	swapOperation      // A transaction that committed, or may have, after its watched keys were read as expected.
	incrementOperation // INCREX.
)

// operation is one command on a key, or on a pair of keys that always hold the same value. An absent key is zero.
type operation struct {
	kind     operationKind
	outcome  history.Outcome
	value    int64 // Read or written, or the result of an increment.
	expected int64
	// amount is the requested increment, and appliedAmount the one in the reply.
	amount, appliedAmount int64
	// minExpiryTime is the earliest time at which a written value may expire. Zero means never.
	minExpiryTime time.Duration
	start, end    time.Duration
	siteIndex     int
}

type keyState struct {
	value         int64
	minExpiryTime time.Duration
}

// applyOperation is the sequential specification. An indeterminate operation that never took effect is linearized
// after all others, so it must be legal in every state.
func applyOperation(state keyState, o operation) (isLegal bool, next keyState) {
	isIndeterminate := o.outcome == history.Indeterminate
	switch o.kind {
	case readOperation:
		if o.value == 0 && state.minExpiryTime > 0 && o.end >= state.minExpiryTime {
			return true, keyState{}
		}
		return o.value == state.value, state
	case swapOperation:
		if state.value != o.expected {
			return isIndeterminate, state
		}
	case incrementOperation:
		next = state
		if sum := state.value + o.amount; sum >= 0 && sum <= spendingLimit {
			next.value = sum
		}
		return isIndeterminate || o.value == next.value && o.appliedAmount == next.value-state.value, next
	}
	return true, keyState{o.value, o.minExpiryTime}
}

var keyModel = porcupine.Model{
	Init:              func() any { return keyState{} },
	Step:              func(state, input, _ any) (bool, any) { return applyOperation(state.(keyState), input.(operation)) },
	DescribeOperation: func(input, _ any) string { return fmt.Sprintf("%+v", input) },
}

// convertHistory leaves out refused operations, so any effect of one is a violation.
func convertHistory(operations []operation) (converted []porcupine.Operation) {
	for _, o := range operations {
		returnTime := int64(o.end)
		if o.outcome == history.Indeterminate {
			returnTime = math.MaxInt32 * int64(time.Second)
		}
		if o.outcome == history.Succeeded || o.outcome == history.Indeterminate && o.kind != readOperation {
			converted = append(converted, porcupine.Operation{ClientId: o.siteIndex, Input: o, Call: int64(o.start), Return: returnTime})
		}
	}
	return converted
}

// orderState follows one key through a pipeline whose writes have increasing values.
type orderState struct {
	value int64
	// indeterminateValues were written after value, and may take effect at any time, in order.
	indeterminateValues []int64
}

// observeValue reports whether the key may hold value.
func (s *orderState) observeValue(value int64) bool {
	for index, candidate := range s.indeterminateValues {
		if candidate == value {
			s.value, s.indeterminateValues = value, s.indeterminateValues[index+1:]
			break
		}
	}
	return s.value == value
}

func (s *orderState) recordWrite(value int64, outcome history.Outcome) {
	switch outcome {
	case history.Succeeded:
		*s = orderState{value: value}
	case history.Indeterminate:
		s.indeterminateValues = append(s.indeterminateValues, value)
	}
}
