package replica

import (
	"bytes"
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/command"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/storage"
)

// RefusalForm selects a prototype of journal/bug-seal-overtakes-renewal.md, or none if it is zero.
var RefusalForm int

var replyExpiredInFailover = command.EncodeTryAgain("a key expired while the command waited for a new leader of its range")

func (e *Engine) recordStallInterval() {
	if e.lastTickAt != 0 && e.now.Sub(e.lastTickAt) > e.timing.GetSilenceTimeout() {
		e.stallStartedAt, e.stallEndedAt = e.lastTickAt, e.now
	}
}

// getEarliestArrivalTime returns the start of a pause that has just ended, and otherwise the current time.
func (e *Engine) getEarliestArrivalTime() clock.Instant {
	if e.recordStallInterval(); RefusalForm >= 2 && e.stallEndedAt != 0 && e.now.Sub(e.stallEndedAt) < e.timing.GetSilenceTimeout() {
		return e.stallStartedAt
	}
	return e.now
}

// hasExpiryAfter reports whether entry deletes key for a deadline after limit, in Unix milliseconds.
func hasExpiryAfter(entry *rangelog.Entry, key []byte, limit int64) bool {
	for index, deadline := range entry.ExpiredDeadlines {
		if deadline > limit && bytes.Equal(entry.Writes[index].Key, key) {
			return true
		}
	}
	return false
}

// wasDeletedAsExpired reads the Raft log, because a tombstone has no deadline.
func (v *voter) wasDeletedAsExpired(request *command.Request, records []storage.Record, limit int64) bool {
	for index, record := range records {
		if record.Version > v.log.Base.Index && record.Version <= v.log.GetLastIndex() && hasExpiryAfter(v.log.GetEntry(record.Version), request.Keys[index], limit) {
			return true
		}
	}
	return false
}

// hasExpiredSinceLeadership reports whether the write reached this node as the leader over SealLimit before a deadline
// that has expired. Only an entry whose writes are all expiries can still be refused.
func (op *operation) hasExpiredSinceLeadership(committed *rangelog.Entry) bool {
	v, e := op.replica.voter, op.replica.engine
	hasEffect := len(committed.Writes) != len(committed.ExpiredDeadlines) || slices.Contains(committed.ExpiredDeadlines, 0)
	if v == nil || v.leadershipEndedAt < op.earliestArrivalAt || hasEffect || !isConditionalWrite(op.request) || !e.expiryTime.IsBounded() {
		return false
	}
	limit := e.getSealLimit(op.earliestArrivalAt)
	return slices.ContainsFunc(slices.Concat(v.log.Entries, op.replica.Log.Entries), func(entry *rangelog.Entry) bool {
		return entry.Index <= committed.Index && slices.ContainsFunc(op.request.Keys, func(key []byte) bool { return hasExpiryAfter(entry, key, limit) })
	})
}

func (v *voter) hasReachedEarlierLeader(p *proposal) bool {
	l := v.leader
	return p.startedAt < l.electedAt && (RefusalForm == 4 || RefusalForm == 5 && l.predecessor != nil && l.predecessor.id == p.OriginNode)
}

func (v *voter) recordExpiries(keys [][]byte, records []storage.Record, evaluatedAt clock.Interval) {
	l := v.leader
	if v.replica.engine.now.Sub(l.electedAt) > clientTimeout {
		l.expiredDeadlines = nil
		return
	}
	for index, record := range records {
		if record.ExpiresAt != 0 && record.ExpiresAt <= time.Duration(evaluatedAt.Earliest).Milliseconds() {
			if l.expiredDeadlines == nil {
				l.expiredDeadlines = map[rangelog.KeyHash]int64{}
			}
			hash := rangelog.HashKey(keys[index])
			l.expiredDeadlines[hash] = max(l.expiredDeadlines[hash], record.ExpiresAt)
		}
	}
}

func (l *leader) hasExpiryAfter(keys [][]byte, limit int64) bool {
	return slices.ContainsFunc(keys, func(key []byte) bool { return l.expiredDeadlines[rangelog.HashKey(key)] > limit })
}
