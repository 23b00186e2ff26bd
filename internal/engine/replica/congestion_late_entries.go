package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// Stalls excuse many delays, but none that makes reads wait. A voter therefore also checks the result: whether the entries of its
// ranges become visible before their postponement ends. That covers every queue between the voters, whoever reports it.

// maxInspectedEntryCount bounds the search for a range's first scheduled entry.
const maxInspectedEntryCount = 32

// lateEntryCounter counts the ranges with a scheduled entry that is not visible, in one tick.
type lateEntryCounter struct {
	rangeCount, lateCount int
	lastTimelyAt          clock.Instant
}

func (c *lateEntryCounter) addRange(isLate bool) {
	if c.rangeCount++; isLate {
		c.lateCount++
	}
}

// finishTick requires a third of the ranges, so that one blocked range slows no other.
func (c *lateEntryCounter) finishTick(now clock.Instant) {
	if 3*c.lateCount <= c.rangeCount {
		c.lastTimelyAt = now
	}
	c.rangeCount, c.lateCount = 0, 0
}

// hasLateEntries ignores the delays that end within the time of a failover.
func (e *Engine) hasLateEntries(c *lateEntryCounter) bool {
	return e.clock.now.Sub(c.lastTimelyAt) > e.timing.GetMaxRoundTrip()
}

// countLateEntries is called at each tick of a range.
func (v *voter) countLateEntries() {
	r, e := v.replica, v.replica.engine
	if !r.state.IsLoaded || !e.clock.wall.IsBounded() {
		return
	}
	firstIndex := max(r.state.Visible.Index, v.log.Base.Index) + 1
	for index := firstIndex; index <= min(v.log.GetLastIndex(), firstIndex+maxInspectedEntryCount); index++ {
		if visibleAt := v.log.GetEntry(index).VisibleAt; visibleAt != 0 {
			isLate := time.Duration(e.clock.wall.Earliest-visibleAt) > e.timing.GetMaxRoundTrip()
			if e.congestionMonitor.votedRanges.addRange(isLate); v.leader != nil {
				e.congestionMonitor.ledRanges.addRange(isLate)
			}
			return
		}
	}
}
