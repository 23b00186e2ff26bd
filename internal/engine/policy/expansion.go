package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// The expansion of a write is the size by which its entry exceeds its request. It is known only after the write's admission,
// and has a credit and a commitWindow of its own. The admitted writes that are ordered behind a waiting one would
// exhaust shared ones, and could not commit. Both windows allow the same delay, so their sum does too.

const (
	// maxUnchargedExpansion covers the header and the short reply of any entry.
	maxUnchargedExpansion = 256
	// A small expansion has its own expansionLimiter, since one large expansion can fill a window several times over.
	maxSmallExpansion = 16 << 10
	// largeExpansionBurst is the unused credit that accumulates for large expansions, whose window then limits a burst.
	// minRate would admit only two of the largest values a second.
	largeExpansionBurst Cost = 4096
)

// ExpansionPriority raises the limits for an expansion: each step by half a window, and by the largest charge.
type ExpansionPriority int

const (
	// PipelinedExpansion belongs to a write whose connection has other commands in progress.
	PipelinedExpansion ExpansionPriority = iota
	// UnpipelinedExpansion belongs to a connection's only command.
	UnpipelinedExpansion
	// ReplyExpansion belongs to a small entry without writes, such as a logged read. Large ones would fill a slow link at this priority.
	ReplyExpansion
)

// GetExpansionPriority returns the priority of an entry with an expansion of size bytes.
func GetExpansionPriority(size int, hasWrites, isPipelined bool) ExpansionPriority {
	switch {
	case !hasWrites && size <= maxSmallExpansion:
		return ReplyExpansion
	case isPipelined:
		return PipelinedExpansion
	default:
		return UnpipelinedExpansion
	}
}

type expansionLimiter struct {
	bucket  tokenBucket
	commits commitWindow
}

// getExpansionClass returns the index of the expansionLimiter for size bytes.
func getExpansionClass(size int) int {
	if size <= maxSmallExpansion {
		return 0
	}
	return 1
}

// HasCapacityForExpansion reports whether an entry with an expansion of size bytes may be proposed now.
func (a *Admission[Write]) HasCapacityForExpansion(now clock.Instant, size int, priority ExpansionPriority) bool {
	if size <= maxUnchargedExpansion {
		return true
	}
	limiter, rate, burst := &a.expansion[getExpansionClass(size)], a.rates.getRate(OrdinaryClass), burstDuration
	if size > maxSmallExpansion {
		burst = max(burst, time.Duration(float64(largeExpansionBurst)/rate*float64(time.Second)))
	}
	credit := limiter.bucket.addCredit(now, rate, burst)
	hasCapacity := credit >= -Cost(priority)*limiter.bucket.convertToCost(maxChargeDuration) && limiter.commits.hasCapacity(now, 1+float64(priority)/2) && a.HasCapacityForSize(now, size)
	if !hasCapacity {
		a.expansionWaitsUntil = now.Add(burstDuration)
	}
	return hasCapacity
}

// GetMaxExpansionDelay returns the wait beyond which a write with an expansion of size bytes is refused. It is longer while
// commits do not queue, since the window is then still growing, and the entry will need little time.
func (a *Admission[Write]) GetMaxExpansionDelay(size int) time.Duration {
	if a.expansion[getExpansionClass(size)].commits.hasRecentQueue() {
		return MaxQueueDelay
	}
	return MaxQueueDelay * 3 / 2
}

// HasWaitingExpansion reports whether HasCapacityForExpansion has just been false.
func (a *Admission[Write]) HasWaitingExpansion(now clock.Instant) bool {
	return now < a.expansionWaitsUntil
}

// AdmitExpansion charges an expansion of size bytes, and advances offsets.
// The window counts all of it, since it delays no write without an expansion.
func (a *Admission[Write]) AdmitExpansion(now clock.Instant, writeClass Class, size int, offsets *CommitOffsets) {
	if class := getExpansionClass(size); size > maxUnchargedExpansion {
		a.chargeCost(&a.expansion[class].bucket, writeClass, GetCost(size)-GetCost(0))
		offsets.expansion[class] = a.expansion[class].commits.addBytes(now, size)
	}
}

// ExpansionEstimate is the moving average of the charged expansion of an origin's writes.
type ExpansionEstimate struct {
	mean      int
	sampledAt clock.Instant
}

// GetMean returns zero once no write has been sampled for deliveryTimeout.
func (e *ExpansionEstimate) GetMean(now clock.Instant) int {
	if now.Sub(e.sampledAt) > deliveryTimeout {
		return 0
	}
	return e.mean
}

// AddSample takes the expansion of a committed write in bytes.
func (e *ExpansionEstimate) AddSample(now clock.Instant, size int) {
	if size <= maxUnchargedExpansion {
		size = 0
	}
	e.mean, e.sampledAt = (7*e.GetMean(now)+min(size, maxDeliveryCharge))/8, now
}
