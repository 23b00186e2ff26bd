package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// The excess of a write is the size by which its entry exceeds its request. It is known only after the write's admission,
// and has a credit and a commitWindow of its own. The admitted writes that are ordered behind a waiting one would
// exhaust shared ones, and could not commit. Both windows allow the same delay, so their sum does too.

const (
	// maxUnchargedExcess covers the header and the short reply of any entry.
	maxUnchargedExcess = 256
	// A small excess has its own excessLimiter, since one large excess can fill a window several times over.
	maxSmallExcess = 16 << 10
	// largeExcessBurst is the unused credit that accumulates for large excesses, whose window then limits a burst.
	// The rate of an idle leader would admit only two of the largest values a second.
	largeExcessBurst Cost = 4096
)

// ExcessPriority raises the limits for an excess: each step by half a window, and by the largest charge.
type ExcessPriority int

const (
	// PipelinedExcess belongs to a write whose connection has other commands in progress.
	PipelinedExcess ExcessPriority = iota
	// UnpipelinedExcess belongs to a connection's only command.
	UnpipelinedExcess
	// ReplyExcess belongs to a small entry without writes, such as a logged read. Large ones would fill a slow link at this priority.
	ReplyExcess
)

// GetExcessPriority returns the priority of an entry with an excess of size bytes.
func GetExcessPriority(size int, hasWrites, isPipelined bool) ExcessPriority {
	switch {
	case !hasWrites && size <= maxSmallExcess:
		return ReplyExcess
	case isPipelined:
		return PipelinedExcess
	default:
		return UnpipelinedExcess
	}
}

type excessLimiter struct {
	credit  Cost
	commits commitWindow
}

// getExcessClass returns the index of the excessLimiter for size bytes.
func getExcessClass(size int) int {
	if size <= maxSmallExcess {
		return 0
	}
	return 1
}

func (a *Admission[Write]) addExcessCredit(earned, maxCredit Cost) {
	small, large := &a.excess[0], &a.excess[1]
	small.credit, large.credit = min(small.credit+earned, maxCredit), min(large.credit+earned, max(maxCredit, largeExcessBurst))
}

// HasRoomForExcess reports whether an entry with an excess of size bytes may be proposed now.
func (a *Admission[Write]) HasRoomForExcess(now clock.Instant, size int, priority ExcessPriority) bool {
	if size <= maxUnchargedExcess {
		return true
	}
	a.updateCredit(now)
	limiter := &a.excess[getExcessClass(size)]
	hasRoom := limiter.credit >= -Cost(priority)*a.getMaxCharge() && limiter.commits.hasRoom(now, 1+float64(priority)/2) && a.HasRoomForSize(now, size)
	if !hasRoom {
		a.excessWaitsUntil = now.Add(burstDuration)
	}
	return hasRoom
}

// GetMaxExcessDelay returns the wait beyond which a write with an excess of size bytes is refused. It is longer while
// commits do not queue, since the window is then still growing, and the entry will need little time.
func (a *Admission[Write]) GetMaxExcessDelay(size int) time.Duration {
	if a.excess[getExcessClass(size)].commits.hasRecentQueue() {
		return MaxQueueDelay
	}
	return MaxQueueDelay * 3 / 2
}

// HasWaitingExcess reports whether HasRoomForExcess has just been false.
func (a *Admission[Write]) HasWaitingExcess(now clock.Instant) bool { return now < a.excessWaitsUntil }

// AdmitExcess charges an excess of size bytes, and advances offsets.
// The window counts all of it, since it delays no write without an excess.
func (a *Admission[Write]) AdmitExcess(now clock.Instant, size int, offsets *CommitOffsets) {
	if class := getExcessClass(size); size > maxUnchargedExcess {
		a.chargeCredit(&a.excess[class].credit, GetCost(size)-GetCost(0))
		offsets.excess[class] = a.excess[class].commits.addBytes(now, size)
	}
}

// ExcessEstimate is the moving average of the charged excess of an origin's writes.
type ExcessEstimate struct {
	mean      int
	sampledAt clock.Instant
}

// GetMean returns zero once no write has been sampled for deliveryTimeout.
func (e *ExcessEstimate) GetMean(now clock.Instant) int {
	if now.Sub(e.sampledAt) > deliveryTimeout {
		return 0
	}
	return e.mean
}

// AddSample takes the excess of a committed write in bytes.
func (e *ExcessEstimate) AddSample(now clock.Instant, size int) {
	if size <= maxUnchargedExcess {
		size = 0
	}
	e.mean, e.sampledAt = (7*e.GetMean(now)+min(size, maxDeliveryCharge))/8, now
}
