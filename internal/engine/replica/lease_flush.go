package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// Most of a node's CPU goes to messages, whatever their size. A scheduled write leaves most of its messages more time
// than they need, so they wait for the next renewal or for their deadline, and share a message with many others.

// deliveryShare is when the entry must reach a holder, in the unit of policy.Margins, which has the other deadlines.
const deliveryShare = 1.0

// getRequiredArrivalTime returns the local time that is share of maxRoundTrip after the proposal, or now if that is unknown.
func (e *Engine) getRequiredArrivalTime(s rangelog.Schedule, share float64, maxRoundTrip time.Duration) clock.Instant {
	if s.VisibleAt == 0 || !e.clock.wall.IsBounded() {
		return e.clock.now
	}
	age := max(time.Duration(e.clock.wall.Latest-s.GetProposalTime()), 0)
	return e.clock.now.Add(policy.GetArrivalDeadline(share, maxRoundTrip, s.MaxWait) - age)
}

// flushTime is when an outbox must be sent. It is zero if the contents can wait for the next renewal.
type flushTime clock.Instant

// requireArrival makes the outbox reach its peer by arrivalAt, or as soon as possible.
func (e *Engine) requireArrival(dueAt *flushTime, arrivalAt clock.Instant, roundTrip time.Duration) {
	sendAt := max(arrivalAt.Add(-roundTrip/2), e.clock.now)
	if *dueAt == 0 || sendAt < clock.Instant(*dueAt) {
		*dueAt, e.flushDueAt = flushTime(sendAt), min(e.flushDueAt, e.alignFlushTime(sendAt))
	}
}

// requestFlush schedules the next flush as soon as possible.
func (e *Engine) requestFlush() { e.flushDueAt = min(e.flushDueAt, e.clock.now) }

// takeFlushTime reports whether the current flush sends an outbox, and otherwise schedules the one that does.
func (e *Engine) takeFlushTime(dueAt *flushTime, isSentAnyway bool) bool {
	if sendAt := clock.Instant(*dueAt); !isSentAnyway && (sendAt == 0 || sendAt >= e.nextFlushAt) {
		if sendAt != 0 {
			e.flushDueAt = min(e.flushDueAt, e.alignFlushTime(sendAt))
		}
		return false
	}
	*dueAt = 0
	return true
}

// The shards of a node have the same peers. They tick and flush at the same times, so that their messages share packets.

// getNextTickTime returns a time that is at most interval ahead.
func (e *Engine) getNextTickTime(interval time.Duration) clock.Instant {
	if e.options.Shard.Count <= 1 {
		return e.clock.now.Add(interval)
	}
	// The phase moves against whole milliseconds, so that the polls of a peer delay only some of the clock exchanges.
	period := interval - interval/128
	phase := time.Duration(uint64(e.options.NodeID) * phaseMultiplier % uint64(period))
	return e.clock.now.Add(period - (time.Duration(e.clock.now)+phase)%period)
}

// phaseMultiplier spreads the ticks of nodes that share a machine, and so a clock.
const phaseMultiplier = 0x9e3779b97f4a7c15

// alignFlushTime returns the last time up to at that is a multiple of the flush interval before the next tick.
func (e *Engine) alignFlushTime(at clock.Instant) clock.Instant {
	if e.options.Shard.Count <= 1 || at >= e.nextTickAt {
		return at
	}
	return e.nextTickAt.Add(-(e.nextTickAt.Sub(at) + e.flushInterval - 1).Truncate(e.flushInterval))
}

// getNextFlushTime returns the earliest time of the flush after the current one, at most a flush interval ahead.
func (e *Engine) getNextFlushTime() clock.Instant {
	return e.alignFlushTime(e.clock.now.Add(e.flushInterval))
}
