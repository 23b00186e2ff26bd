package sim

import "strings"

// onceRepeatChance is the probability that an attempt of ONCE is followed by another.
const onceRepeatChance = 0.6

func (o *operation) isOnce() bool { return strings.HasPrefix(o.getLastCommand().Template, "ONCE ") }

// scheduleRepeat may send attempt again through any node, while it is in progress or afterwards.
func (s *simulation) scheduleRepeat(attempt *operation) {
	if !s.drawChance(onceRepeatChance) {
		return
	}
	s.schedule(s.drawLogDuration(s.minLatency/2+1, 2*s.leasePeriod), func() {
		if p := drawElement(s.random, s.nodes...).process; !s.areClientsStopped && !s.isHistoryIgnored && attempt.slot.acceptsCommand(p) {
			s.result.Counts["repeated ONCE"]++
			s.startOperation(&operation{id: attempt.id, process: p, slot: attempt.slot, commands: attempt.commands, calledAt: s.now})
		}
	})
}

// mergeAttempts returns the operations of target with one operation for all attempts of each ONCE. It lasts from the
// first attempt that was not refused to the first success. All successful attempts must have the same reply.
func (s *simulation) mergeAttempts(target *slot) (operations []*operation) {
	mergedByID := map[int64]*operation{}
	for _, attempt := range target.operations {
		merged := mergedByID[attempt.id]
		if merged == nil {
			mergedByID[attempt.id] = new(*attempt)
			operations = append(operations, mergedByID[attempt.id])
			continue
		}
		switch {
		case merged.outcome == refused:
			*merged = *attempt
		case attempt.outcome != succeeded:
		case merged.outcome != succeeded:
			merged.outcome, merged.reply, merged.returnedAt = succeeded, attempt.reply, attempt.returnedAt
		case merged.reply != attempt.reply:
			s.failf("different-once-reply", "%v repeats %v", attempt, merged)
		default:
			merged.returnedAt = min(merged.returnedAt, attempt.returnedAt)
		}
		merged.isRepeated = true
	}
	return operations
}
