package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// Rule R10: a write whose origin was the previous leader has reached a leader at its start. For any other origin that is
// unknown, and a refusal would fail a request at a node that no fault has touched.

const (
	// maxFailoverDelay is the longest delay of such a write that a leader accounts for. It exceeds a client's timeout.
	maxFailoverDelay = 2 * clientTimeout
	// minPauseDuration is the time between two ticks above which the process has paused.
	minPauseDuration = 200 * time.Millisecond
	// pauseInputDelay is the time after a pause within which the node reads the input that has arrived during it.
	pauseInputDelay = 200 * time.Millisecond
)

// failoverExpiry is what a leader needs to refuse the writes of its predecessor.
type failoverExpiry struct {
	predecessor *peer // Nil if it is unknown.
	// expiredDeadlines has the latest deadline of each key that a command found expired within maxFailoverDelay of the
	// election. The record that replaces an expired one does not have it.
	expiredDeadlines map[rangelog.KeyHash]int64
}

func (v *voter) hasReachedPredecessor(p *proposal) bool {
	l, replacedAt := v.leader, v.leader.electedAt
	if v.isTransferredTerm() {
		replacedAt = v.incomingTransfer.requestedAt // The predecessor stops leading before the election ends.
	}
	return l.predecessor != nil && l.predecessor.id == p.OriginNode && p.startedAt < replacedAt
}

func (v *voter) recordExpiries(keys [][]byte, records []storage.Record, evaluatedAt clock.Interval) {
	l := v.leader
	if v.replica.engine.clock.now.Sub(l.electedAt) > maxFailoverDelay {
		l.expiredDeadlines = nil
		return
	}
	for index, record := range records {
		if isRecordExpired(record, evaluatedAt) {
			if l.expiredDeadlines == nil {
				l.expiredDeadlines = map[rangelog.KeyHash]int64{}
			}
			hash := rangelog.HashKey(keys[index])
			l.expiredDeadlines[hash] = max(l.expiredDeadlines[hash], record.ExpiresAt)
		}
	}
}

// hasExpiryAfter reports whether one of keys has a recorded deadline after limit, in Unix milliseconds.
func (l *leader) hasExpiryAfter(keys [][]byte, limit int64) bool {
	return slices.ContainsFunc(keys, func(key []byte) bool { return l.expiredDeadlines[rangelog.HashKey(key)] > limit })
}

type pauseInterval struct{ startedAt, endedAt clock.Instant }

// getLastPause includes a pause that no tick has followed yet.
func (e *Engine) getLastPause() pauseInterval {
	if e.clock.now.Sub(e.lastTickAt) > minPauseDuration {
		return pauseInterval{e.lastTickAt, e.clock.now}
	}
	return e.origin.lastPause
}

// getEarliestArrivalTime returns when a command that the engine gets now may have reached the node.
func (e *Engine) getEarliestArrivalTime() clock.Instant {
	if pause := e.getLastPause(); pause.endedAt != 0 && e.clock.now.Sub(pause.endedAt) < pauseInputDelay {
		return max(pause.startedAt, e.clock.now.Add(-maxFailoverDelay))
	}
	return e.clock.now
}
