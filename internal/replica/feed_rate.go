package replica

import (
	"time"

	"leasekv/internal/clock"
)

const (
	// feedRatePenalty is the extra round trip that a holder accepts for a stream that carries 1 MB/s less. Under heavy
	// load it therefore follows several voters: one path rarely has room for all of it, and for catching up.
	feedRatePenalty = 25 * time.Millisecond
	// minMeasuredFeedRate, in bytes per second, is the rate below which no range is visited to measure it.
	minMeasuredFeedRate = 2e6
)

// feedRateMeter measures the committed entries of each range, and of each source.
type feedRateMeter struct {
	committedBytes     int // Since feedRatesUpdatedAt.
	feedRatesUpdatedAt clock.Instant
	hasFeedRates       bool
}

func getFeedRateCost(bytesPerSecond float64) time.Duration {
	return time.Duration(bytesPerSecond / 1e6 * float64(feedRatePenalty))
}

func (e *Engine) updateFeedRatesIfDue() {
	seconds := e.now.Sub(e.feedRatesUpdatedAt).Seconds()
	if seconds < e.timing.Period.Seconds()/2 {
		return
	}
	hadRates := e.hasFeedRates
	e.hasFeedRates = float64(e.committedBytes)/seconds > minMeasuredFeedRate
	e.committedBytes, e.feedRatesUpdatedAt = 0, e.now
	if !hadRates {
		return
	}
	for _, p := range e.peerList {
		p.feedRate = 0
	}
	for _, r := range e.replicaList {
		if r.feedRate = 0; e.hasFeedRates {
			r.feedRate = float64(r.committedBytes) / seconds
		}
		if r.committedBytes = 0; r.source != nil {
			r.source.feedRate += r.feedRate
		}
	}
	e.unsweptCount = len(e.replicaList)
}

func (r *replica) countCommittedBytes(size int) {
	if r.engine.committedBytes += size; r.engine.hasFeedRates {
		r.committedBytes += size
	}
}
