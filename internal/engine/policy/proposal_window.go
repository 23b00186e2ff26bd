package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// A ProposalWindow that fills after slowStartInterval with free capacity has a slow start of at most slowStartDuration.
	slowStartInterval = 2 * time.Second
	slowStartDuration = 1500 * time.Millisecond
	// slowStartGain is the growth in bytes for each delivered byte. It can cause a queue of slowStartGain * maxDelayIncrease.
	slowStartGain    = 4
	maxDelayIncrease = 100 * time.Millisecond
	// maxBaseDelay is the delay of a proposal without a queue, at round trips of 300 ms.
	maxBaseDelay = 650 * time.Millisecond
)

// ProposalWindow bounds an origin's unanswered proposals. The delivery rate of an idle origin says nothing about its
// bandwidth, so the window starts as in TCP's HyStart: it grows with each delivery whose delay has not increased.
// A later delivery does not end that, since its leader may be further away, or may have had to raise its rate first.
type ProposalWindow struct {
	DeliveryWindow
	lastFullAt, slowStartEndsAt clock.Instant
	// These belong to the slow start.
	minDelay  time.Duration
	extraSize int
}

// HasCapacity reports whether the unconfirmed bytes are below maxUsage times those that are delivered within delay.
func (w *ProposalWindow) HasCapacity(now clock.Instant, delay time.Duration, maxUsage float64) bool {
	usage := w.GetUsage(now, delay)
	if usage < maxUsage {
		return true
	}
	if now.Sub(w.lastFullAt) > slowStartInterval {
		w.slowStartEndsAt, w.minDelay, w.extraSize = now.Add(slowStartDuration), maxBaseDelay, 0
	}
	w.lastFullAt = now
	return now < w.slowStartEndsAt && (usage-maxUsage)*w.getSize(delay) < float64(w.extraSize)
}

// RecordDelay takes the time from the proposal of a write of size bytes to its delivery.
func (w *ProposalWindow) RecordDelay(size int, delay time.Duration) {
	if w.minDelay = min(w.minDelay, delay); delay <= w.minDelay+maxDelayIncrease {
		w.extraSize += slowStartGain * min(size, maxDeliveryCharge)
	}
}
