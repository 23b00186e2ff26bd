package policy

import (
	"github.com/leasekv/leasekv/internal/base/clock"
)

// minWindow is the writes that an origin may always have in progress at a leader.
const minWindow Cost = 24

// OriginLimits is what a leader allows each origin.
type OriginLimits struct {
	// Window bounds the writes in progress. It is the max-min fair share of those that pass within MaxQueueDelay.
	Window Cost
	// BulkRate is in units per second. It is zero if the leader has set none, as release b1d367f does.
	BulkRate float64
}

// OriginWindow keeps the writes of one origin within the OriginLimits of one leader.
type OriginWindow struct {
	Limits OriginLimits
	used   [ClassCount]Cost
	bulk   tokenBucket
	// allowance is a quarter of the ordinary writes that have finished while the window was exceeded. A window that has shrunk
	// would otherwise stop every flow until the excess has finished.
	allowance Cost
}

// GetLimit returns the cost of the ordinary writes that may be in progress.
func (w *OriginWindow) GetLimit() Cost { return max(w.Limits.Window, minWindow) }

// GetUsage returns the cost of the writes in progress.
func (w *OriginWindow) GetUsage() Cost { return w.used[OrdinaryClass] + w.used[BulkClass] }

// HasCapacity reports whether a write of class may start. Ordinary writes ignore the bulk writes in progress.
func (w *OriginWindow) HasCapacity(now clock.Instant, class Class) bool {
	limit := w.GetLimit()
	if class == OrdinaryClass {
		return w.used[OrdinaryClass] < limit || w.allowance > 0
	}
	// Only the ticks may advance the queue, so the burst covers two of them.
	return w.GetUsage() < limit+Cost(w.Limits.BulkRate*MaxQueueDelay.Seconds()) &&
		(w.Limits.BulkRate == 0 || w.bulk.addCredit(now, w.Limits.BulkRate, 2*burstDuration) > 0)
}

// IsNearlyIdle reports whether so little is in progress that a write of class may start although other writes fill the uplink.
func (w *OriginWindow) IsNearlyIdle(class Class) bool {
	return w.GetUsage() == 0 || class == OrdinaryClass && w.used[class] < minWindow/2
}

// StartWrite records a write in progress.
func (w *OriginWindow) StartWrite(class Class, cost Cost) {
	if class == BulkClass {
		w.bulk.chargeCost(cost)
	} else if w.allowance > 0 {
		w.allowance -= cost
	}
	w.used[class] += cost
}

// FinishWrite takes the arguments of StartWrite.
func (w *OriginWindow) FinishWrite(class Class, cost Cost) {
	if w.used[class] -= cost; class == OrdinaryClass && w.used[class] >= w.GetLimit() {
		w.allowance = min(w.allowance+cost/4, minWindow)
	}
}
