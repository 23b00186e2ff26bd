package logstore

import (
	"log/slog"
	"slices"

	"leasekv/internal/storage"
	"leasekv/internal/storage/disk"
	"leasekv/internal/topology"
)

const (
	// prefetchCount is the number of records that a cursor requests from the disk at a time.
	prefetchCount = 16
	// minRecordWorkBytes makes a cursor that yields do so once per prefetch.
	minRecordWorkBytes = yieldBytes / prefetchCount
)

// cursor holds the locations of its records, and keeps their segments open even if they are collected.
type cursor struct {
	store           *Store
	rangeID         topology.RangeID
	tombstoneFloor  uint64
	locations       []location
	segments        map[int]*segment // By slot.
	returnedCount   int
	prefetchedCount int
	buffer          []byte
	yielder         yielder
}

// OpenCursor implements storage.Store. It visits the range's index, and keeps 8 bytes per selected key.
func (s *Store) OpenCursor(rangeID topology.RangeID, afterVersion uint64) (storage.Cursor, error) {
	if err := storage.ValidateRangeID(rangeID); err != nil {
		return nil, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	opened, index := &cursor{store: s, rangeID: rangeID, segments: map[int]*segment{}, yielder: s.newYielder()}, s.getRange(rangeID)
	if index == nil {
		return opened, nil
	}
	opened.tombstoneFloor = index.tombstoneFloor.Load()
	for _, current := range index.iteratePages(0) {
		for selected := range current.iterateEntries() {
			if selected.version <= afterVersion {
				continue
			}
			source := location(selected.location)
			opened.locations = append(opened.locations, source)
			if slot := source.getSlot(); opened.segments[slot] == nil {
				opened.segments[slot] = s.slots[slot].Load()
				opened.segments[slot].referenceCount.Add(1)
			}
		}
	}
	return opened, nil
}

func (c *cursor) GetTombstoneFloor() uint64 { return c.tombstoneFloor }

func (c *cursor) Next() (write storage.Write, isValid bool, err error) {
	if c.returnedCount >= len(c.locations) {
		return storage.Write{}, false, nil
	}
	if c.returnedCount == 0 {
		slices.Sort(c.locations)
	}
	if c.returnedCount == c.prefetchedCount {
		c.prefetchedCount = min(c.prefetchedCount+prefetchCount, len(c.locations))
		for _, next := range c.locations[c.returnedCount+1 : c.prefetchedCount] {
			c.segments[next.getSlot()].file.Advise(disk.Prefetch, next.getOffset(), int64(next.getSize()))
		}
	}
	source := c.locations[c.returnedCount]
	c.buffer = slices.Grow(c.buffer[:0], source.getSize())[:source.getSize()]
	if err := c.store.readWrite(c.segments[source.getSlot()], source, c.buffer, &write); err != nil {
		return storage.Write{}, false, c.store.recordFailure("read", err)
	}
	c.returnedCount++
	c.yielder.addWork(max(source.getSize(), minRecordWorkBytes))
	return write, true, nil
}

func (c *cursor) Close() {
	for _, held := range c.segments {
		if err := held.releaseReference(); err != nil {
			slog.Error("closing a store cursor failed", "range", c.rangeID, "error", err)
		}
	}
	c.segments, c.locations = nil, nil
}
