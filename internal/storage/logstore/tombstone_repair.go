package logstore

import (
	"log/slog"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// The index has no keys, so a damaged tombstone that the other stores have purged can only be purged too. Another store's
// floor proves that its retention has ended, and that this store's new floor forces no whole snapshot on that one.

// encodeTombstoneFloor returns nil unless the floor of the range covers id.
func (s *Store) encodeTombstoneFloor(id RecordID) [][]byte {
	storedRange := s.getRange(id.Range)
	if storedRange == nil || storedRange.tombstoneFloor.Load() < id.Version {
		return nil
	}
	header := record.UpdateHeader{RangeID: id.Range, TombstoneFloor: storedRange.tombstoneFloor.Load()}
	return [][]byte{header.AppendTo(nil)}
}

// decodeTombstoneFloor reports whether the unverified bytes are a result of encodeTombstoneFloor for id.
func (id RecordID) decodeTombstoneFloor(encoded record.Record) (floor uint64, isPurged bool) {
	if !id.IsTombstone || !encoded.IsValid() {
		return 0, false
	}
	header, err := encoded.DecodeUpdate()
	return header.TombstoneFloor, err == nil && header.RangeID == id.Range && header.TombstoneFloor >= id.Version
}

// purgeDamagedTombstone does nothing if the index no longer has the tombstone. It purges up to otherFloor, since each
// further damaged tombstone would end another cursor.
func (s *Store) purgeDamagedTombstone(damaged *rangeEntry, holder *segment, otherFloor uint64) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !holder.isCold {
		err = s.excludeFromReplay(holder)
	}
	if storedRange := s.findIndexOfRecord(damaged, holder); err == nil && storedRange != nil {
		// The floor is the version of every absent key, which cannot be read while that exceeds the applied index.
		if err = s.purgeAtomically(damaged.rangeID, max(damaged.Version, min(otherFloor, storedRange.state.Applied.Index))); err == nil {
			slog.Error("purged a damaged tombstone that another node has purged; check the disk", "path", s.getPath(holder.getName()), "offset", record.Location(damaged.Location).GetOffset())
			s.startScrub(holder, record.Location(damaged.Location).GetOffset())
		}
	}
	return s.recordFailure("purge a damaged tombstone", err)
}

// purgeAtomically requires writeMutex. It changes the index in one step, as replay does, and so needs no purgeMutex.
func (s *Store) purgeAtomically(rangeID topology.RangeID, purgedVersion uint64) error {
	header := record.UpdateHeader{RangeID: rangeID, TombstoneFloor: purgedVersion, PurgedVersion: purgedVersion}
	err := s.appendHeader(&header)
	if err == nil {
		s.applyHeader(&header)
	}
	return err
}
