package replica

import (
	"math"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// HasUnsealedDeadline reports whether a later entry may still renew a deadline up to until, in Unix milliseconds (rule R10).
// The barrier must be stored. A concurrent write can cause a false positive.
func (b StoreBarrier) HasUnsealedDeadline(until int64) (isFound bool, err error) {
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
