package logstore

import (
	"math"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// tombstoneRetention is how far a replica may lag and still catch up from a delta instead of a full copy.
	tombstoneRetention = time.Hour
	// minTombstoneRetention applies to a range whose tombstones would otherwise take much of the index.
	minTombstoneRetention = 50 * time.Second
	// A cursor that is open for slowCursorAge suspends minTombstoneRetention, unless the index is nearly full: its reader
	// next asks for the changes since the cursor, and would otherwise get the whole range again.
	slowCursorAge = minTombstoneRetention / 3
)

// removeTombstones replaces the page of hash by one without the tombstones up to purgedVersion.
func (s *Store) removeTombstones(storedRange *rangeIndex, hash, purgedVersion uint64) (nextHash uint64) {
	current, kept := storedRange.table.GetPage(hash), s.entryBuffer[:0]
	for candidate := range current.IterateEntries() {
		if candidate.IsTombstoneUpTo(purgedVersion) {
			s.accountRecord(storedRange, record.Location(candidate.Location), 0, 0)
		} else {
			kept = append(kept, candidate)
		}
	}
	if s.entryBuffer = kept; len(kept) < current.UsedCount {
		storedRange.table.RebuildPage(hash, kept)
	}
	return index.GetNextPageHash(hash, current.Depth)
}

// purgeOldTombstones removes tombstones after one to two retention periods.
func (s *Store) purgeOldTombstones(now time.Time) (err error) {
	for rangeID := topology.RangeID(0); rangeID < s.getRangeLimit() && err == nil; rangeID++ {
		if storedRange := s.getRange(rangeID); storedRange != nil {
			err = s.purgeTombstonesIfDue(rangeID, storedRange, now)
		}
	}
	return err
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
func (s *Store) sampleTombstones(storedRange *rangeIndex, now time.Time) (dueVersion uint64) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	retention := tombstoneRetention
	s.detectSlowCursor(now)
	hasSlowCursor := now.Sub(s.slowCursorSeenAt) < minTombstoneRetention
	if storedRange.tombstoneCount > 64+storedRange.keyCount.Load()/4 && !hasSlowCursor ||
		s.options.IndexBytes > 0 && s.entryCount*indexBytesPerKey > s.options.IndexBytes*9/10 {
		retention = minTombstoneRetention
	}
	// A full index refuses new keys, and so must reuse the memory of deleted ones.
	isIndexFull := s.options.IndexBytes > 0 && s.entryCount*indexBytesPerKey >= s.options.IndexBytes
	if hasSlowCursor && !isIndexFull && now.Before(storedRange.cursorRetentionEnd) {
		retention = max(retention, storedRange.cursorRetention)
	}
	if storedRange.tombstoneCount == 0 || now.Sub(storedRange.sampledAt) < retention {
		return 0
	}
	dueVersion = storedRange.sampledTombstoneVersion
	storedRange.sampledTombstoneVersion, storedRange.sampledAt, storedRange.lowestNewTombstoneVersion = storedRange.latestTombstoneVersion, now, math.MaxUint64
	return dueVersion
}

// purgeTombstonesIfDue holds writeMutex for one page at a time.
func (s *Store) purgeTombstonesIfDue(rangeID topology.RangeID, storedRange *rangeIndex, now time.Time) error {
	dueVersion, purgedVersion := s.sampleTombstones(storedRange, now), uint64(0)
	if dueVersion == 0 {
		return nil
	}
	for _, current := range storedRange.table.IteratePages(0) {
		s.writeMutex.Lock()
		for candidate := range current.IterateEntries() {
			if candidate.IsTombstoneUpTo(dueVersion) {
				purgedVersion = max(purgedVersion, candidate.Version)
			}
		}
		s.writeMutex.Unlock()
		s.purgeYielder.addWork(minRecordWorkBytes)
	}
	if purgedVersion == 0 {
		return nil
	}
	s.purgeMutex.Lock()
	defer s.purgeMutex.Unlock()
	if err := s.logPurge(storedRange, record.UpdateHeader{RangeID: rangeID, TombstoneFloor: purgedVersion, PurgedVersion: purgedVersion}); err != nil {
		return err
	}
	for hash := s.purgePage(rangeID, storedRange, 0, purgedVersion); hash != 0; {
		s.purgeYielder.addWork(minRecordWorkBytes)
		hash = s.purgePage(rangeID, storedRange, hash, purgedVersion)
	}
	return nil
}

// logPurge appends header and raises the tombstone floor, unless the range has been cleared.
func (s *Store) logPurge(storedRange *rangeIndex, header record.UpdateHeader) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.getRange(header.RangeID) != storedRange {
		return nil
	}
	err := s.appendHeader(&header)
	if err == nil {
		s.applyHeader(&record.UpdateHeader{RangeID: header.RangeID, TombstoneFloor: header.TombstoneFloor})
	}
	return s.recordFailure("purge tombstones", err) // Before the next Apply, since the log may end in a partial record.
}

// appendHeader requires writeMutex.
func (s *Store) appendHeader(header *record.UpdateHeader) error {
	buffer, err := s.prepareAppend()
	if err == nil {
		_, err = s.appendRecords(header.AppendTo(buffer))
	}
	return err
}

// purgePage returns zero at the end of the purge. A purge ends early if a snapshot has added a tombstone up to
// purgedVersion: replay keeps that one, so its segment must not be collected as garbage.
func (s *Store) purgePage(rangeID topology.RangeID, storedRange *rangeIndex, hash, purgedVersion uint64) (nextHash uint64) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.getRange(rangeID) != storedRange || storedRange.lowestNewTombstoneVersion <= purgedVersion {
		return 0
	}
	return s.removeTombstones(storedRange, hash, purgedVersion)
}

func (s *Store) isPurgedTombstone(moved *rangeEntry) bool {
	storedRange := s.getRange(moved.rangeID)
	return storedRange != nil && moved.IsTombstoneUpTo(storedRange.tombstoneFloor.Load()) && storedRange.table.FindEntry(moved.GetFingerprint()) == nil
}

// purgeUpToFloors removes the tombstones that a floor covers, and returns the records with which replay repeats that.
func (s *Store) purgeUpToFloors() (records []byte) {
	for rangeID := range s.getRangeLimit() {
		if storedRange := s.getRange(rangeID); storedRange != nil && storedRange.tombstoneCount > 0 && storedRange.tombstoneFloor.Load() > 0 {
			header := record.UpdateHeader{RangeID: rangeID, TombstoneFloor: storedRange.tombstoneFloor.Load(), PurgedVersion: storedRange.tombstoneFloor.Load()}
			s.applyHeader(&header)
			records = header.AppendTo(records)
		}
	}
	return records
}
