package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"leasekv/internal/command"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/replica"
	"leasekv/internal/resp"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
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
	*server
	end topology.RangeID
	// barriers is filled for all remaining ranges at the first wait, so that the waits overlap.
	barriers map[topology.RangeID]replica.StoreBarrier
}

// readRange calls read while the store has a complete copy of the range with every acknowledged write. The
// records that passed covers have expired.
func (r *copyReader) readRange(ctx context.Context, rangeID topology.RangeID, read func(passed rangelog.Seal) error) error {
	if rangeCount := r.GetCluster().RangeCount; int(r.end) > rangeCount {
		return fmt.Errorf("end range is %d, expected at most range_count %d", r.end, rangeCount)
	}
	barrier, isCreated := r.barriers[rangeID]
	if !isCreated {
		barrier = r.getEngines().CreateStoreBarrier(rangeID)
	}
	isValid, isStored := barrier.GetState()
	for ; isValid && !isStored && ctx.Err() == nil; isValid, isStored = barrier.GetState() {
		r.createBarriers(rangeID + 1)
		time.Sleep(barrierPollInterval)
	}
	if isStored {
		passed, err := r.awaitExpiry(ctx, rangeID, barrier)
		if err == nil {
			err = read(passed)
		}
		if err != nil {
			return err
		}
		isValid, isStored = barrier.GetState()
	}
	switch {
	case !isValid:
		return fmt.Errorf("node %s has no lease on range %d", r.self.Name, rangeID)
	case !isStored:
		return fmt.Errorf("node %s has not stored the latest writes of range %d", r.self.Name, rangeID)
	}
	return nil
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
	return rangelog.Seal{}, fmt.Errorf("node %s cannot decide which keys of range %d have expired", r.self.Name, rangeID)
}

func (r *copyReader) createBarriers(start topology.RangeID) {
	if r.barriers == nil {
		r.barriers = make(map[topology.RangeID]replica.StoreBarrier, r.end-start)
		for rangeID := start; rangeID < r.end; rangeID++ {
			r.barriers[rangeID] = r.getEngines().CreateStoreBarrier(rangeID)
		}
	}
}

func (k keyspace) countLocalKeys(ctx context.Context, ranges resp.RangeInterval) (keyCount int64, err error) {
	reader := copyReader{server: k.server, end: ranges.End}
	for rangeID := ranges.Start; rangeID < ranges.End && err == nil; rangeID++ {
		err = reader.readRange(ctx, rangeID, func(passed rangelog.Seal) error {
			storedCount, storedErr := k.countStoredKeys(rangeID)
			expiredCount, expiredErr := k.store.CountExpiredKeys(rangeID, passed.Until, passed.Index)
			keyCount += storedCount - expiredCount
			return errors.Join(storedErr, expiredErr)
		})
	}
	return keyCount, err
}

// scanLocalKeys continues through adjacent ranges until the page is full or a range is not readable here.
func (k keyspace) scanLocalKeys(ctx context.Context, request scanRequest) (scanPage, error) {
	page, limit := scanPage{Next: request.Position}, min(request.Limit, maxPageSize)
	reader := copyReader{server: k.server, end: request.End}
	for scannedCount := 0; len(page.Keys) < limit && scannedCount < maxScannedKeyCount && getRange(page.Next) < request.End; {
		rangeID := getRange(page.Next)
		var keys [][]byte
		var position uint64
		err := reader.readRange(ctx, rangeID, func(passed rangelog.Seal) (err error) {
			keys, position, err = k.store.ScanKeys(rangeID, page.Next%(1<<storage.ScanPositionBitCount), limit-len(page.Keys))
			if scannedCount += len(keys); err == nil {
				keys, err = k.removeExpiredKeys(rangeID, keys, passed)
			}
			return err
		})
		if err != nil && page.Next == request.Position {
			return scanPage{}, err
		} else if err != nil {
			break
		}
		page.Keys = append(page.Keys, slices.DeleteFunc(keys, func(key []byte) bool { return string(key) == command.MembershipKey })...)
		if position == 0 {
			rangeID++
		}
		page.Next = uint64(rangeID)<<storage.ScanPositionBitCount | position
	}
	return page, nil
}

// removeExpiredKeys reads the records of keys only if the range has an expired key.
func (k keyspace) removeExpiredKeys(rangeID topology.RangeID, keys [][]byte, passed rangelog.Seal) ([][]byte, error) {
	hasExpiredKey := false
	err := k.store.VisitExpiringKeys(rangeID, 0, passed.Until, func(*storage.Write) bool {
		hasExpiredKey = true
		return false
	})
	var buffer []byte
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		var record storage.Record
		if hasExpiredKey && err == nil {
			record, buffer, err = k.store.Get(rangeID, key, buffer[:0])
		}
		return passed.CoversRecord(&record)
	})
	return keys, err
}

func getRange(position uint64) topology.RangeID {
	return topology.RangeID(position >> storage.ScanPositionBitCount)
}
