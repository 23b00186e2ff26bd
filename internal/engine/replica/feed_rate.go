package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// feedRatePenalty is the extra round trip that a holder accepts for a stream that carries 1 MB/s less. Under heavy
	// load it therefore follows several voters: one path rarely has the bandwidth for all of it, and for catching up.
	feedRatePenalty = 25 * time.Millisecond
	// minMeasuredFeedRate, in bytes per second, is the rate below which no range is visited to measure it.
	minMeasuredFeedRate = 2e6
	maxSlowness         = 4
	// slownessDecay is the share of its slowness that a path loses at each measurement.
	slownessDecay = 1.0 / 64
	// busyUtilization is that above which a voter's followers begin to move.
	busyUtilization = 0.6
)

// feedRateMeter measures the committed entries of each range, and of each source.
type feedRateMeter struct {
	committedBytes int // Since ratesUpdatedAt.
	ratesUpdatedAt clock.Instant
	hasRates       bool
}

// feedPath is the load that a holder puts on the path from one voter, and what it has learned of that path's capacity.
type feedPath struct {
	byteRate float64 // The sum over the ranges that it follows there, in bytes per second.
	// slowness rises while that feed lags or the voter is busy, and decays. Each unit adds feedRatePenalty once more.
	slowness       float64
	lastSlowFeedAt clock.Instant
	utilization    float64 // As the voter last reported.
}

func (p *feedPath) getFeedRateCost(addedRate float64) time.Duration {
	return time.Duration((p.byteRate + addedRate) / 1e6 * (1 + p.slowness) * float64(feedRatePenalty))
}

// getMaxFeedLag returns the lag that no batching or reordering explains.
func (e *Engine) getMaxFeedLag() time.Duration { return e.timing.GetRenewalInterval() * 3 / 2 }

func (e *Engine) recordSlowFeed(p *peer) {
	if e.feedMeter.hasRates && e.clock.now.Sub(p.feedPath.lastSlowFeedAt) > e.timing.GetSilenceTimeout() && !e.mayHaveInputBacklog() {
		p.feedPath.slowness, p.feedPath.lastSlowFeedAt, e.unsweptCount = min(p.feedPath.slowness+0.5, maxSlowness), e.clock.now, len(e.replicaList)
	}
}

func (e *Engine) updateFeedRatesIfDue() {
	seconds := e.clock.now.Sub(e.feedMeter.ratesUpdatedAt).Seconds()
	if seconds < e.timing.Period.Seconds()/2 {
		return
	}
	hadRates := e.feedMeter.hasRates
	rate := float64(e.feedMeter.committedBytes) / seconds
	// A lag at a lower rate suggests a source with a slow uplink, which the ranges should leave too.
	e.feedMeter.hasRates = rate > minMeasuredFeedRate || rate > minMeasuredFeedRate/8 && (hadRates || e.healthMonitor.feedLag > e.timing.GetSilenceTimeout())
	e.feedMeter.committedBytes, e.feedMeter.ratesUpdatedAt = 0, e.clock.now
	if !hadRates {
		return
	}
	for _, p := range e.peerList {
		p.feedPath.byteRate, p.feedPath.slowness = 0, min(p.feedPath.slowness*(1-slownessDecay)+max(p.feedPath.utilization-busyUtilization, 0), maxSlowness)
	}
	for _, r := range e.replicaList {
		if r.follower.feedRate = 0; e.feedMeter.hasRates {
			r.follower.feedRate = float64(r.follower.committedBytes) / seconds
		}
		if r.follower.committedBytes = 0; r.follower.source != nil {
			r.follower.source.feedPath.byteRate += r.follower.feedRate
		}
	}
	e.unsweptCount = len(e.replicaList)
}

func (r *replica) countCommittedBytes(size int) {
	if r.engine.feedMeter.committedBytes += size; r.engine.feedMeter.hasRates {
		r.follower.committedBytes += size
	}
}
