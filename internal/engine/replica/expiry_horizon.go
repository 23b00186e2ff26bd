package replica

import (
	"errors"
	"time"

	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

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
	for index := range v.Intents {
		addSeal(v.Intents[index].GetSeal())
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

// FollowsDeadlines reports whether the barrier includes every write that preceded a deadline that passed covers. A blind
// write can replace a sealed record before its deadline, so that the key never expires.
func (b StoreBarrier) FollowsDeadlines(passed rangelog.Seal) bool {
	return passed.Until <= b.createdAfter
}

// MayMissOverwrite reports whether a stored record has a deadline up to that of passed which may follow the barrier.
func (b StoreBarrier) MayMissOverwrite(passed rangelog.Seal) (isFound bool, err error) {
	if !b.FollowsDeadlines(passed) {
		err = b.replica.engine.options.Store.VisitExpiringKeys(b.replica.id, b.createdAfter, passed.Until, func(*storage.Write) bool {
			isFound = true
			return false
		})
	}
	return isFound, err
}
