package policy

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// MaxQueueDelay is the wait beyond which a write is refused. It is below the origin's resend interval.
	MaxQueueDelay = time.Second
	// burstDuration is the unused rate that accumulates.
	burstDuration = 50 * time.Millisecond
	// maxChargeDuration is the longest that one write delays the following ones. At minRate it covers one largest value.
	maxChargeDuration = MaxQueueDelay * 3 / 5
	// QueueCount is the number of queues. A lower index goes first, except that the second queue has one turn in
	// secondQueuePeriod: both have ordinary clients, so neither may starve.
	QueueCount, secondQueuePeriod = 4, 5
	// firstBulkQueue and the later ones have bulk writes.
	firstBulkQueue = 2
)

// MinWindow is the writes that an origin may always have in progress at a leader.
const MinWindow Cost = 24

// Cost is an amount of writes. One of 2 KiB costs one unit.
type Cost float64

// GetCost returns the cost of a write of the given size.
func GetCost(size int) Cost { return 0.5 + Cost(size)/4096 }

// Ticket is the entry of a write in a queue. The zero value does not wait.
type Ticket[Write any] struct {
	write      Write
	cost       Cost // Zero unless the write waits.
	queueIndex int
	size       int
	// Offset is that of the write in the commitWindow, once it is admitted.
	Offset DeliveryOffset
}

// IsWaiting reports whether the write may not be proposed yet.
func (t *Ticket[Write]) IsWaiting() bool { return t.cost > 0 }

type ticketQueue[Write any] struct {
	tickets []*Ticket[Write] // The first one waits; later ones may not.
	cost    Cost
}

// Admission paces the writes of one leader node. Holders that lag do not slow a write down, so without it
// a bulk load would saturate every site, delay its reads and make its leases lapse.
type Admission[Write any] struct {
	rateController
	queues    [QueueCount]ticketQueue[Write]
	turnCount int
	credit    Cost // Negative after a write that exceeded it.
	// expansionDebt is the cost that was not taken from credit. It is repaid at the same rate, and limits only the writes that add to it.
	expansionDebt Cost
	creditedAt    clock.Instant
	admittedCost  Cost
	commits       commitWindow

	// These pace the bytes by which entries exceed their requests.
	expansion           [2]expansionLimiter // By getExpansionClass.
	expansionWaitsUntil clock.Instant
}

func (a *Admission[Write]) updateCredit(now clock.Instant) {
	if now != a.creditedAt {
		rate := a.GetRate()
		earned, maxCredit := Cost(rate*now.Sub(a.creditedAt).Seconds()), Cost(rate*burstDuration.Seconds())
		a.addExpansionCredit(earned, maxCredit)
		a.credit, a.expansionDebt, a.creditedAt = min(a.credit+earned, maxCredit), max(a.expansionDebt-earned, 0), now
	}
}

func (a *Admission[Write]) hasCredit(now clock.Instant) bool {
	a.updateCredit(now)
	return a.commits.hasCapacity(now, 1) && a.credit > 0
}

func (a *Admission[Write]) canAddDebt(now clock.Instant) bool {
	a.updateCredit(now)
	return a.expansionDebt < a.getMaxQueuedCost()
}

func (a *Admission[Write]) getMaxCharge() Cost {
	return Cost(a.GetRate() * maxChargeDuration.Seconds())
}

// HasCapacityForSize is false for a very large write while earlier ones are not repaid.
func (a *Admission[Write]) HasCapacityForSize(now clock.Instant, size int) bool {
	return GetCost(size) <= a.getMaxCharge() || a.canAddDebt(now)
}

// getQueuedCost returns the writes in the queues up to lastIndex.
func (a *Admission[Write]) getQueuedCost(lastIndex int) (cost Cost) {
	for index := range lastIndex + 1 {
		cost += a.queues[index].cost
	}
	return cost
}

// getMaxQueuedCost returns the writes that can be expected to pass within MaxQueueDelay.
func (a *Admission[Write]) getMaxQueuedCost() Cost {
	cost := Cost(a.getExpectedRate() * MaxQueueDelay.Seconds())
	if a.commits.hasRecentQueue() {
		return min(cost, GetCost(int(a.commits.getSize(MaxQueueDelay))))
	}
	return cost
}

// GetWindow returns the writes that each origin may have in progress: the max-min fair share of the queue,
// given the origins' demands. It sorts demands.
func (a *Admission[Write]) GetWindow(demands []Cost) Cost {
	slices.Sort(demands)
	remaining := a.getMaxQueuedCost()
	for len(demands) > 1 && demands[0] < remaining/Cost(len(demands)) {
		remaining, demands = remaining-demands[0], demands[1:]
	}
	return remaining / Cost(max(len(demands), 1))
}

// IsFull reports whether the writes ahead of a new one in queueIndex exceed factor times their limit.
func (a *Admission[Write]) IsFull(queueIndex int, factor float64) bool {
	costAhead := a.getQueuedCost(queueIndex)
	if queueIndex == 1 {
		costAhead = min(costAhead, secondQueuePeriod*a.queues[1].cost)
	}
	return costAhead > Cost(factor)*a.getMaxQueuedCost()
}

// HasQueue reports whether a write would wait for longer than a burst lasts.
func (a *Admission[Write]) HasQueue() bool {
	return float64(a.getQueuedCost(QueueCount-1)) > a.GetRate()*burstDuration.Seconds()
}

// IssueTicket admits a write of the given size at once, or makes ticket wait.
func (a *Admission[Write]) IssueTicket(now clock.Instant, ticket *Ticket[Write], write Write, queueIndex, size int) {
	a.CancelTicket(ticket)
	cost, queue := GetCost(size), &a.queues[queueIndex]
	if a.getQueuedCost(QueueCount-1) == 0 && a.hasCredit(now) {
		a.chargeCost(cost, queueIndex)
		ticket.Offset = a.commits.AddWrite(now, size)
		return
	}
	*ticket = Ticket[Write]{write: write, cost: cost, queueIndex: queueIndex, size: size}
	queue.tickets, queue.cost = append(queue.tickets, ticket), queue.cost+cost
}

func (a *Admission[Write]) chargeCost(cost Cost, queueIndex int) {
	if queueIndex >= firstBulkQueue {
		a.bulk.admittedCost += cost
	}
	a.chargeCredit(&a.credit, cost)
}

func (a *Admission[Write]) chargeCredit(credit *Cost, cost Cost) {
	charge := min(cost, a.getMaxCharge())
	*credit, a.expansionDebt, a.admittedCost = *credit-charge, a.expansionDebt+cost-charge, a.admittedCost+cost
}

// CancelTicket removes a write from its queue, if it waits.
func (a *Admission[Write]) CancelTicket(ticket *Ticket[Write]) {
	queue := &a.queues[ticket.queueIndex]
	queue.cost, ticket.cost = queue.cost-ticket.cost, 0 // Costs are multiples of 1/4096, so their sum is exact.
	for len(queue.tickets) > 0 && !queue.tickets[0].IsWaiting() {
		queue.tickets[0], queue.tickets = nil, queue.tickets[1:]
	}
}

// AdmitTicket ends the wait of a write, even before its turn. The later writes then wait longer.
func (a *Admission[Write]) AdmitTicket(ticket *Ticket[Write]) {
	if ticket.IsWaiting() {
		ticket.Offset = a.commits.AddWrite(a.creditedAt, ticket.size)
	}
	a.chargeCost(ticket.cost, ticket.queueIndex)
	a.CancelTicket(ticket)
}

// AdmitNextWrite ends the wait of the next write, if the rate allows that.
func (a *Admission[Write]) AdmitNextWrite(now clock.Instant) (write Write, isAdmitted bool) {
	index := slices.IndexFunc(a.queues[:], func(queue ticketQueue[Write]) bool { return len(queue.tickets) > 0 })
	if index < 0 || !a.hasCredit(now) {
		return write, false
	}
	if a.turnCount++; a.turnCount%secondQueuePeriod == 0 && len(a.queues[1].tickets) > 0 {
		index = 1
	}
	ticket := a.queues[index].tickets[0]
	a.AdmitTicket(ticket)
	return ticket.write, true
}

// HasWaitingWrite reports whether AdmitNextWrite must be called again.
func (a *Admission[Write]) HasWaitingWrite() bool { return a.getQueuedCost(QueueCount-1) > 0 }

// Update adapts the rate.
func (a *Admission[Write]) Update(now clock.Instant, feedback Feedback) {
	for _, window := range [...]*commitWindow{&a.commits, &a.expansion[0].commits, &a.expansion[1].commits} {
		window.baseDelay = feedback.CommitDelay
		window.advanceTime(now)
	}
	a.updateRate(now, feedback, float64(a.admittedCost), a.HasQueue())
}
