package datagram

import (
	"cmp"
	"time"
)

const (
	initialRoundTrip = 300 * time.Millisecond
	// minRoundTripLifetime is the time after which a longer route replaces the minimum round trip.
	minRoundTripLifetime = 10 * time.Second

	// Windows are sums of getCost. A stream that has been quiet may send initialBurst, which holds the largest value,
	// and initialRate bytes a second, at a pacing rate of burstRate bytes a second.
	initialBurst = 1152 << 10
	initialRate  = 4 << 20
	burstRate    = 64 << 20
	// For bottleneckLifetime after a sign of congestion and the backlog that follows, it may have only bottleneckWindow in flight.
	bottleneckLifetime = 5 * time.Second
	bottleneckWindow   = 256 * baseSegmentSize
	// unusedWindowLifetime is the time constant of the decay of a window that a stream does not fill.
	unusedWindowLifetime = 20 * time.Second
	// maxRouteChangeCount allows one sudden rise of the delay in each direction.
	maxRouteChangeCount = 2
	// drainWindow is the least to which queueing delay reduces a window.
	drainWindow = 48 * baseSegmentSize
	// MaxWindow bounds the bytes that a stream has in flight.
	MaxWindow = 64 << 20
	// A burst has up to baseBurst bytes, or those of burstDuration at the pacing rate, which covers a late timer.
	baseBurst               = 64 * baseSegmentSize
	bottleneckBurst         = 4 * baseSegmentSize // A full queue would drop most of a larger one.
	burstDuration           = 4 * time.Millisecond
	minSignificantLossCount = 16
	// congestiveLossRate exceeds the random loss of a long path.
	congestiveLossRate = 0.25
	// minRoundDuration limits the error that the jitter of acknowledgements causes in a delivery rate.
	minRoundDuration = 100 * time.Millisecond
	// A backlog makes up for maxTimerLateness. Lost time would lower the delivery rate, and so the next pacing rate.
	maxTimerLateness = 25 * time.Millisecond
	// minQueueDelay is the least rise of the round trip that indicates a queue.
	minQueueDelay = 10 * time.Millisecond
)

// getCost returns the bytes that a segment counts for. The minimum bounds the rate of small packets too.
func getCost(data []byte) int { return max(len(data), baseSegmentSize) }

// packetCounts counts the packets of a period.
type packetCounts struct{ deliveredCount, lostCount int }

func (p *packetCounts) addCounts(other packetCounts) {
	p.deliveredCount += other.deliveredCount
	p.lostCount += other.lostCount
}

// getLossRate returns zero if the losses are too few to be significant.
func (p *packetCounts) getLossRate() float64 {
	if p.lostCount < minSignificantLossCount {
		return 0
	}
	return float64(p.lostCount) / float64(p.deliveredCount+p.lostCount)
}

// congestionControl limits a stream to twice its measured bandwidth-delay product. Once it has met a bottleneck, it
// paces the stream at the measured bandwidth, as BBR does. A loss-based window would collapse at 1% loss and 300 ms.
//
// A stream without a backlog takes a long round trip for a longer route. If the delay keeps growing, or there is a
// backlog, it drains its share of the queue. A delay that outlasts the drain becomes the new minimum.
type congestionControl struct {
	streamRate *StreamRate

	roundTrip, roundTripDeviation time.Duration
	minRoundTrip, minRoundTripAt  time.Duration // minRoundTrip is zero before the first sample.

	// delayedSince is the time of the first of the consecutive long round trips, and drainStartAt that of the reaction.
	// Both are Never if the last round trip was normal.
	delayedSince, drainStartAt time.Duration

	routeChangeCount int // Since minRoundTrip last fell or aged.

	// Segments sent before sampleFrom have waited for an interruption. sampledAt is the time of lastSample.
	sampleFrom, sampledAt, lastSample time.Duration

	window, ceiling, ceilingBeforeDrain int
	bottleneckUntil                     time.Duration
	hasBottleneck                       bool // The last round ended before bottleneckUntil.
	bandwidth                           bandwidthEstimate

	roundStartAt time.Duration
	round        packetCounts
	roundCost    int

	// pacedUntil is the time at which everything sent so far would have left at the pacing rate.
	pacedUntil time.Duration
	// backlogCost has been sent since backlogSince, when the stream last had nothing to send.
	backlogCost  int
	backlogSince time.Duration
}

func newCongestionControl(now time.Duration, streamRate *StreamRate) congestionControl {
	return congestionControl{
		roundTrip: initialRoundTrip, roundTripDeviation: initialRoundTrip / 8,
		window: getInitialWindow(initialRoundTrip), ceiling: MaxWindow, roundStartAt: now, delayedSince: Never, drainStartAt: Never,
		streamRate: streamRate,
	}
}

// recordInterruption excludes the delays and losses of an outage or a pause, which say nothing about the path's
// capacity. A longer route looks the same at first, so one sample must separate two exclusions.
func (c *congestionControl) recordInterruption(now time.Duration) {
	if c.sampledAt >= c.sampleFrom {
		c.sampleFrom = now
		c.bandwidth.stopProbing()
		c.startRound(now + c.getAcknowledgementTimeout())
	}
}

// isResuming reports whether acknowledgements still describe an interruption.
func (c *congestionControl) isResuming(now time.Duration) bool { return now < c.roundStartAt }

func (c *congestionControl) startRound(startAt time.Duration) {
	c.roundStartAt, c.round, c.roundCost = startAt, packetCounts{}, 0
}

func (c *congestionControl) addRoundTripSample(now, sample time.Duration, hadBacklog bool) {
	if now-sample < c.sampleFrom {
		return
	}
	c.sampledAt, c.lastSample = now, sample
	sample = max(sample, time.Millisecond)
	if c.minRoundTrip == 0 {
		c.roundTrip, c.roundTripDeviation, c.window = sample, sample/8, getInitialWindow(sample)
	}
	if sample < c.minRoundTrip*3/4 || now-c.minRoundTripAt > minRoundTripLifetime {
		c.routeChangeCount = 0
	}
	if c.minRoundTrip == 0 || sample <= c.minRoundTrip {
		c.minRoundTrip, c.minRoundTripAt = sample, now
	} else if now-c.minRoundTripAt > minRoundTripLifetime {
		// A gradual rise keeps a queue that this stream built from doubling its window.
		c.minRoundTrip, c.minRoundTripAt = min(sample, c.minRoundTrip*5/4), now
	}
	switch {
	case sample <= c.getRoundTripLimit():
		c.delayedSince, c.drainStartAt = Never, Never
	case !hadBacklog && c.routeChangeCount < maxRouteChangeCount && now >= c.bottleneckUntil:
		c.routeChangeCount++
		c.minRoundTrip, c.minRoundTripAt, c.delayedSince = sample, now, Never
		c.window = min(max(c.window, getInitialWindow(sample)), c.ceiling)
	case now-2*sample > c.drainStartAt: // The segment was sent a round trip after the drain began.
		c.minRoundTrip, c.minRoundTripAt, c.delayedSince, c.drainStartAt = sample, now, Never, Never
		c.ceiling = max(c.ceiling, c.ceilingBeforeDrain)
	default:
		c.delayedSince = min(c.delayedSince, now)
	}
	c.roundTripDeviation += ((sample - c.roundTrip).Abs() - c.roundTripDeviation) / 4
	c.roundTrip += (sample - c.roundTrip) / 8
}

// getRoundTripLimit returns the longest round trip that is no sign of a queue.
func (c *congestionControl) getRoundTripLimit() time.Duration {
	return cmp.Or(c.minRoundTrip, initialRoundTrip)*3/2 + 100*time.Millisecond
}

// getLossDelay returns the time after which a segment that an acknowledgement omits counts as lost.
func (c *congestionControl) getLossDelay() time.Duration {
	return c.roundTrip + max(3*c.roundTripDeviation, c.roundTrip/16, 2*time.Millisecond)
}

// getAcknowledgementTimeout returns the time within which a segment is normally acknowledged.
func (c *congestionControl) getAcknowledgementTimeout() time.Duration {
	return c.getLossDelay() + maxAcknowledgementDelay
}

func (c *congestionControl) recordDelivery(now time.Duration, deliveredCost int, counts packetCounts, isWindowLimited bool) {
	c.roundCost += deliveredCost
	c.round.addCounts(counts)
	if counts.lostCount >= minBurstLossCount && c.lastSample-c.minRoundTrip >= minQueueDelay {
		c.bandwidth.stopProbing()
	}
	isUnconstrained := now >= c.bottleneckUntil && c.lastSample < c.minRoundTrip*9/8+piggybackDelay && c.round.getLossRate() <= congestiveLossRate/2
	if isUnconstrained && isWindowLimited { // Slow start.
		c.window = min(c.window+deliveredCost, c.ceiling)
	}
	if now-c.roundStartAt >= max(c.roundTrip+piggybackDelay, minRoundDuration) {
		c.updateBandwidth(now)
		c.updateCeiling(now)
		c.finishRound(now, isUnconstrained)
	}
}

// getNeededWindow returns the window that sustains the delivery rate of the current round at roundTrip.
func (c *congestionControl) getNeededWindow(now, roundTrip time.Duration) int {
	return int(time.Duration(c.roundCost) * (roundTrip + 2*piggybackDelay) / (now - c.roundStartAt))
}

func (c *congestionControl) updateCeiling(now time.Duration) {
	// Congestion lets some packets through. After an outage, a smaller window would only delay the backlog.
	isOutage := now-c.roundStartAt > 2*(c.roundTrip+maxAcknowledgementDelay)
	switch {
	case now-4*c.roundTrip > c.drainStartAt: // Retransmissions, which give no samples, have filled the window.
		c.delayedSince, c.drainStartAt = Never, Never
	case c.drainStartAt != Never:
	case !isOutage && c.delayedSince <= c.roundStartAt:
		c.ceilingBeforeDrain = c.ceiling
		c.ceiling, c.drainStartAt = min(c.ceiling, max(c.getNeededWindow(now, c.minRoundTrip), drainWindow)), now
		c.bottleneckUntil = now + bottleneckLifetime
	default:
		c.ceiling = min(c.ceiling+c.ceiling/4, MaxWindow)
	}
}

func (c *congestionControl) updateBandwidth(now time.Duration) {
	sample := roundSample{duration: now - c.roundStartAt, lossRate: c.round.getLossRate(), hasBacklog: c.hasLastingBacklog(now)}
	sample.rawLossRate = float64(c.round.lostCount) / float64(max(c.round.deliveredCount+c.round.lostCount, 1))
	sample.isOverloaded = sample.hasBacklog && now-c.backlogSince > overloadAge
	sample.backlogRate = float64(c.backlogCost) / max(now-c.backlogSince, minRoundDuration).Seconds()
	sample.rate = float64(c.roundCost) / sample.duration.Seconds()
	if queueDelay := c.lastSample - c.minRoundTrip; queueDelay >= minQueueDelay {
		sample.queueDelay = queueDelay
	}
	if sample.hasCongestiveLoss() {
		c.bottleneckUntil = now + bottleneckLifetime
	}
	c.bandwidth.addSample(sample, c.hasBottleneck)
}

// hasLastingBacklog reports whether the stream has had bytes to send for a whole round.
func (c *congestionControl) hasLastingBacklog(now time.Duration) bool {
	return c.backlogCost > 0 && now-c.backlogSince >= max(c.roundTrip, minRoundDuration)
}

func (c *congestionControl) finishRound(now time.Duration, isUnconstrained bool) {
	elapsed, bandwidthDelayProduct := now-c.roundStartAt, c.getNeededWindow(now, c.minRoundTrip)
	if now < c.bottleneckUntil && c.hasLastingBacklog(now) {
		c.bottleneckUntil = now + bottleneckLifetime
	}
	if !c.hasLastingBacklog(now) {
		c.streamRate.addSample(now, float64(c.roundCost)/elapsed.Seconds())
	}
	floor := bottleneckWindow
	if now >= c.bottleneckUntil {
		floor = max(getInitialWindow(c.minRoundTrip), bandwidthDelayProduct+initialBurst)
	}
	decay := 1.0 / 8
	if isUnconstrained {
		decay = min(decay, float64(elapsed)/float64(unusedWindowLifetime))
	}
	c.window = min(max(2*bandwidthDelayProduct, int(float64(c.window)*(1-decay)), floor), c.ceiling)
	c.hasBottleneck = now < c.bottleneckUntil
	c.startRound(now)
}

// getPacingInterval spreads a window over a round trip, unless the bandwidth of a bottleneck is known.
func (c *congestionControl) getPacingInterval(cost int) time.Duration {
	if c.hasBottleneck {
		return time.Duration(float64(cost) / c.bandwidth.pacingRate * float64(time.Second))
	}
	interval := min(c.roundTrip, c.getRoundTripLimit()) * time.Duration(cost) / time.Duration(c.window)
	if c.backlogCost > initialBurst {
		return interval
	}
	return min(interval, time.Second*time.Duration(cost)/burstRate)
}

// getSendTimes returns the earliest time at which a packet may leave, and the time at which a quarter of a burst may.
func (c *congestionControl) getSendTimes() (packetAt, batchAt time.Duration) {
	burstCost := baseBurst
	if c.hasBottleneck {
		burstCost = bottleneckBurst
	}
	lead := max(c.getPacingInterval(burstCost-baseSegmentSize), burstDuration)
	return c.pacedUntil - lead, c.pacedUntil - lead*3/4
}

func getInitialWindow(roundTrip time.Duration) int {
	return max(initialBurst, int(initialRate*roundTrip.Seconds()))
}

func (c *congestionControl) recordPacket(now time.Duration, cost int) {
	if c.backlogCost == 0 {
		c.backlogSince, c.pacedUntil = now, max(c.pacedUntil, now)
		if now >= c.bottleneckUntil { // Twice the rate lets the stream catch up too.
			c.window = min(max(c.window, int(2*c.streamRate.getRate(now)*(c.roundTrip+piggybackDelay).Seconds())), c.ceiling)
		}
	}
	c.backlogCost += cost
	c.pacedUntil = max(c.pacedUntil, now-maxTimerLateness) + c.getPacingInterval(cost)
}
