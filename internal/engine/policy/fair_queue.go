package policy

import (
	"iter"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Cost is an amount of writes. One of 2 KiB costs one unit.
type Cost float64

// GetCost returns the cost of a write of the given size. Costs are multiples of 1/4096, so their sums are exact.
func GetCost(size int) Cost { return 0.5 + Cost(size)/4096 }

// Class orders the writes that wait: a lower one always goes first. Urgent writes do not wait.
type Class uint8

// The classes of a FairQueue.
const (
	OrdinaryClass Class = iota
	BulkClass
	ClassCount
)

// Flow identifies writes that leave a FairQueue in their order of arrival.
type Flow struct {
	Class Class
	// Subclass is 0 or 1. They share the rate of a class equally, but a write of 1 never overtakes one of 0 in its slot.
	Subclass uint8
	Slot     topology.Slot
}

// Ticket is the entry of a write in a FairQueue.
type Ticket[Write any] struct {
	Write    Write
	size     int
	queuedAt clock.Instant
	queue    *flowQueue[Write] // Nil once the write has left.
}

// IsWaiting reports whether the write is in the queue. It is false for a nil Ticket.
func (t *Ticket[Write]) IsWaiting() bool { return t != nil && t.queue != nil }

// TicketList holds tickets in their order of arrival. Those that have left are removed when they reach its head.
type TicketList[Write any] []*Ticket[Write]

// GetFirst returns the oldest ticket that waits, or nil.
func (l *TicketList[Write]) GetFirst() *Ticket[Write] {
	for len(*l) > 0 {
		if first := (*l)[0]; first.IsWaiting() {
			return first
		}
		l.removeFirst()
	}
	return nil
}

func (l *TicketList[Write]) removeFirst() { (*l)[0], *l = nil, (*l)[1:] }

// IterateWrites yields the writes that wait.
func (l *TicketList[Write]) IterateWrites() iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for _, ticket := range *l {
			if ticket.IsWaiting() && !yield(ticket.Write) {
				return
			}
		}
	}
}

type flowQueue[Write any] struct {
	flow    Flow
	tickets TicketList[Write]
	debt    Cost // The cost served beyond the flow's turns, each of which repays one unit.
	// wasHot is set once the flow has been long and hot. It is no longer so when its origin has refused its later writes.
	wasHot bool
}

// subclassQueue serves its flows by deficit round robin.
type subclassQueue[Write any] struct {
	flows      map[topology.Slot]*flowQueue[Write]
	turns      []*flowQueue[Write]
	arrivals   TicketList[Write]
	cost       Cost
	shedsUntil clock.Instant
}

// findNext requires a waiting write.
func (q *subclassQueue[Write]) findNext() *Ticket[Write] {
	for {
		queue := q.turns[0]
		first := queue.tickets.GetFirst()
		if first != nil && queue.debt <= 0 {
			return first
		}
		q.turns[0], q.turns = nil, q.turns[1:]
		if queue.debt--; first == nil && queue.debt <= 0 {
			delete(q.flows, queue.flow.Slot)
		} else {
			q.turns = append(q.turns, queue)
		}
	}
}

const (
	// sheddingDelay is the longest wait in a subclass that has just had an overdue write. A long wait absorbs only
	// bursts: in a lasting overload it admits no more writes, and leaves a backlog that takes many seconds to drain.
	sheddingDelay = 250 * time.Millisecond
	// A flow with over hotFlowShare of the waiting cost shortens no other flow's wait.
	hotFlowShare = 0.25
)

func (q *subclassQueue[Write]) isHotFlow(ticket *Ticket[Write]) bool {
	return Cost(len(ticket.queue.tickets))*GetCost(ticket.size) > hotFlowShare*q.cost
}

// FairQueue orders writes by strict classes, and fairly between the slots of a class, so that a hot hash tag or range
// delays only its own writes. Each operation takes amortized constant time for each unit of cost.
type FairQueue[Write any] struct {
	subclasses [ClassCount][2]subclassQueue[Write]
	// balances has the cost served in subclass 0 minus that in subclass 1, since both have had waiting writes.
	balances [ClassCount]Cost
}

// GetCost returns the cost of the writes of class that wait.
func (q *FairQueue[Write]) GetCost(class Class) Cost {
	return q.subclasses[class][0].cost + q.subclasses[class][1].cost
}

// GetTotalCost returns the cost of all writes that wait.
func (q *FairQueue[Write]) GetTotalCost() Cost {
	return q.GetCost(OrdinaryClass) + q.GetCost(BulkClass)
}

// HasWritesAhead reports whether a new write of class has to wait for others.
func (q *FairQueue[Write]) HasWritesAhead(class Class) bool {
	return q.GetCost(OrdinaryClass) > 0 || q.GetCost(class) > 0
}

// GetFlowDelay returns how long the oldest write of flow has waited.
func (q *FairQueue[Write]) GetFlowDelay(now clock.Instant, flow Flow) time.Duration {
	if queue := q.subclasses[flow.Class][flow.Subclass].flows[flow.Slot]; queue != nil {
		if first := queue.tickets.GetFirst(); first != nil {
			return now.Sub(first.queuedAt)
		}
	}
	return 0
}

// AddWrite queues a write of size bytes.
func (q *FairQueue[Write]) AddWrite(now clock.Instant, write Write, flow Flow, size int) *Ticket[Write] {
	subclass := &q.subclasses[flow.Class][flow.Subclass]
	queue := subclass.flows[flow.Slot]
	if queue == nil {
		if subclass.flows == nil {
			subclass.flows = map[topology.Slot]*flowQueue[Write]{}
		}
		queue = &flowQueue[Write]{flow: flow}
		subclass.flows[flow.Slot], subclass.turns = queue, append(subclass.turns, queue)
	}
	ticket := &Ticket[Write]{Write: write, size: size, queuedAt: now, queue: queue}
	queue.tickets, subclass.arrivals = append(queue.tickets, ticket), append(subclass.arrivals, ticket)
	subclass.cost += GetCost(size)
	queue.wasHot = queue.wasHot || Cost(len(queue.tickets)) > minWindow && subclass.isHotFlow(ticket)
	return ticket
}

// FindNext returns the ticket whose turn it is, or nil. The ticket keeps waiting.
func (q *FairQueue[Write]) FindNext() *Ticket[Write] {
	for class := range ClassCount {
		first, second := &q.subclasses[class][0], &q.subclasses[class][1]
		if first.cost == 0 || second.cost == 0 {
			q.balances[class] = 0
		}
		switch {
		case first.cost > 0 && q.balances[class] <= 0:
			return first.findNext()
		case second.cost > 0:
			next := second.findNext()
			if sameSlot := first.flows[next.queue.flow.Slot]; sameSlot != nil {
				if earlier := sameSlot.tickets.GetFirst(); earlier != nil && earlier.queuedAt <= next.queuedAt {
					next.queue.debt++ // The flow has used its turn, so that it does not block the others.
					return earlier
				}
			}
			return next
		}
	}
	return nil
}

// ServeTicket removes a waiting write, and charges it to its flow.
func (q *FairQueue[Write]) ServeTicket(ticket *Ticket[Write]) {
	queue, cost := ticket.queue, GetCost(ticket.size)
	queue.debt += cost
	if queue.flow.Subclass == 1 {
		cost = -cost
	}
	q.balances[queue.flow.Class] += cost
	q.RemoveTicket(ticket)
}

// RemoveTicket removes a write, if it waits.
func (q *FairQueue[Write]) RemoveTicket(ticket *Ticket[Write]) {
	if !ticket.IsWaiting() {
		return
	}
	queue := ticket.queue
	subclass := &q.subclasses[queue.flow.Class][queue.flow.Subclass]
	subclass.cost -= GetCost(ticket.size)
	*ticket = Ticket[Write]{} // Lists may retain the ticket, but not the write.
	queue.tickets.GetFirst()
	if subclass.cost == 0 {
		for _, empty := range subclass.turns {
			delete(subclass.flows, empty.flow.Slot)
		}
		subclass.turns, subclass.arrivals = nil, nil
	}
}

// VisitOverdueWrites calls visit once for each write that has waited for longer than maxDelay, or than sheddingDelay in a
// lasting overload. It removes none.
func (q *FairQueue[Write]) VisitOverdueWrites(now clock.Instant, maxDelay time.Duration, visit func(Write)) {
	for class := range ClassCount {
		for index := range q.subclasses[class] {
			subclass := &q.subclasses[class][index]
			for oldest := subclass.arrivals.GetFirst(); oldest != nil; oldest = subclass.arrivals.GetFirst() {
				if delay := now.Sub(oldest.queuedAt); delay <= maxDelay && (delay <= sheddingDelay || now >= subclass.shedsUntil) {
					break
				}
				if class == OrdinaryClass && !oldest.queue.wasHot && !subclass.isHotFlow(oldest) { // The server submits a refused bulk write again.
					subclass.shedsUntil = now.Add(sheddingDelay)
				}
				subclass.arrivals.removeFirst()
				visit(oldest.Write)
			}
		}
	}
}

// GetArrivals returns the writes of each subclass of class that VisitOverdueWrites has not visited.
func (q *FairQueue[Write]) GetArrivals(class Class) [2]TicketList[Write] {
	return [2]TicketList[Write]{q.subclasses[class][0].arrivals, q.subclasses[class][1].arrivals}
}
