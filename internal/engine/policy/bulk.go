package policy

import (
	"cmp"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// maxBulkGrowth is the multiple of its usage by which a leader raises the bulk rate on idle CPUs.
	maxBulkGrowth = 15
	// minBulkRate applies where ordinary writes would have to yield. A minority cannot lower the rate below minRate.
	minBulkRate = minRate / 10
	// slowGrowthDuration is the time after a decrease in which only minGrowth applies.
	slowGrowthDuration = 5 * time.Second
)

// bulkLimiter gives bulk writes the capacity that is idle. They get backpressure instead of refusals, so their rate can start
// low, and fall as soon as any node has a queue or this node's reads wait for a CPU.
type bulkLimiter struct {
	rate             float64
	slowGrowthEndsAt clock.Instant
	wasCongested     bool // At the end of the last round.
	// previous is the state from before the first decrease of a congestion, until the next round ends.
	previous *bulkLimiter
}

// undoSpuriousDecrease applies if the congestion has ended before the decrease could have an effect. A stall caused it.
func (l *bulkLimiter) undoSpuriousDecrease(feedback Feedback) {
	if l.previous != nil && feedback.Congestion == NoCongestion {
		*l = *l.previous
	}
}

func (l *bulkLimiter) getRate() float64 { return cmp.Or(l.rate, minRate) }

func (l *bulkLimiter) finishRound(now clock.Instant, feedback Feedback, usage *[ClassCount]usageMeter) {
	bulk, isFirstDecrease := &usage[BulkClass], !l.wasCongested
	l.previous, l.wasCongested = nil, feedback.Congestion > NoCongestion
	if bulk.getPeak() > 0 && (l.wasCongested || feedback.areReadsDelayed()) {
		if l.wasCongested && isFirstDecrease {
			l.previous = &bulkLimiter{rate: l.rate, slowGrowthEndsAt: l.slowGrowthEndsAt}
		}
		// Only a shortage of capacity keeps the rate below minRate. Late timers of mostly idle CPUs are none.
		factor, floor := decreaseFactor, min(l.getRate()*(1+minGrowth), minRate)
		if feedback.Congestion >= MildCongestion && (feedback.HasTransitQueue || feedback.Utilization > busyUtilization) {
			factor, floor = decreaseFactor*decreaseFactor, minBulkRate
		} else if feedback.Congestion == NoCongestion && l.getRate() < usage[OrdinaryClass].getLast() {
			factor = 1 / decreaseFactor // Ordinary writes are the main cause of the reads' delay.
		}
		l.rate, l.slowGrowthEndsAt = max(factor*min(l.getRate(), max(bulk.getPeak(), minRate)), floor), now.Add(slowGrowthDuration)
		return
	}
	growth := min(max(getIdleGrowth(feedback.Utilization)/3, minGrowth), maxBulkGrowth)
	target := max(bulk.getSustained(2)+growth*(bulk.getSustained(2)+usage[OrdinaryClass].getSustained(2)), minRate)
	slowTarget := l.getRate() * (1 + minGrowth)
	if feedback.HasBulkBacklog && l.rate < 2*bulk.getPeak() {
		target = max(target, slowTarget)
	}
	if now < l.slowGrowthEndsAt {
		target = min(target, slowTarget)
	}
	l.rate = max(target, l.rate+(target-l.rate)*getDecayWeight(feedback))
}

func (f *Feedback) areReadsDelayed() bool {
	return f.HasDelayedReads != nil && f.HasDelayedReads() && f.Utilization >= minCongestiveUtilization
}
