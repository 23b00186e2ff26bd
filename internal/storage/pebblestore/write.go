package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// maxRangeDeletionCount triggers a flush. The first read after each range deletion re-sorts all of those in the
// memtable, so clearing thousands of ranges would otherwise take quadratic time.
const maxRangeDeletionCount = 256

// Apply implements storage.Store. It commits one batch and reads nothing.
func (s *Store) Apply(updates []storage.Update) error {
	if err := storage.ValidateUpdates(updates); err != nil {
		return err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer s.batch.Reset()
	defer s.invalidateRows(updates)
	for index := range updates {
		if err := s.addUpdate(&updates[index]); err != nil {
			return fmt.Errorf("update range %d: %w", updates[index].Range, err)
		}
	}
	if err := s.commitBatch(); err != nil || s.rangeDeletionCount < maxRangeDeletionCount {
		return err
	}
	s.rangeDeletionCount = 0
	_, err := s.database.AsyncFlush()
	return err
}

func (s *Store) commitBatch() error {
	if s.batch.Empty() {
		return nil
	}
	if err := s.batch.Commit(pebble.NoSync); err != nil {
		return fmt.Errorf("commit to store: %w", err)
	}
	s.commitCount.Add(1)
	return nil
}

func (s *Store) addUpdate(update *storage.Update) (err error) {
	rangeID := update.Range
	if update.Clear {
		err = s.addClear(rangeID)
	}
	err = errors.Join(err, s.raiseTombstoneFloor(rangeID, update.TombstoneFloor))
	if hasRecords := &s.ranges[rangeID].hasRecords; len(update.Writes) > 0 && !hasRecords.Load() {
		hasRecords.Store(true)
		err = errors.Join(err, s.setStateField(rangeID, hasRecordsField, nil))
	}
	for index := 0; index < len(update.Writes) && err == nil; index++ {
		err = s.addWrite(rangeID, &update.Writes[index])
	}
	if update.Applied != (storage.Position{}) {
		var encoded [16]byte
		binary.BigEndian.PutUint64(encoded[:], update.Applied.Term)
		binary.BigEndian.PutUint64(encoded[8:], update.Applied.Index)
		err = errors.Join(err, s.setStateField(rangeID, appliedField, encoded[:]))
	}
	if update.Metadata != nil {
		err = errors.Join(err, s.setStateField(rangeID, metadataField, update.Metadata))
	}
	return err
}

func (s *Store) setStateField(rangeID topology.RangeID, field byte, value []byte) error {
	return s.batch.Set(encodeStateKey(rangeID, field), value, nil)
}

// addClear leaves the range's index entries to maintenance. It writes a range deletion only if there are records,
// because thousands of them in a memtable make reads slow.
func (s *Store) addClear(rangeID topology.RangeID) (err error) {
	summary := &s.ranges[rangeID]
	if summary.hasRecords.Swap(false) {
		s.rangeDeletionCount++
		bounds := getRecordBounds(rangeID, 0)
		err = s.batch.DeleteRange(bounds.LowerBound, bounds.UpperBound, nil)
	}
	summary.tombstoneFloor.Store(0)
	for _, field := range []byte{appliedField, floorField, metadataField, hasRecordsField} {
		err = errors.Join(err, s.batch.Delete(encodeStateKey(rangeID, field), nil))
	}
	return err
}

func (s *Store) raiseTombstoneFloor(rangeID topology.RangeID, version uint64) error {
	floor := &s.ranges[rangeID].tombstoneFloor
	if version <= floor.Load() {
		return nil
	}
	floor.Store(version)
	return s.setStateField(rangeID, floorField, binary.BigEndian.AppendUint64(nil, version))
}

func (s *Store) addWrite(rangeID topology.RangeID, write *storage.Write) error {
	s.keyBuffer = appendRecordKey(s.keyBuffer[:0], rangeID, write.Key)
	operation := s.batch.SetDeferred(len(s.keyBuffer), getRecordSize(&write.Record))
	copy(operation.Key, s.keyBuffer)
	encodeRecord(operation.Value, &write.Record)
	if err := operation.Finish(); err != nil {
		return err
	}
	switch {
	case !write.Exists:
		return s.tombstoneIndex.addEntry(s.batch, time.Now().UnixMilli(), s.keyBuffer, write.Version)
	case write.ExpiresAt > 0:
		return s.expiryIndex.addEntry(s.batch, write.ExpiresAt, s.keyBuffer, write.Version)
	}
	return nil
}
