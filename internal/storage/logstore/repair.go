package logstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// maxRepairCount bounds the repairs of one process. Wider damage is fetched faster as whole ranges.
	// A salvaged store would be salvaged again, so there it bounds only repairState.records.
	maxRepairCount = 256
	// maxRetainedRecordBytes bounds a record that stays in repairState.records after its append, so that they total 1 MiB.
	maxRetainedRecordBytes = 4 << 10
	// maxMatchCount bounds the records of one RecordID, of which there are several only for chosen keys.
	maxMatchCount = 8
	// maxFetchedBytes bounds the records that are being fetched. They share a link, and could delay the start of a reply until its timeout.
	maxFetchedBytes = 256 << 10
	// maxRepairAppendWait bounds a read's wait for the append of a fetched record, which a full disk delays indefinitely.
	maxRepairAppendWait = 500 * time.Millisecond
)

// RecordID is what the index knows of a damaged record. It identifies the same bytes in another store.
type RecordID struct {
	Range topology.RangeID `json:"range"`
	// Term is that of the range's applied position. Two copies of one term have one history, so equal versions are equal writes.
	Term         uint64 `json:"term"`
	ScanPosition uint64 `json:"scan_position"`
	Version      uint64 `json:"version"`
	// Checksums are the stored one and that of the damaged bytes. One is the original's, unless the damage covers both.
	Checksums [2]uint32 `json:"checksums"`
	// IsTombstone allows a tombstone floor in place of the record. Earlier releases neither set nor read it.
	IsTombstone bool `json:"is_tombstone,omitempty"`
	// HasOneHistory is set if no forced recovery precedes Term, so that a version has had only one content.
	HasOneHistory bool `json:"-"`
	// getTerm returns the current Term, or zero if the store no longer has the record.
	getTerm func() uint64
}

// RefreshTerm returns the ID for another attempt of Options.FetchRecords, during which an election can end Term.
func (id RecordID) RefreshTerm() RecordID {
	if id.getTerm != nil {
		id.Term = max(id.Term, id.getTerm())
	}
	return id
}

// IsObsolete reports whether an update has replaced the record since its fetch began.
func (id RecordID) IsObsolete() bool { return id.getTerm != nil && id.getTerm() == 0 }

func (id RecordID) matchesEntry(candidate *index.Entry) bool {
	return candidate.GetFingerprint().GetScanPosition() == id.ScanPosition && candidate.Version == id.Version
}

func (id RecordID) matchesChecksum(candidate record.Record) bool {
	return slices.Contains(id.Checksums[:], binary.LittleEndian.Uint32(candidate))
}

// repairState lets several readers, and cursors that predate a repair, meet the same damage.
type repairState struct {
	mutex         sync.Mutex
	records       map[record.LogAddress]*replacement // Nil after releaseRecord.
	fetches       singleflight.Group                 // By address.
	fetchedBytes  *semaphore.Weighted
	isScrubbing   atomic.Bool
	isInterrupted atomic.Bool // By Options.Stopping.
	// These counts reveal whether attempts have overlapped.
	startedFetchCount, endedFetchCount atomic.Int64
	// overdueAppendCount appends have lasted for over maxRepairAppendWait.
	overdueAppendCount atomic.Int32
}

// releaseRecord follows the append of the replacement of address. The index then leads readers to that, and repairedEntries cursors.
func (r *repairState) releaseRecord(address record.LogAddress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.records[address] = nil
}

// replacement is another store's copy of a damaged record.
type replacement struct {
	encoded record.Record // Nil for a tombstone that the other store has purged.
	// appendOnce replaces the damaged record. Until it has returned nil, the index may still refer to that.
	appendOnce func() error
}

// ReadRecords returns the intact records that match id, for Options.FetchRecords of another store.
// For a purged tombstone it returns an update header with the tombstone floor.
func (s *Store) ReadRecords(id RecordID) (records [][]byte) {
	locations, holders, term := s.findMatchingRecords(id)
	for index, source := range locations {
		encoded := make([]byte, source.GetSize())
		if s.readWrite(id.Range, holders[index], source, encoded, new(storage.Write)) == nil && (term == id.Term || id.matchesChecksum(encoded)) {
			records = append(records, encoded)
		}
	}
	if len(records) == 0 && id.IsTombstone {
		return s.encodeTombstoneFloor(id)
	}
	return records
}

// findMatchingRecords does not take writeMutex, which an append holds while it waits for disk space.
// It may omit a record that collection moves meanwhile.
func (s *Store) findMatchingRecords(id RecordID) (locations []record.Location, holders []*segment, term uint64) {
	s.batchMutex.Lock()
	defer s.batchMutex.Unlock()
	storedRange := s.getRange(id.Range)
	if storedRange == nil || storedRange.state.Applied.Index < id.Version {
		return nil, nil, 0
	}
	for next := range storedRange.table.GetPage(id.ScanPosition << 16).IterateEntries() {
		if !id.matchesEntry(&next) || len(locations) == maxMatchCount {
			continue
		}
		source := record.Location(next.Location)
		holder := s.segmentTable[source.GetSegmentIndex()].Load()
		// If the entry is still current, its segment was not deleted before the segment index was loaded.
		if current := storedRange.table.FindEntry(next.GetFingerprint()); holder != nil && current != nil && current.GetLocation() == source {
			locations, holders = append(locations, source), append(holders, holder)
		}
	}
	return locations, holders, storedRange.state.Applied.Term
}

// iterateAllEntries takes no lock, like the writer of a checkpoint.
func (s *Store) iterateAllEntries() iter.Seq[rangeEntry] {
	return func(yield func(rangeEntry) bool) {
		for rangeID := range s.getRangeLimit() {
			for next := range s.iterateRangeEntries(rangeID) {
				if !yield(next) {
					return
				}
			}
		}
	}
}

func (s *Store) iterateRangeEntries(rangeID topology.RangeID) iter.Seq[rangeEntry] {
	return func(yield func(rangeEntry) bool) {
		storedRange := s.getRange(rangeID)
		if storedRange == nil {
			return
		}
		for _, current := range storedRange.table.IteratePages(0) {
			for next := range current.IterateEntries() {
				if !yield(rangeEntry{rangeID, next}) {
					return
				}
			}
		}
	}
}

// findNextEntry returns the entry whose record is the first from offset on in holder.
func findNextEntry(entries iter.Seq[rangeEntry], holder *segment, offset int64) (first rangeEntry, isFound bool) {
	for next := range entries {
		source := record.Location(next.Location)
		if source.GetSegmentIndex() == holder.segmentIndex && source.GetOffset() >= offset && (!isFound || source.GetOffset() < record.Location(first.Location).GetOffset()) {
			first, isFound = next, true
		}
	}
	return first, isFound
}

// repairWrite replaces encoded and write, whose read from source has returned readErr, by another store's copy if the
// record is damaged. Without one it returns readErr.
func (s *Store) repairWrite(readErr error, rangeID topology.RangeID, holder *segment, source record.Location, encoded record.Record, write *storage.Write) error {
	if !errors.Is(readErr, storage.ErrCorrupt) {
		return readErr
	}
	fetched := s.findReplacement(rangeID, holder, source)
	if fetched == nil {
		return readErr
	}
	if fetched.encoded == nil { // A cursor cannot skip the tombstone, because its floor may be lower.
		return cmp.Or(fetched.appendOnce(), readErr)
	}
	s.appendWithTimeout(fetched)
	copy(encoded, fetched.encoded)
	return encoded.DecodeWrite(write)
}

// appendWithTimeout leaves the record to a later repair while another append is overdue. An error fails the store.
func (s *Store) appendWithTimeout(fetched *replacement) {
	overdueCount, released := &s.repairs.overdueAppendCount, make(chan struct{})
	if overdueCount.Load() > 0 || s.isClosing() {
		return
	}
	timer := time.AfterFunc(maxRepairAppendWait, func() {
		overdueCount.Add(1)
		close(released)
	})
	s.workers.Go(func() {
		if _ = fetched.appendOnce(); timer.Stop() {
			close(released)
		} else {
			overdueCount.Add(-1)
		}
	})
	<-released
}

// repairRecord appends and returns another store's copy of the damaged record at source, or returns nil, also after a purge.
func (s *Store) repairRecord(rangeID topology.RangeID, holder *segment, source record.Location) record.Record {
	if fetched := s.findReplacement(rangeID, holder, source); fetched != nil && fetched.appendOnce() == nil {
		return fetched.encoded
	}
	return nil
}

// findReplacement returns nil if no other store supplies the damaged record at source. It does not take writeMutex.
func (s *Store) findReplacement(rangeID topology.RangeID, holder *segment, source record.Location) *replacement {
	r, address := &s.repairs, holder.getAddress(source.GetOffset())
	result, _, _ := r.fetches.Do(address.String(), func() (any, error) {
		r.mutex.Lock()
		repaired, repairCount := r.records[address], len(r.records)
		r.mutex.Unlock()
		if repaired != nil || s.options.FetchRecords == nil || repairCount >= maxRepairCount && !s.options.isSalvaging || s.getFailure() != nil {
			return repaired, nil
		}
		if repaired = s.fetchReplacement(rangeID, holder, source); repaired == nil {
			return repaired, nil
		}
		r.mutex.Lock()
		if s.options.isSalvaging && len(r.records) >= maxRepairCount {
			clear(r.records)
		}
		r.records[address] = repaired
		r.mutex.Unlock()
		return repaired, nil
	})
	return result.(*replacement)
}

func (s *Store) startScrub(holder *segment, offset int64) {
	if r := &s.repairs; !s.isClosing() && r.isScrubbing.CompareAndSwap(false, true) {
		s.workers.Go(func() {
			defer r.isScrubbing.Store(false)
			s.scrubAdjacentRecords(holder, offset)
		})
	}
}

// fetchReplacement is the part of findReplacement that runs once per record.
func (s *Store) fetchReplacement(rangeID topology.RangeID, holder *segment, source record.Location) *replacement {
	r := &s.repairs
	for weight := min(int64(source.GetSize()), maxFetchedBytes); ; weight = maxFetchedBytes {
		_ = r.fetchedBytes.Acquire(context.Background(), weight) // Only the context could fail it.
		endedCount := r.endedFetchCount.Load()
		r.startedFetchCount.Add(1)
		var fetched *replacement
		if s.getFailure() == nil {
			fetched = s.attemptFetch(rangeID, holder, source)
		}
		wasAlone := r.startedFetchCount.Load() == endedCount+1
		r.endedFetchCount.Add(1)
		r.fetchedBytes.Release(weight)
		if fetched == nil && isClosed(s.options.Stopping) {
			r.isInterrupted.Store(true)
			return nil
		}
		if fetched != nil || wasAlone { // Otherwise the other fetches may have caused a timeout, so the next attempt excludes them.
			return fetched
		}
	}
}

func (s *Store) attemptFetch(rangeID topology.RangeID, holder *segment, source record.Location) *replacement {
	damaged, _ := findNextEntry(s.iterateRangeEntries(rangeID), holder, source.GetOffset())
	storedRange := s.findIndexOfRecord(&damaged, holder)
	if storedRange == nil || record.Location(damaged.Location) != source {
		return nil
	}
	id := RecordID{Range: rangeID, Term: storedRange.appliedTerm.Load(), ScanPosition: damaged.GetFingerprint().GetScanPosition(), Version: damaged.Version}
	id.IsTombstone = source.IsTombstone()
	id.getTerm = func() uint64 {
		if s.findIndexOfRecord(&damaged, holder) != storedRange {
			return 0
		}
		return storedRange.appliedTerm.Load()
	}
	stored := make([]byte, source.GetSize())
	if _, err := holder.file.ReadAt(stored, source.GetOffset()); err == nil {
		id.Checksums = [2]uint32{binary.LittleEndian.Uint32(stored), crc32.Checksum(stored[4:], record.CastagnoliTable)}
	}
	for _, fetched := range s.options.FetchRecords(id) {
		var write storage.Write
		encoded := record.Record(slices.Clone(fetched))
		if floor, isPurged := id.decodeTombstoneFloor(encoded); isPurged {
			return &replacement{appendOnce: sync.OnceValue(func() error { return s.purgeDamagedTombstone(&damaged, holder, floor) })}
		}
		if len(encoded) != source.GetSize() || encoded.VerifyWrite(rangeID, source, &write) != nil || newEntry(s.getFingerprint(write.Key), &write, source) != damaged.Entry {
			continue
		}
		return &replacement{encoded, sync.OnceValue(func() error {
			err := s.replaceDamagedRecord(&damaged, holder, write)
			if err == nil {
				slog.Error("replaced a damaged record by the copy of another node; check the disk", "path", s.getPath(holder.getName()), "offset", source.GetOffset())
				s.startScrub(holder, source.GetOffset())
				if len(encoded) > maxRetainedRecordBytes {
					s.repairs.releaseRecord(holder.getAddress(source.GetOffset()))
				}
			}
			return err
		})}
	}
	return nil
}

// findIndexOfRecord returns nil unless the index still has expected, whose record is in holder.
func (s *Store) findIndexOfRecord(expected *rangeEntry, holder *segment) *rangeIndex {
	s.cache.Lock() // putRecord holds it while an entry is half written.
	defer s.cache.Unlock()
	storedRange := s.getRange(expected.rangeID)
	if storedRange == nil {
		return nil
	}
	for next := range storedRange.table.GetPage(expected.Hash).IterateEntries() {
		if next == expected.Entry && s.segmentTable[holder.segmentIndex].Load() == holder {
			return storedRange
		}
	}
	return nil
}

// replaceDamagedRecord does nothing if an update has replaced the record meanwhile.
func (s *Store) replaceDamagedRecord(damaged *rangeEntry, holder *segment, write storage.Write) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !holder.isCold {
		err = s.excludeFromReplay(holder)
	}
	if err == nil && s.findIndexOfRecord(damaged, holder) != nil {
		_, err = s.appendBatch([]storage.Update{{Range: damaged.rangeID, Writes: []storage.Write{write}}})
		for c := range s.cursorOpenTimes {
			if c.openedIndex == s.getRange(damaged.rangeID) {
				c.repairedEntries[holder.getAddress(record.Location(damaged.Location).GetOffset())] = damaged.Entry
			}
		}
	}
	return s.recordFailure("repair a record", err)
}

// skipInvalidRecord continues the collector's scan at the victim's next live record, after the repair of the current one
// if that is live. It reports false at the end of the scan.
func (s *Store) skipInvalidRecord() (hasMore bool) {
	c := &s.collector
	if c.reader.Offset >= c.victim.size {
		return false
	}
	next, isFound := findNextEntry(s.iterateAllEntries(), c.victim, c.reader.Offset)
	source := record.Location(next.Location)
	offset := source.GetOffset()
	if !isFound {
		return false
	}
	if offset == c.reader.Offset {
		// An update may replace the record during its repair, and then no voter has it.
		if s.repairRecord(next.rangeID, c.victim, source) == nil && s.findMovedEntry(&move{indexKey: indexKey{next.rangeID, next.GetFingerprint()}, source: source}) != nil {
			return false
		}
		offset += int64(source.GetSize())
	}
	c.reader.Offset, c.reader.Unread = offset, nil
	return true
}
