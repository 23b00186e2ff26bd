package datagram

import (
	"math"
	"time"
)

const (
	// yieldGain is CUBIC's reduction after a loss, and yieldGrowth the relative rise of the limit in a second.
	yieldGain   = 0.7
	yieldGrowth = 0.04
	// minYieldShare bounds the limit from below, relative to the rate before any stream yielded.
	minYieldShare = 0.3
	// Loss that lasts for maxLossDuration at that bound is caused by traffic that ignores loss. The
	// stream then has no limit for yieldPause.
	maxLossDuration = 10 * time.Second
	yieldPause      = 30 * time.Second
)

// overloadYield limits an overloaded stream as a loss-based sender would, since loss-based TCP gets nothing at the loss
// rate that probes cause. Every step is relative to the stream's rate, so many streams yield together as one would.
type overloadYield struct {
	rateLimit, minRate float64 // Zero while there is no limit.
	lossDuration       time.Duration
	remainingPause     time.Duration
	wasReduced         bool // The losses of the next round precede the reduction.
}

// updateLimit returns the highest pacing rate for the next round.
func (y *overloadYield) updateLimit(sample roundSample, bandwidth float64) float64 {
	isCongested := sample.hasCongestiveLoss()
	if y.lossDuration += sample.duration; !isCongested || y.rateLimit*yieldGain > y.minRate {
		y.lossDuration = max(y.lossDuration-2*sample.duration, 0)
	}
	switch y.remainingPause -= sample.duration; {
	case !sample.isOverloaded:
		*y = overloadYield{}
	case y.remainingPause > 0, y.rateLimit == 0 && !isCongested:
	case y.rateLimit == 0:
		*y = overloadYield{rateLimit: yieldGain * bandwidth, minRate: minYieldShare * min(bandwidth, sample.backlogRate), wasReduced: true}
	case y.lossDuration > maxLossDuration:
		*y = overloadYield{remainingPause: yieldPause}
	case isCongested && !y.wasReduced:
		y.rateLimit, y.wasReduced = max(yieldGain*min(y.rateLimit, bandwidth), y.minRate), true
	default:
		y.rateLimit, y.wasReduced = y.rateLimit*(1+yieldGrowth*sample.duration.Seconds()), false
	}
	if y.rateLimit == 0 {
		return math.Inf(1)
	}
	return y.rateLimit
}
