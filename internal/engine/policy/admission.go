package policy

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// MaxQueueDelay is the wait at a leader beyond which a write is refused. It is below the origin's resend interval.
	MaxQueueDelay = time.Second
	// burstDuration is the unused rate that accumulates, and by which a flow may precede its turns.
	burstDuration = 50 * time.Millisecond
	// longBurstDuration is the rate by which all flows together may precede their turns. It also accumulates for bulk
	// writes, whose origins pace them in bursts.
	longBurstDuration = 5 * burstDuration
)

// Admission is the queue of one leader node. Holders that lag do not slow a write down, so without it
// an overload would saturate every site, delay its reads and make its leases lapse.
type Admission[Write any] struct {
	Queue  FairQueue[Write]
	Urgent UrgentReserve

	rates   rateController
	buckets [ClassCount]tokenBucket
	// debt is the cost that no bucket was charged. It is repaid at the rate, and limits only the writes that add to it.
	debt    tokenBucket
	commits [ClassCount]commitWindow
	jitter  time.Duration // As in Feedback.

	// These pace the bytes by which entries exceed their requests.
	expansion           [2]expansionLimiter // By getExpansionClass.
	expansionWaitsUntil clock.Instant
}

// GetRateLimit returns the limit on ordinary writes in units per second, or zero if there is none.
func (a *Admission[Write]) GetRateLimit() float64 {
	if rate := a.rates.getRate(OrdinaryClass); rate < openRate {
		return rate
	}
	return 0
}

func (a *Admission[Write]) updateBucket(now clock.Instant, class Class) *tokenBucket {
	bucket := &a.buckets[class]
	if rate := a.rates.getRate(class); class == OrdinaryClass {
		bucket.addCredit(now, rate, burstDuration)
	} else { // The origins pace bulk writes, and hear of a decrease late. Only those of release b1d367f need this limit.
		bucket.addCredit(now, 2*max(rate, minRate), longBurstDuration)
	}
	return bucket
}

func (a *Admission[Write]) hasCredit(now clock.Instant, class Class) bool {
	return a.commits[class].hasCapacity(now, 1) && a.updateBucket(now, class).credit > 0
}

// HasCapacityForSize is false for a very large write while earlier ones are not repaid.
func (a *Admission[Write]) HasCapacityForSize(now clock.Instant, size int) bool {
	debt := -a.debt.addCredit(now, a.rates.getRate(OrdinaryClass), 0)
	return GetCost(size) <= a.debt.convertToCost(maxChargeDuration) || debt < a.getMaxQueuedCost()
}

// CanAdmitAtOnce reports whether a new write of class need not enter the Queue.
func (a *Admission[Write]) CanAdmitAtOnce(now clock.Instant, class Class) bool {
	return !a.Queue.HasWritesAhead(class) && a.hasCredit(now, class)
}

// FindDueTicket returns the next ticket of the Queue if the limits allow its write, and otherwise nil.
func (a *Admission[Write]) FindDueTicket(now clock.Instant) *Ticket[Write] {
	if next := a.Queue.FindNext(); next != nil && a.hasCredit(now, next.queue.flow.Class) {
		return next
	}
	return nil
}

// CanAdmitEarly reports whether a waiting write may go before its turn, because a write that must follow it is due.
func (a *Admission[Write]) CanAdmitEarly(now clock.Instant, ticket *Ticket[Write]) bool {
	class := ticket.queue.flow.Class
	bucket := a.updateBucket(now, class)
	if GetCost(ticket.size) > bucket.convertToCost(burstDuration) && a.Queue.balances[class] < 0 {
		return false // Otherwise each single write could take a large one along, and wait for the rate of all those before it.
	}
	return ticket.queue.debt < bucket.convertToCost(burstDuration) && -bucket.credit < bucket.convertToCost(longBurstDuration)
}

// AdmitWrite charges a write of size bytes, and returns its offset for RecordCommit.
func (a *Admission[Write]) AdmitWrite(now clock.Instant, class Class, size int) DeliveryOffset {
	a.chargeCost(a.updateBucket(now, class), class, GetCost(size))
	a.commits[class].recordWriteSize(size)
	return a.commits[class].AddWrite(now, size)
}

func (a *Admission[Write]) chargeCost(bucket *tokenBucket, class Class, cost Cost) {
	a.debt.credit -= bucket.chargeCost(cost)
	a.rates.recordCost(class, cost)
}

// getMaxQueuedCost returns the writes that can be expected to pass within MaxQueueDelay.
func (a *Admission[Write]) getMaxQueuedCost() Cost {
	cost := Cost(a.rates.getRate(OrdinaryClass) * MaxQueueDelay.Seconds())
	commits, delay := &a.commits[OrdinaryClass], MaxQueueDelay
	if !commits.hasRecentQueue() {
		return cost
	}
	// Without a queue, the origins' windows limit the delivery rate. A write occupies its window for up to a second even then,
	// so a window of that rate alone would never grow again.
	if a.Queue.GetCost(OrdinaryClass) == 0 && commits.getQueueAge(commits.updatedAt) < commits.getMaxDelay() {
		delay *= 2
	}
	return min(cost, Cost(commits.getSize(delay)/max(commits.meanWriteSize, 1))*GetCost(int(commits.meanWriteSize)))
}

// GetOriginLimits divides the rates among the origins. It takes and sorts their demands, and counts in bulkOriginCount
// those that share the bulk rate.
func (a *Admission[Write]) GetOriginLimits(demands []Cost, bulkOriginCount int) OriginLimits {
	slices.Sort(demands)
	// A write occupies its window until it is visible. Stalls delay its way to the leader, its commit and its release.
	remaining := a.getMaxQueuedCost() * Cost(1+stallDelayFactor*a.jitter.Seconds()/MaxQueueDelay.Seconds())
	for len(demands) > 1 && demands[0] < remaining/Cost(len(demands)) {
		remaining, demands = remaining-demands[0], demands[1:]
	}
	// Bulk writes leave the rate at which the Queue drains, but only half of theirs to other bulk writes.
	bulkRate := a.rates.getRate(BulkClass)
	bulkRate -= min(float64(a.Queue.GetCost(BulkClass))/MaxQueueDelay.Seconds(), bulkRate/2) + float64(a.Queue.GetCost(OrdinaryClass))/MaxQueueDelay.Seconds()
	return OriginLimits{Window: remaining / Cost(max(len(demands), 1)), BulkRate: max(bulkRate/float64(max(bulkOriginCount, 1)), 1)}
}

// HasQueue reports whether more writes wait than a burst at the current usage.
func (a *Admission[Write]) HasQueue() bool {
	return float64(a.Queue.GetTotalCost()) > max(a.rates.usage[OrdinaryClass].getLast(), minRate)*burstDuration.Seconds()
}

// UpdateRates is called at each renewal.
func (a *Admission[Write]) UpdateRates(now clock.Instant, feedback Feedback) {
	hasLostAllRanges := feedback.RangeShare == 0 && a.rates.rangeShare > 0
	for _, window := range a.listCommitWindows() {
		window.baseDelay, window.jitter = feedback.CommitDelay, feedback.Jitter
		if window.advanceTime(now); hasLostAllRanges { // The delivery rate now decays to zero, and must not limit the ranges that return.
			window.queuedUntil = 0
		}
	}
	a.jitter = feedback.Jitter
	a.rates.updateRates(now, feedback, a.HasQueue())
}

// NeedsLeadMargin reports whether queues may form that the holders have not measured yet.
func (a *Admission[Write]) NeedsLeadMargin(now clock.Instant) bool { return now < a.rates.marginEndsAt }

// HasLoadConcentration reports whether this leader has most of the writes of all leaders, because of a steep rise or of hot
// ranges whose rate it limits. That limit keeps probing the capacity, and so causes queues after the rise too.
func (a *Admission[Write]) HasLoadConcentration(now clock.Instant) bool {
	usage, clusterUsage := a.rates.usage[OrdinaryClass].getPeak(), a.rates.clusterUsage.getPeak()
	limitsHotRanges := a.rates.limit != 0 && usage > 2*a.rates.rangeShare*clusterUsage
	return (a.NeedsLeadMargin(now) || limitsHotRanges) && usage > clusterUsage/2
}
