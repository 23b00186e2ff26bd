package keyscan

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// maxPageSize keeps a page of the largest keys within the size limit of the admin port.
	maxPageSize = 500
	// maxScannedKeyCount ends a page among expired keys.
	maxScannedKeyCount  = 4096
	barrierPollInterval = time.Millisecond
)

// copyReader reads this node's copies of the ranges before end from the store, in ascending order.
type copyReader struct {
	*Scanner
	end topology.RangeID
	// barriers is filled for all remaining ranges at the first wait, so that the waits overlap.
	barriers map[topology.RangeID]replica.StoreBarrier
	// laterBarriers is filled likewise, whenever an expiration time may have passed since a range's barrier.
	laterBarriers map[topology.RangeID]replica.StoreBarrier
}

// readRange calls read while the store has a complete copy of the range with every acknowledged write. The
// records that passed covers have expired.
func (r *copyReader) readRange(ctx context.Context, rangeID topology.RangeID, read func(barrier replica.StoreBarrier, passed rangelog.Seal) error) error {
	if rangeCount := r.Node.GetCluster().CountAllRanges(); int(r.end) > rangeCount {
		return fmt.Errorf("end range is %d, expected at most the number of ranges, %d", r.end, rangeCount)
	}
	barrier, isCreated := r.barriers[rangeID]
	if !isCreated {
		barrier = r.Node.CreateStoreBarrier(rangeID)
	}
	isValid, isStored := r.awaitBarrier(ctx, rangeID, barrier)
	if isStored {
		passed, err := r.awaitExpiry(ctx, rangeID, barrier)
		if err == nil {
			err = r.awaitOverwrites(ctx, rangeID, barrier, passed)
		}
		if err == nil {
			err = read(barrier, passed)
		}
		if err != nil {
			return err
		}
		isValid, isStored = barrier.GetState()
	}
	switch {
	case !isValid:
		return fmt.Errorf("node %s has no lease on range %d", r.Self.Name, rangeID)
	case !isStored:
		return fmt.Errorf("node %s has not stored the latest writes of range %d", r.Self.Name, rangeID)
	}
	return nil
}

func (r *copyReader) awaitBarrier(ctx context.Context, rangeID topology.RangeID, barrier replica.StoreBarrier) (isValid, isStored bool) {
	for isValid, isStored = barrier.GetState(); isValid && !isStored && ctx.Err() == nil; isValid, isStored = barrier.GetState() {
		r.createBarriers(rangeID + 1)
		time.Sleep(barrierPollInterval)
	}
	return isValid, isStored
}

// awaitOverwrites returns once the store has every write that preceded an expiration time that passed covers.
func (r *copyReader) awaitOverwrites(ctx context.Context, rangeID topology.RangeID, barrier replica.StoreBarrier, passed rangelog.Seal) error {
	if mayMiss, err := barrier.MayMissOverwrite(passed); !mayMiss || err != nil {
		return err
	}
	if !r.laterBarriers[rangeID].FollowsExpirations(passed) {
		r.createBarriers(rangeID + 1) // This fixes the expiration times that count in the remaining ranges.
		r.laterBarriers = r.buildBarriers(rangeID)
	}
	if _, isStored := r.awaitBarrier(ctx, rangeID, r.laterBarriers[rangeID]); !isStored {
		return r.newUndecidedError(rangeID)
	}
	return nil
}

func (s *Scanner) newUndecidedError(rangeID topology.RangeID) error {
	return fmt.Errorf("node %s cannot decide which keys of range %d have expired", s.Self.Name, rangeID)
}

// awaitExpiry returns a seal that covers every key that a read has found expired before the barrier.
func (r *copyReader) awaitExpiry(ctx context.Context, rangeID topology.RangeID, barrier replica.StoreBarrier) (rangelog.Seal, error) {
	for delay := barrierPollInterval; ctx.Err() == nil; delay += barrierPollInterval {
		passed := barrier.GetPassedSeal()
		if isDecided, err := barrier.IsExpiryDecided(passed); isDecided || err != nil {
			return passed, err
		}
		r.createBarriers(rangeID + 1)
		time.Sleep(delay)
	}
	return rangelog.Seal{}, r.newUndecidedError(rangeID)
}

func (r *copyReader) createBarriers(start topology.RangeID) {
	if r.barriers == nil {
		r.barriers = r.buildBarriers(start)
	}
}

func (r *copyReader) buildBarriers(start topology.RangeID) map[topology.RangeID]replica.StoreBarrier {
	barriers := make(map[topology.RangeID]replica.StoreBarrier, r.end-start)
	for rangeID := start; rangeID < r.end; rangeID++ {
		barriers[rangeID] = r.Node.CreateStoreBarrier(rangeID)
	}
	return barriers
}

func (s *Scanner) countLocalKeys(ctx context.Context, ranges resp.RangeInterval) (keyCount int64, err error) {
	reader := copyReader{Scanner: s, end: ranges.End}
	for rangeID := ranges.Start; rangeID < ranges.End && err == nil; rangeID++ {
		err = reader.readRange(ctx, rangeID, func(barrier replica.StoreBarrier, passed rangelog.Seal) error {
			unexpiredCount, err := s.countUnexpiredKeys(ctx, rangeID, barrier, passed)
			keyCount += unexpiredCount
			return err
		})
	}
	return keyCount, err
}

// countUnexpiredKeys repeats its reads if an expired record is removed between them. No write adds one.
func (s *Scanner) countUnexpiredKeys(ctx context.Context, rangeID topology.RangeID, barrier replica.StoreBarrier, passed rangelog.Seal) (int64, error) {
	var storedCount int64
	for previousCount := int64(-1); ; {
		expiredCount, err := s.Store.CountExpiredKeys(rangeID, passed.Until, passed.Index)
		if err != nil || expiredCount == previousCount {
			return storedCount - expiredCount, err
		}
		if storedCount, err = s.countClientKeys(ctx, rangeID, barrier); err != nil || expiredCount == 0 {
			return storedCount, err
		}
		if previousCount = expiredCount; ctx.Err() != nil {
			return 0, s.newUndecidedError(rangeID)
		}
	}
}

// scanLocalKeys continues through adjacent ranges until the page is full or a range is not readable here.
func (s *Scanner) scanLocalKeys(ctx context.Context, request scanRequest) (scanPage, error) {
	page, limit := scanPage{Next: request.Position}, min(request.Limit, maxPageSize)
	reader := copyReader{Scanner: s, end: request.End}
	for scannedCount := 0; len(page.Keys) < limit && scannedCount < maxScannedKeyCount && getRange(page.Next) < request.End; {
		rangeID := getRange(page.Next)
		var keys [][]byte
		var position uint64
		err := reader.readRange(ctx, rangeID, func(_ replica.StoreBarrier, passed rangelog.Seal) (err error) {
			hasExpiredKey := false // This precedes the scan, because a listed key may be deleted right after it.
			if err := s.Store.VisitExpiringKeys(rangeID, 0, passed.Until, func(*storage.Write) bool {
				hasExpiredKey = true
				return false
			}); err != nil {
				return err
			}
			keys, position, err = s.Store.ScanKeys(rangeID, page.Next%(1<<storage.ScanPositionBitCount), limit-len(page.Keys))
			if scannedCount += len(keys); err == nil && hasExpiredKey && !request.IncludesExpired {
				keys, err = s.removeExpiredKeys(rangeID, keys, passed)
			}
			return err
		})
		if err != nil && page.Next == request.Position {
			return scanPage{}, err
		} else if err != nil {
			break
		}
		page.Keys = append(page.Keys, slices.DeleteFunc(keys, command.IsReservedKey)...)
		if position == 0 {
			rangeID++
		}
		page.Next = uint64(rangeID)<<storage.ScanPositionBitCount | position
	}
	return page, nil
}

// removeExpiredKeys also removes the keys that no longer exist, which may have expired.
func (s *Scanner) removeExpiredKeys(rangeID topology.RangeID, keys [][]byte, passed rangelog.Seal) (_ [][]byte, err error) {
	var buffer []byte
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		var record storage.Record
		if err == nil {
			record, buffer, err = s.Store.Get(rangeID, key, buffer[:0])
		}
		return !record.Exists || passed.CoversRecord(&record)
	})
	return keys, err
}

func getRange(position uint64) topology.RangeID {
	return topology.RangeID(position >> storage.ScanPositionBitCount)
}

// countStoredKeys returns the number of clients' keys that the store has in a range. It is exact if the store had applied
// dictionaryVersion before the call.
func countStoredKeys(store storage.Store, cluster *topology.Cluster, rangeID topology.RangeID) (keyCount int64, dictionaryVersion uint64, _ error) {
	keyCount = store.CountOrdinaryKeys(rangeID) // The store counts a record only after Get returns it.
	dictionaries, _, err := store.Get(rangeID, []byte(keyvalue.DictionaryKey), nil)
	if dictionaries.Exists {
		keyCount--
	}
	if err == nil && rangeID == command.LocateMembershipKey(cluster) {
		var membership storage.Record
		if membership, _, err = store.Get(rangeID, []byte(command.MembershipKey), nil); membership.Exists {
			keyCount--
		}
	}
	return keyCount, dictionaries.Version, err
}

// countClientKeys repeats countStoredKeys while the range's dictionaries change.
func (s *Scanner) countClientKeys(ctx context.Context, rangeID topology.RangeID, barrier replica.StoreBarrier) (int64, error) {
	for {
		storedIndex := barrier.GetStoredIndex()
		if keyCount, dictionaryVersion, err := countStoredKeys(s.Store, s.Node.GetCluster(), rangeID); err != nil || dictionaryVersion <= storedIndex {
			return keyCount, err
		}
		if isValid, _ := barrier.GetState(); !isValid || ctx.Err() != nil {
			return 0, fmt.Errorf("node %s has not stored the latest dictionaries of range %d", s.Self.Name, rangeID)
		}
		time.Sleep(barrierPollInterval)
	}
}
