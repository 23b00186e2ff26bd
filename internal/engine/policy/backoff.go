package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// Backoff withholds grants from a holder whose network flaps, because each lapse of its lease stalls writes. The holder
// must stay responsive for twice as long as it did between two lapses. One that did for three halves of a period
// stalls too few writes to move their median.
type Backoff struct {
	// responsiveSince is zero while the holder does not keep up.
	responsiveSince clock.Instant
	hasLapsed       bool
	// longestInterval is the longest time for which the holder has kept up since its last lapse.
	longestInterval, delay time.Duration
}

// RecordResponse notes that the holder keeps up with its lease stream.
func (b *Backoff) RecordResponse(now clock.Instant) {
	if b.responsiveSince == 0 {
		b.responsiveSince = now
	}
	b.longestInterval = max(b.longestInterval, now.Sub(b.responsiveSince))
}

// RecordSilence notes that the holder does not keep up.
func (b *Backoff) RecordSilence() { b.responsiveSince = 0 }

// RecordLapse notes that the holder's grants have lapsed.
func (b *Backoff) RecordLapse(timing Timing) {
	next := Backoff{hasLapsed: true}
	if maxDelay := timing.Period * 3 / 2; b.hasLapsed && b.longestInterval < maxDelay {
		next.delay = min(max(2*b.longestInterval, timing.Period/2), maxDelay)
	}
	*b = next
}

// IsWithheld reports whether the holder must keep up for longer before it gets a grant.
func (b *Backoff) IsWithheld(now clock.Instant) bool { return now.Sub(b.responsiveSince) < b.delay }
