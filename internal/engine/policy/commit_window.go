package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// maxCommitQueueDelay is the queueing delay that a commitWindow allows between a leader and its followers.
	maxCommitQueueDelay = 400 * time.Millisecond
	// burstGain multiplies a commitWindow that has had no queue for commitQueueHistoryDuration.
	burstGain                  = 3
	commitQueueHistoryDuration = 10 * time.Second
	// lateFeedDivisor divides the allowed queue and the minimum size while commits queue and a holder's feed lags. The feeds
	// share the voters' uplinks, and a commit needs only the fastest of those. A late feed alone may be the holder's own fault.
	lateFeedDivisor = 4
)

// commitWindow bounds the writes that a leader has admitted and not committed. The rate alone does not: minRate is more
// than a slow link carries, and a queue of seconds forms before the holders have reported it.
type commitWindow struct {
	DeliveryWindow
	baseDelay, jitter time.Duration // Of a commit without a queue.
	queuedUntil       clock.Instant
	lastOutageAt      clock.Instant
	// isQueueRecurring is set if the recent queue formed while an earlier one, which had drained, was recent. One outage does not explain that.
	hasDrained, isQueueRecurring bool
	hasLateFeed                  bool
	// meanWriteSize converts bytes to a Cost, most of which is per write unless the writes are large.
	meanWriteSize float64
}

func (w *commitWindow) recordWriteSize(size int) {
	const sampleCount = 64
	if w.meanWriteSize == 0 {
		w.meanWriteSize = float64(size)
	}
	w.meanWriteSize += (float64(size) - w.meanWriteSize) / sampleCount
}

func (w *commitWindow) getMaxDelay() time.Duration {
	return w.baseDelay + w.jitter + maxCommitQueueDelay
}

// getQueueAge returns the age of the oldest uncommitted write, without the time before the end of an outage.
func (w *commitWindow) getQueueAge(now clock.Instant) time.Duration {
	return min(w.getOldestAge(now), now.Sub(w.lastOutageAt))
}

func (w *commitWindow) hasRecentQueue() bool { return w.updatedAt < w.queuedUntil }

// getAllowedSize omits the jitter while queues recur. Writes would otherwise fill that allowance, and each stall would add to their delay.
func (w *commitWindow) getAllowedSize() float64 {
	delay, queueDelay, minSize := w.baseDelay+w.jitter, maxCommitQueueDelay, float64(MinDeliveryWindow)
	if w.hasRecentQueue() && w.isQueueRecurring {
		delay, queueDelay = w.baseDelay, maxCommitQueueDelay/2
	}
	if w.hasRecentQueue() && w.hasLateFeed {
		queueDelay, minSize = maxCommitQueueDelay/lateFeedDivisor, minSize/lateFeedDivisor
	}
	return max(w.bytesPerSecond*(delay+queueDelay).Seconds(), minSize)
}

// hasCapacity reports whether the usage is below maxUsage, or below burstGain times that in a burst.
func (w *commitWindow) hasCapacity(now clock.Instant, maxUsage float64) bool {
	w.advanceTime(now)
	usage := float64(w.sentOffset-w.confirmedOffset) / w.getAllowedSize()
	if w.getQueueAge(now) <= w.getMaxDelay() {
		w.hasDrained = true
	} else if usage >= 1 {
		w.isQueueRecurring = w.hasRecentQueue() && (w.isQueueRecurring || w.hasDrained)
		w.queuedUntil, w.hasDrained = now.Add(commitQueueHistoryDuration), false
	}
	return usage < maxUsage || usage < burstGain*maxUsage && !w.hasRecentQueue()
}

func (a *Admission[Write]) listCommitWindows() [4]*commitWindow {
	return [...]*commitWindow{&a.commits[OrdinaryClass], &a.commits[BulkClass], &a.expansion[0].commits, &a.expansion[1].commits}
}

// RecordOutage notes that this leader could commit nothing until now. The delivery rate has decayed meanwhile, and says nothing
// about the capacity, so the writes that waited are no queue.
func (a *Admission[Write]) RecordOutage(now clock.Instant) {
	for _, window := range a.listCommitWindows() {
		window.queuedUntil, window.lastOutageAt = 0, now
	}
}

// SetLateFeed takes whether any holder reports that the network delays its feed.
func (a *Admission[Write]) SetLateFeed(hasLateFeed bool) {
	for class := range a.commits {
		a.commits[class].hasLateFeed = hasLateFeed
	}
}

// CommitOffsets has the last offsets that AdmitWrite and AdmitExpansion have given to some writes.
type CommitOffsets struct {
	requests  [ClassCount]DeliveryOffset
	expansion [2]DeliveryOffset
}

// AddRequest takes a result of AdmitWrite.
func (o *CommitOffsets) AddRequest(class Class, offset DeliveryOffset) {
	o.requests[class] = max(o.requests[class], offset)
}

// RecordCommit takes the offsets of committed writes.
func (a *Admission[Write]) RecordCommit(now clock.Instant, offsets CommitOffsets) {
	for class, offset := range offsets.requests {
		a.commits[class].ConfirmWrites(now, offset)
	}
	for class, offset := range offsets.expansion {
		a.expansion[class].commits.ConfirmWrites(now, offset)
	}
}

// DiscardWrites takes the offsets of writes whose commit this leader will not see.
func (a *Admission[Write]) DiscardWrites(offsets CommitOffsets) {
	for class, offset := range offsets.requests {
		a.commits[class].DiscardWrites(offset)
	}
	for class, offset := range offsets.expansion {
		a.expansion[class].commits.DiscardWrites(offset)
	}
}
