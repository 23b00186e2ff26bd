package routing

import (
	"errors"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// The monotonic clock of a suspended machine may stop. A write then outlasts its deadline, and the record or ID key of its
// first attempt. The nodes' elapsed clocks reveal that, before any of them accepts a deadline again.

// minSuspensionDuration is below the time by which records and ID keys outlast the deadline of their write.
const minSuspensionDuration = 10 * time.Second

var errSuspended = errors.New("this machine was suspended after an attempt, whose deduplication may have expired")

// revealsSuspension reports whether a node's clock has advanced far more than the local one from s to next.
func (s clockSample) revealsSuspension(next clockSample) bool {
	return next.elapsed-s.elapsed > clock.AddDriftMargin(max(next.receivedAt-s.receivedAt, 0))+minSuspensionDuration
}

func (c *NodeClock) getSuspensionTime() instant {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.suspensionSeenAt
}

// permitResend reports whether the awaited attempt of write may be sent on l. Otherwise the write ends as uncertain.
func (l *writeLink) permitResend(write *Write, now instant) bool {
	if !write.mayHaveRun || !write.isDeduplicated {
		return true
	}
	seenAt := max(l.clock.suspensionSeenAt, l.node.clock.getSuspensionTime())
	for _, s := range l.writer.router.getSlotSites(write.Slot) { // The first contact with l.node may follow the suspension.
		for _, holder := range s.getHolders(write.Slot) {
			seenAt = max(seenAt, holder.clock.getSuspensionTime())
		}
	}
	if seenAt < write.startedAt {
		return true
	}
	write.stopAttempts(errSuspended)
	write.abandonAttempt(write.lastFailure)
	l.writer.advanceWrite(write, now)
	return false
}
