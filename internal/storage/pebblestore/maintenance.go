package pebblestore

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"leasekv/internal/storage"
)

const (
	// tombstoneRetention is how far a replica may lag and still catch up from a delta instead of a full copy.
	tombstoneRetention  = time.Hour
	maintenanceInterval = time.Second
	// sweepStepEntryCount bounds the reads for which maintenance delays Apply.
	sweepStepEntryCount = 32
)

func (s *Store) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			if err := s.sweepIndexes(ctx, now); err != nil {
				slog.Error("store maintenance failed", "error", err)
			}
		}
	}
}

// sweepIndexes purges old tombstones and stale expiry entries. A wrong value of now changes only when that happens.
func (s *Store) sweepIndexes(ctx context.Context, now time.Time) error {
	return errors.Join(
		s.sweepIndex(ctx, &s.tombstoneIndex, now.Add(-tombstoneRetention).UnixMilli(), s.purgeTombstone),
		s.sweepIndex(ctx, &s.expiryIndex, now.UnixMilli(), s.isExpiryCurrent),
	)
}

// purgeTombstone removes the tombstone of entry, unless a later write has replaced it.
func (s *Store) purgeTombstone(entry indexEntry) (isRetained bool, err error) {
	var isCurrent bool
	_, err = s.visitRecord(entry.recordKey, func(record storage.Record) { isCurrent = !record.Exists && record.Version == entry.version })
	if err != nil || !isCurrent {
		return false, err
	}
	return false, errors.Join(s.raiseTombstoneFloor(getRangeID(entry.recordKey), entry.version), s.batch.Delete(entry.recordKey, nil))
}

// entryProcessor handles an index entry under writeMutex, and reports whether it stays in the index.
type entryProcessor func(indexEntry) (isRetained bool, err error)

// sweepIndex processes the entries up to latestTime, and then advances the index's earliestTime.
func (s *Store) sweepIndex(ctx context.Context, index *timeIndex, latestTime int64, processEntry entryProcessor) (err error) {
	if index.earliestTime.Load() > latestTime {
		return nil
	}
	var startKey []byte
	for ctx.Err() == nil {
		if startKey, err = s.runSweepStep(index, startKey, latestTime, processEntry); err != nil {
			return err
		}
		if startKey == nil {
			return s.advanceEarliestTime(index)
		}
	}
	return nil
}

// runSweepStep returns the key at which the sweep continues, or nil at its end.
func (s *Store) runSweepStep(index *timeIndex, startKey []byte, latestTime int64, processEntry entryProcessor) (nextKey []byte, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer s.batch.Reset()
	entryCount := 0
	err = s.visitIndex(index, startKey, latestTime, func(entry indexEntry) (bool, error) {
		key := index.encodeKey(entry.time, entry.recordKey)
		if entryCount++; entryCount > sweepStepEntryCount {
			nextKey = key
			return false, nil
		}
		if isRetained, err := processEntry(entry); isRetained || err != nil {
			return true, err
		}
		return true, s.batch.Delete(key, nil)
	})
	// Committed even after an error, because the floors in memory already reflect the batch.
	return nextKey, errors.Join(err, s.commitBatch())
}

func (s *Store) advanceEarliestTime(index *timeIndex) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	earliestTime := int64(math.MaxInt64)
	err := s.visitIndex(index, nil, math.MaxInt64, func(entry indexEntry) (bool, error) {
		earliestTime = entry.time
		return false, nil
	})
	if err == nil {
		index.earliestTime.Store(earliestTime)
	}
	return err
}
