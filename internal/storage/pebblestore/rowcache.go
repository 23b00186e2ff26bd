package pebblestore

import (
	"sync/atomic"

	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// maxRowBytes bounds the key and value of a cached row, and so the memory of the cache.
const maxRowBytes = 2304

// row is immutable. One whose record does not exist only marks that its slot was invalidated.
type row struct {
	rangeID    topology.RangeID
	clearCount uint64
	key        string
	record     storage.Record
}

// rowCache is direct-mapped and lock-free. A reader fills a slot only if it is unchanged since before its read.
type rowCache []atomic.Pointer[row]

func (c rowCache) getSlot(key []byte) *atomic.Pointer[row] {
	return &c[storage.GetScanPosition(key)%uint64(len(c))]
}

// invalidateRows follows the commit of updates.
func (s *Store) invalidateRows(updates []storage.Update) {
	for index := range updates {
		update := &updates[index]
		if update.Clear {
			s.ranges[update.Range].clearCount.Add(1)
		}
		for _, write := range update.Writes {
			s.rows.getSlot(write.Key).Store(&row{})
		}
	}
}

// Get implements storage.Store.
func (s *Store) Get(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	if err := storage.ValidateRangeID(rangeID); err != nil {
		return storage.Record{}, buffer, err
	}
	slot, clearCount := s.rows.getSlot(key), s.ranges[rangeID].clearCount.Load()
	cached := slot.Load()
	if cached != nil && cached.record.Exists && cached.rangeID == rangeID && cached.clearCount == clearCount && cached.key == string(key) {
		record, buffer := cached.record.CopyValue(buffer)
		return record, buffer, nil
	}
	record, buffer, err := s.readRecord(rangeID, key, buffer)
	if err == nil && record.Exists && len(key)+len(record.Value) <= maxRowBytes {
		copied, _ := record.CopyValue(nil)
		slot.CompareAndSwap(cached, &row{rangeID, clearCount, string(key), copied})
	}
	return record, buffer, err
}
