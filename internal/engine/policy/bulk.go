package policy

import (
	"cmp"
	"math"
	"time"
)

// bulkGrowthFactor applies in each round without delayed reads.
const bulkGrowthFactor = 1.04

// bulkLimiter slows bulk writes as soon as they delay reads, which is well before the nodes are congested.
type bulkLimiter struct {
	admittedCost Cost // Of all bulk writes so far.
	usage        usageMeter
	rate         float64 // Zero is no limit.
}

func (l *bulkLimiter) finishRound(duration time.Duration, feedback Feedback) {
	l.usage.finishRound(float64(l.admittedCost), duration)
	switch usage := max(l.usage.last, l.usage.previous); {
	case usage == 0:
		l.rate = 0
	case feedback.Congestion == MinorityCongestion, feedback.HasDelayedReads != nil && feedback.HasDelayedReads() && feedback.Utilization >= minCongestiveUtilization:
		l.rate = max(decreaseFactor*min(usage, cmp.Or(l.rate, usage)), minRate)
	case l.rate < 2*usage:
		l.rate *= bulkGrowthFactor
	}
}

// getCeiling returns the highest rate of all writes, given their last usage. The other writes go first, and can always
// double at once, as after a failover.
func (l *bulkLimiter) getCeiling(totalUsage float64) float64 {
	if l.rate == 0 {
		return math.Inf(1)
	}
	otherUsage := totalUsage - l.usage.last
	return otherUsage + max(l.rate, otherUsage)
}
