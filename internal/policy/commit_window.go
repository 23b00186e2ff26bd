package policy

import (
	"time"

	"leasekv/internal/clock"
)

const (
	// maxCommitQueueDelay is the queueing delay that a commitWindow allows between a leader and its followers.
	maxCommitQueueDelay = 400 * time.Millisecond
	// burstGain multiplies a commitWindow that has had no queue for commitQueueMemory.
	burstGain         = 3
	commitQueueMemory = 10 * time.Second
)

// commitWindow bounds the writes that a leader has admitted and not committed. The rate alone does not: minRate is more
// than a slow link carries, and a queue of seconds forms before the holders have reported it.
type commitWindow struct {
	DeliveryWindow
	baseDelay   time.Duration // Of a commit without a queue.
	queuedUntil clock.Instant
}

func (w *commitWindow) getMaxDelay() time.Duration { return w.baseDelay + maxCommitQueueDelay }

func (w *commitWindow) hasRecentQueue() bool { return w.updatedAt < w.queuedUntil }

func (w *commitWindow) hasRoom(now clock.Instant) bool {
	usage := w.GetUsage(now, w.getMaxDelay())
	if usage >= 1 && w.getOldestAge(now) > w.getMaxDelay() {
		w.queuedUntil = now.Add(commitQueueMemory)
	}
	return usage < 1 || usage < burstGain && !w.hasRecentQueue()
}

// RecordCommit takes the offset of a committed write's Ticket.
func (a *Admission[Write]) RecordCommit(now clock.Instant, offset DeliveryOffset) {
	a.commits.ConfirmWrites(now, offset)
}

// DiscardWrites takes the offset of a write whose commit this leader will not see.
func (a *Admission[Write]) DiscardWrites(offset DeliveryOffset) { a.commits.DiscardWrites(offset) }
