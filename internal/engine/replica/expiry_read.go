package replica

import (
	"errors"
	"math"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// readExpiryTime is safe for concurrent use. It makes a system call, and is as narrow as e.clock.expiryTime.
func (e *Engine) readExpiryTime() clock.Interval {
	reading := e.options.Clock.Read()
	return e.clock.quorum.GetTimes(&reading).Expiry
}

// getReadTime is safe for concurrent use. Without a quorum estimate, as just after a sole voter's move, the node's own clock
// selects the expiration times that the log decides. The node would otherwise return expired keys until their deletion.
func (e *Engine) getReadTime(v *lease.View, now clock.Interval) lease.ReadTime {
	if now == clock.Unbounded {
		return v.GetReadTime(now).RaiseHorizon(e.options.Clock.Read().GetOwnTime().Earliest)
	}
	return v.GetReadTime(now)
}

// dependsOnWallTime reports whether the operator lets the linearizability of key rely on the clocks.
func (p *VisibilityPolicy) dependsOnWallTime(key []byte) bool {
	return p.Mode != ScheduleNone && (p.IsUnscheduledKey == nil || !p.IsUnscheduledKey(key))
}

// finishRecords prepares the records of a read as of visibleIndex (rule R10). It stops at a record whose expiration time
// the read cannot decide, and returns it. It is safe for concurrent use.
func (e *Engine) finishRecords(v *lease.View, visibleIndex uint64, startedAt lease.ReadTime, keys [][]byte, records []storage.Record) (undecided *storage.Record, _ lease.ExpirationState) {
	for index, key := range keys {
		record := &records[index]
		if !record.Exists {
			record.Version = visibleIndex // WATCH compares it with the leader's tombstone.
		} else if record.ExpiresAt != 0 {
			state := v.EvaluateExpiration(record, visibleIndex, startedAt, e.readExpiryTime)
			if state == lease.AfterExpiration && e.visibility.Load().dependsOnWallTime(key) {
				*record = storage.Record{Version: visibleIndex, ExpiresAt: record.ExpiresAt}
			} else if state != lease.BeforeExpiration {
				return record, state
			}
		}
	}
	return nil, lease.BeforeExpiration
}

// expiryWait is what a read of a key that may have expired waits for. The zero value is an entry of its own.
type expiryWait struct {
	seal  storage.Position
	delay time.Duration
}

// evaluateRead returns the reply for the records of the visible prefix of v, or else what the read waits for.
// Unless allowsLongScripts is set, it returns neither for such a script. It runs outside the engine.
func (op *operation) evaluateRead(v *lease.View, records []storage.Record, allowsLongScripts bool) ([]byte, *expiryWait) {
	e, request := op.replica.engine, op.request
	undecided, state := e.finishRecords(v, v.VisibleIndex, op.startedAt, request.Keys, records)
	switch now := e.readExpiryTime(); {
	case state == lease.UnsealedExpiration:
		return nil, &expiryWait{seal: v.FindPendingSeal(undecided)}
	case state == lease.NearExpiration:
		return nil, &expiryWait{delay: max(time.Duration(undecided.ExpiresAt)*time.Millisecond-time.Duration(now.Earliest), time.Microsecond)}
	case undecided != nil || request.WatchesExpiredKey(records):
		return nil, &expiryWait{}
	default:
		now.Earliest = 0 // The expiration times are decided as of the start of the read.
		if allowsLongScripts {
			return request.EvaluateLongRead(records, now), nil
		}
		return request.EvaluateShortRead(records, now), nil
	}
}

// delayedRead starts again when a sealed expiration time has certainly passed, or the clock has reached its bound.
type delayedRead struct {
	op       *operation
	repeatAt clock.Instant
}

func (op *operation) awaitExpiry(wait expiryWait) {
	r, e := op.replica, op.replica.engine
	switch {
	case wait.seal.Index != 0:
		op.target = wait.seal
		r.addWaiter(op)
	case wait.delay != 0 && wait.delay < rangelog.SealLimit:
		op.delayRead(e.clock.now.Add(wait.delay))
	default:
		op.needsEntry, op.arrival = true, r.getCurrentArrival()
		op.route()
	}
}

func (op *operation) delayRead(repeatAt clock.Instant) {
	e := op.replica.engine
	e.origin.timeouts.addOperation(op)
	e.maintenance.expiry.delayedReads, e.nextWakeAt = append(e.maintenance.expiry.delayedReads, delayedRead{op, repeatAt}), min(e.nextWakeAt, repeatAt)
}

func (e *Engine) repeatDelayedReads() {
	reads := e.maintenance.expiry.delayedReads
	e.maintenance.expiry.delayedReads = nil
	for _, read := range reads {
		if read.repeatAt > e.clock.now {
			e.maintenance.expiry.delayedReads, e.nextWakeAt = append(e.maintenance.expiry.delayedReads, read), min(e.nextWakeAt, read.repeatAt)
		} else if read.op.done != nil {
			e.origin.timeouts.removeOperation(read.op)
			read.op.route()
		}
	}
}

// getExpiryHorizon returns a seal that covers every record that any node may have shown as expired by its clock.
func (e *Engine) getExpiryHorizon(v *lease.View) (horizon rangelog.Seal) {
	addSeal := func(seal rangelog.Seal) {
		if seal.Until != 0 {
			horizon = rangelog.Seal{Index: max(horizon.Index, seal.Index), Until: max(horizon.Until, seal.Until)}
		}
	}
	for _, seal := range v.Seals {
		addSeal(seal)
	}
	for _, pending := range v.Entries {
		addSeal(pending.GetSeal())
	}
	for pending := range v.Intents.IterateForward() {
		addSeal(pending.GetSeal())
	}
	if horizon.Until != 0 {
		horizon.Until = min(horizon.Until, time.Duration(e.readExpiryTime().Latest).Milliseconds())
	}
	return horizon
}

// IsExpiryDecided reports whether passed, a result of GetPassedSeal, covers every stored record that a read may have
// found expired before the barrier (rule R10).
func (b StoreBarrier) IsExpiryDecided(passed rangelog.Seal) (bool, error) {
	horizon, store := b.expiryHorizon, b.replica.engine.options.Store
	if passed.Index >= horizon.Index && passed.Until >= horizon.Until {
		return true, nil
	}
	// In this order a concurrent deletion cannot hide an undecided record.
	possibleCount, possibleErr := store.CountExpiredKeys(b.replica.id, horizon.Until, horizon.Index)
	certainCount, certainErr := store.CountExpiredKeys(b.replica.id, min(passed.Until, horizon.Until), min(passed.Index, horizon.Index))
	return possibleCount <= certainCount, errors.Join(possibleErr, certainErr)
}

// FollowsExpirations reports whether the barrier includes every write that preceded an expiration time that passed covers. A blind
// write can replace a sealed record before its expiration time, so that the key never expires.
func (b StoreBarrier) FollowsExpirations(passed rangelog.Seal) bool {
	return passed.Until <= b.createdAfter
}

// MayMissOverwrite reports whether a stored record has an expiration time up to that of passed which may follow the barrier.
func (b StoreBarrier) MayMissOverwrite(passed rangelog.Seal) (isFound bool, err error) {
	if !b.FollowsExpirations(passed) {
		err = b.replica.engine.options.Store.VisitExpiringKeys(b.replica.id, b.createdAfter, passed.Until, func(*storage.Write) bool {
			isFound = true
			return false
		})
	}
	return isFound, err
}

// HasUnsealedExpiration reports whether a later entry may still renew an expiration time up to until, in Unix milliseconds (rule R10).
// The barrier must be stored. A concurrent write can cause a false positive.
func (b StoreBarrier) HasUnsealedExpiration(until int64) (isFound bool, err error) {
	var seal rangelog.Seal
	if len(b.seals) > 0 {
		seal = b.seals[len(b.seals)-1]
	}
	store, rangeID, sealedUntil := b.replica.engine.options.Store, b.replica.id, min(seal.Until, until)
	if sealedUntil < until {
		err = store.VisitExpiringKeys(rangeID, sealedUntil, until, func(*storage.Write) bool {
			isFound = true
			return false
		})
	}
	if isFound || err != nil || sealedUntil == 0 {
		return isFound, err
	}
	// Counting reads few records, even after a mass expiry.
	totalCount, err := store.CountExpiredKeys(rangeID, sealedUntil, math.MaxUint64)
	if err != nil || totalCount == 0 {
		return false, err
	}
	sealedCount, err := store.CountExpiredKeys(rangeID, sealedUntil, seal.Index)
	return sealedCount != totalCount, err
}
