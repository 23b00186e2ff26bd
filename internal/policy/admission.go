package policy

import (
	"math"
	"slices"
	"time"

	"leasekv/internal/clock"
)

const (
	// MaxQueueDelay is the wait beyond which a write is refused. It is below the origin's resend interval.
	MaxQueueDelay = time.Second
	// burstDuration is the unused rate that accumulates.
	burstDuration = 50 * time.Millisecond
	// priorityShare of the rate, with priorityBurst of it saved up, may pass the queue.
	priorityShare = 0.8
	priorityBurst = 250 * time.Millisecond
)

// MinWindow is the writes that an origin may always have in progress at a leader.
const MinWindow Ticket = 24

// PriorityTicket is always due.
const PriorityTicket = Ticket(-math.MaxFloat64)

// Ticket is a write's position in the admission queue, or a length of that queue.
type Ticket float64

// GetCost returns the share of the rate that a write of the given size takes. A write of 2 KiB costs one unit.
func GetCost(size int) Ticket { return 0.5 + Ticket(size)/4096 }

// Admission paces the writes of one leader node. Holders that lag do not slow a write down, so without it
// a bulk load would saturate every site, delay its reads and make its leases lapse.
type Admission struct {
	rateController
	issued, served Ticket
	servedAt       clock.Instant
	priorityCredit Ticket
	accepted       Ticket // All writes that were queued or passed the queue, and were not refused later.
}

func (a *Admission) advanceQueue(now clock.Instant) {
	rate, seconds := a.GetRate(), now.Sub(a.servedAt).Seconds()
	a.served = min(a.served+Ticket(rate*seconds), a.issued+Ticket(rate*burstDuration.Seconds()))
	a.priorityCredit = min(a.priorityCredit+Ticket(priorityShare*rate*seconds), Ticket(rate*priorityBurst.Seconds()))
	a.servedAt = now
}

// getMaxQueueLength returns the writes that can be expected to pass within MaxQueueDelay.
func (a *Admission) getMaxQueueLength() Ticket {
	return Ticket(a.getExpectedRate() * MaxQueueDelay.Seconds())
}

// GetWindow returns the writes that each origin may have in progress: the max-min fair share of the queue,
// given the origins' demands. It sorts demands.
func (a *Admission) GetWindow(demands []Ticket) Ticket {
	slices.Sort(demands)
	remaining := a.getMaxQueueLength()
	for len(demands) > 1 && demands[0] < remaining/Ticket(len(demands)) {
		remaining, demands = remaining-demands[0], demands[1:]
	}
	return remaining / Ticket(max(len(demands), 1))
}

// IsFull reports whether the queue is longer than factor times its limit.
func (a *Admission) IsFull(now clock.Instant, factor float64) bool {
	a.advanceQueue(now)
	return a.issued-a.served > Ticket(factor)*a.getMaxQueueLength()
}

// HasQueue reports whether a new write would wait for longer than a burst lasts.
func (a *Admission) HasQueue(now clock.Instant) bool {
	a.advanceQueue(now)
	return float64(a.issued-a.served) > a.GetRate()*burstDuration.Seconds()
}

// IssueTicket queues a write of the given size.
func (a *Admission) IssueTicket(size int) Ticket {
	ticket := a.issued
	a.issued, a.accepted = a.issued+GetCost(size), a.accepted+GetCost(size)
	return ticket
}

// PassQueue reports whether a write of the given size may be proposed ahead of a queue, which it then delays.
func (a *Admission) PassQueue(now clock.Instant, size int) bool {
	cost := GetCost(size)
	if !a.HasQueue(now) || a.priorityCredit < cost {
		return false
	}
	a.priorityCredit, a.served, a.accepted = a.priorityCredit-cost, a.served-cost, a.accepted+cost
	return true
}

// PassBulkQueue is PassQueue for a write that leaves half of the saved credit to more urgent ones.
func (a *Admission) PassBulkQueue(now clock.Instant, size int) bool {
	a.advanceQueue(now)
	return a.priorityCredit-GetCost(size) >= Ticket(a.GetRate()*priorityBurst.Seconds()/2) && a.PassQueue(now, size)
}

// CancelTicket gives the share of a refused write to the rest of the queue.
func (a *Admission) CancelTicket(size int) {
	a.served, a.accepted = a.served+GetCost(size), a.accepted-GetCost(size)
}

// IsDue reports whether the write may be proposed.
func (a *Admission) IsDue(now clock.Instant, ticket Ticket) bool {
	if now != a.servedAt {
		a.advanceQueue(now)
	}
	return ticket <= a.served
}

// Update adapts the rate.
func (a *Admission) Update(now clock.Instant, feedback Feedback) {
	a.advanceQueue(now)
	a.updateRate(now, feedback, float64(a.accepted-max(a.issued-a.served, 0)), a.HasQueue(now))
}
