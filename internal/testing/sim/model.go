package sim

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	nullReply = "$-1\r\n"
	never     = time.Duration(math.MaxInt64)
)

// expiryWindow is the interval of true time in which a key expires. The zero value is no deadline.
type expiryWindow struct{ earliest, latest time.Duration }

type modelRecord struct {
	exists bool
	value  int64
	expiry expiryWindow
}

func (r modelRecord) hasDeadline() bool { return r.expiry != expiryWindow{} }

// slotState is the sequential specification of a slot.
type slotState struct {
	records [keyCount]modelRecord
	// writeCount is the number of identified writes so far. Requiring their log order keeps the search short.
	writeCount int
	// expiredAt is the earliest time of the last expiry, so no operation that returned before it can follow.
	expiredAt time.Duration
}

// checkedOperation is an operation with what the stores and the clocks tell about it.
type checkedOperation struct {
	*operation
	// writeNumber is the position of its write among those that the stores identify, or zero.
	writeNumber int
	// finishedAt is the time by which it took effect.
	finishedAt time.Duration
	// clockUncertainty is the most by which an end of any holder's interval differed from the true time during the operation.
	clockUncertainty time.Duration
	newExpiry        expiryWindow
	// observedReply is empty if the outcome is unknown.
	observedReply string
}

// slotModel is nondeterministic, because a key may expire at any time in its window.
var slotModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{slotState{}} },
	Step: func(state, input, _ any) (successors []any) {
		op := input.(*checkedOperation)
		for _, next := range state.(slotState).listExpiredStates(op) {
			if next.applyOperation(op) {
				successors = append(successors, next)
			}
		}
		return successors
	},
}).ToModel()

// listExpiredStates returns the states in which op may find its keys.
func (s slotState) listExpiredStates(op *checkedOperation) []slotState {
	states := []slotState{s}
	for key, record := range s.records {
		isAccessed := slices.ContainsFunc(op.commands, func(next boundCommand) bool { return slices.Contains(next.keys, key) })
		if !isAccessed || !record.hasDeadline() || op.finishedAt < record.expiry.earliest {
			continue
		}
		unexpiredCount := len(states)
		for _, next := range states {
			next.records[key], next.expiredAt = modelRecord{}, max(next.expiredAt, record.expiry.earliest)
			states = append(states, next)
		}
		if op.calledAt-op.clockUncertainty > record.expiry.latest {
			states = states[unexpiredCount:]
		}
	}
	return states
}

// applyOperation reports whether op can follow the state.
func (s *slotState) applyOperation(op *checkedOperation) bool {
	if op.finishedAt < s.expiredAt {
		return false
	}
	if op.calledAt >= s.expiredAt {
		s.expiredAt = 0 // It no longer constrains the order, and would make equal states differ.
	}
	var reply string
	if len(op.commands) > 1 {
		reply = fmt.Sprintf("*%d\r\n", len(op.commands))
	}
	var isAllowed bool
	for index := range op.commands {
		next, previous := &op.commands[index], s.records
		isAllowed = !slices.ContainsFunc(next.keys, func(key int) bool { return !next.isAllowed(previous[key]) })
		for _, key := range next.keys {
			if isAllowed {
				next.changeRecord(&s.records[key], op)
			}
		}
		reply += next.formatReply(&previous, s.records[next.keys[0]], isAllowed)
	}
	if op.writeNumber != 0 {
		if s.writeCount++; s.writeCount != op.writeNumber || !isAllowed {
			return false
		}
	}
	return op.observedReply == "" || op.observedReply == reply
}

func (c *boundCommand) isAllowed(record modelRecord) bool {
	isEqual := record.exists && record.value == c.comparand
	return [...]bool{
		always: true, ifAbsent: !record.exists, ifPresent: record.exists,
		ifEqual: isEqual, ifNotEqual: !isEqual, ifPresentAndNotEqual: record.exists && !isEqual,
		ifPersistent: record.exists && !record.hasDeadline(), ifVolatile: record.hasDeadline(),
		ifSumAtMost: record.value+c.increment <= c.comparand, ifSumAtLeast: record.value+c.increment >= c.comparand,
	}[c.condition]
}

func (c *boundCommand) changeRecord(record *modelRecord, op *checkedOperation) {
	switch c.effect {
	case noEffect:
		return
	case deleteEffect:
		*record = modelRecord{}
	case storeEffect:
		record.exists, record.value = true, op.id
	case addEffect:
		record.exists, record.value = true, record.value+c.increment
	case deadlineEffect:
	}
	switch {
	case c.deadline == clearDeadline:
		record.expiry = expiryWindow{}
	case c.deadline == setDeadline, c.deadline == setFirstDeadline && !record.hasDeadline():
		record.expiry = op.newExpiry
	}
}

// formatReply returns the expected RESP2 reply. The reply of the TTL family is 0 for any deadline.
func (c *boundCommand) formatReply(previous *[keyCount]modelRecord, current modelRecord, isAllowed bool) string {
	old := previous[c.keys[0]]
	switch c.reply {
	case oldValuesReply:
		var reply strings.Builder
		for _, key := range c.keys {
			reply.WriteString(formatValue(previous[key]))
		}
		return fmt.Sprintf("*%d\r\n%s", len(c.keys), reply.String())
	case statusReply:
		return chooseValue(isAllowed, "+OK\r\n", nullReply)
	case countReply:
		return formatInteger(chooseValue[int64](isAllowed, 1, 0))
	case newValueReply:
		return formatInteger(current.value)
	case newValueAndIncrementReply:
		return "*2\r\n" + formatInteger(current.value) + formatInteger(current.value-old.value)
	case lengthReply:
		return formatInteger(chooseValue(old.exists, int64(len(strconv.FormatInt(old.value, 10))), 0))
	case typeReply:
		return chooseValue(old.exists, "+string\r\n", "+none\r\n")
	case deadlineReply:
		return formatInteger(chooseValue[int64](old.hasDeadline(), 0, chooseValue[int64](old.exists, -1, -2)))
	default:
		return formatValue(old)
	}
}

func chooseValue[T any](isFirst bool, first, second T) T {
	if isFirst {
		return first
	}
	return second
}

func formatInteger(value int64) string { return ":" + strconv.FormatInt(value, 10) + "\r\n" }

func formatValue(record modelRecord) string {
	text := strconv.FormatInt(record.value, 10)
	return chooseValue(record.exists, "$"+strconv.Itoa(len(text))+"\r\n"+text+"\r\n", nullReply)
}
