package policy

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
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
	leadBucketCount = 8
	leadBucketWidth = 200 * time.Millisecond
	// maxLeadStep is the most by which a sample exceeds the estimate, so that a stall raises that little.
	maxLeadStep = 20 * time.Millisecond
)

// Lead estimates the time from a leader's proposal until a later event of the entry. It is the second highest of the
// maxima of the last buckets with proposals. Rarer delays are not its job: the voters postpone those entries.
type Lead struct {
	maxima       [leadBucketCount]time.Duration
	bucketCount  int
	latestBucket int64
	estimate     time.Duration
}

// AddSample records the delay of an entry that was proposed at the given Unix time in nanoseconds.
func (l *Lead) AddSample(proposedAt int64, delay time.Duration) {
	if l.estimate != 0 {
		delay = min(delay, l.estimate+maxLeadStep)
	}
	bucket := proposedAt / int64(leadBucketWidth)
	if bucket > l.latestBucket || bucket < l.latestBucket-8*leadBucketCount {
		if l.bucketCount++; l.bucketCount > leadBucketCount/2 {
			sorted := l.maxima
			slices.Sort(sorted[:])
			l.estimate = sorted[leadBucketCount-2]
		}
		copy(l.maxima[1:], l.maxima[:])
		l.maxima[0], l.latestBucket = 0, bucket
	}
	l.maxima[0] = max(l.maxima[0], delay)
}

// GetEstimate returns the delay, or zero if there are too few samples.
func (l *Lead) GetEstimate() time.Duration { return l.estimate }
