package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/core/rangelog"
)

func convertToMicroseconds(duration time.Duration) uint64 {
	return uint64(max(duration, 0).Microseconds())
}

// RecordClockWait adds the wait of a read that did not enter an engine. The status sums the shards' times.
func (s EngineSet) RecordClockWait(wait time.Duration) {
	s[0].clockWaitMicroseconds.Add(convertToMicroseconds(wait))
}

func (e *Engine) recordReadWait(cause waitCause, wait time.Duration) {
	var sum *uint64
	switch cause {
	case uncertainTime:
		sum = &e.counters.ReadClockWaitUs
	case missingEntry, missingPromises, splitPromises:
		sum = &e.counters.ReadWriteWaitUs
	case missingLease, forwardedRead:
		sum = &e.counters.ReadPeerWaitUs
	default:
		sum = &e.counters.ReadQueueWaitUs
	}
	*sum += convertToMicroseconds(wait)
}

// recordCommitWait adds the phases of a proposal up to the visible_at of its entry, which may be in the future.
func (op *operation) recordCommitWait(committed *rangelog.Entry) {
	e := op.replica.engine
	var clockWait time.Duration
	if e.clock.wall.IsBounded() {
		clockWait = min(max(time.Duration(committed.VisibleAt-e.clock.wall.Earliest), 0), committed.MaxWait)
	}
	op.scheduledAt = e.clock.now.Add(clockWait)
	e.counters.CommittedProposalCount++
	e.counters.WriteQueueWaitUs += convertToMicroseconds(op.waitTime + op.firstSentAt.Sub(op.arrivedAt))
	e.counters.WriteCommitWaitUs += convertToMicroseconds(e.clock.now.Sub(op.firstSentAt))
	e.counters.WriteClockWaitUs += convertToMicroseconds(clockWait)
}

// recordReleaseWait takes an operation that the engine answers now.
func (op *operation) recordReleaseWait() {
	if e := op.replica.engine; op.scheduledAt != 0 {
		e.counters.WriteReleaseWaitUs += convertToMicroseconds(e.clock.now.Sub(op.scheduledAt))
	}
}
