package datagram

import (
	"math"
	"time"
)

const (
	initialRoundTrip = 300 * time.Millisecond
	// minRoundTripLifetime is the time after which a longer route replaces the minimum round trip.
	minRoundTripLifetime = 10 * time.Second

	// Windows count segments. A stream that has been quiet may have restingWindow in flight.
	restingWindow = 256
	minWindow     = 16
	// maxBurst fits in a socket buffer of Linux's default size, 208 KiB.
	maxBurst = 64
	// congestiveLossRate separates congestion from the random loss of a long path.
	congestiveLossRate = 0.15
)

// congestionControl limits a stream to twice its measured bandwidth-delay product, as BBR does, and halves that
// after a round of heavy loss. A loss-based window would collapse at 1% loss and 300 ms.
type congestionControl struct {
	roundTrip, roundTripDeviation time.Duration
	minRoundTrip, minRoundTripAt  time.Duration // minRoundTrip is zero before the first sample.

	window, lossCeiling int

	roundStartAt                   time.Duration
	roundDelivered, roundLostCount int

	// pacedUntil is the time at which everything sent so far would have left at the pacing rate.
	pacedUntil time.Duration
}

func newCongestionControl(now time.Duration) congestionControl {
	return congestionControl{
		roundTrip: initialRoundTrip, roundTripDeviation: initialRoundTrip / 8,
		window: restingWindow, lossCeiling: maxSegmentSpan, roundStartAt: now,
	}
}

func (c *congestionControl) addRoundTripSample(now, sample time.Duration) {
	sample = max(sample, time.Millisecond)
	if c.minRoundTrip == 0 {
		c.roundTrip, c.roundTripDeviation = sample, sample/8
	}
	if c.minRoundTrip == 0 || sample <= c.minRoundTrip {
		c.minRoundTrip, c.minRoundTripAt = sample, now
	} else if now-c.minRoundTripAt > minRoundTripLifetime {
		// A gradual rise keeps a queue that this stream built from doubling its window.
		c.minRoundTrip, c.minRoundTripAt = min(sample, c.minRoundTrip*5/4), now
	}
	c.roundTripDeviation += ((sample - c.roundTrip).Abs() - c.roundTripDeviation) / 4
	c.roundTrip += (sample - c.roundTrip) / 8
}

// getLossDelay returns the time after which a segment that an acknowledgement omits counts as lost.
func (c *congestionControl) getLossDelay() time.Duration {
	return c.roundTrip + max(3*c.roundTripDeviation, c.roundTrip/16, 2*time.Millisecond)
}

func (c *congestionControl) recordDelivery(now time.Duration, deliveredCount, lostCount int) {
	c.roundDelivered += deliveredCount
	c.roundLostCount += lostCount
	elapsed := now - c.roundStartAt
	if elapsed < c.roundTrip+piggybackDelay {
		return
	}
	// Congestion lets some packets through. After an outage, a smaller window would only delay the backlog.
	isOutage := elapsed > 2*(c.roundTrip+maxAcknowledgementDelay)
	if !isOutage && c.roundLostCount >= minWindow && float64(c.roundLostCount) > congestiveLossRate*float64(c.roundDelivered+c.roundLostCount) {
		c.lossCeiling = max(c.window/2, minWindow)
	} else {
		c.lossCeiling = min(c.lossCeiling+c.lossCeiling/4, maxSegmentSpan)
	}
	bandwidthDelayProduct := int(time.Duration(c.roundDelivered) * (c.minRoundTrip + 2*piggybackDelay) / elapsed)
	c.window = min(max(2*bandwidthDelayProduct, c.window*7/8, restingWindow), c.lossCeiling)
	c.roundStartAt, c.roundDelivered, c.roundLostCount = now, 0, 0
}

// getPacingInterval spreads a window over a round trip.
func (c *congestionControl) getPacingInterval() time.Duration {
	return c.roundTrip / time.Duration(c.window)
}

// getSendTimes returns the earliest time at which a packet may leave, and the time at which a quarter of a burst may.
func (c *congestionControl) getSendTimes() (packetAt, batchAt time.Duration) {
	burstDuration := time.Duration(min(maxBurst, c.window/4)-1) * c.getPacingInterval()
	return c.pacedUntil - burstDuration, c.pacedUntil - burstDuration*3/4
}

// isCongested reports whether heavy loss limits the window. Parity would then add to the cause.
func (c *congestionControl) isCongested() bool {
	return c.window == c.lossCeiling && c.window < maxSegmentSpan
}

func (c *congestionControl) recordPacket(now time.Duration) {
	c.pacedUntil = max(c.pacedUntil, now) + c.getPacingInterval()
}

const (
	lossTimeConstant = 15 * time.Second
	// minLossCount keeps parity on for 18 s after a single loss.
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

// getRedundancy returns the parity packets for each segment of a busy stream, and after the last of a burst.
// Both are zero on a path without recent loss.
func (e *lossEstimate) getRedundancy() (ratio float64, tailCount int) {
	if e.lostCount < minLossCount {
		return 0, 0
	}
	lossRate := min(e.lostCount/e.totalCount, 0.1)
	return 1.0/16 + 4*lossRate, 1 + int(math.Sqrt(200*lossRate))
}
