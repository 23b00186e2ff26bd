package datagram

import (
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
	// A stream with a backlog older than overloadAge is not catching up. See overloadYield.
	overloadAge      = 30 * time.Second
	overloadLossRate = 0.06
	// minPacingRate is in bytes a second.
	minPacingRate = 64 << 10
)

// roundSample describes one round of acknowledgements.
type roundSample struct {
	duration, queueDelay     time.Duration
	rate, lossRate           float64 // rate is the cost delivered in a second.
	backlogRate              float64 // The cost sent in a second, since the backlog began.
	hasBacklog, isOverloaded bool
	rawLossRate              float64 // Also of losses that are too few to be significant.
}

// hasCongestiveLoss is stricter for an overloaded stream. Each of many streams sees few of a link's losses, and a queue
// that they keep full becomes a part of the minimum round trip.
func (s roundSample) hasCongestiveLoss() bool {
	if s.isOverloaded {
		return s.rawLossRate > overloadLossRate || s.rawLossRate > 0 && s.queueDelay > 0
	}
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
	case b.cleanRoundCount >= cycleLength:
		b.phase, gain = 1, repeatedProbeGain
	case b.phase == 0 && sample.queueDelay == 0:
		gain = probeGain / (1 - min(sample.lossRate, congestiveLossRate)) // Random loss must not cancel the probe.
	case b.phase == 0 || !sample.hasBacklog:
		gain = probeGain
	case b.phase == drainPhase:
		gain = max(1-sample.queueDelay.Seconds()/sample.duration.Seconds(), minDrainGain)
	}
	bandwidth := slices.Max(b.rates[:])
	b.pacingRate = max(min(gain*bandwidth, b.yield.updateLimit(sample, bandwidth)), minPacingRate)
}

// stopProbing returns to the estimate before the next sample.
func (b *bandwidthEstimate) stopProbing() { b.pacingRate = max(slices.Max(b.rates[:]), minPacingRate) }
