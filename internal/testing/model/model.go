// Package model is the sequential specification of the commands on the keys of one slot, for Porcupine. The simulator
// and the fault suite check their histories against it. It shares no code with package command, and its values are integers.
package model

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// KeyCount is the number of keys in a slot.
	KeyCount = 3
	// Never is a time after every other.
	Never = time.Duration(math.MaxInt64)
)

// ExpiryWindow is the interval of true time in which a key expires. The zero value is no expiration time.
type ExpiryWindow struct{ Earliest, Latest time.Duration }

type Record struct {
	Exists bool
	Value  int64
	expiry ExpiryWindow
}

func (r Record) hasExpiration() bool { return r.expiry != ExpiryWindow{} }

// slotState is the sequential specification of a slot.
type slotState struct {
	records [KeyCount]Record
	// writeCount is the number of identified writes so far. Requiring their log order keeps the search short.
	writeCount int
	// expiredAt is the earliest time of the last expiry, so no operation that returned before it can follow.
	expiredAt time.Duration
}

// Operation is a command or a transaction, with what its observer knows about it.
type Operation struct {
	Commands []Command
	CalledAt time.Duration
	// WriteNumber is the position of its write among those that the stores identify, or zero.
	WriteNumber int
	// FinishedAt is the time by which it took effect.
	FinishedAt time.Duration
	// ClockUncertainty is the most by which an end of any holder's interval differed from the true time during the operation.
	ClockUncertainty time.Duration
	// NewExpiry is the window of an expiration time that it sets.
	NewExpiry ExpiryWindow
	// ObservedReply is empty if the outcome is unknown.
	ObservedReply string
	// Description is printed in a visualization.
	Description any
}

// Slot takes an *Operation as its input. It is nondeterministic, because a key may expire at any time in its window.
var Slot = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{slotState{}} },
	Step: func(state, input, _ any) (successors []any) {
		op := input.(*Operation)
		for _, next := range state.(slotState).listExpiredStates(op) {
			if next.applyOperation(op) {
				successors = append(successors, next)
			}
		}
		return successors
	},
	DescribeOperation: func(input, _ any) string { return fmt.Sprintf("%+v", input.(*Operation).Description) },
}).ToModel()

// listExpiredStates returns the states in which op may find its keys.
func (s slotState) listExpiredStates(op *Operation) []slotState {
	states := []slotState{s}
	for key, record := range s.records {
		isAccessed := slices.ContainsFunc(op.Commands, func(next Command) bool { return slices.Contains(next.Keys, key) })
		if !isAccessed || !record.hasExpiration() || op.FinishedAt < record.expiry.Earliest {
			continue
		}
		unexpiredCount := len(states)
		for _, next := range states {
			next.records[key], next.expiredAt = Record{}, max(next.expiredAt, record.expiry.Earliest)
			states = append(states, next)
		}
		if op.CalledAt-op.ClockUncertainty > record.expiry.Latest {
			states = states[unexpiredCount:]
		}
	}
	return states
}

// applyOperation reports whether op can follow the state.
func (s *slotState) applyOperation(op *Operation) bool {
	if op.FinishedAt < s.expiredAt {
		return false
	}
	if op.CalledAt >= s.expiredAt {
		s.expiredAt = 0 // It no longer constrains the order, and would make equal states differ.
	}
	var reply string
	if len(op.Commands) > 1 {
		reply = fmt.Sprintf("*%d\r\n", len(op.Commands))
	}
	var isAllowed bool
	for index := range op.Commands {
		next, previous := &op.Commands[index], s.records
		isAllowed = !slices.ContainsFunc(next.Keys, func(key int) bool { return !next.isAllowed(previous[key]) })
		for _, key := range next.Keys {
			if isAllowed {
				next.changeRecord(&s.records[key], op)
			}
		}
		reply += next.formatReply(&previous, s.records[next.Keys[0]], isAllowed)
	}
	if op.WriteNumber != 0 {
		if s.writeCount++; s.writeCount != op.WriteNumber || !isAllowed {
			return false
		}
	}
	return op.ObservedReply == "" || op.ObservedReply == reply
}
