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
	maxLossesPerSample      = 8
	baseRoundTripLifetime   = time.Minute
	recentRoundTripInterval = 500 * time.Millisecond
)

// lossEstimate holds exponentially decaying packet counts for all streams to a peer.
type lossEstimate struct {
	lostCount, totalCount float64
	updatedAt, burstUntil time.Duration
	isCongestive          bool // The last loss came with a queue.
	// baseRoundTrip is the lowest in baseRoundTripLifetime. A quiet stream's own minimum takes a queue for a longer route.
	baseRoundTrip, baseRoundTripAt time.Duration
	// recentRoundTrips are the lowest samples since intervalStartAt, and of the interval before.
	recentRoundTrips [2]time.Duration
	intervalStartAt  time.Duration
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

// classifyLoss takes the lowest recent round trip for a queue. Jitter raises that too, but by less than twice the deviation.
func (e *lossEstimate) classifyLoss(now time.Duration, lostCount int, stream *congestionControl) {
	if sample := stream.lastSample; stream.sampledAt == now && sample > 0 {
		if e.baseRoundTrip == 0 || sample <= e.baseRoundTrip || now-e.baseRoundTripAt > baseRoundTripLifetime {
			e.baseRoundTrip, e.baseRoundTripAt = sample, now
		}
		if e.recentRoundTrips[0] == 0 || now-e.intervalStartAt >= recentRoundTripInterval {
			e.recentRoundTrips, e.intervalStartAt = [2]time.Duration{sample, e.recentRoundTrips[0]}, now
		}
		e.recentRoundTrips[0] = min(e.recentRoundTrips[0], sample)
	}
	if lostCount > 0 {
		queueDelay := min(e.recentRoundTrips[0], e.recentRoundTrips[1]) - e.baseRoundTrip
		e.isCongestive = queueDelay >= minQueueDelay+min(2*stream.roundTripDeviation, 2*minQueueDelay)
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
