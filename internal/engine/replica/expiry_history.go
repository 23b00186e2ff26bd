package replica

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// Rule R10: any voter may have to refuse a late renewal, so each records the expirations in its ranges' entries. It also knows the
// time up to which its records are incomplete. Times are in Unix milliseconds.

// replacedExpiration describes an expired record that an entry has deleted or overwritten.
type replacedExpiration struct {
	expiresAt int64
	// wasRenewable is set if this node, as the leader, replaced the unsealed record for a client's write.
	wasRenewable bool
}

// expirationHistory has the last replacedExpiration of each key hash, if that is after droppedUntil.
type expirationHistory struct {
	expirations recentMap[rangelog.KeyHash, replacedExpiration]
	// These bound the expiration times of the dropped generations, of those and the previous one, and of all.
	droppedUntil, previousUntil, recordedUntil int64
}

func (h *expirationHistory) recordExpiration(e *Engine, hash rangelog.KeyHash, replaced replacedExpiration) {
	if replaced.expiresAt <= h.droppedUntil {
		return
	}
	if known, _ := h.expirations.findValue(hash); replaced.expiresAt <= known.expiresAt {
		return
	}
	if h.expirations.isFull(e) {
		h.dropGeneration(e.clock.now)
	}
	h.expirations.setValue(e, hash, replaced)
	h.recordedUntil = max(h.recordedUntil, replaced.expiresAt)
}

// findExpirationSince returns the zero value unless it has an expiration time of key that is first or later.
func (h *expirationHistory) findExpirationSince(key []byte, first int64) replacedExpiration {
	if first <= h.recordedUntil {
		if replaced, _ := h.expirations.findValue(rangelog.HashKey(key)); replaced.expiresAt >= first {
			return replaced
		}
	}
	return replacedExpiration{}
}

func (h *expirationHistory) dropGeneration(now clock.Instant) {
	h.expirations.rotateGenerations(now)
	h.droppedUntil, h.previousUntil = h.previousUntil, h.recordedUntil
}

func (h *expirationHistory) dropOldExpirations(e *Engine) {
	if e.clock.now.Sub(h.expirations.rotatedAt) >= protocol.MaxCallDuration {
		h.dropGeneration(e.clock.now)
	}
	h.dropFutureExpirations(e)
}

// correctFutureBound returns bound, or the present if only clocks that have since been stepped back can have reached bound. With
// correct clocks, a bound leads by at most SealLimit and its rounding.
func (e *Engine) correctFutureBound(bound int64) int64 {
	if now := convertToUnixMilliseconds(e.clock.expiryTime.Latest); bound > now+2*rangelog.SealLimit.Milliseconds() {
		return now
	}
	return bound
}

// dropFutureExpirations keeps the keys that wrong clocks have expired early from making timely writes look late.
func (h *expirationHistory) dropFutureExpirations(e *Engine) {
	if until := e.correctFutureBound(h.recordedUntil); until != h.recordedUntil {
		*h = expirationHistory{droppedUntil: until, previousUntil: until, recordedUntil: until}
	}
}

func (e *Engine) recordExpirationsOfEntry(next *rangelog.Entry) {
	if next.ReplacesExpiredRecord() {
		for replaced := range next.IterateReplacedExpirations() {
			e.maintenance.expiry.history.recordExpiration(e, replaced.Hash, replacedExpiration{expiresAt: replaced.ExpiresAt})
		}
	}
}

// recordPendingExpirations covers the entries of a new leader that storeEntry has not had.
func (v *voter) recordPendingExpirations() {
	for _, next := range v.log.GetEntriesAfter(max(v.replica.state.Visible.Index, v.log.Base.Index)) {
		v.replica.engine.recordExpirationsOfEntry(next)
	}
}

// resetExpirationHistory states that the history may lack the visible entries, as after a start, a snapshot or a new voter role.
func (r *replica) resetExpirationHistory() {
	if r.state.IsLoaded {
		r.expiry.unrecordedUntil = r.state.GetMembership(r.state.Visible.Index).GetReplacedBound()
	}
}

// updateHistoryStart returns the time after which the history has every expiration that the range's log has replaced.
func (r *replica) updateHistoryStart() int64 {
	e, history := r.engine, &r.engine.maintenance.expiry.history
	history.dropFutureExpirations(e)
	r.expiry.unrecordedUntil = e.correctFutureBound(r.expiry.unrecordedUntil)
	return max(r.expiry.unrecordedUntil, history.droppedUntil)
}
