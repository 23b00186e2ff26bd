package logstore

import (
	"math"
	"time"
)

const (
	// tombstoneRetention is how far a replica may lag and still catch up from a delta instead of a full copy.
	tombstoneRetention = time.Hour
	// minTombstoneRetention applies to the oldest tombstones, as far as they exceed their share of the range or of the index.
	minTombstoneRetention = 50 * time.Second
	// A cursor that is open for slowCursorAge suspends minTombstoneRetention, unless the index is nearly full: its reader
	// next asks for the changes since the cursor, and would otherwise get the whole range again.
	slowCursorAge = minTombstoneRetention / 3
)

// tombstoneSample records that the tombstones of a range up to version were written before sampledAt.
type tombstoneSample struct {
	version       uint64
	deletionCount int64 // That of the range.
	sampledAt     time.Time
}

// getRetainedFraction returns the fraction of the tombstones that fits in three quarters of the index memory that the keys leave.
// The last quarter is for the entries that are added before the next purge.
func (s *Store) getRetainedFraction() float64 {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var keyCount int64
	for rangeID := range s.getRangeLimit() {
		keyCount += s.CountKeys(rangeID)
	}
	tombstoneCount, maxCount := s.entryCount-keyCount, max(s.options.IndexBytes/indexBytesPerKey-keyCount, 0)*3/4
	if s.options.IndexBytes == 0 || tombstoneCount <= maxCount {
		return 1
	}
	return float64(maxCount) / float64(tombstoneCount)
}

// detectSlowCursor requires writeMutex.
func (s *Store) detectSlowCursor(now time.Time) {
	for c, openedAt := range s.cursorOpenTimes {
		age := now.Sub(openedAt)
		if age < slowCursorAge {
			continue
		}
		s.slowCursorSeenAt = now
		// The reader's request for the changes since the cursor may wait behind the snapshot of one more range.
		retention := 3*age + minTombstoneRetention
		if storedRange, end := c.openedIndex, openedAt.Add(retention); end.After(storedRange.cursorRetentionEnd) {
			storedRange.cursorRetention, storedRange.cursorRetentionEnd = retention, end
		}
	}
}

// sampleTombstones returns the version up to which tombstones have been retained long enough, or zero.
func (s *Store) sampleTombstones(storedRange *rangeIndex, retainedFraction float64, now time.Time) (dueVersion uint64) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.detectSlowCursor(now)
	if storedRange.tombstoneCount == 0 {
		storedRange.tombstoneSamples = nil
		return 0
	}
	maxCount, minRetention := int64(float64(storedRange.tombstoneCount)*retainedFraction), minTombstoneRetention
	// A full index refuses new keys, and so must reuse the memory of deleted ones.
	isIndexFull := s.options.IndexBytes > 0 && s.entryCount*indexBytesPerKey >= s.options.IndexBytes
	if hasSlowCursor := now.Sub(s.slowCursorSeenAt) < minTombstoneRetention; !hasSlowCursor {
		maxCount = min(maxCount, 64+storedRange.keyCount.Load()/4)
	} else if !isIndexFull && now.Before(storedRange.cursorRetentionEnd) {
		minRetention = storedRange.cursorRetention
	}
	samples := storedRange.tombstoneSamples
	for retainedCount := storedRange.tombstoneCount; len(samples) > 0; samples = samples[1:] {
		if age := now.Sub(samples[0].sampledAt); age < minRetention || age < tombstoneRetention && retainedCount <= maxCount {
			break
		}
		dueVersion, retainedCount = samples[0].version, min(retainedCount, storedRange.deletionCount-samples[0].deletionCount)
	}
	if len(samples) == 0 || samples[len(samples)-1].version < storedRange.latestTombstoneVersion {
		samples = append(samples, tombstoneSample{storedRange.latestTombstoneVersion, storedRange.deletionCount, now})
	}
	storedRange.tombstoneSamples, storedRange.lowestNewTombstoneVersion = samples, math.MaxUint64
	return dueVersion
}
