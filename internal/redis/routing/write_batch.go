package routing

import "time"

// Frequent writes to a node are collected for a small fraction of their latency, and sent with one system call and one
// CLIENT DEADLINE. A write that follows a pause is sent at once (journal/client-cost.md).
const (
	// The interval between the batches to a node is the latency of writes divided by latencyPerBatchInterval.
	latencyPerBatchInterval = 128
	// A wait below minBatchInterval costs more than it saves.
	minBatchInterval, maxBatchInterval = 100 * time.Microsecond, 2 * time.Millisecond
	// A node of release ef148fdb takes 64 writes in burstPeriod for a bulk load. So a link with maxBurstCount attempts in that
	// time is the last choice.
	maxBurstCount = 28
	burstPeriod   = 5 * time.Millisecond
)

func (l *writeLink) countAttempt(now instant) {
	if now-l.burstStartedAt > burstPeriod {
		l.burstStartedAt, l.burstCount = now, 0
	}
	l.burstCount++
}

func (l *writeLink) isAtBurstLimit(now instant) bool {
	return l.burstCount >= maxBurstCount && now-l.burstStartedAt <= burstPeriod
}

// selectSharedLink returns the link that collects a batch, or else the least busy one.
func selectSharedLink(links []*writeLink, now instant) (selected *writeLink, isCollectingBatch bool) {
	for _, l := range links {
		switch isAtLimit := l.isAtBurstLimit(now); {
		case !isAtLimit && len(l.queue) > 0 && l.batchDueAt != 0 && now < l.batchDueAt+maxBatchInterval: // A later one may be blocked.
			return l, true
		case selected == nil:
			selected = l
		case isAtLimit != selected.isAtBurstLimit(now):
			if !isAtLimit {
				selected = l
			}
		case l.getLoad() < selected.getLoad():
			selected = l
		}
	}
	return selected, false
}

// scheduleBatch follows the first attempt of the queue of l.
func (w *Writer) scheduleBatch(l *writeLink, now instant) {
	if l.batchDueAt = 0; l.purpose != ordinaryLink || l.identity.IsLowPriority || l.identity.IsHighPriority || l.replyLatency == 0 {
		return
	}
	lastDueAt, interval := instant(0), maxBatchInterval
	for _, other := range w.links[l.writeLinkKey] {
		if lastDueAt = max(lastDueAt, other.lastBatchDueAt); other.replyLatency > 0 {
			interval = min(interval, other.replyLatency/latencyPerBatchInterval)
		}
	}
	if l.batchDueAt = now; interval >= minBatchInterval {
		l.batchDueAt = min(max(now, lastDueAt+interval), now+interval)
	}
	l.lastBatchDueAt = l.batchDueAt
}
