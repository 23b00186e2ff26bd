package policy

import (
	"math"
	"time"

	"leasekv/internal/clock"
)

// Congestion is how many of the nodes that a leader's writes load are short of CPU, disk or network.
type Congestion uint8

const (
	// NoCongestion lets the rate grow.
	NoCongestion Congestion = iota
	// PartialCongestion concerns a single voter, which must not be able to stop ordinary traffic.
	PartialCongestion
	// GeneralCongestion concerns most voters or many holders.
	GeneralCongestion
)

// Rates are in units per second. A write of 2 KiB costs one unit.
const (
	initialRate    = 600
	partialMinRate = 500
	generalMinRate = 300
	// MaxQueueDelay is the wait beyond which a write is refused. It is below the origin's resend interval.
	MaxQueueDelay = time.Second
	// targetUtilization leaves the voters CPU for reads.
	targetUtilization = 0.55
	// burstDuration is the unused rate that accumulates.
	burstDuration = 50 * time.Millisecond
	// priorityShare of the rate, with priorityBurst of it saved up, may pass the queue.
	priorityShare = 0.8
	priorityBurst = 250 * time.Millisecond
	// steadyPeriod is the time constant of steadyUsage.
	steadyPeriod = 5 * time.Second
	// congestionAvoidancePeriod is how long the rate grows slowly near the one that last caused congestion.
	congestionAvoidancePeriod = time.Minute
)

// MinWindow is the writes that an origin may always have in progress at a leader.
const MinWindow Ticket = 24

// PacingThresholdDemand is the writes in progress, at all origins together, up to which a leader is not slowed.
const PacingThresholdDemand Ticket = 2400

// PacingThresholdRate is the writes a second, from all leaders together, up to which a voter is not taken to be overloaded
// by writes.
const PacingThresholdRate = 2800

// PriorityTicket is always due.
const PriorityTicket = Ticket(-math.MaxFloat64)

// Ticket is a write's position in the admission queue, or a length of that queue.
type Ticket float64

// Admission paces the writes of one leader node. Holders that lag do not slow a write down, so without it
// a bulk load would saturate every site, delay its reads and make its leases lapse. The rate grows
// exponentially while there is demand, and falls multiplicatively when nodes report congestion.
type Admission struct {
	rate           float64
	issued, served Ticket
	servedAt       clock.Instant
	maxQueueLength float64
	priorityCredit Ticket

	usage float64 // A moving average of the admitted rate.
	// steadyUsage follows usage while nothing queues, and decays while general congestion lasts.
	steadyUsage               float64
	previousIssued            Ticket
	updatedAt, lastDecreaseAt clock.Instant
	congestedRate             float64 // The rate at which the last congestion began.
	wasCongested              bool
}

// GetRate returns the current limit, in writes of 2 KiB per second.
func (a *Admission) GetRate() float64 { return a.rate }

// GetWindow returns the writes that an origin may have in progress, if busyCount origins want more than MinWindow.
func (a *Admission) GetWindow(busyCount int) Ticket {
	return Ticket(a.rate * MaxQueueDelay.Seconds() / float64(max(busyCount, 1)))
}

func (a *Admission) advance(now clock.Instant) {
	if a.rate == 0 {
		a.rate, a.maxQueueLength = initialRate, initialRate
	}
	a.served = min(a.served+Ticket(a.rate*now.Sub(a.servedAt).Seconds()), a.issued+Ticket(a.rate*burstDuration.Seconds()))
	a.priorityCredit = min(a.priorityCredit+Ticket(priorityShare*a.rate*now.Sub(a.servedAt).Seconds()), Ticket(a.rate*priorityBurst.Seconds()))
	a.servedAt = now
}

// IsFull reports whether the queue is longer than factor times its limit.
func (a *Admission) IsFull(now clock.Instant, factor float64) bool {
	a.advance(now)
	return float64(a.issued-a.served) > factor*a.maxQueueLength
}

// HasQueue reports whether a new write would wait for longer than a burst lasts.
func (a *Admission) HasQueue(now clock.Instant) bool {
	a.advance(now)
	return float64(a.issued-a.served) > a.rate*burstDuration.Seconds()
}

// IssueTicket queues a write of the given size.
func (a *Admission) IssueTicket(size int) Ticket {
	ticket := a.issued
	a.issued += GetCost(size)
	return ticket
}

// PassQueue reports whether a write of the given size may be proposed ahead of a queue, which it then delays.
func (a *Admission) PassQueue(now clock.Instant, size int) bool {
	cost := GetCost(size)
	if !a.HasQueue(now) || a.priorityCredit < cost {
		return false
	}
	a.priorityCredit, a.served, a.previousIssued = a.priorityCredit-cost, a.served-cost, a.previousIssued-cost
	return true
}

// CancelTicket gives the share of a refused write to the rest of the queue.
func (a *Admission) CancelTicket(size int) { a.served += GetCost(size) }

// GetCost returns the share of the rate that a write of the given size takes.
func GetCost(size int) Ticket { return 0.5 + Ticket(size)/4096 }

// IsDue reports whether the write may be proposed.
func (a *Admission) IsDue(now clock.Instant, ticket Ticket) bool {
	a.advance(now)
	return ticket <= a.served
}

// ResetCongestionAvoidance restores at least the resting rate and fast growth, because the demand that caused congestion is gone.
func (a *Admission) ResetCongestionAvoidance() { a.rate, a.congestedRate = max(a.rate, initialRate), 0 }

// Update adapts the rate. utilization is the CPU share of the busiest voter: growth slows as it rises, so that the
// rate approaches the capacity instead of passing it. feedbackDelay is the time until a change's effect is reported.
func (a *Admission) Update(now clock.Instant, congestion Congestion, utilization float64, feedbackDelay time.Duration) {
	a.advance(now)
	elapsed := min(now.Sub(a.updatedAt), feedbackDelay).Seconds()
	if elapsed <= 0 {
		return
	}
	a.usage += (float64(a.issued-a.previousIssued)/elapsed - a.usage) / 8
	a.updatedAt, a.previousIssued = now, a.issued

	if weight := elapsed / steadyPeriod.Seconds(); congestion == GeneralCongestion {
		a.steadyUsage -= a.steadyUsage * weight
	} else if !a.HasQueue(now) {
		a.steadyUsage += (a.usage - a.steadyUsage) * weight
	}

	// growth is the logarithmic rate of increase per second.
	growth := 0.35 / feedbackDelay.Seconds() * min(max(2*(1-utilization/targetUtilization), 0.02), 1)
	if now.Sub(a.lastDecreaseAt) < congestionAvoidancePeriod && a.rate > a.congestedRate/2 && a.rate < a.congestedRate*1.25 {
		growth /= 6
	}
	switch {
	case congestion != NoCongestion:
		growth = 1e-9
		if !a.wasCongested {
			a.congestedRate = a.rate
		}
		minRate := map[Congestion]float64{PartialCongestion: partialMinRate, GeneralCongestion: generalMinRate}[congestion]
		minRate = max(minRate, 1.4*a.steadyUsage) // A load that the nodes have carried so far is not the cause.
		if now.Sub(a.lastDecreaseAt) >= feedbackDelay && a.rate > minRate {
			a.rate, a.lastDecreaseAt = max(a.rate*0.6, minRate), now
		} else if congestion == PartialCongestion {
			a.rate = max(a.rate, minRate)
		}
	case a.rate < initialRate || a.issued > a.served || a.usage > a.rate/2:
		a.rate *= math.Exp(growth * elapsed)
	case a.usage < a.rate/4:
		a.rate = max(a.rate*math.Exp(-elapsed/2), initialRate)
	}
	a.wasCongested = congestion != NoCongestion
	a.maxQueueLength = a.rate * math.Expm1(growth*MaxQueueDelay.Seconds()) / growth
}
