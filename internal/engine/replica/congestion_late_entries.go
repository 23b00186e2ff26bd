package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// Stalls excuse many delays, but none that makes reads wait. A voter therefore also checks the result: whether the entries of its
// ranges become visible before their postponement ends. That covers every queue between the voters, whoever reports it.

// maxInspectedEntryCount bounds the search for a range's first scheduled entry.
const maxInspectedEntryCount = 32

// lateEntryCounter counts the ranges with a late entry, in one tick.
type lateEntryCounter struct {
	lateCount    int
	lastTimelyAt clock.Instant
}

// finishTick requires a third of rangeCount, which includes the idle ranges: refused writes leave all but the late ones idle.
func (c *lateEntryCounter) finishTick(now clock.Instant, rangeCount int) {
	if 3*c.lateCount <= rangeCount {
		c.lastTimelyAt = now
	}
	c.lateCount = 0
}

// isLeaderLate reports whether this leader's entries have been late for longer than any faults of a minority explain. Those must fail no write.
func (e *Engine) isLeaderLate() bool {
	return e.clock.now.Sub(e.congestionMonitor.ledRanges.lastTimelyAt) > e.timing.Period*3/4
}

// hasLateEntries ignores the delays that end within the time of one failover.
func (e *Engine) hasLateEntries(c *lateEntryCounter) bool {
	return e.clock.now.Sub(c.lastTimelyAt) > e.timing.GetMaxRoundTrip()
}

// countLateEntries is called at each tick of a range. It omits a range that has no majority or has been stuck for long, because
// fewer writes to the other ranges would not help it.
func (v *voter) countLateEntries() {
	r, e := v.replica, v.replica.engine
	if lateness := v.getLateness(); lateness <= e.timing.GetMaxRoundTrip() || lateness > 3*e.timing.Period || !r.hasLiveMajority() {
		return
	}
	if e.congestionMonitor.votedRanges.lateCount++; v.leader != nil {
		e.congestionMonitor.ledRanges.lateCount++
	}
}

// getLateness returns the time since the first scheduled entry that is not visible was due, or zero if that is unknown.
func (v *voter) getLateness() time.Duration {
	r, wall := v.replica, v.replica.engine.clock.wall
	if !r.state.IsLoaded || !wall.IsBounded() {
		return 0
	}
	firstIndex := max(r.state.Visible.Index, v.log.Base.Index) + 1
	for index := firstIndex; index <= min(v.log.GetLastIndex(), firstIndex+maxInspectedEntryCount); index++ {
		if visibleAt := v.log.GetEntry(index).VisibleAt; visibleAt != 0 {
			return time.Duration(wall.Earliest - visibleAt)
		}
	}
	return 0
}
