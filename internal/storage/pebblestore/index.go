package pebblestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// timeIndex lists record keys by a non-negative time in Unix milliseconds. Apply adds entries and never removes one,
// since that would need a read, so an entry is only a hint: its user checks it against the record.
type timeIndex struct {
	prefix byte
	// earliestTime is a lower bound on the time of every entry. Scans start there, and so skip the Pebble deletion
	// markers of removed entries. It changes under Store.writeMutex.
	earliestTime atomic.Int64
}

type indexEntry struct {
	time      int64
	recordKey []byte
	version   uint64
}

func (t *timeIndex) encodeKey(time int64, recordKey []byte) []byte {
	key := append(make([]byte, 0, indexKeyHeaderBytes+len(recordKey)), t.prefix)
	return append(binary.BigEndian.AppendUint64(key, uint64(time)), recordKey...)
}

func (t *timeIndex) addEntry(batch *pebble.Batch, time int64, recordKey []byte, version uint64) error {
	t.earliestTime.Store(min(t.earliestTime.Load(), time))
	return batch.Set(t.encodeKey(time, recordKey), binary.BigEndian.AppendUint64(nil, version), nil)
}

// visitIndex calls visitEntry with the entries from startKey on, in order, until it returns false or an error.
// A nil startKey means the first entry. latestTime is inclusive.
func (s *Store) visitIndex(index *timeIndex, startKey []byte, latestTime int64, visitEntry func(indexEntry) (bool, error)) error {
	if startKey == nil {
		earliestTime := index.earliestTime.Load()
		if earliestTime > latestTime {
			return nil
		}
		startKey = index.encodeKey(earliestTime, nil)
	}
	bounds := &pebble.IterOptions{LowerBound: startKey, UpperBound: index.encodeKey(latestTime, []byte{recordPrefix + 1})}
	return s.visitKeys(bounds, func(iterator *pebble.Iterator) (bool, error) {
		key := iterator.Key()
		value, err := iterator.ValueAndErr()
		if err != nil {
			return false, err
		}
		if len(key) < indexKeyHeaderBytes+recordKeyHeaderBytes || len(value) != 8 {
			return false, fmt.Errorf("%w: an index entry has %d bytes of key and %d of value", storage.ErrCorrupt, len(key), len(value))
		}
		return visitEntry(indexEntry{
			time: int64(binary.BigEndian.Uint64(key[1:])), recordKey: key[indexKeyHeaderBytes:], version: binary.BigEndian.Uint64(value),
		})
	})
}

// isExpiryCurrent reports whether the record still expires at the time of entry.
func (s *Store) isExpiryCurrent(entry indexEntry) (isCurrent bool, err error) {
	_, err = s.visitRecord(entry.recordKey, func(record storage.Record) { isCurrent = record.ExpiresAt == entry.time })
	return isCurrent, err
}

// ListExpiredKeys implements storage.Store. It returns the keys in the order of their expiry.
func (s *Store) ListExpiredKeys(now int64, limit int, isSelected func(topology.RangeID) bool) (keys [][]byte, err error) {
	if limit <= 0 {
		return nil, nil
	}
	err = s.visitIndex(&s.expiryIndex, nil, now, func(entry indexEntry) (bool, error) {
		if !isSelected(getRangeID(entry.recordKey)) {
			return true, nil
		}
		isCurrent, err := s.isExpiryCurrent(entry)
		if isCurrent {
			keys = append(keys, bytes.Clone(entry.recordKey[recordKeyHeaderBytes:]))
		}
		return len(keys) < limit, err
	})
	return keys, err
}
