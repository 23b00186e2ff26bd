package datagram

import (
	"cmp"
	"math"
	"time"
)

const (
	initialRoundTrip = 300 * time.Millisecond
	// minRoundTripLifetime is the time after which a longer route replaces the minimum round trip.
	minRoundTripLifetime = 10 * time.Second

	// Windows are sums of getCost. A stream that has been quiet may send restingBurst, which holds the largest value,
	// and restingRate bytes a second, at a pacing rate of burstRate bytes a second.
	restingBurst = 1152 << 10
	restingRate  = 4 << 20
	burstRate    = 64 << 20
	// For bottleneckLifetime after a sign of congestion, it may have only bottleneckWindow in flight.
	bottleneckLifetime = 30 * time.Second
	bottleneckWindow   = 256 * baseSegmentSize
	// unusedWindowLifetime is the time constant of the decay of a window that a stream does not fill.
	unusedWindowLifetime = 20 * time.Second
	// maxRouteChangeCount allows one sudden rise of the delay in each direction.
	maxRouteChangeCount = 2
	// drainWindow is the least to which queueing delay reduces a window.
	drainWindow = 48 * baseSegmentSize
	minWindow   = 16 * baseSegmentSize
	// MaxWindow bounds the bytes that a stream has in flight.
	MaxWindow = 64 << 20
	// A burst has up to baseBurst bytes, or those of burstDuration at the pacing rate, which covers a late timer.
	baseBurst     = 64 * baseSegmentSize
	burstDuration = 4 * time.Millisecond
	// minCongestiveLossCount is the number of losses in a round below which their rate is not significant.
	minCongestiveLossCount = 16
	// congestiveLossRate separates congestion from the random loss of a long path.
	congestiveLossRate = 0.15
)

// getCost returns the bytes that a segment counts for. The minimum bounds the rate of small packets too.
func getCost(data []byte) int { return max(len(data), baseSegmentSize) }

// congestionControl limits a stream to twice its measured bandwidth-delay product, as BBR does, and halves that
// after a round of heavy loss. A loss-based window would collapse at 1% loss and 300 ms.
//
// A stream without a backlog takes a long round trip for a longer route. If the delay keeps growing, or there is a
// backlog, it drains its share of the queue. A delay that outlasts the drain becomes the new minimum.
type congestionControl struct {
	roundTrip, roundTripDeviation time.Duration
	minRoundTrip, minRoundTripAt  time.Duration // minRoundTrip is zero before the first sample.

	// delayedSince is the time of the first of the consecutive long round trips, and drainStartAt that of the reaction.
	// Both are Never if the last round trip was normal.
	delayedSince, drainStartAt time.Duration

	routeChangeCount int // Since minRoundTrip last fell or aged.

	// Segments sent before sampleFrom have waited for an interruption. sampledAt is the time of lastSample.
	sampleFrom, sampledAt, lastSample time.Duration

	window, ceiling int
	bottleneckUntil time.Duration
	hasBottleneck   bool // The last round ended before bottleneckUntil.
	// isCongested means that heavy loss limits the window. Parity would then add to the cause.
	isCongested bool

	roundStartAt                   time.Duration
	roundDelivered, roundLostCount int
	roundCost                      int

	// pacedUntil is the time at which everything sent so far would have left at the pacing rate.
	pacedUntil  time.Duration
	backlogCost int // Sent since the stream last had nothing to send.
}

func newCongestionControl(now time.Duration) congestionControl {
	return congestionControl{
		roundTrip: initialRoundTrip, roundTripDeviation: initialRoundTrip / 8,
		window: getRestingWindow(initialRoundTrip), ceiling: MaxWindow, roundStartAt: now, delayedSince: Never, drainStartAt: Never,
	}
}

// recordInterruption excludes the delays and losses of an outage or a pause, which say nothing about the path's
// capacity. A longer route looks the same at first, so one sample must separate two exclusions.
func (c *congestionControl) recordInterruption(now time.Duration) {
	if c.sampledAt >= c.sampleFrom {
		c.sampleFrom = now
		c.startRound(now + c.getAcknowledgementTimeout())
	}
}

// isResuming reports whether acknowledgements still describe an interruption.
func (c *congestionControl) isResuming(now time.Duration) bool { return now < c.roundStartAt }

func (c *congestionControl) startRound(startAt time.Duration) {
	c.roundStartAt, c.roundCost, c.roundDelivered, c.roundLostCount = startAt, 0, 0, 0
}

func (c *congestionControl) addRoundTripSample(now, sample time.Duration, hadBacklog bool) {
	if now-sample < c.sampleFrom {
		return
	}
	c.sampledAt, c.lastSample = now, sample
	sample = max(sample, time.Millisecond)
	if c.minRoundTrip == 0 {
		c.roundTrip, c.roundTripDeviation, c.window = sample, sample/8, getRestingWindow(sample)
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
		c.window = min(max(c.window, getRestingWindow(sample)), c.ceiling)
	case now-2*sample > c.drainStartAt: // The segment was sent a round trip after the drain began.
		c.minRoundTrip, c.minRoundTripAt, c.delayedSince, c.drainStartAt = sample, now, Never, Never
		if !c.isCongested {
			c.ceiling = MaxWindow
		}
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

func (c *congestionControl) recordDelivery(now time.Duration, deliveredCost, deliveredCount, lostCount int, isWindowLimited bool) {
	c.roundCost += deliveredCost
	c.roundDelivered += deliveredCount
	c.roundLostCount += lostCount
	hasHeavyLoss := c.roundLostCount >= minCongestiveLossCount &&
		float64(c.roundLostCount) > congestiveLossRate*float64(c.roundDelivered+c.roundLostCount)
	isUnconstrained := now >= c.bottleneckUntil && c.lastSample < c.minRoundTrip*9/8+piggybackDelay && !hasHeavyLoss
	if isUnconstrained && isWindowLimited { // Slow start.
		c.window = min(c.window+deliveredCost, c.ceiling)
	}
	elapsed := now - c.roundStartAt
	if elapsed < c.roundTrip+piggybackDelay {
		return
	}
	// Congestion lets some packets through. After an outage, a smaller window would only delay the backlog.
	isOutage := elapsed > 2*(c.roundTrip+maxAcknowledgementDelay)
	bandwidthDelayProduct := int(time.Duration(c.roundCost) * (c.minRoundTrip + 2*piggybackDelay) / elapsed)
	switch {
	case !isOutage && hasHeavyLoss:
		c.ceiling, c.isCongested = max(min(c.window/2, 2*bandwidthDelayProduct), minWindow), true
		c.bottleneckUntil = now + bottleneckLifetime
	case now-4*c.roundTrip > c.drainStartAt: // Retransmissions, which give no samples, have filled the window.
		c.delayedSince, c.drainStartAt = Never, Never
	case c.drainStartAt != Never:
	case !isOutage && c.delayedSince <= c.roundStartAt:
		c.ceiling, c.drainStartAt = min(c.ceiling, max(bandwidthDelayProduct, drainWindow)), now
		c.bottleneckUntil = now + bottleneckLifetime
	default:
		c.ceiling = min(c.ceiling+c.ceiling/4, MaxWindow)
	}
	floor := bottleneckWindow
	if now >= c.bottleneckUntil {
		floor = max(getRestingWindow(c.minRoundTrip), bandwidthDelayProduct+restingBurst)
	}
	decay := 1.0 / 8
	if isUnconstrained {
		decay = min(decay, float64(elapsed)/float64(unusedWindowLifetime))
	}
	c.window = min(max(2*bandwidthDelayProduct, int(float64(c.window)*(1-decay)), floor), c.ceiling)
	c.isCongested = c.isCongested && c.window == c.ceiling && c.ceiling < MaxWindow
	c.hasBottleneck = now < c.bottleneckUntil
	c.startRound(now)
}

// getPacingInterval spreads a window over a round trip. The limit applies when a queue has inflated the estimate.
func (c *congestionControl) getPacingInterval(cost int) time.Duration {
	interval := min(c.roundTrip, c.getRoundTripLimit()) * time.Duration(cost) / time.Duration(c.window)
	if c.hasBottleneck || c.backlogCost > restingBurst {
		return interval
	}
	return min(interval, time.Second*time.Duration(cost)/burstRate)
}

// getSendTimes returns the earliest time at which a packet may leave, and the time at which a quarter of a burst may.
func (c *congestionControl) getSendTimes() (packetAt, batchAt time.Duration) {
	lead := max(c.getPacingInterval(min(baseBurst, c.window/4)-baseSegmentSize), burstDuration)
	return c.pacedUntil - lead, c.pacedUntil - lead*3/4
}

func getRestingWindow(roundTrip time.Duration) int {
	return max(restingBurst, int(restingRate*roundTrip.Seconds()))
}

func (c *congestionControl) recordPacket(now time.Duration, cost int) {
	c.backlogCost += cost
	c.pacedUntil = max(c.pacedUntil, now) + c.getPacingInterval(cost)
}

const (
	// baseParityRatio applies to every path, because the first loss would otherwise cost a round trip.
	baseParityRatio  = 1.0 / 20
	lossTimeConstant = 15 * time.Second
	// minLossCount keeps the added parity on for 18 s after a single loss.
	minLossCount = 0.3
	// maxLossesPerSample keeps the end of an outage from counting as a lossy path for minutes.
	maxLossesPerSample = 8
)

// lossEstimate holds exponentially decaying packet counts for all streams to a peer.
type lossEstimate struct {
	lostCount, totalCount float64
	updatedAt             time.Duration
}

func (e *lossEstimate) addSample(now time.Duration, deliveredCount, lostCount int) {
	decay := math.Exp(float64(e.updatedAt-now) / float64(lossTimeConstant))
	lostCount = min(lostCount, maxLossesPerSample)
	e.lostCount = e.lostCount*decay + float64(lostCount)
	e.totalCount = e.totalCount*decay + float64(deliveredCount+lostCount)
	e.updatedAt = now
}

// getRedundancy returns the parity bytes for each byte of a stream, and the parity packets after the last segment of
// a burst. The latter are zero on a path without recent loss.
func (e *lossEstimate) getRedundancy() (ratio float64, tailCount int) {
	if e.lostCount < minLossCount {
		return baseParityRatio, 0
	}
	lossRate := min(e.lostCount/e.totalCount, 0.1)
	return baseParityRatio + 4*lossRate, 1 + int(math.Sqrt(200*lossRate))
}
