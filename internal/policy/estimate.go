package policy

import (
	"slices"
	"time"

	"leasekv/internal/clock"
)

const (
	roundTripWindow = 4 * time.Second
	// An estimate is stable after stableSampleCount samples within stableTolerance of it, or maxUnstableSampleCount of any kind.
	stableTolerance        = 20 * time.Millisecond
	stableSampleCount      = 3
	maxUnstableSampleCount = 40
)

// RoundTrip estimates a round trip as the minimum of recent samples, which excludes queueing delay.
type RoundTrip struct {
	current, previous       time.Duration
	windowEnd               clock.Instant
	sampleCount, closeCount int
}

// AddSample records a measured round trip.
func (r *RoundTrip) AddSample(now clock.Instant, sample time.Duration) {
	sample = max(sample, time.Microsecond)
	r.sampleCount++
	if excess := sample - r.GetEstimate(); excess < -stableTolerance {
		r.closeCount = 0
	} else if excess <= stableTolerance {
		r.closeCount++
	}
	if now >= r.windowEnd {
		r.previous, r.current, r.windowEnd = r.current, sample, now.Add(roundTripWindow)
	}
	r.current = min(r.current, sample)
}

// IsStable reports whether the estimate no longer includes the setup of the connection and of the subscriptions.
func (r *RoundTrip) IsStable() bool {
	return r.closeCount >= stableSampleCount || r.sampleCount >= maxUnstableSampleCount
}

// GetEstimate returns the round trip, or zero before the first sample.
func (r *RoundTrip) GetEstimate() time.Duration {
	if r.previous == 0 {
		return r.current
	}
	return min(r.current, r.previous)
}

const (
	leadBucketCount   = 12
	recentBucketCount = 4
	// ignoredBucketCount is the number of one-second buckets that the stall of one failure can touch.
	ignoredBucketCount = 2
)

// Lead estimates the time from a leader's proposal until a holder has the entry and knows of its release.
// It keeps the maximum of each recent second of proposals and ignores the highest two, so it follows
// persistent jitter and packet loss but not a single stall.
type Lead struct {
	maxima       [leadBucketCount]time.Duration
	bucketCount  int
	latestSecond int64
}

// AddSample records the delay of an entry that was proposed at the given Unix time in nanoseconds.
func (l *Lead) AddSample(proposedAt int64, delay time.Duration) {
	second := proposedAt / int64(time.Second)
	if second > l.latestSecond || second < l.latestSecond-leadBucketCount {
		copy(l.maxima[1:], l.maxima[:])
		l.maxima[0], l.latestSecond = 0, second
		l.bucketCount = min(l.bucketCount+1, leadBucketCount)
	}
	index := min(int(l.latestSecond-second), l.bucketCount-1)
	l.maxima[max(index, 0)] = max(l.maxima[max(index, 0)], delay)
}

// GetEstimate returns the lead, or zero if there are too few samples.
func (l *Lead) GetEstimate() time.Duration {
	if l.bucketCount < leadBucketCount/2 {
		return 0
	}
	sorted := l.maxima
	slices.Sort(sorted[:])
	// After an overload the delay falls by more than jitter explains, and the older buckets no longer matter.
	return min(sorted[leadBucketCount-1-ignoredBucketCount], slices.Max(l.maxima[:recentBucketCount])*5/4)
}

// tailSeconds is how long a LeadTail remembers a delay.
const tailSeconds = 64

// LeadTail estimates the delay that a leader's releases exceed about once a minute without any failure. A busy machine
// at any site causes such delays, too rarely for Lead to follow, and each makes reads wait at every site.
type LeadTail struct {
	maxima  [tailSeconds]time.Duration
	seconds [tailSeconds]int64
}

// AddSample records the delay of an entry that was released at now.
func (t *LeadTail) AddSample(now clock.Instant, delay time.Duration) {
	second := int64(now) / int64(time.Second)
	if index := second % tailSeconds; t.seconds[index] != second || delay > t.maxima[index] {
		t.seconds[index], t.maxima[index] = second, delay
	}
}

// DiscardSince forgets the delays that a failure explains.
func (t *LeadTail) DiscardSince(since clock.Instant) {
	for index, second := range t.seconds {
		if second >= int64(since)/int64(time.Second) {
			t.maxima[index] = 0
		}
	}
}

// GetEstimate returns the second highest delay of separate stalls, or zero.
func (t *LeadTail) GetEstimate(now clock.Instant) (estimate time.Duration) {
	oldestSecond := int64(now)/int64(time.Second) - tailSeconds
	highestIndex := 0
	for index, second := range t.seconds {
		if second <= oldestSecond {
			t.maxima[index] = 0
		} else if t.maxima[index] > t.maxima[highestIndex] {
			highestIndex = index
		}
	}
	for index, second := range t.seconds {
		if distance := second - t.seconds[highestIndex]; distance < -1 || distance > 1 {
			estimate = max(estimate, t.maxima[index])
		}
	}
	return estimate
}

// Backoff withholds grants from a holder whose lease lapses repeatedly, because each lapse stalls writes.
type Backoff struct {
	lastLapseAt clock.Instant
	delay       time.Duration
}

// RecordLapse notes that the holder stopped renewing. The first lapse in thirty periods costs nothing.
func (b *Backoff) RecordLapse(now clock.Instant, timing Timing) {
	if b.lastLapseAt == 0 || now.Sub(b.lastLapseAt) > 30*timing.Period {
		b.delay = 0
	} else {
		b.delay = min(max(2*b.delay, 2*timing.Period), 8*timing.Period)
	}
	b.lastLapseAt = now
}

// IsWithheld reports whether a holder that has kept up since responsiveSince must wait longer for a grant.
func (b *Backoff) IsWithheld(now, responsiveSince clock.Instant) bool {
	return now.Sub(responsiveSince) < b.delay
}
