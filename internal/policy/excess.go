package policy

import "leasekv/internal/clock"

// The excess of a write is the size by which its entry exceeds its request. It is known only after the write's admission,
// and has a credit and a commitWindow of its own. The admitted writes that are ordered behind a waiting one would
// exhaust shared ones, and could not commit. Both windows allow the same delay, so their sum does too.

const (
	// maxUnchargedExcess covers the header and the short reply of any entry.
	maxUnchargedExcess = 256
	// unpipelinedExcessUsage is the window usage up to which a connection's only command passes the pipelines.
	unpipelinedExcessUsage = 1.5
)

// HasRoomForExcess reports whether an entry with an excess of size bytes may be proposed now.
func (a *Admission[Write]) HasRoomForExcess(now clock.Instant, size int, isPipelined bool) bool {
	if size <= maxUnchargedExcess {
		return true
	}
	a.updateCredit(now)
	minCredit, maxUsage := -a.getMaxCharge(), unpipelinedExcessUsage
	if isPipelined {
		minCredit, maxUsage = 0, 1
	}
	hasRoom := a.excessCredit >= minCredit && a.excessCommits.hasRoom(now, maxUsage) && a.HasRoomForSize(now, size)
	if !hasRoom {
		a.excessWaitsUntil = now.Add(burstDuration)
	}
	return hasRoom
}

// HasWaitingExcess reports whether HasRoomForExcess has just been false.
func (a *Admission[Write]) HasWaitingExcess(now clock.Instant) bool { return now < a.excessWaitsUntil }

// AdmitExcess charges an excess of size bytes, and returns its offset, which is zero if it is uncharged.
// The window counts all of it, since it delays no write without an excess.
func (a *Admission[Write]) AdmitExcess(now clock.Instant, size int) DeliveryOffset {
	if size <= maxUnchargedExcess {
		return 0
	}
	a.chargeCredit(&a.excessCredit, GetCost(size)-GetCost(0))
	return a.excessCommits.addBytes(now, size)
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
