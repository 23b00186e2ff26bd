package logstore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// cursor holds the locations of its records, and keeps their segments open even if they are collected. It copies the
// locations of a page before the page changes, or else when a mergedCursor takes it.
type cursor struct {
	store                        *Store
	rangeID                      topology.RangeID
	storedRange                  *rangeIndex // Nil once every page is copied.
	afterVersion, tombstoneFloor uint64
	// While storedRange is set, Store.writeMutex guards uncopiedPages and copiedPages.
	uncopiedPages map[*index.Page]struct{}
	copiedPages   [][]record.Location
	// segments has the unread ones by segment index. The locations in segment i are locations[starts[i]:starts[i+1]].
	segments  []*segment
	locations []record.Location
	starts    []uint32
	// repairedEntries has the entries of openedIndex that a repair has moved since, by their former addresses. Store.writeMutex guards it.
	repairedEntries map[record.LogAddress]index.Entry
	openedIndex     *rangeIndex

	reader *mergedCursor // Serves Next.
}

// OpenCursor implements storage.Store. It visits no key. The cursor later keeps 8 bytes per selected key.
func (s *Store) OpenCursor(rangeID topology.RangeID, afterVersion uint64) (storage.Cursor, error) {
	if err := storage.ValidateRangeID(rangeID); err != nil {
		return nil, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	c := &cursor{store: s, rangeID: rangeID, storedRange: s.getRange(rangeID), afterVersion: afterVersion}
	if c.storedRange == nil {
		return c, nil
	}
	c.tombstoneFloor, c.uncopiedPages = c.storedRange.tombstoneFloor.Load(), map[*index.Page]struct{}{}
	for _, current := range c.storedRange.table.IteratePages(0) {
		c.uncopiedPages[current] = struct{}{}
	}
	c.openedIndex, c.repairedEntries = c.storedRange, map[record.LogAddress]index.Entry{}
	for _, held := range slices.Concat(s.segments, s.coldSegments) {
		c.segments = append(c.segments, make([]*segment, max(held.segmentIndex+1-len(c.segments), 0))...)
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
	locations := make([]record.Location, 0, index.MaxPageKeyCount)
	for selected := range source.IterateEntries() {
		if selected.Version > c.afterVersion {
			locations = append(locations, record.Location(selected.Location))
		}
	}
	if len(locations) > 0 {
		c.copiedPages = append(c.copiedPages, slices.Clone(locations))
	}
}

// detachFromIndex requires writeMutex.
func (c *cursor) detachFromIndex() {
	c.storedRange.cursors = slices.DeleteFunc(c.storedRange.cursors, func(other *cursor) bool { return other == c })
	c.storedRange, c.uncopiedPages = nil, nil
}

// copyRemainingPages holds writeMutex for one page at a time.
func (c *cursor) copyRemainingPages(y *yielder) {
	mutex := &c.store.writeMutex
	mutex.Lock()
	defer mutex.Unlock()
	for source := range c.uncopiedPages {
		c.copyPage(source)
		mutex.Unlock()
		y.addWork(minRecordWorkBytes)
		mutex.Lock()
	}
	if c.storedRange != nil {
		c.detachFromIndex()
	}
}

// groupLocations is a counting sort of copiedPages by segment index. It releases the segments that have no selected record.
func (c *cursor) groupLocations() {
	c.starts = make([]uint32, len(c.segments)+1)
	for _, locations := range c.copiedPages {
		for _, source := range locations {
			c.starts[source.GetSegmentIndex()]++
		}
	}
	for segmentIndex := range c.segments {
		if c.starts[segmentIndex] == 0 {
			c.releaseSegment(segmentIndex)
		} else if c.segments[segmentIndex] == nil {
			panic(fmt.Sprintf("the index of range %d refers to the missing segment index %d", c.rangeID, segmentIndex))
		}
	}
	for segmentIndex := range c.segments {
		c.starts[segmentIndex+1] += c.starts[segmentIndex]
	}
	c.locations = make([]record.Location, c.starts[len(c.segments)])
	for _, locations := range c.copiedPages {
		for _, source := range locations {
			c.starts[source.GetSegmentIndex()]--
			c.locations[c.starts[source.GetSegmentIndex()]] = source
		}
	}
	c.copiedPages = nil
}

// getLocations returns the selected records of holder.
func (c *cursor) getLocations(holder *segment) []record.Location {
	if holder.segmentIndex >= len(c.segments) || c.segments[holder.segmentIndex] != holder {
		return nil
	}
	return c.locations[c.starts[holder.segmentIndex]:c.starts[holder.segmentIndex+1]]
}

func (c *cursor) releaseSegment(segmentIndex int) {
	if c.segments[segmentIndex] == nil {
		return
	}
	if err := c.segments[segmentIndex].releaseReference(); err != nil {
		slog.Error("closing a segment of a store cursor failed", "error", err)
	}
	c.segments[segmentIndex] = nil
}

func (c *cursor) GetTombstoneFloor() uint64 { return c.tombstoneFloor }

func (c *cursor) Next() (write storage.Write, isValid bool, err error) {
	if c.reader == nil {
		c.reader = c.store.newMergedCursor()
		c.reader.AddCursor(c)
	}
	_, write, isValid, err = c.reader.Next()
	return write, isValid, err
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
