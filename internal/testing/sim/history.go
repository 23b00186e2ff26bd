package sim

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/leasekv/leasekv/internal/testing/model"
)

// searchTimeout bounds the search for a linearization of one slot. Reaching it is a failure.
const searchTimeout = time.Minute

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
				if _, isApplied := effects[op.id]; !isApplied && op.isReportedAsStored() {
					return "no store has " + op.String()
				}
			}
		}
		return ""
	})
	for _, target := range s.slots {
		effects := s.identifyWrites(target)
		s.checkEffects(target, effects)
		s.checkRenewals(target, effects)
		s.checkLoggedReads(target, effects)
		history := s.listCheckedOperations(target, effects)
		if result := porcupine.CheckOperationsTimeout(model.Slot, history, searchTimeout); result != porcupine.Ok {
			s.failf("not-linearizable", "the check of %d operations on %s and its slot has the result %s", len(history), target.keys[0].name, result)
		}
	}
}

// identifyWrites maps the ID of each operation whose value a store has applied to that write.
func (s *simulation) identifyWrites(target *slot) map[int64]appliedWrite {
	effects := map[int64]appliedWrite{}
	for keyIndex := range target.keys {
		var previous appliedWrite
		for _, write := range target.keys[keyIndex].listWrites() {
			id := findWriter(keyIndex, previous, write)
			previous = write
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

// findWriter returns the ID of the operation that replaced previous by write, or zero for an anonymous write.
func findWriter(keyIndex int, previous, write appliedWrite) int64 {
	if !write.exists {
		return 0
	}
	if keyIndex != counterKey {
		isDeadlineChange := write.value == previous.value && (write.expiresAt != 0 || previous.expiresAt != 0)
		return chooseValue(isDeadlineChange, 0, write.value)
	}
	// No command changes the deadline of a counter, so a different one means that the counter had expired.
	if previous.expiresAt != 0 && write.expiresAt != previous.expiresAt {
		previous.value = 0
	}
	return max(write.value-previous.value, previous.value-write.value) / amountPerID
}

// checkEffects checks refusals, the order of pipelined writes, WATCH, and that no deadline is early.
func (s *simulation) checkEffects(target *slot, effects map[int64]appliedWrite) {
	previousWrites := map[*process]*operation{}
	var uncertainWrites []*operation
	for _, op := range s.mergeAttempts(target) {
		effect, isApplied := effects[op.id]
		if !isApplied {
			continue
		}
		for _, earlier := range uncertainWrites {
			isOrdered := op.outcome == succeeded && op.isPipelinedBehind(earlier) || op.followsReplyTo(earlier)
			if isOrdered && effects[earlier.id].version > effect.version {
				s.failf("reordered-writes", "%v is applied before %v", op, earlier)
			}
		}
		if op.outcome != succeeded {
			uncertainWrites = append(uncertainWrites, op)
		}
		last := op.getLastCommand()
		switch previous := previousWrites[op.process]; {
		case op.outcome == refused:
			s.failf("refused-write-applied", "%v is applied at index %d", op, effect.version)
		case op.outcome == succeeded && !op.isRepeated && previous != nil && effects[previous.id].version > effect.version:
			s.failf("reordered-writes", "%v is applied before %v", op, previous)
		case op.watch != nil && target.keys[last.Keys[0]].findWrite(effect.version-1).version > op.watch.Version:
			s.failf("missed-watch", "%v is applied at index %d, but its key changed after index %d", op, effect.version, op.watch.Version)
		case last.Expiration == model.SetExpiration && !s.hasWrongClocks && getDeadline(effect) < max(op.calledAt+last.timeToLive, last.absoluteDeadline):
			s.failf("early-expiry", "%v has the deadline %v", op, getDeadline(effect))
		case op.outcome == succeeded && !op.isRepeated:
			previousWrites[op.process] = op
		}
	}
}

// isPipelinedBehind reports whether the operation was submitted on the key of earlier while that was unanswered.
func (o *operation) isPipelinedBehind(earlier *operation) bool {
	return !o.isRepeated && !earlier.isRepeated &&
		o.process == earlier.process && o.calledAt < earlier.returnedAt && o.commands[0].Keys[0] == earlier.commands[0].Keys[0]
}

// followsReplyTo reports whether the operation was submitted, at any node, after earlier was answered. A crash is no answer.
func (o *operation) followsReplyTo(earlier *operation) bool {
	return !earlier.isRepeated && earlier.reply != "" && o.calledAt >= earlier.returnedAt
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
	for _, op := range s.mergeAttempts(target) {
		checked := &model.Operation{CalledAt: op.calledAt, FinishedAt: op.returnedAt}
		for _, next := range op.commands {
			checked.Commands = append(checked.Commands, next.Command)
		}
		effect, isApplied := effects[op.id]
		switch {
		case isApplied:
			if checked.WriteNumber = slices.Index(versions, effect.version) + 1; op.outcome == uncertain {
				checked.FinishedAt = effect.appliedAt
			}
		case op.outcome == uncertain && op.isAnonymousWrite():
			checked.FinishedAt = never
		case op.outcome != succeeded:
			continue
		}
		if op.outcome == succeeded {
			checked.ObservedReply = s.normalizeReply(op)
		}
		checked.ClockUncertainty = s.clockUncertainties.getMaximum(op.calledAt, checked.FinishedAt)
		checked.NewExpiry = s.getExpiryWindow(checked, op.getLastCommand(), effect)
		history = append(history, porcupine.Operation{Input: checked, Call: int64(op.calledAt), Return: int64(checked.FinishedAt)})
	}
	return history
}

var nonNegativeReplyPattern = regexp.MustCompile(`^:\d+\r\n$`)

// normalizeReply replaces what the model cannot predict: a version by its value, and a time by zero.
func (s *simulation) normalizeReply(op *operation) string {
	switch last := op.getLastCommand(); {
	case op.hasKind(watchStep):
		watch, err := op.parseWatch()
		s.requireNoError(err)
		if watch.Digest == 0 && s.hasLostWrites {
			return model.FormatValue(model.Record{}) // The version of an absent key may be an index of a lost history.
		}
		write := op.slot.keys[last.Keys[0]].findWrite(watch.Version)
		return model.FormatValue(model.Record{Exists: write.exists, Value: write.value})
	case last.Reply == model.ExpirationReply && nonNegativeReplyPattern.MatchString(op.reply):
		return formatInteger(0)
	default:
		return op.reply
	}
}

// getExpiryWindow bounds the expiry of a deadline that op sets. A key never expires before its deadline, and no
// command that starts after every clock has passed the deadline finds the key.
func (s *simulation) getExpiryWindow(op *model.Operation, last *boundCommand, effect appliedWrite) model.ExpiryWindow {
	clockSpread := 2*s.clockBound + time.Millisecond
	window := model.ExpiryWindow{Earliest: op.CalledAt + last.timeToLive, Latest: never}
	switch {
	case s.hasWrongClocks:
		return model.ExpiryWindow{Earliest: 0, Latest: never}
	case last.absoluteDeadline != 0:
		window = model.ExpiryWindow{Earliest: last.absoluteDeadline, Latest: last.absoluteDeadline + clockSpread}
	case effect.expiresAt != 0:
		window = model.ExpiryWindow{Earliest: max(window.Earliest, getDeadline(effect)), Latest: getDeadline(effect) + clockSpread}
	case op.FinishedAt != never:
		window.Latest = op.FinishedAt + op.ClockUncertainty + last.timeToLive + 2*clockSpread
	}
	return window
}
