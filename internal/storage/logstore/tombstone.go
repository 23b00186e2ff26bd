package logstore

import (
	"math"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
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

func (e entry) isTombstoneUpTo(version uint64) bool {
	return location(e.location).isTombstone() && e.version <= version
}

// removeTombstones replaces the page of hash by one without the tombstones up to purgedVersion.
func (s *Store) removeTombstones(index *rangeIndex, hash, purgedVersion uint64) (nextHash uint64) {
	current, kept := index.getPage(hash), s.entryBuffer[:0]
	for candidate := range current.iterateEntries() {
		if candidate.isTombstoneUpTo(purgedVersion) {
			s.accountRecord(index, location(candidate.location), 0, 0)
		} else {
			kept = append(kept, candidate)
		}
	}
	if s.entryBuffer = kept; len(kept) < current.usedCount {
		index.directory.Load().setPage(hash, newPage(current.depth, kept))
	}
	return getNextPageHash(hash, current.depth)
}

// purgeOldTombstones removes tombstones after one to two retention periods.
func (s *Store) purgeOldTombstones(now time.Time) (err error) {
	for rangeID := topology.RangeID(0); rangeID < s.getRangeLimit() && err == nil; rangeID++ {
		if index := s.getRange(rangeID); index != nil {
			err = s.purgeTombstonesIfDue(rangeID, index, now)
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
		if index, end := c.openedIndex, openedAt.Add(retention); end.After(index.cursorRetentionEnd) {
			index.cursorRetention, index.cursorRetentionEnd = retention, end
		}
	}
}

// sampleTombstones returns the version up to which tombstones have been retained long enough, or zero.
func (s *Store) sampleTombstones(index *rangeIndex, now time.Time) (dueVersion uint64) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	retention := tombstoneRetention
	s.detectSlowCursor(now)
	hasSlowCursor := now.Sub(s.slowCursorSeenAt) < minTombstoneRetention
	if index.tombstoneCount > 64+index.keyCount.Load()/4 && !hasSlowCursor ||
		s.options.IndexBytes > 0 && s.entryCount*indexBytesPerKey > s.options.IndexBytes*9/10 {
		retention = minTombstoneRetention
	}
	// A full index refuses new keys, and so must reuse the memory of deleted ones.
	isIndexFull := s.options.IndexBytes > 0 && s.entryCount*indexBytesPerKey >= s.options.IndexBytes
	if hasSlowCursor && !isIndexFull && now.Before(index.cursorRetentionEnd) {
		retention = max(retention, index.cursorRetention)
	}
	if index.tombstoneCount == 0 || now.Sub(index.sampledAt) < retention {
		return 0
	}
	dueVersion = index.sampledTombstoneVersion
	index.sampledTombstoneVersion, index.sampledAt, index.lowestNewTombstoneVersion = index.latestTombstoneVersion, now, math.MaxUint64
	return dueVersion
}

// purgeTombstonesIfDue holds writeMutex for one page at a time.
func (s *Store) purgeTombstonesIfDue(rangeID topology.RangeID, index *rangeIndex, now time.Time) error {
	dueVersion, purgedVersion := s.sampleTombstones(index, now), uint64(0)
	if dueVersion == 0 {
		return nil
	}
	for _, current := range index.iteratePages(0) {
		s.writeMutex.Lock()
		for candidate := range current.iterateEntries() {
			if candidate.isTombstoneUpTo(dueVersion) {
				purgedVersion = max(purgedVersion, candidate.version)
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
	if err := s.logPurge(index, updateHeader{rangeID: rangeID, tombstoneFloor: purgedVersion, purgedVersion: purgedVersion}); err != nil {
		return err
	}
	for hash := s.purgePage(rangeID, index, 0, purgedVersion); hash != 0; {
		s.purgeYielder.addWork(minRecordWorkBytes)
		hash = s.purgePage(rangeID, index, hash, purgedVersion)
	}
	return nil
}

// logPurge appends header and raises the tombstone floor, unless the range has been cleared.
func (s *Store) logPurge(index *rangeIndex, header updateHeader) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.getRange(header.rangeID) != index {
		return nil
	}
	err := s.appendHeader(&header)
	if err == nil {
		s.applyHeader(&updateHeader{rangeID: header.rangeID, tombstoneFloor: header.tombstoneFloor})
	}
	return s.recordFailure("purge tombstones", err) // Before the next Apply, since the log may end in a partial record.
}

// appendHeader requires writeMutex.
func (s *Store) appendHeader(header *updateHeader) error {
	buffer, err := s.prepareAppend()
	if err == nil {
		_, err = s.appendRecords(header.appendTo(buffer))
	}
	return err
}

// purgePage returns zero at the end of the purge. A purge ends early if a snapshot has added a tombstone up to
// purgedVersion: replay keeps that one, so its segment must not be collected as garbage.
func (s *Store) purgePage(rangeID topology.RangeID, index *rangeIndex, hash, purgedVersion uint64) (nextHash uint64) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.getRange(rangeID) != index || index.lowestNewTombstoneVersion <= purgedVersion {
		return 0
	}
	return s.removeTombstones(index, hash, purgedVersion)
}

func (s *Store) isPurgedTombstone(moved *rangeEntry) bool {
	index := s.getRange(moved.rangeID)
	return index != nil && moved.isTombstoneUpTo(index.tombstoneFloor.Load()) && index.findEntry(moved.getFingerprint()) == nil
}

// purgeUpToFloors removes the tombstones that a floor covers, and returns the records with which replay repeats that.
func (s *Store) purgeUpToFloors() (records []byte) {
	for rangeID := range s.getRangeLimit() {
		if index := s.getRange(rangeID); index != nil && index.tombstoneCount > 0 && index.tombstoneFloor.Load() > 0 {
			header := updateHeader{rangeID: rangeID, tombstoneFloor: index.tombstoneFloor.Load(), purgedVersion: index.tombstoneFloor.Load()}
			s.applyHeader(&header)
			records = header.appendTo(records)
		}
	}
	return records
}
