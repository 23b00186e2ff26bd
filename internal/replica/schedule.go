package replica

import (
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/command"
)

// VisibilityMode selects the writes whose visibility is scheduled.
type VisibilityMode uint8

const (
	// ScheduleNone makes every write visible at its release. Reads of its keys wait until then.
	ScheduleNone VisibilityMode = iota
	// ScheduleRecent schedules writes to keys that were written in the last minute or two.
	ScheduleRecent
	// ScheduleAll schedules every write, so that reads do not wait.
	ScheduleAll
)

// VisibilityPolicy configures scheduled visibility.
type VisibilityPolicy struct {
	Mode VisibilityMode
	// IsUnscheduledKey, if not nil, exempts the writes to a key.
	IsUnscheduledKey func(key []byte) bool
	// LeadCoversExpiry schedules far enough ahead that reads do not wait even when a holder fails. It is off by
	// default because it about doubles the latency of every write; see journal/scheduled-visibility.md.
	LeadCoversExpiry bool
}

const (
	// maxVisibilityGrid is the step to which visibility times are rounded up. A read waits only within the clock
	// bound of a step.
	maxVisibilityGrid = 32 * time.Millisecond
	recentKeyWindow   = time.Minute
)

// scheduler chooses visibility times at a leader.
type scheduler struct {
	lead, grid time.Duration
	// slowerFlushAt is when the flush interval last grew, which the measured leads do not reflect for a while.
	slowerFlushAt clock.Instant
	// recentKeys has the keys written in this window and in the previous one.
	recentKeys       [2]map[keyHash]struct{}
	recentKeysWindow int64
}

// updateLead sets the lead to the highest that a holder has measured. After a failure or a return the measurements
// are out of date, and the lead is at least that of a release by this node alone.
func (e *Engine) updateLead() {
	isSettled := e.now.Sub(e.lastPeerChangeAt) > 3*e.timing.Period
	var lead time.Duration
	for _, p := range e.peerList {
		s := p.voterStream
		if s == nil || !s.isGranted || s.isLagging {
			continue
		}
		lead = max(lead, s.lead)
		if s.lead == 0 || !isSettled {
			lead = max(lead, e.maxHolderRoundTrip+s.roundTrip/2+3*e.flushInterval)
		}
		if e.options.Visibility.LeadCoversExpiry {
			lead = max(lead, e.maxRoundTrip+s.grantDuration+e.maxHolderRoundTrip/2+3*e.flushInterval)
		}
	}
	if !e.options.Visibility.LeadCoversExpiry {
		lead = min(lead, e.timing.GetMaxLead())
	}
	if e.lead = lead + e.flushInterval + time.Millisecond; e.now.Sub(e.slowerFlushAt) < 2*e.timing.Period {
		e.lead += e.flushInterval
	}
	for e.grid = maxVisibilityGrid; e.grid > time.Millisecond && e.grid > e.lead/2; {
		e.grid /= 2
	}
}

// scheduleWrite returns the schedule of a request's entry. Visibility follows log order, so the time is not
// before that of an earlier entry, which would only make reads wait.
func (e *Engine) scheduleWrite(l *leader, request *command.Request) schedule {
	policy := &e.options.Visibility
	if policy.Mode == ScheduleNone || request.IsReadOnly || !e.wall.IsBounded() || len(e.cluster.Nodes) == 1 ||
		policy.IsUnscheduledKey != nil && slices.ContainsFunc(request.Keys, policy.IsUnscheduledKey) ||
		policy.Mode == ScheduleRecent && !e.recordRecentKeys(request.Keys) {
		return schedule{}
	}
	grid := int64(max(e.grid, time.Millisecond))
	visibleAt := (e.wall.Latest+int64(e.lead))/grid*grid + grid
	if l.lastVisibleAt < visibleAt+int64(e.timing.GetMaxLead()) {
		visibleAt = max(visibleAt, l.lastVisibleAt)
	}
	return schedule{visibleAt: visibleAt, maxWait: time.Duration(visibleAt-e.wall.Earliest).Truncate(time.Millisecond) + time.Millisecond}
}

// recordRecentKeys reports whether one of the keys was written recently.
func (e *Engine) recordRecentKeys(keys [][]byte) (isRecent bool) {
	if window := int64(e.now)/int64(recentKeyWindow) + 1; window != e.recentKeysWindow {
		e.recentKeysWindow, e.recentKeys = window, [2]map[keyHash]struct{}{{}, e.recentKeys[0]}
	}
	for _, key := range keys {
		hash := hashKey(key)
		for _, hashes := range e.recentKeys {
			if _, isFound := hashes[hash]; isFound {
				isRecent = true
			}
		}
		e.recentKeys[0][hash] = struct{}{}
	}
	return isRecent
}

// sampleLead measures how long scheduled entries took to be committed here and released.
func (r *replica) sampleLead() {
	e := r.engine
	readyIndex := min(r.releasedIndex, r.log.getLastIndex())
	for ; r.sampledIndex < readyIndex; r.sampledIndex++ {
		ready := r.log.getEntry(r.sampledIndex + 1)
		if ready.visibleAt == 0 || ready.Term != r.leaderTerm || !e.wall.IsBounded() {
			continue
		}
		// The entries with which a holder catches up after a lapse measure its outage, not its distance.
		delay := time.Duration(e.wall.Latest - ready.getProposalTime())
		if delay < e.timing.Period && r.lease.isValid(e.now) && delay < e.now.Sub(r.lease.validSince) {
			r.leaderHint.lead.AddSample(ready.getProposalTime(), delay)
		}
	}
}
