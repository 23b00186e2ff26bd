package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// Rule R10: a write that reaches the leader more than SealLimit before a deadline never finds that deadline expired,
// however long it waits for admission. Seals wait for it, and it is refused if the deadline itself passes.

var replyExpiredInQueue = []byte(command.ExpiryRefusal)

// getArrivalTime returns when p reached this leader or its predecessor. The wait in the window of the leader's own node counts.
func (v *voter) getArrivalTime(p *proposal) clock.Instant {
	if v.hasReachedPredecessor(p) {
		return p.startedAt
	}
	if p.OriginNode == v.replica.engine.self.id {
		return max(p.startedAt, v.leader.electedAt)
	}
	return max(p.receivedAt, v.leader.electedAt)
}

func isConditionalWrite(request *command.Request) bool {
	return !request.IsBlind && !request.IsReadOnly
}

// hasExpiredInQueue reports whether one of records has expired by evaluatedAt, with a deadline over SealLimit after p's arrival.
func (v *voter) hasExpiredInQueue(p *proposal, records []storage.Record, evaluatedAt clock.Interval) bool {
	e := v.replica.engine
	if !isConditionalWrite(p.request) || !e.clock.expiryTime.IsBounded() {
		return false
	}
	limit := e.getSealLimit(v.getArrivalTime(p)) + e.clock.expiryTime.GetWidth().Milliseconds() + 1
	return v.hasReachedPredecessor(p) && v.leader.hasExpiryAfter(p.request.Keys, limit) ||
		slices.ContainsFunc(records, func(record storage.Record) bool {
			return limit < record.ExpiresAt && isRecordExpired(record, evaluatedAt)
		})
}

func isRecordExpired(record storage.Record, now clock.Interval) bool {
	return record.ExpiresAt != 0 && record.ExpiresAt <= time.Duration(now.Earliest).Milliseconds()
}

// getSealLimit returns the latest deadline that a seal could have covered at an earlier instant, in Unix milliseconds.
func (e *Engine) getSealLimit(at clock.Instant) int64 {
	return (time.Duration(e.clock.expiryTime.Earliest) - e.clock.now.Sub(at) + rangelog.SealLimit).Milliseconds()
}

// limitSealTime lowers until, so that a seal overtakes no waiting write that must find a deadline unexpired.
func (v *voter) limitSealTime(until int64) int64 {
	r, e := v.replica, v.replica.engine
	if v.isTransferredTerm() && e.clock.now < v.incomingTransfer.copiesDueAt {
		until = min(until, e.getSealLimit(v.incomingTransfer.heldSince))
	}
	for _, p := range v.proposals {
		limit := e.getSealLimit(v.getSealArrivalTime(p))
		isAffected := func(record storage.Record) bool { return limit < record.ExpiresAt && record.ExpiresAt <= until }
		if limit < until && isConditionalWrite(p.request) && (p.records == nil || slices.ContainsFunc(p.records, isAffected)) {
			until = limit
		}
	}
	if r.windowCount == 0 {
		return until
	}
	// The records of these writes are unknown. Bulk writes always wait, and would delay every seal.
	for _, priority := range [...]command.Priority{command.UnpipelinedPriority, command.PipelinedPriority} {
		for _, op := range r.windowPeer.window.queues[priority] {
			limit := e.getSealLimit(op.arrivedAt)
			if limit >= until {
				break
			}
			if op.replica == r && isConditionalWrite(op.request) {
				until = limit
			}
		}
	}
	return until
}
