package logstore

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// prefetchCount is the number of reads that a cursor has in flight while it misses the page cache.
	prefetchCount = 16
	// prefetchesPerMiss reads are prefetched after a miss.
	prefetchesPerMiss = 64 * prefetchCount
	// minRecordWorkBytes makes a cursor that yields do so once per prefetchCount records.
	minRecordWorkBytes = yieldBytes / prefetchCount
	// maxGapBytes is the longest distance between two records of one read.
	maxGapBytes = 4 << 10
)

// cursor holds the locations of its records, and keeps their segments open even if they are collected. It copies the
// locations of a page before the page changes, or else at the first call of Next.
type cursor struct {
	store                        *Store
	rangeID                      topology.RangeID
	storedRange                  *rangeIndex // Nil once every page is copied.
	afterVersion, tombstoneFloor uint64
	// While index is set, Store.writeMutex guards uncopiedPages and locations.
	uncopiedPages map[*index.Page]struct{}
	locations     []record.Location // Not returned yet.
	segments      map[int]*segment  // By segment index.
	// repairedEntries has the entries of openedIndex that a repair has moved since, by their former addresses. Store.writeMutex guards it.
	repairedEntries map[record.LogAddress]index.Entry
	openedIndex     *rangeIndex

	// buffer has the bytes from bufferStart to the end of the first bufferedCount locations.
	buffer        []byte
	bufferStart   record.Location
	bufferedCount int
	// The first prefetchedCount locations are buffered, or are covered by prefetchedReadCount prefetches.
	prefetchedCount, prefetchedReadCount, prefetchCredit int
	yielder                                              yielder
}

// OpenCursor implements storage.Store. It visits no key. The cursor later keeps 8 bytes per selected key.
func (s *Store) OpenCursor(rangeID topology.RangeID, afterVersion uint64) (storage.Cursor, error) {
	if err := storage.ValidateRangeID(rangeID); err != nil {
		return nil, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	c := &cursor{store: s, rangeID: rangeID, storedRange: s.getRange(rangeID), afterVersion: afterVersion, yielder: s.newYielder()}
	if c.storedRange == nil {
		return c, nil
	}
	c.tombstoneFloor, c.uncopiedPages = c.storedRange.tombstoneFloor.Load(), map[*index.Page]struct{}{}
	for _, current := range c.storedRange.table.IteratePages(0) {
		c.uncopiedPages[current] = struct{}{}
	}
	c.openedIndex, c.repairedEntries = c.storedRange, map[record.LogAddress]index.Entry{}
	c.segments = make(map[int]*segment, len(s.segments)+len(s.coldSegments))
	for _, held := range slices.Concat(s.segments, s.coldSegments) {
		held.referenceCount.Add(1)
		c.segments[held.segmentIndex] = held
	}
	c.storedRange.cursors, s.cursorOpenTimes[c] = append(c.storedRange.cursors, c), time.Now()
	return c, nil
}

// preparePageChange precedes every change of an entry in place.
func (r *rangeIndex) preparePageChange(hash uint64) {
	for _, c := range r.cursors {
		c.copyPage(r.table.GetPage(hash))
	}
}

func (c *cursor) copyPage(source *index.Page) {
	if _, isUncopied := c.uncopiedPages[source]; !isUncopied {
		return
	}
	delete(c.uncopiedPages, source)
	for selected := range source.IterateEntries() {
		if selected.Version > c.afterVersion {
			c.locations = append(c.locations, record.Location(selected.Location))
		}
	}
}

// detachFromIndex requires writeMutex.
func (c *cursor) detachFromIndex() {
	c.storedRange.cursors = slices.DeleteFunc(c.storedRange.cursors, func(other *cursor) bool { return other == c })
	c.storedRange, c.uncopiedPages = nil, nil
}

// copyRemainingPages holds writeMutex for one page at a time. It then releases the segments that have no selected record.
func (c *cursor) copyRemainingPages() {
	mutex := &c.store.writeMutex
	mutex.Lock()
	for source := range c.uncopiedPages {
		c.copyPage(source)
		mutex.Unlock()
		c.yielder.addWork(minRecordWorkBytes)
		mutex.Lock()
	}
	c.detachFromIndex()
	mutex.Unlock()
	slices.SortFunc(c.locations, func(left, right record.Location) int {
		return cmp.Compare(left&^record.TombstoneBit, right&^record.TombstoneBit)
	})
	for segmentIndex := range c.segments {
		if _, isUsed := slices.BinarySearchFunc(c.locations, segmentIndex, func(l record.Location, segmentIndex int) int { return l.GetSegmentIndex() - segmentIndex }); !isUsed {
			c.releaseSegment(segmentIndex)
		}
	}
}

func (c *cursor) releaseSegment(segmentIndex int) {
	if err := c.segments[segmentIndex].releaseReference(); err != nil {
		slog.Error("closing a segment of a store cursor failed", "error", err)
	}
	delete(c.segments, segmentIndex)
}

func (c *cursor) GetTombstoneFloor() uint64 { return c.tombstoneFloor }

// selectRead returns how many of the sorted locations one read covers, which is at least one, and its length.
func selectRead(locations []record.Location) (recordCount int, length int64) {
	first := locations[0]
	for _, next := range locations {
		distance := next.GetOffset() - first.GetOffset()
		if recordCount > 0 && (next.GetSegmentIndex() != first.GetSegmentIndex() || distance > length+maxGapBytes || distance+int64(next.GetSize()) > yieldBytes) {
			break
		}
		recordCount, length = recordCount+1, max(length, distance+int64(next.GetSize()))
	}
	return recordCount, length
}

// fillBuffer leaves the buffer short if the file is.
func (c *cursor) fillBuffer() error {
	first := c.locations[0]
	if c.bufferStart != 0 && c.bufferStart.GetSegmentIndex() != first.GetSegmentIndex() {
		c.releaseSegment(c.bufferStart.GetSegmentIndex())
	}
	recordCount, length := selectRead(c.locations)
	c.prefetchedCount, c.prefetchedReadCount = max(c.prefetchedCount, recordCount), max(c.prefetchedReadCount-1, 0)
	for ; c.prefetchCredit > 0 && c.prefetchedReadCount < prefetchCount && c.prefetchedCount < len(c.locations); c.prefetchCredit-- {
		next := c.locations[c.prefetchedCount]
		nextCount, nextLength := selectRead(c.locations[c.prefetchedCount:])
		c.segments[next.GetSegmentIndex()].file.Advise(disk.Prefetch, next.GetOffset(), nextLength)
		c.prefetchedCount, c.prefetchedReadCount = c.prefetchedCount+nextCount, c.prefetchedReadCount+1
	}
	c.buffer = slices.Grow(c.buffer[:0], int(length))[:length]
	readBytes, isMiss, err := readPolling(c.segments[first.GetSegmentIndex()].file, c.buffer, first.GetOffset(), c.store.options.ShouldYield)
	if isMiss {
		c.prefetchCredit = prefetchesPerMiss
	}
	if c.buffer, c.bufferStart, c.bufferedCount = c.buffer[:readBytes], first, recordCount; errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (c *cursor) Next() (write storage.Write, isValid bool, err error) {
	if c.storedRange != nil {
		c.copyRemainingPages()
	}
	if len(c.locations) == 0 {
		return storage.Write{}, false, nil
	}
	if c.bufferedCount == 0 {
		err = c.fillBuffer()
	}
	source := c.locations[0]
	if start := int(source.GetOffset() - c.bufferStart.GetOffset()); err == nil && start+source.GetSize() > len(c.buffer) {
		err = record.ErrInvalidRecord
	} else if err == nil {
		encoded := record.Record(c.buffer[start:][:source.GetSize()])
		if err = encoded.VerifyWrite(c.rangeID, source, &write); err != nil {
			err = c.store.repairWrite(err, c.rangeID, c.segments[source.GetSegmentIndex()], source, encoded, &write)
		}
		if err != nil && c.readRepairedWrite(source, encoded, &write) {
			err = nil
		}
	}
	if err != nil {
		return storage.Write{}, false, c.reportReadError(source, err)
	}
	c.locations, c.bufferedCount, c.prefetchedCount = c.locations[1:], c.bufferedCount-1, c.prefetchedCount-1
	c.yielder.addWork(max(source.GetSize(), minRecordWorkBytes))
	return write, true, nil
}

// readRepairedWrite reads the record that has replaced the damaged one at source, unless its key has changed since.
func (c *cursor) readRepairedWrite(source record.Location, encoded record.Record, write *storage.Write) bool {
	s := c.store
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	repaired, isRepaired := c.repairedEntries[c.segments[source.GetSegmentIndex()].getAddress(source.GetOffset())]
	if !isRepaired || s.getRange(c.rangeID) != c.openedIndex {
		return false
	}
	current := c.openedIndex.table.FindEntry(repaired.GetFingerprint())
	if current == nil || current.GetVersion() != repaired.Version {
		return false
	}
	target := current.GetLocation()
	return target.GetSize() == source.GetSize() && s.readWrite(c.rangeID, s.segmentTable[target.GetSegmentIndex()].Load(), target, encoded, write) == nil
}

// reportReadError fails only the cursor if the damaged record has become garbage since the cursor was opened.
func (c *cursor) reportReadError(source record.Location, err error) error {
	holder := c.segments[source.GetSegmentIndex()]
	err = holder.wrapError(source.GetOffset(), err)
	if live, _ := findNextEntry(c.store.iterateRangeEntries(c.rangeID), holder, source.GetOffset()); errors.Is(err, record.ErrInvalidRecord) && record.Location(live.Location) != source {
		return errors.Join(storage.ErrCursorOutdated, err)
	}
	return c.store.recordFailure("read", err)
}

// Close does not wait: closing a collected segment frees its blocks, and the caller may hold the engine's lock.
func (c *cursor) Close() {
	c.store.workers.Go(func() {
		c.store.writeMutex.Lock()
		if c.storedRange != nil {
			c.detachFromIndex()
		}
		c.store.detectSlowCursor(time.Now())
		delete(c.store.cursorOpenTimes, c)
		c.store.writeMutex.Unlock()
		for segmentIndex := range c.segments {
			c.releaseSegment(segmentIndex)
		}
	})
}
