package sim

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds the search for a linearization of one slot. Reaching it is a failure.
const searchTimeout = time.Minute

// slotState is the sequential specification of a slot.
type slotState struct {
	values [keyCount]int64
	// writeCount is the number of identified writes so far. Requiring their log order keeps the search short.
	writeCount int
}

// checkedOperation is an operation with the position of its write among those that the stores identify, or zero.
type checkedOperation struct {
	*operation
	writeNumber int
}

var slotModel = porcupine.Model{
	Init: func() any { return slotState{} },
	Step: func(state, input, _ any) (bool, any) {
		next, op := state.(slotState), input.(checkedOperation)
		if op.writeNumber != 0 {
			if next.writeCount++; next.writeCount != op.writeNumber {
				return false, nil
			}
		}
		for index, current := range op.steps {
			if result := applyStep(&next.values[current.key], current, op.id); op.results != nil && result != op.results[index] {
				return false, nil
			}
		}
		return true, next
	},
}

func applyStep(value *int64, current step, operationID int64) (result int64) {
	switch current.kind {
	case getStep, watchStep:
		return *value
	case incrementStep:
		*value += operationID
		return *value
	case deleteStep:
		result, *value = min(*value, 1), 0
	case expireStep:
		if *value == current.argument {
			*value = 0
		}
	case setStep, compareAndSetStep:
		if current.kind == setStep || *value == current.argument {
			result, *value = 1, operationID
		}
	}
	return result
}

func (k *keyHistory) listWrites() []appliedWrite {
	return slices.SortedFunc(maps.Values(k.writes), func(a, b appliedWrite) int { return cmp.Compare(a.version, b.version) })
}

// findWrite returns the last write to the key at or before version.
func (k *keyHistory) findWrite(version uint64) (found appliedWrite) {
	for _, write := range k.writes {
		if write.version <= version && write.version > found.version {
			found = write
		}
	}
	return found
}

// checkHistory waits for the commands in progress and for the stores, and checks each slot.
func (s *simulation) checkHistory() {
	s.areClientsStopped = true
	s.waitUntil("lost-write", s.getConvergenceTimeout(), func() string {
		for _, target := range s.slots {
			if len(target.inFlight) > 0 {
				return target.inFlight[0].String()
			}
			effects := s.identifyWrites(target)
			for _, op := range target.operations {
				last := len(op.steps) - 1
				kind := op.steps[last].kind
				isWrite := op.outcome == succeeded && (kind == setStep || kind == incrementStep || kind == compareAndSetStep && op.results[last] == 1)
				if _, isApplied := effects[op.id]; isWrite && !isApplied {
					return "no store has " + op.String()
				}
			}
		}
		return ""
	})
	for _, target := range s.slots {
		effects := s.identifyWrites(target)
		s.checkEffects(target, effects)
		history := slices.Concat(s.listCheckedOperations(target, effects), s.listExpiries(target))
		if result := porcupine.CheckOperationsTimeout(slotModel, history, searchTimeout); result != porcupine.Ok {
			s.failf("not-linearizable", "the check of %d operations on %s and its slot has the result %s", len(history), target.keys[0].name, result)
		}
	}
}

// identifyWrites maps the ID of each operation whose value a store has applied to that write.
func (s *simulation) identifyWrites(target *slot) map[int64]appliedWrite {
	effects := map[int64]appliedWrite{}
	for keyIndex := range target.keys {
		var previousValue int64
		for _, write := range target.keys[keyIndex].listWrites() {
			id := write.value
			if keyIndex == counterKey {
				id, previousValue = write.value-previousValue, write.value
			}
			if known, isKnown := effects[id]; isKnown && known.version != write.version {
				s.failf("duplicate-write", "command %d is applied at indexes %d and %d", id, known.version, write.version)
			}
			if id != 0 {
				effects[id] = write
			}
		}
	}
	return effects
}

// checkEffects checks refusals, the order of pipelined writes, WATCH, and that no deadline is early.
func (s *simulation) checkEffects(target *slot, effects map[int64]appliedWrite) {
	previousWrites := map[*process]*operation{}
	var uncertainWrites []*operation
	for _, op := range target.operations {
		effect, isApplied := effects[op.id]
		if !isApplied {
			continue
		}
		for _, earlier := range uncertainWrites {
			if op.outcome == succeeded && op.isPipelinedBehind(earlier) && effects[earlier.id].version > effect.version {
				s.failf("reordered-writes", "%v is applied before %v", op, earlier)
			}
		}
		if op.outcome != succeeded {
			uncertainWrites = append(uncertainWrites, op)
		}
		first := op.steps[0]
		switch previous := previousWrites[op.process]; {
		case op.outcome == refused:
			s.failf("refused-write-applied", "%v is applied at index %d", op, effect.version)
		case op.outcome == succeeded && previous != nil && effects[previous.id].version > effect.version:
			s.failf("reordered-writes", "%v is applied before %v", op, previous)
		case op.watch != nil && target.keys[first.key].findWrite(effect.version-1).version > op.watch.Version:
			s.failf("missed-watch", "%v is applied at index %d, but its key changed after index %d", op, effect.version, op.watch.Version)
		case first.kind == setStep && first.argument != 0 && !s.hasWrongClocks && getDeadline(effect) < op.calledAt+time.Duration(first.argument)*time.Millisecond:
			s.failf("early-expiry", "%v has the deadline %v", op, getDeadline(effect))
		case op.outcome == succeeded:
			previousWrites[op.process] = op
		}
	}
}

// isPipelinedBehind reports whether the operation was submitted on the key of earlier while that was unanswered.
func (o *operation) isPipelinedBehind(earlier *operation) bool {
	return o.process == earlier.process && o.calledAt < earlier.returnedAt && o.steps[0].key == earlier.steps[0].key
}

func getDeadline(write appliedWrite) time.Duration {
	return time.Duration(write.expiresAt*int64(time.Millisecond) - wallEpoch)
}

// listCheckedOperations omits the operations that had no effect and no result. A write with an unknown outcome
// counts as answered when a store first applied it.
func (s *simulation) listCheckedOperations(target *slot, effects map[int64]appliedWrite) (history []porcupine.Operation) {
	var versions []uint64
	for _, effect := range effects {
		versions = append(versions, effect.version)
	}
	slices.Sort(versions)
	for _, op := range target.operations {
		checked, returnedAt, first := checkedOperation{operation: op}, op.returnedAt, op.steps[0]
		effect, isApplied := effects[op.id]
		switch {
		case isApplied:
			if checked.writeNumber = slices.Index(versions, effect.version) + 1; op.outcome == uncertain {
				returnedAt = effect.appliedAt
			}
		case op.outcome == uncertain && first.kind == deleteStep:
			returnedAt = math.MaxInt64
		case op.outcome != succeeded:
			continue
		case first.kind == watchStep:
			op.results = []int64{target.keys[first.key].findWrite(uint64(op.results[0])).value}
		}
		history = append(history, porcupine.Operation{Input: checked, Call: int64(op.calledAt), Return: int64(returnedAt)})
	}
	return history
}

// listExpiries returns a conditional deletion for each value with a deadline. It takes effect after the deadline,
// and before the next write to the key is stored.
func (s *simulation) listExpiries(target *slot) (history []porcupine.Operation) {
	for keyIndex := range target.keys {
		writes := target.keys[keyIndex].listWrites()
		for index, write := range writes {
			if write.expiresAt == 0 {
				continue
			}
			deadline, returnedAt := getDeadline(write), time.Duration(math.MaxInt64)
			if s.hasWrongClocks {
				deadline = target.operations[slices.IndexFunc(target.operations, func(op *operation) bool { return op.id == write.value })].calledAt
			}
			if index+1 < len(writes) {
				returnedAt = max(deadline, writes[index+1].appliedAt)
			}
			expiry := &operation{steps: []step{{expireStep, keyIndex, write.value}}}
			history = append(history, porcupine.Operation{Input: checkedOperation{operation: expiry}, Call: int64(deadline), Return: int64(returnedAt)})
			s.checkExpiryDelay(target, keyIndex, write)
		}
	}
	return history
}

// checkExpiryDelay fails if a read returned the value although every clock had passed its deadline.
func (s *simulation) checkExpiryDelay(target *slot, keyIndex int, write appliedWrite) {
	for _, op := range target.operations {
		if !s.hasUnboundedClocks && !s.hasWrongClocks && op.outcome == succeeded && op.steps[0] == (step{key: keyIndex}) && op.results[0] == write.value &&
			op.calledAt > getDeadline(write)+2*s.clockBound+time.Millisecond {
			s.failf("late-expiry", "%v returns a value with the deadline %v", op, getDeadline(write))
		}
	}
}
