package logstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// scanPrefetchCount is the number of disk reads that ScanKeys has in flight.
const scanPrefetchCount = 32

// readMode is what a read may wait for.
type readMode uint8

const (
	nonBlocking readMode = iota
	blocksOnDisk
	blocksOnRepair
)

// findRecord returns the current location of key, and the segment if that is a value. If it is not, the version is
// that of the tombstone or the tombstone floor.
func (s *Store) findRecord(rangeID topology.RangeID, key index.Fingerprint) (source record.Location, holder *segment, version uint64) {
	for {
		storedRange := s.getRange(rangeID)
		if storedRange == nil {
			return 0, nil, 0
		}
		current := storedRange.table.GetPage(key.Hash)
		found, isFound := current.FindEntry(key)
		if !isFound {
			return 0, nil, storedRange.tombstoneFloor.Load()
		}
		if source = found.GetLocation(); source.IsTombstone() {
			holder, version = nil, found.GetVersion() // An earlier attempt may have found a value.
		} else if holder = s.segmentTable[source.GetSegmentIndex()].Load(); holder == nil {
			continue
		}
		// If the entry is still current, the segment index was not reused before it was loaded.
		if found.GetLocation() == source && storedRange.table.GetPage(key.Hash) == current && s.getRange(rangeID) == storedRange {
			return source, holder, version
		}
	}
}

// readCurrent reads the value record of key from the disk, into the spare capacity of buffer.
// The result is nil if key does not exist; write then holds only the version.
func (s *Store) readCurrent(rangeID topology.RangeID, key index.Fingerprint, buffer *[]byte, write *storage.Write) (record.Record, record.LogAddress, error) {
	return s.readCurrentRecord(rangeID, key, buffer, write, blocksOnRepair)
}

// readCurrentRecord leaves the repair of a damaged record to the background, unless mode is blocksOnRepair.
func (s *Store) readCurrentRecord(rangeID topology.RangeID, key index.Fingerprint, buffer *[]byte, write *storage.Write, mode readMode) (record.Record, record.LogAddress, error) {
	for {
		source, holder, version := s.findRecord(rangeID, key)
		if holder == nil {
			*write = storage.Write{Record: storage.Record{Version: version}}
			return nil, 0, nil
		}
		*buffer = slices.Grow(*buffer, source.GetSize())
		encoded := record.Record((*buffer)[len(*buffer):][:source.GetSize()])
		if mode == nonBlocking {
			return encoded, holder.getAddress(source.GetOffset()), s.readCachedWrite(rangeID, holder, source, encoded, write)
		}
		err := s.readWrite(rangeID, holder, source, encoded, write)
		if err != nil && s.segmentTable[holder.segmentIndex].Load() != holder {
			continue // Garbage collection has moved the record, and has closed or truncated the file.
		}
		if mode != blocksOnRepair && errors.Is(err, storage.ErrCorrupt) {
			s.startRepair(indexKey{rangeID, key})
			return nil, 0, storage.ErrRepairPending
		}
		if err = s.repairWrite(err, rangeID, holder, source, encoded, write); errors.Is(err, storage.ErrCorrupt) {
			if current, _, _ := s.findRecord(rangeID, key); current != source {
				continue // An update has replaced the damaged record.
			}
		}
		return encoded, holder.getAddress(source.GetOffset()), s.recordFailure("read", err)
	}
}

// Get implements storage.Store. It takes no lock for a small record, and reads at most one record unless it races with the deletion
// of a segment. It may overwrite the spare capacity of buffer, and allocates only to extend that.
func (s *Store) Get(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	return s.getRecord(rangeID, key, buffer, blocksOnRepair)
}

// TryGet implements storage.Store.
func (s *Store) TryGet(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	return s.getRecord(rangeID, key, buffer, blocksOnDisk)
}

// GetCached implements storage.Store. It reads from the record cache and the page cache.
func (s *Store) GetCached(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	return s.getRecord(rangeID, key, buffer, nonBlocking)
}

// HasKey reports whether key exists. It reads only the index.
func (s *Store) HasKey(rangeID topology.RangeID, key []byte) bool {
	_, holder, _ := s.findRecord(rangeID, s.getFingerprint(key))
	return holder != nil
}

func (s *Store) getRecord(rangeID topology.RangeID, key, buffer []byte, mode readMode) (storage.Record, []byte, error) {
	keyFingerprint, start := s.getFingerprint(key), len(buffer)
	source, holder, version := s.findRecord(rangeID, keyFingerprint)
	if holder == nil {
		return storage.Record{Version: version}, buffer, nil
	}
	if mode == nonBlocking && source.GetSize() >= largeRecordBytes {
		return storage.Record{}, buffer, storage.ErrNotCached
	}
	buffer, version, expiresAt, encoding, isHit := s.cache.AppendCached(growForLargeRecord(buffer, source.GetSize()), keyFingerprint, key, holder.getAddress(source.GetOffset()), source.GetSize())
	if !isHit {
		var write storage.Write
		encoded, address, err := s.readCurrentRecord(rangeID, keyFingerprint, &buffer, &write, mode)
		if !errors.Is(err, storage.ErrNotCached) { // Otherwise the caller repeats the read.
			s.cache.RecordMiss()
		}
		if err != nil || encoded == nil {
			return storage.Record{Version: write.Version}, buffer, err
		}
		if !bytes.Equal(write.Key, key) {
			return storage.Record{}, buffer, s.recordFailure("read", fmt.Errorf("%w: the record at %v has another key", storage.ErrCorrupt, address))
		}
		s.cache.OfferRecord(keyFingerprint, address, encoded)
		buffer, version, expiresAt, encoding = append(buffer, write.Value...), write.Version, write.ExpiresAt, write.Encoding
	}
	return storage.Record{Value: buffer[start:len(buffer):len(buffer)], Version: version, ExpiresAt: expiresAt, Exists: true, Encoding: encoding}, buffer, nil
}

// ScanKeys implements storage.Store. It reads the record of each key that it returns, and one more.
func (s *Store) ScanKeys(rangeID topology.RangeID, position uint64, limit int) ([][]byte, uint64, error) {
	return s.scanSelectedKeys(rangeID, position, limit, func(candidate index.Entry) bool { return !candidate.IsDeduplicationRecord() })
}

// ScanDeduplicationKeys implements storage.Store. It reads no other record.
func (s *Store) ScanDeduplicationKeys(rangeID topology.RangeID, maxVersion, position uint64, limit int) ([][]byte, uint64, error) {
	return s.scanSelectedKeys(rangeID, position, limit, func(candidate index.Entry) bool {
		return candidate.IsDeduplicationRecord() && candidate.Version <= maxVersion
	})
}

func (s *Store) scanSelectedKeys(rangeID topology.RangeID, position uint64, limit int, isSelected func(index.Entry) bool) ([][]byte, uint64, error) {
	storedRange := s.getRange(rangeID)
	if storedRange == nil || position >= 1<<48 {
		return nil, 0, storage.ValidateRangeID(rangeID)
	}
	result := storage.ScanPage{Limit: limit}
	var candidates []index.Fingerprint
	var buffer []byte
	var write storage.Write
	for _, current := range storedRange.table.IteratePages(position << 16) {
		candidates = candidates[:0]
		for candidate := range current.IterateEntries() {
			if key := candidate.GetFingerprint(); isSelected(candidate) && key.GetScanPosition() >= position && !record.Location(candidate.Location).IsTombstone() {
				candidates = append(candidates, key)
			}
		}
		slices.SortFunc(candidates, func(left, right index.Fingerprint) int { return cmp.Compare(left.Hash, right.Hash) })
		mode, prefetchedCount := blocksOnDisk, 0
		for offset, key := range candidates {
			for end := min(offset+min(max(limit-len(result.Keys), 0)+1, scanPrefetchCount), len(candidates)); prefetchedCount < end; prefetchedCount++ {
				if source, holder, _ := s.findRecord(rangeID, candidates[prefetchedCount]); holder != nil && prefetchedCount > offset {
					holder.file.Advise(disk.Prefetch, source.GetOffset(), int64(source.GetSize()))
				}
			}
			_, _, err := s.readCurrentRecord(rangeID, key, &buffer, &write, mode)
			if errors.Is(err, storage.ErrRepairPending) { // The repairs of the next records then overlap with this one.
				remaining := candidates[offset+1:]
				for _, next := range remaining[:min(len(remaining), max(limit, 0))] {
					_, _, _ = s.readCurrentRecord(rangeID, next, &buffer, &write, blocksOnDisk) // The read below gets any other error too.
				}
				mode = blocksOnRepair
				_, _, err = s.readCurrent(rangeID, key, &buffer, &write)
			}
			if err != nil {
				return nil, 0, err
			}
			if write.Exists && !result.AddKey(write.Key) {
				return result.Keys, result.NextPosition, nil
			}
		}
	}
	return result.Keys, 0, nil
}
