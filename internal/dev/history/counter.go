package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// counterValue is one observed value of a counter. Its zone covers its reads and the increment that returned it.
type counterValue struct {
	zone
	value       uint64
	isIncrement bool
}

// checkCounter checks that results are unique and in real-time order, and that each value that no increment returned
// can be attributed to a different indeterminate increment.
func checkCounter(operations []Operation, isPartial bool) error {
	// Within one value the increment sorts last, after the reads that it must not follow in time.
	slices.SortFunc(operations, func(a, b Operation) int {
		return cmp.Or(cmp.Compare(a.Value, b.Value), cmp.Compare(a.Kind, b.Kind))
	})
	values := []counterValue{{zone: emptyZone}}
	var indeterminateStarts []time.Duration
	for _, operation := range operations {
		if operation.Outcome == Indeterminate {
			indeterminateStarts = append(indeterminateStarts, operation.Start)
		}
		if operation.Outcome != Succeeded {
			continue
		}
		if values[len(values)-1].value != operation.Value {
			values = append(values, counterValue{zone: emptyZone, value: operation.Value})
		}
		current := &values[len(values)-1]
		if operation.Kind == Increment {
			if current.isIncrement || current.value == 0 {
				return fmt.Errorf("lost increment: the result %d is not unique", current.value)
			}
			if current.minEnd < operation.Start {
				return fmt.Errorf("lost increment: count %d was read at %v, before its increment started at %v",
					current.value, current.minEnd, operation.Start)
			}
			current.isIncrement = true
		}
		current.extend(operation.Start, operation.End)
	}
	// Afterwards, minEnd is the time by which the counter had reached the value.
	for index := len(values) - 2; index >= 0; index-- {
		current, next := &values[index], values[index+1]
		if next.minEnd < current.maxStart {
			return fmt.Errorf("stale read or lost increment: the count was at least %d at %v, but an operation that started at %v returned %d",
				next.value, next.minEnd, current.maxStart, current.value)
		}
		current.minEnd = min(current.minEnd, next.minEnd)
	}
	if isPartial {
		return nil
	}
	return checkCounterGaps(values, indeterminateStarts)
}

func checkCounterGaps(values []counterValue, indeterminateStarts []time.Duration) error {
	slices.Sort(indeterminateStarts)
	var incrementCount uint64
	for _, current := range values {
		if current.isIncrement {
			incrementCount++
		}
		gapCount := current.value - incrementCount
		if gapCount > uint64(len(indeterminateStarts)) || gapCount > 0 && indeterminateStarts[gapCount-1] > current.minEnd {
			return fmt.Errorf("duplicated increment: the count was %d at %v, but only %d acknowledged increments and fewer than %d indeterminate ones precede it",
				current.value, current.minEnd, incrementCount, gapCount)
		}
	}
	return nil
}
