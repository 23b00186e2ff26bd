package replica

import (
	"bytes"
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

// Rule R10: the leader cannot protect a renewal that it does not have yet, because it waits in its client, in its connection or at its origin. If its key
// has expired meanwhile, the leader refuses it, instead of evaluating it on an absent or recreated key. A delay in transit alone causes no refusal:
// the failure of a leader must fail no write of another node. One exception is a renewal that a later write has overtaken before
// the leader sealed or deleted its key, as the order of the resends after an election can cause. The other would change the lifetime of a recreated key.

// refuseLateRenewal replaces the outcome of p if its client sent it in time for an expiration that has taken effect. records are
// those of the evaluation at now.
func (v *voter) refuseLateRenewal(p *proposal, records []storage.Record, now clock.Interval, outcome *command.Outcome, when *rangelog.Schedule) {
	if p.request.Priority == command.LowPriority || !p.request.IsConditionalWrite() {
		return
	}
	first, historyStart := getFirstProtectedTime(p.Arrival)-p.Submission.WaitTime.Milliseconds(), v.replica.updateHistoryStart()
	for index, key := range p.request.Keys {
		record := &records[index]
		replaced := v.replica.engine.maintenance.expiry.history.findExpirationSince(key, first)
		mayBeReplaced := replaced.expiresAt != 0 || first <= historyStart && record.Version > v.findIndexBefore(first, p, records)
		var isRefused bool
		if p.Submission.WaitTime == 0 {
			isRefused = v.isOvertakenRenewal(p, replaced, record, now) || mayBeReplaced && changesLifetime(outcome, key, record)
		} else {
			isRefused = getPassedExpiration(record, now) >= first || mayBeReplaced
		}
		if isRefused && !p.request.IsIDKey(index) && !isStoredReply(p.request, records, outcome) {
			*outcome, *when = command.Outcome{Reply: []byte(protocol.ReplyLateRenewal)}, rangelog.Schedule{}
		}
	}
}

// changesLifetime reports whether outcome deletes record, the existing record of key, or changes its expiration time.
func changesLifetime(outcome *command.Outcome, key []byte, record *storage.Record) bool {
	return record.Exists && slices.ContainsFunc(outcome.Writes, func(write storage.Write) bool {
		return (!write.Exists || write.ExpiresAt != record.ExpiresAt) && bytes.Equal(write.Key, key)
	})
}

// isStoredReply reports whether outcome repeats the reply of an earlier attempt, from a deduplication record or the id-keys.
func isStoredReply(request *command.Request, records []storage.Record, outcome *command.Outcome) bool {
	isDeduplicated := len(records) > len(request.Keys)
	for index := range request.Keys {
		isDeduplicated = isDeduplicated || request.IsIDKey(index)
	}
	return isDeduplicated && len(outcome.Writes) == 0
}

// isOvertakenRenewal reports whether only a later write in the log keeps p from finding a key, whose record it evaluates at now.
func (v *voter) isOvertakenRenewal(p *proposal, replaced replacedExpiration, record *storage.Record, now clock.Interval) bool {
	e, first := v.replica.engine, getFirstProtectedTime(p.Arrival)
	if first > convertToUnixMilliseconds(e.clock.expiryTime.Earliest) || !p.request.CanRenewKey() {
		return false
	}
	return getPassedExpiration(record, now) >= first && !v.isSealed(p, record) || replaced.wasRenewable
}

// findIndexBefore returns a log index that the replacement of a record which expires at expiresAt or later would follow, or zero.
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
	for index, key := range request.Keys {
		if expiresAt := getPassedExpiration(&records[index], now); expiresAt != 0 {
			e.maintenance.expiry.history.recordExpiration(e, rangelog.HashKey(key), replacedExpiration{expiresAt, request.IsConditionalWrite() && !v.isSealed(p, &records[index])})
		}
	}
}
