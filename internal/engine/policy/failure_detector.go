package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// silenceMemoryPeriods is the number of lease periods for which a silence lengthens a peer's timeout.
const silenceMemoryPeriods = 7

// TimeoutBounds limit the timeouts of a FailureDetector.
type TimeoutBounds struct{ Min, Max time.Duration }

// FailureDetector has the adaptive timeout of one peer: a little longer than the longest silence that the peer has
// recently ended by itself.
type FailureDetector struct {
	timeout   time.Duration
	expiresAt clock.Instant
}

// RecordSilence takes the time between two replies. One that no timeout within bounds allows was an outage, and
// predicts nothing.
func (d *FailureDetector) RecordSilence(now clock.Instant, silence time.Duration, bounds TimeoutBounds, timing Timing) {
	margin := timing.GetSilenceTimeout() / 4
	if now >= d.expiresAt {
		d.timeout = 0
	}
	if timeout := silence + max(margin, silence/4); silence < bounds.Max && timeout > d.timeout-2*margin {
		d.timeout, d.expiresAt = max(timeout, d.timeout-margin), now.Add(silenceMemoryPeriods*timing.Period)
	}
}

// GetTimeout returns the silence after which the peer counts as failed.
func (d *FailureDetector) GetTimeout(now clock.Instant, bounds TimeoutBounds) time.Duration {
	if now >= d.expiresAt {
		return bounds.Min
	}
	return min(max(d.timeout, bounds.Min), bounds.Max)
}
