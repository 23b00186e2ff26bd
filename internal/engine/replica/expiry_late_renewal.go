package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

// Rule R10: the leader cannot protect a renewal that it does not have yet, because it waits in its client, in its connection or at its origin. If its key
// has expired meanwhile, the leader refuses it, instead of evaluating it on an absent key. A delay in transit alone causes no refusal:
// the failure of a leader must fail no write of another node. The exception is a renewal that a later write has overtaken before
// the leader sealed or deleted its key, as the order of the resends after an election can cause.

// replacedExpiration describes an expired record that an entry has deleted or overwritten.
type replacedExpiration struct {
	expiresAt int64
	// wasRenewable is set if a client's write replaced the record while it was unsealed.
	wasRenewable bool
}

// refuseLateRenewal replaces the outcome of p if its client sent it in time for an expiration that has taken effect. records are
// those of the evaluation at now.
func (v *voter) refuseLateRenewal(p *proposal, records []storage.Record, now clock.Interval, outcome *command.Outcome, when *rangelog.Schedule) {
	e, keys := v.replica.engine, p.request.Keys
	if p.request.Priority == command.LowPriority || !p.request.IsConditionalWrite() {
		return
	}
	first := getFirstProtectedTime(p.Arrival) - p.Submission.WaitTime.Milliseconds()
	// replacedExpirations lacks what has happened before this time.
	knownSince := convertToUnixMilliseconds(e.clock.expiryTime.Earliest) - min(e.clock.now.Sub(v.leader.electedAt), recentMapRetention).Milliseconds()
	for index, key := range keys {
		record := &records[index]
		var isRefused bool
		if p.Submission.WaitTime == 0 {
			isRefused = v.isOvertakenRenewal(p, key, record, now)
		} else {
			mayHaveExpired := first <= knownSince && !record.Exists && record.Version > v.findIndexBefore(first, p, records)
			isRefused = max(getPassedExpiration(record, now), e.findReplacedExpiration(key).expiresAt) >= first || mayHaveExpired
		}
		if isRefused && !p.request.IsIDKey(index) && !isStoredReply(p.request, records, outcome) {
			*outcome, *when = command.Outcome{Reply: []byte(protocol.ReplyLateRenewal)}, rangelog.Schedule{}
		}
	}
}

// isStoredReply reports whether outcome repeats the reply of an earlier attempt, from a deduplication record or the id-keys.
func isStoredReply(request *command.Request, records []storage.Record, outcome *command.Outcome) bool {
	isDeduplicated := len(records) > len(request.Keys)
	for index := range request.Keys {
		isDeduplicated = isDeduplicated || request.IsIDKey(index)
	}
	return isDeduplicated && len(outcome.Writes) == 0
}

// isOvertakenRenewal reports whether only a later write in the log keeps p from finding key, whose record it evaluates at now.
func (v *voter) isOvertakenRenewal(p *proposal, key []byte, record *storage.Record, now clock.Interval) bool {
	e, first := v.replica.engine, getFirstProtectedTime(p.Arrival)
	if first > convertToUnixMilliseconds(e.clock.expiryTime.Earliest) || !p.request.CanRenewKey() {
		return false
	}
	replaced := e.findReplacedExpiration(key)
	return getPassedExpiration(record, now) >= first && !v.isSealed(p, record) || replaced.wasRenewable && replaced.expiresAt >= first
}

// findIndexBefore returns a log index that the deletion of a key which expires at expiresAt or later would follow, or zero.
func (v *voter) findIndexBefore(expiresAt int64, p *proposal, records []storage.Record) uint64 {
	switch {
	case expiresAt > p.Arrival.Time:
		return p.Arrival.CommittedIndex
	case len(records) == len(p.request.Keys):
		return 0
	case records[len(p.request.Keys)].Exists: // The deduplication record has the version of the session's previous call.
		return records[len(p.request.Keys)].Version
	default: // A tombstone of that record may be later than the key's.
		return min(records[len(p.request.Keys)].Version, v.replica.engine.options.Store.GetTombstoneFloor(v.replica.id))
	}
}

// getPassedExpiration returns the expiration time of record if it counts as expired at now, and otherwise zero.
func getPassedExpiration(record *storage.Record, now clock.Interval) int64 {
	if record.ExpiresAt > convertToUnixMilliseconds(now.Earliest) {
		return 0
	}
	return record.ExpiresAt
}

// recordReplacedExpirations follows an evaluation with writes, which may delete or overwrite the expired ones of records.
func (v *voter) recordReplacedExpirations(p *proposal, records []storage.Record, now clock.Interval) {
	e, request := v.replica.engine, p.request
	oldestRelevant := (time.Duration(now.Earliest) - recentMapRetention).Milliseconds()
	for index, key := range request.Keys {
		if expiresAt := getPassedExpiration(&records[index], now); expiresAt != 0 && expiresAt > oldestRelevant {
			e.leadership.replacedExpirations.setValue(e, rangelog.HashKey(key), replacedExpiration{expiresAt, request.IsConditionalWrite() && !v.isSealed(p, &records[index])})
		}
	}
}

// findReplacedExpiration returns the zero value unless this node, as a leader, has recently replaced an expired record of key.
func (e *Engine) findReplacedExpiration(key []byte) (replaced replacedExpiration) {
	if !e.leadership.replacedExpirations.isEmpty() {
		replaced, _ = e.leadership.replacedExpirations.findValue(rangelog.HashKey(key))
	}
	return replaced
}
