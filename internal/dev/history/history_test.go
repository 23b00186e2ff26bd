package history

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

func newOperation(kind Kind, value uint64, start, end time.Duration) Operation {
	return Operation{Kind: kind, Value: value, Start: start, End: end}
}

func newCompareAndSet(expected, value uint64, start, end time.Duration) Operation {
	return Operation{Kind: CompareAndSet, Expected: expected, Value: value, Start: start, End: end}
}

func withOutcome(operation Operation, outcome Outcome) Operation {
	operation.Outcome = outcome
	return operation
}

func recordAndCheck(operations []Operation, options Options) []Violation {
	var recorder Recorder
	for _, operation := range operations {
		recorder.Record(operation)
	}
	return Check(recorder.GetOperations(), options)
}

func TestCheckScenarios(t *testing.T) {
	first, second := newOperation(Write, 1, 0, 10), newOperation(Write, 2, 20, 30)
	increment := newOperation(Increment, 1, 0, 10)
	for _, test := range []struct {
		name            string
		operations      []Operation
		options         Options
		expectedMessage string
	}{
		{"stale read", []Operation{first, second, newOperation(Read, 1, 31, 32)}, Options{}, "stale read"},
		{"stale read within the clock error", []Operation{first, second, newOperation(Read, 1, 32, 33)}, Options{ClockError: 1}, ""},
		{"stale read beyond the clock error", []Operation{first, second, newOperation(Read, 1, 33, 34)}, Options{ClockError: 1}, "stale read"},
		{"read goes back in time", []Operation{first, second, newOperation(Read, 2, 21, 22), newOperation(Read, 1, 23, 24)}, Options{}, "stale read"},
		{"lost write", []Operation{first, newOperation(Read, InitialBit, 40, 50)}, Options{}, "lost write"},
		{"non-atomic compare-and-set", []Operation{first, newCompareAndSet(1, 2, 20, 30), newCompareAndSet(1, 3, 20, 30)}, Options{}, "non-atomic"},
		{"compare-and-set on a replaced value", []Operation{first, second, newCompareAndSet(1, 3, 40, 50)}, Options{}, "stale read"},
		{"unjustified mismatch", []Operation{first, withOutcome(newCompareAndSet(1, 2, 20, 30), Mismatched)}, Options{}, "compare-and-set failed"},
		{"read of a refused write", []Operation{withOutcome(first, Refused), newOperation(Read, 1, 20, 30)}, Options{}, "no effect"},
		{"late indeterminate write", []Operation{withOutcome(first, Indeterminate), second, newOperation(Read, 1, 40, 50)}, Options{}, ""},
		{"unknown value", []Operation{newOperation(Read, 7, 0, 1)}, Options{}, "never written"},
		{"unknown value in a partial history", []Operation{newOperation(Read, 7, 0, 1)}, Options{IsPartial: true}, ""},
		{"duplicated increment", []Operation{increment, newOperation(ReadCounter, 2, 20, 30)}, Options{}, "duplicated increment"},
		{"lost increment", []Operation{increment, newOperation(Increment, 1, 20, 30)}, Options{}, "lost increment"},
	} {
		t.Run(test.name, func(t *testing.T) {
			violations := recordAndCheck(test.operations, test.options)
			if (len(violations) == 0) != (test.expectedMessage == "") ||
				len(violations) > 0 && !strings.Contains(violations[0].Message, test.expectedMessage) {
				t.Fatalf("violations = %v, expected %q", violations, test.expectedMessage)
			}
		})
	}
}

// generateHistory executes operations ten time units apart, and gives each an interval of up to ±spread.
func generateHistory(random *rand.Rand, kinds []Kind, state uint64, operationCount int, spread int64) []Operation {
	operations := make([]Operation, operationCount)
	previous := state
	for index := range operations {
		point := int64(index) * 10
		operation := newOperation(kinds[random.IntN(len(kinds))], uint64(index+1),
			time.Duration(point-random.Int64N(spread)), time.Duration(point+random.Int64N(spread)))
		isApplied := !operation.IsRead()
		if isApplied && random.IntN(4) == 0 {
			operation.Outcome = []Outcome{Refused, Indeterminate, Indeterminate}[random.IntN(3)]
			isApplied = operation.Outcome == Indeterminate && random.IntN(2) == 0
		}
		switch operation.Kind {
		case Read, ReadCounter:
			operation.Value = state
		case Increment:
			operation.Value = state + 1
		case CompareAndSet:
			operation.Expected = []uint64{state, state, state, previous}[random.IntN(4)]
			if operation.Expected != state && operation.Outcome == Succeeded {
				operation.Outcome = Mismatched
			}
			isApplied = isApplied && operation.Expected == state
		case Write:
		}
		if isApplied {
			previous, state = state, operation.Value
		}
		operations[index] = operation
	}
	return operations
}

func checkWithPorcupine(operations []Operation, initial uint64) bool {
	var events []porcupine.Operation
	for _, operation := range operations {
		if operation.Outcome == Indeterminate {
			operation.End = 1 << 40
		}
		events = append(events, porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			value, operation := state.(uint64), input.(Operation)
			switch {
			case operation.Outcome == Refused:
				return true, value
			case operation.Outcome == Mismatched:
				return value != operation.Expected, value
			case operation.IsRead():
				return value == operation.Value, value
			case operation.Kind == Increment:
				return operation.Outcome == Indeterminate || operation.Value == value+1, value + 1
			case operation.Kind == CompareAndSet && value != operation.Expected:
				return operation.Outcome == Indeterminate, value
			}
			return true, operation.Value
		},
	}, events)
}

func TestCheckAgreesWithPorcupine(t *testing.T) {
	const seedCount = 8000
	for initial, kinds := range map[uint64][]Kind{InitialBit: {Read, Read, Write, CompareAndSet}, 0: {ReadCounter, Increment}} {
		rejectedCount := 0
		for seed := range uint64(seedCount) {
			random := rand.New(rand.NewPCG(seed, 0))
			operations := generateHistory(random, kinds, initial, 2+random.IntN(8), 25)
			for range random.IntN(4) {
				operation := &operations[random.IntN(len(operations))]
				value := []uint64{initial, 1, 2, 3, 4, 5}[random.IntN(6)]
				switch {
				case random.IntN(2) == 0:
					shift := time.Duration(random.IntN(100) - 50)
					operation.Start, operation.End = operation.Start+shift, operation.End+shift
				case operation.Kind == CompareAndSet:
					operation.Expected = value
				case operation.Kind != Write:
					operation.Value = value
				}
			}
			violations := recordAndCheck(operations, Options{})
			isLinearizable := checkWithPorcupine(operations, initial)
			hasMismatch := slices.ContainsFunc(operations, func(o Operation) bool { return o.Outcome == Mismatched })
			if isLinearizable && len(violations) > 0 || !isLinearizable && len(violations) == 0 && !hasMismatch {
				t.Fatalf("seed %d: porcupine = %t, violations = %v, operations = %+v", seed, isLinearizable, violations, operations)
			}
			rejectedCount += len(violations)
			subset := slices.DeleteFunc(operations, func(Operation) bool { return random.IntN(3) == 0 })
			if violations := recordAndCheck(subset, Options{IsPartial: true}); isLinearizable && len(violations) > 0 {
				t.Fatalf("seed %d: a subset of a linearizable history has violations %v", seed, violations)
			}
		}
		if rejectedCount < seedCount/5 || rejectedCount > seedCount*4/5 {
			t.Errorf("%d of %d histories were rejected, expected between 20%% and 80%%", rejectedCount, seedCount)
		}
	}
}

func TestCheckHundredsOfConcurrentWrites(t *testing.T) {
	operations := generateHistory(rand.New(rand.NewPCG(1, 0)), []Kind{Read, Write, CompareAndSet}, InitialBit, 200000, 5000)
	if violations := recordAndCheck(operations, Options{}); len(violations) > 0 {
		t.Fatalf("violations = %v, expected none", violations)
	}
	read := operations[100000+slices.IndexFunc(operations[100000:], Operation.IsRead)]
	read.Start, read.End = read.Start+20000, read.End+20000
	if violations := recordAndCheck(append(operations, read), Options{}); len(violations) != 1 {
		t.Fatalf("violations = %v, expected one for the stale read", violations)
	}
}
