package datagram

import (
	"math"
	"time"
)

const (
	// baseParityRatio applies to every path, because the first loss would otherwise cost a round trip.
	baseParityRatio  = 1.0 / 20
	lossTimeConstant = 15 * time.Second
	// minLossCount keeps the added parity on for 18 s after a single loss.
	minLossCount = 0.3
	// minBurstLossCount losses in one acknowledgement indicate an overflowing queue.
	minBurstLossCount = 4
	// maxLossesPerSample keeps the end of an outage from counting as a lossy path for minutes.
	maxLossesPerSample    = 8
	baseRoundTripLifetime = time.Minute
)

// lossEstimate holds exponentially decaying packet counts for all streams to a peer.
type lossEstimate struct {
	lostCount, totalCount float64
	updatedAt, burstUntil time.Duration
	isCongestive          bool // The last loss came with a queue.
	// baseRoundTrip is the lowest in baseRoundTripLifetime. A quiet stream's own minimum takes a queue for a longer route.
	baseRoundTrip, baseRoundTripAt time.Duration
}

// addSample counts the losses at a bottleneck as one, which protects quiet streams and adds little to busy ones.
func (e *lossEstimate) addSample(now time.Duration, deliveredCount, lostCount int, hasBottleneck bool) {
	if hasBottleneck {
		lostCount = min(lostCount, 1)
	}
	decay := math.Exp(float64(e.updatedAt-now) / float64(lossTimeConstant))
	lostCount = min(lostCount, maxLossesPerSample)
	e.lostCount = e.lostCount*decay + float64(lostCount)
	e.totalCount = e.totalCount*decay + float64(deliveredCount+lostCount)
	e.updatedAt = now
}

// classifyLoss uses the mean round trip, because jitter delays single packets too.
func (e *lossEstimate) classifyLoss(now time.Duration, lostCount int, stream *congestionControl) {
	if stream.minRoundTrip == 0 {
		return
	}
	if e.baseRoundTrip == 0 || stream.minRoundTrip <= e.baseRoundTrip || now-e.baseRoundTripAt > baseRoundTripLifetime {
		e.baseRoundTrip, e.baseRoundTripAt = stream.minRoundTrip, now
	}
	if lostCount > 0 {
		e.isCongestive = stream.roundTrip-e.baseRoundTrip >= minQueueDelay
	}
}

// getRedundancy returns the parity bytes for each byte of a stream, and the parity packets after the last segment of
// a burst. The latter are zero on a path without recent loss.
func (e *lossEstimate) getRedundancy(isMaximal bool) (ratio float64, tailCount int) {
	lossRate := 0.1
	if !isMaximal {
		if e.lostCount < minLossCount {
			return baseParityRatio, 0
		}
		lossRate = min(e.lostCount/e.totalCount, lossRate)
	}
	return baseParityRatio + 4*lossRate, 1 + int(math.Sqrt(200*lossRate))
}
