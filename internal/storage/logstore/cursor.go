package logstore

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/disk"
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
	index                        *rangeIndex // Nil once every page is copied.
	afterVersion, tombstoneFloor uint64
	// While index is set, Store.writeMutex guards uncopiedPages and locations.
	uncopiedPages map[*page]struct{}
	locations     []location       // Not returned yet.
	segments      map[int]*segment // By slot.
	// repairedEntries has the entries of openedIndex that a repair has moved since, by their former addresses. Store.writeMutex guards it.
	repairedEntries map[logAddress]entry
	openedIndex     *rangeIndex

	// buffer has the bytes from bufferStart to the end of the first bufferedCount locations.
	buffer        []byte
	bufferStart   location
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
	c := &cursor{store: s, rangeID: rangeID, index: s.getRange(rangeID), afterVersion: afterVersion, yielder: s.newYielder()}
	if c.index == nil {
		return c, nil
	}
	c.tombstoneFloor, c.uncopiedPages = c.index.tombstoneFloor.Load(), map[*page]struct{}{}
	for _, current := range c.index.iteratePages(0) {
		c.uncopiedPages[current] = struct{}{}
	}
	c.openedIndex, c.repairedEntries = c.index, map[logAddress]entry{}
	c.segments = make(map[int]*segment, len(s.segments)+len(s.coldSegments))
	for _, held := range slices.Concat(s.segments, s.coldSegments) {
		held.referenceCount.Add(1)
		c.segments[held.segmentIndex] = held
	}
	c.index.cursors, s.cursorOpenTimes[c] = append(c.index.cursors, c), time.Now()
	return c, nil
}

// preparePageChange precedes every change of an entry in place.
func (r *rangeIndex) preparePageChange(hash uint64) {
	for _, c := range r.cursors {
		c.copyPage(r.getPage(hash))
	}
}

func (c *cursor) copyPage(source *page) {
	if _, isUncopied := c.uncopiedPages[source]; !isUncopied {
		return
	}
	delete(c.uncopiedPages, source)
	for selected := range source.iterateEntries() {
		if selected.version > c.afterVersion {
			c.locations = append(c.locations, location(selected.location))
		}
	}
}

// detachFromIndex requires writeMutex.
func (c *cursor) detachFromIndex() {
	c.index.cursors = slices.DeleteFunc(c.index.cursors, func(other *cursor) bool { return other == c })
	c.index, c.uncopiedPages = nil, nil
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
	slices.SortFunc(c.locations, func(left, right location) int { return cmp.Compare(left&^tombstoneBit, right&^tombstoneBit) })
	for segmentIndex := range c.segments {
		if _, isUsed := slices.BinarySearchFunc(c.locations, segmentIndex, func(l location, segmentIndex int) int { return l.getSegmentIndex() - segmentIndex }); !isUsed {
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
func selectRead(locations []location) (recordCount int, length int64) {
	first := locations[0]
	for _, next := range locations {
		distance := next.getOffset() - first.getOffset()
		if recordCount > 0 && (next.getSegmentIndex() != first.getSegmentIndex() || distance > length+maxGapBytes || distance+int64(next.getSize()) > yieldBytes) {
			break
		}
		recordCount, length = recordCount+1, max(length, distance+int64(next.getSize()))
	}
	return recordCount, length
}

// fillBuffer leaves the buffer short if the file is.
func (c *cursor) fillBuffer() error {
	first := c.locations[0]
	if c.bufferStart != 0 && c.bufferStart.getSegmentIndex() != first.getSegmentIndex() {
		c.releaseSegment(c.bufferStart.getSegmentIndex())
	}
	recordCount, length := selectRead(c.locations)
	c.prefetchedCount, c.prefetchedReadCount = max(c.prefetchedCount, recordCount), max(c.prefetchedReadCount-1, 0)
	for ; c.prefetchCredit > 0 && c.prefetchedReadCount < prefetchCount && c.prefetchedCount < len(c.locations); c.prefetchCredit-- {
		next := c.locations[c.prefetchedCount]
		nextCount, nextLength := selectRead(c.locations[c.prefetchedCount:])
		c.segments[next.getSegmentIndex()].file.Advise(disk.Prefetch, next.getOffset(), nextLength)
		c.prefetchedCount, c.prefetchedReadCount = c.prefetchedCount+nextCount, c.prefetchedReadCount+1
	}
	c.buffer = slices.Grow(c.buffer[:0], int(length))[:length]
	readBytes, isMiss, err := readPolling(c.segments[first.getSegmentIndex()].file, c.buffer, first.getOffset(), c.store.options.ShouldYield)
	if isMiss {
		c.prefetchCredit = prefetchesPerMiss
	}
	if c.buffer, c.bufferStart, c.bufferedCount = c.buffer[:readBytes], first, recordCount; errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (c *cursor) Next() (write storage.Write, isValid bool, err error) {
	if c.index != nil {
		c.copyRemainingPages()
	}
	if len(c.locations) == 0 {
		return storage.Write{}, false, nil
	}
	if c.bufferedCount == 0 {
		err = c.fillBuffer()
	}
	source := c.locations[0]
	if start := int(source.getOffset() - c.bufferStart.getOffset()); err == nil && start+source.getSize() > len(c.buffer) {
		err = errInvalidRecord
	} else if err == nil {
		encoded := record(c.buffer[start:][:source.getSize()])
		if err = encoded.verifyWrite(c.rangeID, source, &write); err != nil {
			err = c.store.repairWrite(err, c.rangeID, c.segments[source.getSegmentIndex()], source, encoded, &write)
		}
		if err != nil && c.readRepairedWrite(source, encoded, &write) {
			err = nil
		}
	}
	if err != nil {
		return storage.Write{}, false, c.reportReadError(source, err)
	}
	c.locations, c.bufferedCount, c.prefetchedCount = c.locations[1:], c.bufferedCount-1, c.prefetchedCount-1
	c.yielder.addWork(max(source.getSize(), minRecordWorkBytes))
	return write, true, nil
}

// readRepairedWrite reads the record that has replaced the damaged one at source, unless its key has changed since.
func (c *cursor) readRepairedWrite(source location, encoded record, write *storage.Write) bool {
	s := c.store
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	repaired, isRepaired := c.repairedEntries[c.segments[source.getSegmentIndex()].getAddress(source.getOffset())]
	if !isRepaired || s.getRange(c.rangeID) != c.openedIndex {
		return false
	}
	current := c.openedIndex.findEntry(repaired.getFingerprint())
	if current == nil || current.getVersion() != repaired.version {
		return false
	}
	target := current.getLocation()
	return target.getSize() == source.getSize() && s.readWrite(c.rangeID, s.segmentTable[target.getSegmentIndex()].Load(), target, encoded, write) == nil
}

// reportReadError fails only the cursor if the damaged record has become garbage since the cursor was opened.
func (c *cursor) reportReadError(source location, err error) error {
	holder := c.segments[source.getSegmentIndex()]
	err = holder.wrapError(source.getOffset(), err)
	if live, _ := findNextEntry(c.store.iterateRangeEntries(c.rangeID), holder, source.getOffset()); errors.Is(err, errInvalidRecord) && location(live.location) != source {
		return errors.Join(storage.ErrCursorOutdated, err)
	}
	return c.store.recordFailure("read", err)
}

// Close does not wait: closing a collected segment frees its blocks, and the caller may hold the engine's lock.
func (c *cursor) Close() {
	c.store.workers.Go(func() {
		c.store.writeMutex.Lock()
		if c.index != nil {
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
