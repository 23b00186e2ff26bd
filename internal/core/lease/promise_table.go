package lease

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// PromiseTable has the promises that a holder has received about one range (rule R9).
type PromiseTable struct {
	voters []voterPromises
	// Postponement is the result of the last Evaluate.
	Postponement
	isChanged bool
	// No pending promise passes before one of these times, so most evaluations need not visit any.
	nextPassAt   clock.Instant // Zero if none is pending.
	nextPassTime int64
}

type voterPromises struct {
	voter       topology.NodeID
	passedIndex uint64            // The highest of a promise whose time has passed.
	pending     []receivedPromise // By rising index.
}

type receivedPromise struct {
	Promise
	receivedAt clock.Instant
}

// Postponement is what the voters have promised together. It is immutable.
type Postponement struct {
	// ShowableIndex is the last scheduled entry that half of the voters allow to be shown.
	ShowableIndex uint64
	// majorityPromises each say that a majority allows no entry after Index before VisibleAt.
	majorityPromises []Promise
}

// IsShowable reports whether a released entry needs no further promise.
func (p *Postponement) IsShowable(released *rangelog.Entry) bool {
	return released.VisibleAt == 0 || released.Index <= p.ShowableIndex
}

// IsPostponed reports whether no node can have shown the entry at index with the schedule when.
func (p *Postponement) IsPostponed(index uint64, when rangelog.Schedule, now clock.Interval) bool {
	for _, promise := range p.majorityPromises {
		if when.VisibleAt != 0 && promise.Index < index && !promise.MayBeVisible(now) {
			return true
		}
	}
	return false
}

func (t *PromiseTable) findVoter(voter topology.NodeID) *voterPromises {
	for index := range t.voters {
		if t.voters[index].voter == voter {
			return &t.voters[index]
		}
	}
	t.voters = append(t.voters, voterPromises{voter: voter})
	return &t.voters[len(t.voters)-1]
}

// AddPromise takes a promise of a voter that covers the range.
func (t *PromiseTable) AddPromise(voter topology.NodeID, promise Promise, now clock.Instant) {
	if v := t.findVoter(voter); promise.MaxWait == 0 {
		v.passedIndex = max(v.passedIndex, promise.Index)
	} else {
		index := len(v.pending)
		for index > 0 && v.pending[index-1].Index > promise.Index { // Only after the voter has discarded its copy.
			index--
		}
		v.pending, t.isChanged = slices.Insert(v.pending, index, receivedPromise{promise, now}), true
		t.notePassTime(promise.VisibleAt, now.Add(promise.MaxWait))
	}
}

func (t *PromiseTable) notePassTime(wallTime int64, passAt clock.Instant) {
	if t.nextPassAt == 0 {
		t.nextPassAt, t.nextPassTime = clock.Never, math.MaxInt64
	}
	t.nextPassAt, t.nextPassTime = min(t.nextPassAt, passAt), min(t.nextPassTime, cmp.Or(wallTime, math.MaxInt64))
}

// ForgetPromisesAfter is for watermarks above index, which may name other entries from now on (rule R8).
func (t *PromiseTable) ForgetPromisesAfter(index uint64) {
	for voterIndex := range t.voters {
		v := &t.voters[voterIndex]
		v.passedIndex = min(v.passedIndex, index)
		v.pending = slices.DeleteFunc(v.pending, func(p receivedPromise) bool { return p.Index > index })
	}
	t.ForgetMajority()
}

// GetReleasedIndex returns the highest index of any promise.
func (t *PromiseTable) GetReleasedIndex() (index uint64) {
	for _, v := range t.voters {
		index = max(index, v.passedIndex)
		for _, p := range v.pending {
			index = max(index, p.Index)
		}
	}
	return index
}

// CountReleases returns the number of voters with a promise at or above index, passed or not.
func (t *PromiseTable) CountReleases(index uint64) (count int) {
	for _, v := range t.voters {
		if v.passedIndex >= index || slices.ContainsFunc(v.pending, func(p receivedPromise) bool { return p.Index >= index }) {
			count++
		}
	}
	return count
}

// removePassedPromises returns a lower bound of the time until the next promise passes, or zero if all have.
func (t *PromiseTable) removePassedPromises(now *clock.Reading, wall clock.Interval) (nextWait time.Duration) {
	if t.nextPassAt == 0 {
		return 0
	}
	minWait := t.nextPassAt.Sub(now.Elapsed)
	if wall.IsBounded() {
		minWait = min(minWait, time.Duration(t.nextPassTime-wall.Earliest))
	}
	if minWait > 0 {
		return minWait
	}
	t.nextPassAt = 0
	for index := range t.voters {
		v := &t.voters[index]
		if len(v.pending) == 0 {
			continue
		}
		v.pending = slices.DeleteFunc(v.pending, func(p receivedPromise) bool {
			wait := getRemainingWait(p.Schedule, p.receivedAt, now, wall)
			if wait == 0 {
				v.passedIndex = max(v.passedIndex, p.Index)
			} else {
				nextWait = min(cmp.Or(nextWait, wait), wait)
				t.notePassTime(p.VisibleAt, now.Elapsed.Add(wait))
			}
			return wait == 0
		})
	}
	return nextWait
}

// Evaluate updates Postponement. It returns the time after which the result may change without a message, or zero.
func (t *PromiseTable) Evaluate(c *rangelog.ReplicaState, now *clock.Reading, wall clock.Interval) time.Duration {
	nextWait := t.removePassedPromises(now, wall)
	if !c.IsLoaded {
		return 0
	}
	// Every holder with a lease knows of a released change of the voter set, and skips nothing until that is visible.
	releasedIndex := max(min(c.ReleasedIndex, c.Log.GetLastIndex()), c.Visible.Index)
	voters := c.GetMembership(releasedIndex).Voters
	var indexes [field.MaxVoterCount]uint64
	for index, voter := range voters {
		indexes[index] = t.findVoter(voter).passedIndex
	}
	slices.Sort(indexes[:len(voters)])
	t.ShowableIndex = max(indexes[len(voters)/2], findLastVoterChange(c, releasedIndex))
	if nextWait == 0 || hasPendingVoterChange(c) {
		t.majorityPromises = nil
	} else if t.isChanged {
		t.majorityPromises, t.isChanged = t.listMajorityPromises(voters), false
	}
	return nextWait
}

// findLastVoterChange returns the last change of the voter set after the visible prefix and up to limit, or zero.
func findLastVoterChange(c *rangelog.ReplicaState, limit uint64) uint64 {
	for index := min(limit, c.MaxVoterEntryIndex); index > c.Visible.Index && c.GetMembership(index) != c.GetMembership(c.Visible.Index); index-- {
		if c.Log.GetEntry(index).Kind == rangelog.VoterEntry {
			return index
		}
	}
	return 0
}

func hasPendingVoterChange(c *rangelog.ReplicaState) bool {
	for pending := range c.RestrictingIntents.IterateForward() {
		if pending.Restriction.Voters != nil {
			return true
		}
	}
	return findLastVoterChange(c, c.Log.GetLastIndex()) != 0
}

func (t *PromiseTable) listMajorityPromises(voters []topology.NodeID) (joint []Promise) {
	var pending [field.MaxVoterCount][]receivedPromise
	for slot, voter := range voters {
		pending[slot] = t.findVoter(voter).pending
	}
	// Each round takes the promises with the next higher index, so latest has each voter's best for the entries after it.
	var latest [field.MaxVoterCount]rangelog.Schedule
	for index, nextIndex := uint64(0), uint64(0); nextIndex != ^uint64(0); index = nextIndex {
		nextIndex = ^uint64(0)
		for slot := range voters {
			rest := pending[slot]
			for ; len(rest) > 0 && rest[0].Index <= index; rest = rest[1:] {
				if rest[0].VisibleAt > latest[slot].VisibleAt {
					latest[slot] = rest[0].Schedule
				}
			}
			if pending[slot] = rest; len(rest) > 0 {
				nextIndex = min(nextIndex, rest[0].Index)
			}
		}
		until := findRankedSchedule(latest[:len(voters)], rangelog.GetMajority(len(voters)))
		if until.VisibleAt != 0 && (len(joint) == 0 || until.VisibleAt > joint[len(joint)-1].VisibleAt) {
			joint = append(joint, Promise{index, until})
		}
	}
	return joint
}

// findRankedSchedule returns the schedule of the given rank, from 1 for the latest. Equal times are ranked by their order in schedules.
func findRankedSchedule(schedules []rangelog.Schedule, rank int) rangelog.Schedule {
	var sorted [field.MaxVoterCount]rangelog.Schedule
	for index, next := range schedules {
		for ; index > 0 && sorted[index-1].VisibleAt < next.VisibleAt; index-- {
			sorted[index] = sorted[index-1]
		}
		sorted[index] = next
	}
	return sorted[rank-1]
}

// ForgetMajority is for a snapshot, which may change the voter set without an entry in the log.
func (t *PromiseTable) ForgetMajority() { t.Postponement, t.isChanged = Postponement{}, true }
