package logstore

import (
	"math"
	"time"
)

const (
	// tombstoneRetention is how far a replica may lag and still catch up from a delta instead of a full copy.
	tombstoneRetention = time.Hour
	// minTombstoneRetention applies to the oldest tombstones, as far as they exceed their share of the range or of the index.
	// They are purged even sooner if recent deletions alone would fill the index.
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

// tombstoneLimits are the fractions of each range's tombstones that the index has memory for.
type tombstoneLimits struct {
	// retainedFraction fits in three quarters of the memory that the keys leave. The last quarter is for the entries that
	// are added before the next purge.
	retainedFraction float64
	// recentFraction may be retained for minTombstoneRetention. It allows an eighth of the index, even if the keys leave less.
	recentFraction float64
}

// startPurge returns the limits of a purge, and schedules the next for when deletions have used an eighth of the memory
// that the keys leave. A purge reads the whole index, so it also awaits deletions of a 64th of that.
func (s *Store) startPurge() tombstoneLimits {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var keyCount int64
	for rangeID := range s.getRangeLimit() {
		keyCount += s.CountKeys(rangeID)
	}
	maxEntryCount := s.options.IndexBytes / indexBytesPerKey
	tombstoneCount, freeCount := s.entryCount-keyCount, max(maxEntryCount-keyCount, 0)
	s.purgeDeletionCount = s.deletionCount + max(freeCount/8, maxEntryCount/64)
	getFraction := func(maxCount int64) float64 {
		if s.options.IndexBytes == 0 || tombstoneCount <= maxCount {
			return 1
		}
		return float64(maxCount) / float64(tombstoneCount)
	}
	return tombstoneLimits{retainedFraction: getFraction(freeCount * 3 / 4), recentFraction: getFraction(max(freeCount*3/4, maxEntryCount/8))}
}

// requestPurgeIfDue requires writeMutex.
func (s *Store) requestPurgeIfDue() {
	if s.options.IndexBytes > 0 && s.deletionCount > s.purgeDeletionCount {
		s.purgeSignal.notify()
	}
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
func (s *Store) sampleTombstones(storedRange *rangeIndex, limits tombstoneLimits, now time.Time) (dueVersion uint64) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.detectSlowCursor(now)
	if storedRange.tombstoneCount == 0 {
		storedRange.tombstoneSamples = nil
		return 0
	}
	maxCount, minRetention := int64(float64(storedRange.tombstoneCount)*limits.retainedFraction), minTombstoneRetention
	rangeShare := 64 + storedRange.keyCount.Load()/4
	maxRecentCount := max(int64(float64(storedRange.tombstoneCount)*limits.recentFraction), rangeShare)
	// A full index refuses new keys, and so must reuse the memory of deleted ones.
	isIndexFull := s.options.IndexBytes > 0 && s.entryCount*indexBytesPerKey >= s.options.IndexBytes
	if hasSlowCursor := now.Sub(s.slowCursorSeenAt) < minTombstoneRetention; !hasSlowCursor {
		maxCount = min(maxCount, rangeShare)
	} else if !isIndexFull && now.Before(storedRange.cursorRetentionEnd) {
		minRetention, maxRecentCount = storedRange.cursorRetention, math.MaxInt64
	}
	samples := storedRange.tombstoneSamples
	for retainedCount := storedRange.tombstoneCount; len(samples) > 0; samples = samples[1:] {
		if age := now.Sub(samples[0].sampledAt); age < minRetention && retainedCount <= maxRecentCount || age < tombstoneRetention && retainedCount <= maxCount {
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
