package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

type cursor struct {
	rangeID                      topology.RangeID
	afterVersion, tombstoneFloor uint64
	snapshot                     *pebble.Snapshot // Nil if the range has no records, and after Close.
	iterator                     *pebble.Iterator // Nil until the first Next.
	failure                      error
}

// OpenCursor implements storage.Store. The cursor reads the whole range, whatever afterVersion is.
func (s *Store) OpenCursor(rangeID topology.RangeID, afterVersion uint64) (storage.Cursor, error) {
	if err := storage.ValidateRangeID(rangeID); err != nil {
		return nil, err
	}
	s.writeMutex.Lock() // Excludes a purge, so that the floor matches the snapshot.
	defer s.writeMutex.Unlock()
	opened := &cursor{rangeID: rangeID, afterVersion: afterVersion, tombstoneFloor: s.ranges[rangeID].tombstoneFloor.Load()}
	if s.ranges[rangeID].hasRecords.Load() {
		opened.snapshot = s.database.NewSnapshot()
	}
	return opened, nil
}

func (c *cursor) GetTombstoneFloor() uint64 { return c.tombstoneFloor }

func (c *cursor) Next() (write storage.Write, isValid bool, err error) {
	if c.snapshot == nil || c.failure != nil {
		return storage.Write{}, false, c.failure
	}
	if write, isValid, err = c.findNextWrite(); err != nil {
		c.failure = fmt.Errorf("iterate over range %d: %w", c.rangeID, convertError(err))
	}
	return write, isValid, c.failure
}

func (c *cursor) findNextWrite() (write storage.Write, isValid bool, err error) {
	if c.iterator != nil {
		isValid = c.iterator.Next()
	} else if c.iterator, err = c.snapshot.NewIter(getRecordBounds(c.rangeID, 0)); err != nil {
		return storage.Write{}, false, err
	} else {
		isValid = c.iterator.First()
	}
	for ; isValid; isValid = c.iterator.Next() {
		encoded, err := c.iterator.ValueAndErr()
		if err == nil {
			write.Record, err = decodeRecord(encoded)
		}
		if err != nil {
			return storage.Write{}, false, err
		}
		if write.Version > c.afterVersion {
			write.Key = c.iterator.Key()[recordKeyHeaderBytes:]
			return write, true, nil
		}
	}
	return storage.Write{}, false, c.iterator.Error()
}

func (c *cursor) Close() {
	var err error
	if c.iterator != nil {
		err = c.iterator.Close()
	}
	if c.snapshot != nil {
		err = errors.Join(err, c.snapshot.Close())
	}
	if err != nil && c.failure == nil {
		slog.Error("closing a store cursor failed", "range", c.rangeID, "error", err)
	}
	c.iterator, c.snapshot = nil, nil
}
