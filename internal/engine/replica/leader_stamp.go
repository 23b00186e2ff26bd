package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// encodeEntry returns the data of a command entry that is not visible before when.
func (v *voter) encodeEntry(p *proposal, when rangelog.Schedule, outcome command.Outcome) []byte {
	e := v.replica.engine
	if len(outcome.Writes) == 0 {
		return rangelog.EncodeCommand(p.RequestID, when, outcome.Reply, outcome.Writes)
	}
	stamp, isInexact := v.assignStamp(when), when.VisibleAt <= e.clock.expiryTime.Latest && !e.canStampExactly()
	if when.VisibleAt != 0 && (e.visibility.Load().hasUnscheduledKey(p.request.Keys) || e.needsIntentLead(p)) {
		// Reads skip a schedule by their own clocks, and never a stamp, which therefore carries the wait for a sealed expiration time or an intent.
		stamp.MaxWait, when = max(stamp.MaxWait, when.MaxWait), rangelog.Schedule{}
	}
	if stamp.VisibleAt == when.VisibleAt {
		stamp = rangelog.Schedule{}
	}
	return rangelog.AppendStamp(rangelog.EncodeCommand(p.RequestID, when, outcome.Reply, outcome.Writes), stamp, isInexact, p.request.User, outcome.ExpirationEffects, &outcome.History)
}

// assignStamp returns the timestamp of the next entry that has writes.
//
// If canStampExactly holds, the timestamp is not before the proposal, and the entry is not visible before the timestamp. So if one
// write is visible before another begins, it has the lower timestamp, in any two ranges.
func (v *voter) assignStamp(when rangelog.Schedule) rangelog.Schedule {
	e, l := v.replica.engine, v.leader
	stamp := rangelog.Schedule{VisibleAt: when.VisibleAt}
	if when.VisibleAt <= e.clock.expiryTime.Latest { // Zero, or a sealed expiration time that may have passed.
		stamp = e.chooseStamp()
		stamp.VisibleAt = max(stamp.VisibleAt, when.VisibleAt)
	}
	// No correct clock gives a timestamp further ahead, and the log must not inherit the time of a wrong one.
	if l.lastEntryTime-int64(maxStampLeadPeriods*e.maxTiming.Period) < e.clock.expiryTime.Latest {
		stamp.VisibleAt = max(stamp.VisibleAt, l.lastEntryTime)
	}
	l.lastEntryTime = stamp.VisibleAt
	return stamp
}

// maxStampLeadPeriods exceeds the longest lead, in lease periods.
const maxStampLeadPeriods = 4

// canStampExactly reports whether a write can wait for the width of the expiry interval: that is short, or is no more
// than a scheduled write waits. Otherwise no time is known to lie within the command.
func (e *Engine) canStampExactly() bool {
	return e.clock.expiryTime.GetWidth() <= e.timing.Period/4 || e.clock.wall.IsBounded() && e.clock.expiryTime.IsBounded()
}

// isExactStampExpected reports whether proposals wait for the quorum estimate, which returns within a round trip of a resume
// or of a change of the voters.
func (e *Engine) isExactStampExpected() bool {
	return !e.canStampExactly() && e.clock.reading.GetMinAge(e.clock.lastExactStampAt) < e.timing.GetMaxRoundTrip()
}

// chooseStamp delays an entry by at most the width of the clock's interval, which overlaps its replication.
// If that is too wide, the timestamp is in the past.
func (e *Engine) chooseStamp() rangelog.Schedule {
	truncate := func(nanoseconds int64) time.Duration { return time.Duration(nanoseconds).Truncate(time.Millisecond) }
	now := e.clock.expiryTime
	if !e.canStampExactly() {
		return rangelog.Schedule{VisibleAt: int64(truncate(now.Earliest))}
	}
	timestamp := int64(truncate(now.Latest) + time.Millisecond)
	return rangelog.Schedule{VisibleAt: timestamp, MaxWait: truncate(timestamp-now.Earliest) + time.Millisecond}
}

// findLastEntryTime returns the last timestamp in the Raft log. Compacted entries are visible, so theirs have passed.
func (v *voter) findLastEntryTime() int64 {
	if last := v.findLastWriteEntry(); last != nil {
		return last.GetTime()
	}
	return 0
}

func (v *voter) findLastWriteEntry() *rangelog.Entry {
	for index := v.log.GetLastIndex(); index > v.log.Base.Index; index-- {
		if entry := v.log.GetEntry(index); len(entry.Writes) > 0 && entry.Kind == rangelog.CommandEntry {
			return entry
		}
	}
	return nil
}
