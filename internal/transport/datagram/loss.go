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
