package logstore

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// GetTombstoneFloor implements storage.Store.
func (s *Store) GetTombstoneFloor(rangeID topology.RangeID) uint64 {
	if storedRange := s.getRange(rangeID); storedRange != nil {
		return storedRange.tombstoneFloor.Load()
	}
	return 0
}

// purgeOldTombstones removes the tombstones whose retention has ended.
func (s *Store) purgeOldTombstones(now time.Time) (err error) {
	limits := s.startPurge()
	for rangeID := topology.RangeID(0); rangeID < s.getRangeLimit() && err == nil; rangeID++ {
		if storedRange := s.getRange(rangeID); storedRange != nil {
			err = s.purgeTombstones(rangeID, storedRange, s.sampleTombstones(storedRange, limits, now))
		}
	}
	return err
}

// purgeTombstones holds writeMutex for one page at a time.
func (s *Store) purgeTombstones(rangeID topology.RangeID, storedRange *rangeIndex, dueVersion uint64) error {
	if dueVersion == 0 {
		return nil
	}
	var purgedVersion uint64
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
