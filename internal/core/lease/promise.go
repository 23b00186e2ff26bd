package lease

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// GetHorizon returns how far ahead a voter may postpone (rule R9). Every release must agree on it.
func GetHorizon(leasePeriod time.Duration) time.Duration { return leasePeriod / 8 }

// Promise is a voter's watermark with a time: as far as that voter is concerned, the entries up to Index may be shown
// once the schedule has passed, and no later one before VisibleAt. If VisibleAt is zero, only MaxWait counts.
type Promise struct {
	Index uint64
	rangelog.Schedule
}

// Promiser makes the promises of one process about one range. It outlives the voter role and the copy.
type Promiser struct {
	index uint64
	// last bounds the time of every earlier promise. Its MaxWait counts from lastAt.
	last   rangelog.Schedule
	lastAt clock.Instant
}

// NewPromiser allows for an earlier process, which may have postponed by the whole horizon until startedAt.
func NewPromiser(startedAt clock.Instant, horizon time.Duration) Promiser {
	return Promiser{last: rangelog.Schedule{MaxWait: horizon}, lastAt: startedAt}
}

// RaiseStartHorizon allows for an earlier process with a longer horizon than NewPromiser was given (rule R11).
func (p *Promiser) RaiseStartHorizon(startedAt clock.Instant, horizon time.Duration, now *clock.Reading, wall clock.Interval) {
	if initial := NewPromiser(startedAt, horizon); getRemainingWait(initial.last, startedAt, now, wall) > getRemainingWait(p.last, p.lastAt, now, wall) {
		p.last, p.lastAt = initial.last, startedAt
	}
}

// getRemainingWait returns an upper bound of the time until a schedule that was seen at seenAt has passed, or zero.
func getRemainingWait(s rangelog.Schedule, seenAt clock.Instant, now *clock.Reading, wall clock.Interval) time.Duration {
	if s.MaxWait == 0 {
		return 0
	}
	wait := clock.AddDriftMargin(s.MaxWait) - now.GetMinAge(seenAt)
	if s.VisibleAt != 0 && wall.IsBounded() {
		wait = min(wait, time.Duration(s.VisibleAt-wall.Earliest))
	}
	return max(wait, 0)
}

func roundUpWait(wait time.Duration) time.Duration {
	return wait.Truncate(time.Millisecond) + time.Millisecond
}

// MakePromise returns the promise that accompanies a watermark or a cover's base.
func (p *Promiser) MakePromise(releasedIndex uint64, now *clock.Reading, wall clock.Interval) Promise {
	p.index = max(p.index, releasedIndex)
	wait := getRemainingWait(p.last, p.lastAt, now, wall)
	if wait == 0 {
		p.last = rangelog.Schedule{}
		return Promise{Index: releasedIndex}
	}
	made := Promise{releasedIndex, rangelog.Schedule{VisibleAt: p.last.VisibleAt, MaxWait: roundUpWait(wait)}}
	if releasedIndex < p.index {
		made.VisibleAt = 0 // The copy was discarded after a promise of later entries.
	}
	return made
}

// Postpone raises the time of later promises towards until, and reports whether it has risen.
func (p *Promiser) Postpone(c *rangelog.ReplicaState, self topology.NodeID, process rangelog.ProcessID, until int64, horizon time.Duration, now *clock.Reading, wall clock.Interval) bool {
	// An earlier process has promised no entry after the roster entry of this one.
	isInRoster := c.IsLoaded && c.IsCopyInEpoch() && p.index >= c.Log.Base.Index && p.index <= c.Log.GetLastIndex() &&
		c.GetMembership(p.index).FindMember(self).Process == process
	if !isInRoster || !wall.IsBounded() {
		return false
	}
	until = int64(time.Duration(min(until, wall.Earliest+int64(horizon))).Truncate(time.Millisecond))
	previous := p.last.VisibleAt
	if previous == 0 {
		previous = wall.Latest + int64(getRemainingWait(p.last, p.lastAt, now, wall))
	}
	if until <= max(previous, wall.Latest) {
		return false
	}
	p.last, p.lastAt = NewSchedule(until, wall), now.Elapsed
	return true
}

// EnterEpoch forgets the index, which names another entry from now on (rule R8).
func (p *Promiser) EnterEpoch() { p.index, p.last.VisibleAt = 0, 0 }
