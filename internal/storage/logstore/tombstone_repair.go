package logstore

import (
	"log/slog"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// The index has no keys, so a damaged tombstone that the other stores have purged can only be purged too. Another store's
// floor proves that its retention has ended, and that this store's new floor forces no whole snapshot on that one.

// encodeTombstoneFloor returns nil unless the floor of the range covers id.
func (s *Store) encodeTombstoneFloor(id RecordID) [][]byte {
	index := s.getRange(id.Range)
	if index == nil || index.tombstoneFloor.Load() < id.Version {
		return nil
	}
	header := updateHeader{rangeID: id.Range, tombstoneFloor: index.tombstoneFloor.Load()}
	return [][]byte{header.appendTo(nil)}
}

// decodeTombstoneFloor reports whether the unverified bytes are a result of encodeTombstoneFloor for id.
func (id RecordID) decodeTombstoneFloor(encoded record) (floor uint64, isPurged bool) {
	if !id.IsTombstone || !encoded.isValid() {
		return 0, false
	}
	header, err := encoded.decodeUpdate()
	return header.tombstoneFloor, err == nil && header.rangeID == id.Range && header.tombstoneFloor >= id.Version
}

// purgeDamagedTombstone does nothing if the index no longer has the tombstone. It purges up to otherFloor, since each
// further damaged tombstone would end another cursor.
func (s *Store) purgeDamagedTombstone(damaged *rangeEntry, holder *segment, otherFloor uint64) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !holder.isCold {
		err = s.excludeFromReplay(holder)
	}
	if index := s.findIndexOfRecord(damaged, holder); err == nil && index != nil {
		// The floor is the version of every absent key, which cannot be read while that exceeds the applied index.
		if err = s.purgeAtomically(damaged.rangeID, max(damaged.version, min(otherFloor, index.state.Applied.Index))); err == nil {
			slog.Error("purged a damaged tombstone that another node has purged; check the disk", "path", s.getPath(holder.getName()), "offset", location(damaged.location).getOffset())
			s.startScrub(holder, location(damaged.location).getOffset())
		}
	}
	return s.recordFailure("purge a damaged tombstone", err)
}

// purgeAtomically requires writeMutex. It changes the index in one step, as replay does, and so needs no purgeMutex.
func (s *Store) purgeAtomically(rangeID topology.RangeID, purgedVersion uint64) error {
	header := updateHeader{rangeID: rangeID, tombstoneFloor: purgedVersion, purgedVersion: purgedVersion}
	err := s.appendHeader(&header)
	if err == nil {
		s.applyHeader(&header)
	}
	return err
}
