package datagram

import (
	"math"
	"slices"
	"time"
)

const (
	// A cycle has one round that probes for more bandwidth, one that measures the probe, one that drains the queue,
	// and one at the estimate.
	cycleLength = 4
	drainPhase  = 2
	// probeGain becomes repeatedProbeGain, in every round, after a cycle with neither loss nor a queue.
	probeGain         = 1.25
	repeatedProbeGain = 1.5
	minDrainGain      = 0.75
	overflowLossRate  = 0.1
	// A stream with a backlog older than overloadAge is not catching up. After a loss, it keeps to yieldGain times
	// its delivery rate for yieldDuration.
	overloadAge   = 30 * time.Second
	yieldGain     = 0.85
	yieldDuration = 4 * time.Second
	// minPacingRate is in bytes a second.
	minPacingRate = 64 << 10
)

// roundSample describes one round of acknowledgements.
type roundSample struct {
	duration, queueDelay     time.Duration
	rate, lossRate           float64 // rate is the cost delivered in a second.
	hasBacklog, isOverloaded bool
}

func (s roundSample) hasCongestiveLoss() bool {
	return s.lossRate > congestiveLossRate || s.lossRate > 0 && s.queueDelay > 0 && s.hasBacklog
}

// isOverflowing excludes the small loss rate at which loss-based TCP keeps a shared queue.
func (s roundSample) isOverflowing() bool { return s.lossRate > overflowLossRate && s.queueDelay > 0 }

// bandwidthEstimate is the highest delivery rate of the last cycle in which the path limited the stream. A full
// bottleneck delivers at its capacity, so neither a loss nor a stall lowers the estimate below that.
type bandwidthEstimate struct {
	rates           [cycleLength]float64 // The latest is first.
	previous        roundSample
	cleanRoundCount int
	phase           int
	yield           overloadYield
	pacingRate      float64
}

// addSample takes whether the stream was paced at pacingRate.
func (b *bandwidthEstimate) addSample(sample roundSample, isPaced bool) {
	if b.cleanRoundCount++; sample.queueDelay > 0 || sample.lossRate > 0 {
		b.cleanRoundCount = 0
	}
	switch {
	case !isPaced || sample.isOverflowing():
		b.rates = [cycleLength]float64{sample.rate, b.previous.rate}
	case sample.hasBacklog && b.previous.hasBacklog || sample.hasCongestiveLoss():
		copy(b.rates[1:], b.rates[:])
		b.rates[0] = sample.rate
	default: // The load limited the stream.
		b.rates[0] = max(b.rates[0], sample.rate)
	}
	b.previous, b.phase = sample, (b.phase+1)%cycleLength
	gain := 1.0
	switch {
	case !isPaced: // A short burst may have caused the loss, so the first probe is early.
		b.phase, b.cleanRoundCount = 1, cycleLength/2
	case b.cleanRoundCount >= cycleLength && (!sample.isOverloaded || b.yield.remaining < -yieldDuration):
		b.phase, gain = 1, repeatedProbeGain
	case b.phase == 0 && sample.queueDelay == 0:
		gain = probeGain / (1 - min(sample.lossRate, congestiveLossRate)) // Random loss must not cancel the probe.
	case b.phase == 0 || !sample.hasBacklog:
		gain = probeGain
	case b.phase == drainPhase:
		gain = max(1-sample.queueDelay.Seconds()/sample.duration.Seconds(), minDrainGain)
	}
	b.pacingRate = max(min(gain*slices.Max(b.rates[:]), b.yield.updateLimit(sample)), minPacingRate)
}

// overloadYield leaves part of a link to loss-based TCP, which gets nothing at the loss rate that probes cause.
type overloadYield struct {
	remaining  time.Duration
	roundCount int
	rateLimit  float64
}

// updateLimit returns the highest pacing rate for the next round.
func (y *overloadYield) updateLimit(sample roundSample) float64 {
	y.remaining, y.roundCount = y.remaining-sample.duration, y.roundCount+1
	switch {
	case y.remaining <= 0 && sample.isOverloaded && sample.hasCongestiveLoss():
		*y = overloadYield{remaining: yieldDuration, rateLimit: yieldGain * sample.rate}
	case y.remaining <= 0, y.roundCount > 2 && sample.lossRate > 0: // The other traffic ignores loss.
		y.rateLimit = math.Inf(1)
	}
	return y.rateLimit
}

// stopProbing returns to the estimate before the next sample.
func (b *bandwidthEstimate) stopProbing() { b.pacingRate = max(slices.Max(b.rates[:]), minPacingRate) }
