// Package memory implements storage.Store and storage.Log in memory, for simulation.
// It starts no goroutine, and every result is a deterministic function of the preceding calls.
package memory

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// Store is a storage.Store in memory, which can simulate a crash.
type Store struct {
	mutex sync.RWMutex
	// current equals synced with the unsynced changes applied.
	current, synced storeState
	unsynced        []change
	staged          map[topology.RangeID]change
}

// NewStore returns an empty store.
func NewStore() *Store {
	return &Store{current: storeState{}, synced: storeState{}, staged: map[topology.RangeID]change{}}
}

// Clone returns an independent copy of the store, with the same unsynced updates and no staged ones.
func (s *Store) Clone() *Store {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return &Store{current: s.current.cloneState(), synced: s.synced.cloneState(), unsynced: slices.Clone(s.unsynced), staged: map[topology.RangeID]change{}}
}

// GetUnsyncedCount returns the number of updates that a crash may lose. PurgeTombstones counts as one update.
func (s *Store) GetUnsyncedCount() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.unsynced)
}

// Crash discards all unsynced updates except the first keptUpdateCount, which become durable.
func (s *Store) Crash(keptUpdateCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsynced = s.unsynced[:min(keptUpdateCount, len(s.unsynced))]
	s.syncChanges()
	s.current = s.synced.cloneState()
	clear(s.staged)
}

// PurgeTombstones removes every tombstone, and raises each range's tombstone floor to the highest removed version.
func (s *Store) PurgeTombstones() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordChange(change{})
}

func (s *Store) recordChange(step change) {
	s.current.applyChange(step)
	s.unsynced = append(s.unsynced, step)
}

func (s *Store) syncChanges() {
	for _, step := range s.unsynced {
		s.synced.applyChange(step)
	}
	s.unsynced = nil
}

// Apply implements storage.Store.
func (s *Store) Apply(updates []storage.Update) error {
	if err := storage.ValidateUpdates(updates); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, update := range updates {
		s.applyUpdate(cloneUpdate(update))
	}
	return nil
}

func (s *Store) applyUpdate(update *storage.Update) {
	if update.DiscardsStaged {
		delete(s.staged, update.Range)
	}
	switch {
	case !update.IsStaged:
		s.recordChange(change{update})
	case update.Applied == storage.Position{}:
		s.staged[update.Range] = append(s.staged[update.Range], update)
	default:
		s.recordChange(append(s.staged[update.Range], update))
		delete(s.staged, update.Range)
	}
}

// Sync implements storage.Store.
func (s *Store) Sync() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.syncChanges()
	return nil
}

// Close makes every update durable. The store remains usable, as if it had been opened again.
func (s *Store) Close() error { return s.Sync() }

// LoadRanges implements storage.Store.
func (s *Store) LoadRanges() (map[topology.RangeID]storage.RangeState, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	states := make(map[topology.RangeID]storage.RangeState, len(s.current))
	for rangeID, data := range s.current {
		if data.state.Applied != (storage.Position{}) || data.state.Metadata != nil {
			states[rangeID] = storage.RangeState{Applied: data.state.Applied, Metadata: bytes.Clone(data.state.Metadata)}
		}
	}
	return states, nil
}

// Get implements storage.Store.
func (s *Store) Get(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	data := s.current[rangeID]
	record, isStored := data.records[string(key)]
	if !isStored {
		return storage.Record{Version: data.tombstoneFloor}, buffer, nil
	}
	record, buffer = record.CopyValue(buffer)
	return record, buffer, nil
}

// CountKeys implements storage.Store.
func (s *Store) CountKeys(rangeID topology.RangeID) (keyCount int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, record := range s.current[rangeID].records {
		if record.Exists {
			keyCount++
		}
	}
	return keyCount
}

// GetTombstoneFloor implements storage.Store.
func (s *Store) GetTombstoneFloor(rangeID topology.RangeID) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.current[rangeID].tombstoneFloor
}

// CountOrdinaryKeys implements storage.Store.
func (s *Store) CountOrdinaryKeys(rangeID topology.RangeID) (keyCount int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for key, record := range s.current[rangeID].records {
		if record.Exists && !keyvalue.IsDeduplicationKey([]byte(key)) {
			keyCount++
		}
	}
	return keyCount
}

// ScanKeys implements storage.Store.
func (s *Store) ScanKeys(rangeID topology.RangeID, position uint64, limit int) ([][]byte, uint64, error) {
	return s.scanSelectedKeys(rangeID, position, limit, func(write storage.Write) bool { return !keyvalue.IsDeduplicationKey(write.Key) })
}

// ScanDeduplicationKeys implements storage.Store.
func (s *Store) ScanDeduplicationKeys(rangeID topology.RangeID, maxVersion, position uint64, limit int) ([][]byte, uint64, error) {
	return s.scanSelectedKeys(rangeID, position, limit, func(write storage.Write) bool {
		return keyvalue.IsDeduplicationKey(write.Key) && write.Version <= maxVersion
	})
}

func (s *Store) scanSelectedKeys(rangeID topology.RangeID, position uint64, limit int, isSelected func(storage.Write) bool) ([][]byte, uint64, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	writes := s.current[rangeID].selectWrites(func(record storage.Record) bool { return record.Exists })
	slices.SortStableFunc(writes, func(left, right storage.Write) int {
		return cmp.Compare(storage.GetScanPosition(left.Key), storage.GetScanPosition(right.Key))
	})
	page := storage.ScanPage{Limit: limit}
	for _, write := range writes {
		if isSelected(write) && storage.GetScanPosition(write.Key) >= position && !page.AddKey(write.Key) {
			break
		}
	}
	return page.Keys, page.NextPosition, nil
}

// VisitExpiringKeys implements storage.Store.
func (s *Store) VisitExpiringKeys(rangeID topology.RangeID, after, until int64, visit func(*storage.Write) bool) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, write := range s.current[rangeID].selectWrites(func(record storage.Record) bool { return after < record.ExpiresAt && record.ExpiresAt <= until }) {
		if !visit(&write) {
			break
		}
	}
	return nil
}

// CountExpiredKeys implements storage.Store.
func (s *Store) CountExpiredKeys(rangeID topology.RangeID, until int64, beforeVersion uint64) (keyCount int64, err error) {
	err = s.VisitExpiringKeys(rangeID, 0, until, func(write *storage.Write) bool {
		if write.Version < beforeVersion {
			keyCount++
		}
		return true
	})
	return keyCount, err
}

// OpenCursor implements storage.Store. The cursor returns keys in ascending order.
func (s *Store) OpenCursor(rangeID topology.RangeID, afterVersion uint64) (storage.Cursor, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	data := s.current[rangeID]
	writes := data.selectWrites(func(record storage.Record) bool { return record.Version > afterVersion })
	return &cursor{tombstoneFloor: data.tombstoneFloor, writes: writes}, nil
}

type cursor struct {
	tombstoneFloor uint64
	writes         []storage.Write
	// buffer is reused, as on disk, so that a caller that retains a write fails in simulation too.
	buffer []byte
}

func (c *cursor) GetTombstoneFloor() uint64 { return c.tombstoneFloor }

func (c *cursor) Next() (storage.Write, bool, error) {
	if len(c.writes) == 0 {
		return storage.Write{}, false, nil
	}
	write := c.writes[0]
	c.writes = c.writes[1:]
	write.Record, c.buffer = write.CopyValue(c.buffer[:0])
	return write, true, nil
}

func (c *cursor) Close() { c.writes = nil }

// TryGet implements storage.Store.
func (s *Store) TryGet(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	return s.Get(rangeID, key, buffer)
}

// GetCached implements storage.Store.
func (s *Store) GetCached(rangeID topology.RangeID, key, buffer []byte) (storage.Record, []byte, error) {
	return s.Get(rangeID, key, buffer)
}
