package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// MaxVisibilityGrid is the step to which visibility times are rounded up. A read waits only within the clock
// bound of a step, so a longer one delays fewer reads. It adds half of its length to each write.
const MaxVisibilityGrid = 48 * time.Millisecond

// LeadReports summarizes the holders that count towards the lead.
type LeadReports struct {
	holderCount, measuredCount int
	maxLead, maxGrantDuration  time.Duration
}

// AddHolder adds a holder's report. lead is zero if the holder has not measured it yet.
func (r *LeadReports) AddHolder(lead, grantDuration time.Duration) {
	if r.holderCount++; lead != 0 {
		r.measuredCount++
	}
	r.maxLead, r.maxGrantDuration = max(r.maxLead, lead), max(r.maxGrantDuration, grantDuration)
}

// LeadInputs is the state of the leader from which the lead derives.
type LeadInputs struct {
	MaxHolderRoundTrip, MaxVoterRoundTrip time.Duration
	FlushInterval, OverloadMargin         time.Duration
	// MaxAnswerableLead applies even with CoversExpiry.
	MaxAnswerableLead time.Duration
	// CoversExpiry adds the time until a failed holder's grants have expired.
	CoversExpiry     bool
	IsFailoverRecent bool
	IsAtLeaderSite   bool
}

// MaxFlushInterval bounds the latency that batching adds to each hop of a write.
const MaxFlushInterval = 10 * time.Millisecond

// GetFlushInterval returns the least time between two flushes of a node that is not overloaded.
func GetFlushInterval(maxRoundTrip time.Duration) time.Duration {
	return min(max(maxRoundTrip/20, 250*time.Microsecond), MaxFlushInterval)
}

// GetBatchingDelay returns the time for which an intent, its acknowledgement and its release may wait for a flush.
func GetBatchingDelay(flushInterval time.Duration) time.Duration { return 3 * flushInterval }

// VisibilityScheduler chooses visibility times at a leader, and the flushes that propose the scheduled writes.
type VisibilityScheduler struct {
	lead, grid  time.Duration
	nextBatchAt clock.Instant
	waits       waitEstimator
	// skippedStepCount is the number of steps between two that hot keys use.
	skippedStepCount int64
}

// GetLead returns the least time from a proposal to its visibility.
func (s *VisibilityScheduler) GetLead() time.Duration { return s.lead }

// GetGrid returns the step to which visibility times are rounded up.
func (s *VisibilityScheduler) GetGrid() time.Duration { return s.grid }

// GetNextBatchTime returns when the writes that OpenBatch has held back are due.
func (s *VisibilityScheduler) GetNextBatchTime() clock.Instant { return s.nextBatchAt }

// UpdateLead sets the lead to the highest that a holder has measured. Until most have, and just after a voter has failed,
// it is at least that of a release by the leader alone.
func (s *VisibilityScheduler) UpdateLead(reports LeadReports, inputs LeadInputs, timing Timing) {
	lead, batchingDelay := max(GetMargins(inputs.IsAtLeaderSite).GetMinLead(inputs.MaxHolderRoundTrip), reports.maxLead), GetBatchingDelay(inputs.FlushInterval)
	if inputs.CoversExpiry && reports.holderCount > 0 {
		lead = max(lead, inputs.MaxVoterRoundTrip+reports.maxGrantDuration+inputs.MaxHolderRoundTrip/2+batchingDelay)
	}
	if 4*reports.measuredCount <= 3*reports.holderCount || inputs.IsFailoverRecent {
		lead = max(lead, inputs.MaxHolderRoundTrip*3/2+batchingDelay)
	}
	if !inputs.CoversExpiry {
		lead = min(lead+inputs.OverloadMargin, timing.GetMaxLead())
	}
	// A batch is proposed half a flush interval before its lead begins.
	s.lead = max(min(lead, inputs.MaxAnswerableLead)-inputs.FlushInterval/2, 0) + time.Millisecond
	for s.grid = MaxVisibilityGrid; s.grid > time.Millisecond && s.grid > s.lead/2; {
		s.grid = (s.grid / 2).Truncate(time.Millisecond)
	}
}

// GetNextVisibleAt returns the first step of the grid that is lead ahead of wall.
func (s *VisibilityScheduler) GetNextVisibleAt(wall clock.Interval, lead time.Duration) int64 {
	grid := int64(max(s.grid, time.Millisecond))
	return (wall.Latest+int64(lead))/grid*grid + grid
}

// OpenBatch reports whether this flush proposes the scheduled writes. All writes of one step of the grid become visible
// together, so they lose nothing by waiting for its last flush, and then share their messages and syncs.
func (s *VisibilityScheduler) OpenBatch(now clock.Instant, wall clock.Interval, flushInterval time.Duration, hasWaitingWrites bool) bool {
	if !wall.IsBounded() || s.grid < 2*flushInterval {
		return true
	}
	remaining := time.Duration(s.GetNextVisibleAt(wall, s.lead)-wall.Latest) - s.lead
	// A flush that is too late for its step proposes anyway, or late timers could hold the writes for ever.
	isOverdue := hasWaitingWrites && now >= s.nextBatchAt
	s.nextBatchAt = now.Add(remaining - flushInterval/2)
	return isOverdue || remaining <= flushInterval*5/4
}
