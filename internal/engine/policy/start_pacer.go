package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// These are sizes of a batch of a StartPacer.
	minStartCount, initialStartCount = 2, 512
	// maxBatchCount batches cover all ranges, even if the delay has another cause.
	maxBatchCount = 64
)

// StartPacer lets a congested node start its recovery rounds and elections in batches, each after the previous one has
// passed the queues of the other voters. Answers and votes count only for a candidacy. If the queues are longer, every
// round and election is repeated, and the repetitions keep them so.
type StartPacer struct {
	maxCount, startCount int
	batchStartedAt       clock.Instant
}

// AdmitStart reports whether the current batch takes another start, and counts it if so.
func (p *StartPacer) AdmitStart(now clock.Instant, timing Timing) bool {
	if p.maxCount == 0 {
		p.maxCount = initialStartCount
	}
	if p.startCount == 0 {
		p.batchStartedAt = now
	} else if p.startCount >= p.maxCount || now.Sub(p.batchStartedAt) > timing.GetMaxRoundTrip() {
		return false
	}
	p.startCount++
	return true
}

// FinishBatch takes the queueing delay of a message that followed the batch, and scales the next batch to half of a candidacy.
func (p *StartPacer) FinishBatch(queueDelay time.Duration, rangeCount int, timing Timing) {
	factor := min(float64(timing.GetMaxCandidacy()/2)/float64(max(queueDelay, 1)), 2)
	if count := int(factor*float64(p.startCount) + 0.5); factor < 1 || count > p.maxCount {
		p.maxCount = max(count, minStartCount, rangeCount/maxBatchCount)
	}
	p.startCount = 0
}
