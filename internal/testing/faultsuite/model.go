package faultsuite

import (
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/leasekv/leasekv/internal/dev/history"
	"github.com/leasekv/leasekv/internal/testing/model"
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

// convertOperation expresses o on key 0 of the model. Replies are integers, because an absent key counts as zero here. An
// indeterminate operation that never took effect is linearized after all others, so it has no reply to match.
func convertOperation(o operation) *model.Operation {
	converted := &model.Operation{CalledAt: o.start, FinishedAt: o.end, ObservedReply: model.FormatInteger(o.value)}
	command := model.Command{Form: &model.Form{Reply: model.NewValueReply}, Keys: []int{0}, Value: o.value, Increment: o.amount}
	switch o.kind {
	case readOperation:
	case writeOperation:
		if command.Effect = model.StoreEffect; o.minExpiryTime != 0 {
			command.Expiration, converted.NewExpiry = model.SetExpiration, model.ExpiryWindow{Earliest: o.minExpiryTime, Latest: model.Never}
		}
	case swapOperation:
		command.Form = &model.Form{Effect: model.StoreEffect, Condition: model.IfAbsent, Reply: model.CountReply}
		if o.expected != 0 {
			command.Condition, command.Comparand = model.IfEqual, o.expected
		}
		converted.ObservedReply = model.FormatInteger(1)
	case incrementOperation:
		command.Form = &model.Form{Effect: model.AddEffect, Condition: model.IfSumAtLeast, Reply: model.NewValueAndIncrementReply}
		if o.amount > 0 {
			command.Condition, command.Comparand = model.IfSumAtMost, spendingLimit
		}
		converted.ObservedReply = "*2\r\n" + model.FormatInteger(o.value) + model.FormatInteger(o.appliedAmount)
	}
	if o.outcome == history.Indeterminate {
		converted.FinishedAt, converted.ObservedReply = math.MaxInt32*time.Second, ""
	}
	converted.Commands, converted.Description = []model.Command{command}, o
	return converted
}

// convertHistory leaves out refused operations, so any effect of one is a violation.
func convertHistory(operations []operation) (converted []porcupine.Operation) {
	for _, o := range operations {
		if o.outcome == history.Succeeded || o.outcome == history.Indeterminate && o.kind != readOperation {
			input := convertOperation(o)
			converted = append(converted, porcupine.Operation{ClientId: o.siteIndex, Input: input, Call: int64(o.start), Return: int64(input.FinishedAt)})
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
