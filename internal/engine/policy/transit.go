package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// Batching alone spreads the delay over 80 ms, so the recent and the usual delay are means of this many batches.
	recentBatchCount, usualBatchCount = 3, 16
	minBatchInterval                  = 5 * time.Millisecond
	// A proposal time that precedes the last one by more than maxReordering follows a step of the leader's clock.
	maxReordering = 10 * time.Second
	// transitLifetime is how long a delay counts after the path's last entry.
	transitLifetime = 200 * time.Millisecond
)

// Transit measures the standing queue on the path of entries from one leader, through one feed source, to a holder.
type Transit struct {
	recentDelay, usualDelay time.Duration
	baseDelay               RoundTrip // The lowest usualDelay of the last seconds.
	batchCount              int
	// previousRecentDelay and previousUsualDelay are from before the last batch.
	previousRecentDelay, previousUsualDelay time.Duration
	lastArrivedAt                           int64
	lastProposedAt                          int64
	lastSampleAt                            clock.Instant
}

// AddSample records the proposal and the arrival of an entry, in Unix nanoseconds. A constant clock offset cancels out.
func (t *Transit) AddSample(now clock.Instant, proposedAt, arrivedAt int64) {
	// Only the first entry of a batch counts. Those of other ranges may have waited for a commit, which is no queue.
	t.lastSampleAt = now
	interval := time.Duration(proposedAt - t.lastProposedAt)
	if interval < minBatchInterval && interval > -maxReordering {
		return
	}
	// Batches that arrive much faster than they were proposed have waited for a pause of a node, and fewer writes would not shorten
	// that. Each replaces its predecessor, so only the delay that remains at the end of such a burst counts.
	if t.batchCount > 0 && time.Duration(arrivedAt-t.lastArrivedAt) < interval/2 {
		t.recentDelay, t.usualDelay = t.previousRecentDelay, t.previousUsualDelay
	} else {
		t.batchCount, t.previousRecentDelay, t.previousUsualDelay = t.batchCount+1, t.recentDelay, t.usualDelay
	}
	t.lastProposedAt, t.lastArrivedAt = proposedAt, arrivedAt
	delay := time.Duration(arrivedAt - proposedAt)
	t.recentDelay += (delay - t.recentDelay) / time.Duration(min(t.batchCount, recentBatchCount))
	t.usualDelay += (delay - t.usualDelay) / time.Duration(min(t.batchCount, usualBatchCount))
	if t.batchCount >= usualBatchCount/2 {
		t.baseDelay.AddSample(now, t.usualDelay)
	}
}

// GetQueueDelay returns by how much the last entries were slower than usual, or zero if that is unknown.
func (t *Transit) GetQueueDelay(now clock.Instant) time.Duration {
	if t.baseDelay.GetEstimate() == 0 || now.Sub(t.lastSampleAt) > transitLifetime {
		return 0
	}
	return max(t.recentDelay-t.baseDelay.GetEstimate(), 0)
}
