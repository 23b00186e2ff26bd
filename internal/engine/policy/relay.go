package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// recurrenceFactor is the multiple of a suspension for which a relay must then be timely, or the next one doubles. So a
	// relay that is late now and then is suspended for at most a fifth of the time.
	recurrenceFactor = 4
	// maxSuspensionPeriods is the longest suspension, in lease periods.
	maxSuspensionPeriods = 8
	// detourWeight makes a detour of 35 ms outweigh three followers of the nearer voter.
	detourWeight = 3
	// maxRelayWait bounds the wait of a read when a relay stalls. A site whose entries arrive too late for that uses no relay.
	maxRelayWait = 50 * time.Millisecond
)

// RelaySuspension is the time for which a holder gets its entries from the voters, because its relay was late.
type RelaySuspension struct {
	startedAt, endsAt clock.Instant
	duration          time.Duration
}

// SuspendRelay starts a suspension.
func (s *RelaySuspension) SuspendRelay(now clock.Instant, timing Timing) {
	if s.duration == 0 || now.Sub(s.endsAt) > recurrenceFactor*s.duration {
		s.duration = timing.Period / 4
	} else {
		s.duration = min(2*s.duration, maxSuspensionPeriods*timing.Period)
	}
	s.startedAt, s.endsAt = now, now.Add(s.duration)
}

// ExtendSuspension restarts the current suspension.
func (s *RelaySuspension) ExtendSuspension(now clock.Instant) { s.endsAt = now.Add(s.duration) }

// IsSuspended reports whether the last suspension lasts.
func (s *RelaySuspension) IsSuspended(now clock.Instant) bool { return now < s.endsAt }

// IsLong reports whether the last suspension lasts, and is to take at least a lease period in all.
func (s *RelaySuspension) IsLong(now clock.Instant, timing Timing) bool {
	return s.IsSuspended(now) && s.endsAt.Sub(s.startedAt) >= timing.Period
}

// RelayTiming has the delays that determine when a relayed entry is overdue.
type RelayTiming struct {
	// MaxHolderRoundTrip bounds the time from a proposal until a voter's feed has delivered the entry, apart from batching.
	MaxHolderRoundTrip time.Duration
	// VoterRoundTrip is that to the nearest voter.
	VoterRoundTrip time.Duration
	FlushInterval  time.Duration
}

// getBatchingDelay covers a flush at each end of a path, and one for scheduling delays.
func (t RelayTiming) getBatchingDelay() time.Duration { return 3 * t.FlushInterval }

// GetScheduledDeadline returns the last time at which a voter can still deliver the entry by visibleAt. If a feed may be
// later than that, it allows up to maxRelayWait more, or few sites could use a relay. An intent that is late has a late entry too.
func (t RelayTiming) GetScheduledDeadline(proposedAt, intentSeenAt, visibleAt clock.Instant) clock.Instant {
	requestAt := visibleAt.Add(-t.VoterRoundTrip - t.getBatchingDelay())
	deadline := min(max(requestAt, proposedAt.Add(t.MaxHolderRoundTrip+t.getBatchingDelay())), requestAt.Add(maxRelayWait))
	return deadline.Add(max(intentSeenAt.Sub(proposedAt)-t.MaxHolderRoundTrip/2-t.FlushInterval, 0))
}

// GetDetourCost returns what a relay adds to the cost of a source with the given round trip. At a site that is far from every
// voter, the entries of a still farther one would be overdue at the relay's follower.
func (t RelayTiming) GetDetourCost(roundTrip time.Duration) time.Duration {
	if t.VoterRoundTrip < t.MaxHolderRoundTrip/3 {
		return 0
	}
	return detourWeight * max(roundTrip-t.VoterRoundTrip, 0)
}

// GetUnscheduledDeadline returns the usual arrival of an entry whose proposal time is unknown. needsCommit is set for an
// entry that voters may send only after its commit, which takes another round trip and an fsync.
func (t RelayTiming) GetUnscheduledDeadline(intentSeenAt clock.Instant, needsCommit bool, timing Timing) clock.Instant {
	deadline := intentSeenAt.Add(t.MaxHolderRoundTrip + t.getBatchingDelay())
	if needsCommit {
		return deadline.Add(t.MaxHolderRoundTrip + timing.GetSilenceTimeout())
	}
	return deadline
}
