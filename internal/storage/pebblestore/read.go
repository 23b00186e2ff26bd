package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// keyBufferPool avoids an allocation per Get: a key passed to Pebble escapes to the heap.
var keyBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func (s *Store) readRecord(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	keyBuffer := keyBufferPool.Get().(*[]byte)
	defer keyBufferPool.Put(keyBuffer)
	*keyBuffer = appendRecordKey((*keyBuffer)[:0], rangeID, key)
	var record storage.Record
	extendedBuffer := buffer
	isStored, err := s.visitRecord(*keyBuffer, func(stored storage.Record) { record, extendedBuffer = stored.CopyValue(buffer) })
	if err != nil {
		return storage.Record{}, buffer, err
	}
	if !isStored {
		// Loaded after the lookup, because a purge raises the floor before it removes a tombstone.
		record.Version = s.ranges[rangeID].tombstoneFloor.Load()
	}
	return record, extendedBuffer, nil
}

// visitRecord calls useRecord with the record or tombstone at recordKey, if any. The value is valid during the call.
func (s *Store) visitRecord(recordKey []byte, useRecord func(storage.Record)) (isStored bool, err error) {
	encoded, closer, err := s.database.Get(recordKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		var record storage.Record
		if record, err = decodeRecord(encoded); err == nil {
			useRecord(record)
		}
		// Pebble reports a failed read of a blob file as an empty value, and returns the cause only from Close.
		if closeErr := closer.Close(); closeErr != nil {
			err = closeErr
		}
	}
	if err != nil {
		return false, fmt.Errorf("read from range %d: %w", getRangeID(recordKey), convertError(err))
	}
	return true, nil
}

// visitKeys calls visitKey at each key within bounds, until it returns false or an error.
func (s *Store) visitKeys(bounds *pebble.IterOptions, visitKey func(*pebble.Iterator) (bool, error)) error {
	iterator, err := s.database.NewIter(bounds)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if isValid, err = visitKey(iterator); !isValid || err != nil {
			break
		}
	}
	return errors.Join(convertError(err), convertError(iterator.Close()))
}

func getRecordBounds(rangeID topology.RangeID, position uint64) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: appendRecordBound(nil, rangeID, position), UpperBound: appendRecordBound(nil, rangeID+1, 0)}
}

// visitExistingKeys calls visitKey with the range's existing keys from position on, until it returns false.
// It reads no blob file.
func (s *Store) visitExistingKeys(rangeID topology.RangeID, position uint64, visitKey func([]byte) bool) error {
	if err := storage.ValidateRangeID(rangeID); err != nil || position >= 1<<48 || !s.ranges[rangeID].hasRecords.Load() {
		return err
	}
	return s.visitKeys(getRecordBounds(rangeID, position), func(iterator *pebble.Iterator) (bool, error) {
		value := iterator.LazyValue()
		return value.Len() == tombstoneBytes || visitKey(iterator.Key()[recordKeyHeaderBytes:]), nil
	})
}

// CountKeys implements storage.Store by scanning the range's keys. After a read error, which it logs, the count is
// a lower bound.
func (s *Store) CountKeys(rangeID topology.RangeID) (keyCount int64) {
	if err := s.visitExistingKeys(rangeID, 0, func([]byte) bool { keyCount++; return true }); err != nil {
		slog.Error("counting keys failed", "range", rangeID, "error", err)
	}
	return keyCount
}

// ScanKeys implements storage.Store.
func (s *Store) ScanKeys(rangeID topology.RangeID, position uint64, limit int) ([][]byte, uint64, error) {
	page := storage.ScanPage{Limit: limit}
	err := s.visitExistingKeys(rangeID, position, page.AddKey)
	return page.Keys, page.NextPosition, err
}
