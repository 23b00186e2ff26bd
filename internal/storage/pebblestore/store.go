// Package pebblestore implements storage.Store on Pebble, with large values in blob files and no write-ahead log.
package pebblestore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"leasekv/internal/storage"
	"leasekv/internal/storage/durable"
	"leasekv/internal/topology"
)

// rangeSummary mirrors two stored fields of a range, so that neither Get nor Apply reads them from Pebble.
// Writers change it under writeMutex, before they commit their batch.
type rangeSummary struct {
	tombstoneFloor atomic.Uint64
	hasRecords     atomic.Bool
	clearCount     atomic.Uint64 // Invalidates cached rows.
}

// Store is a storage.Store on disk. No method may be called during or after Close.
type Store struct {
	database *pebble.DB
	rows     rowCache
	ranges   [topology.SlotCount]rangeSummary

	// writeMutex serializes Apply, OpenCursor and maintenance steps, and guards the fields of this group.
	writeMutex                  sync.Mutex
	batch                       *pebble.Batch
	keyBuffer                   []byte
	tombstoneIndex, expiryIndex timeIndex
	rangeDeletionCount          int // Since the last flush that Apply requested.

	commitCount       atomic.Uint64
	syncMutex         sync.Mutex
	syncedCommitCount uint64 // Guarded by syncMutex.

	stopMaintenance context.CancelFunc
	maintenance     sync.WaitGroup
}

// Open creates or opens the store in directory.
func Open(directory string, options Options) (*Store, error) {
	return openOnFileSystem(vfs.Default, directory, options)
}

func openOnFileSystem(fileSystem vfs.FS, directory string, options Options) (*Store, error) {
	memoryBytes := cmp.Or(options.MemoryBytes, DefaultMemoryBytes)
	if memoryBytes < MinMemoryBytes {
		return nil, fmt.Errorf("MemoryBytes is %d, expected at least %d", memoryBytes, MinMemoryBytes)
	}
	if err := durable.CreateDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	if _, err := fileSystem.Stat(fileSystem.PathJoin(directory, "index")); err == nil {
		return nil, fmt.Errorf("open store %s: the directory belongs to storage_engine = \"log\"", directory)
	}
	database, err := pebble.Open(directory, newPebbleOptions(fileSystem, memoryBytes/2))
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", directory, convertError(err))
	}
	store := &Store{database: database, batch: database.NewBatch(), rows: make(rowCache, memoryBytes/2/maxRowBytes)}
	store.tombstoneIndex.prefix, store.expiryIndex.prefix = tombstoneIndexPrefix, expiryIndexPrefix
	if err = store.checkFormat(); err == nil {
		err = store.loadSummaries()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", directory, convertError(err)), database.Close())
	}
	maintenanceContext, cancel := context.WithCancel(context.Background())
	store.stopMaintenance = cancel
	store.maintenance.Go(func() { store.runMaintenance(maintenanceContext) })
	return store, nil
}

// checkFormat verifies the format version. In a new store it is the first write, so every non-empty prefix has it.
func (s *Store) checkFormat() error {
	version, closer, err := s.database.Get([]byte(formatKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return s.database.Set([]byte(formatKey), []byte(formatVersion), pebble.NoSync)
	} else if err != nil {
		return err
	}
	if string(version) != formatVersion {
		err = fmt.Errorf("format version is %s, but this program supports %s", version, formatVersion)
	}
	return errors.Join(err, closer.Close())
}

func (s *Store) loadSummaries() error {
	return s.visitStateFields(func(rangeID topology.RangeID, field byte, value []byte) {
		switch field {
		case floorField:
			s.ranges[rangeID].tombstoneFloor.Store(binary.BigEndian.Uint64(value))
		case hasRecordsField:
			s.ranges[rangeID].hasRecords.Store(true)
		}
	})
}

// LoadRanges implements storage.Store.
func (s *Store) LoadRanges() (map[topology.RangeID]storage.RangeState, error) {
	states := map[topology.RangeID]storage.RangeState{}
	err := s.visitStateFields(func(rangeID topology.RangeID, field byte, value []byte) {
		state := states[rangeID]
		switch field {
		case appliedField:
			state.Applied = storage.Position{Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(value[8:])}
		case metadataField:
			state.Metadata = append([]byte{}, value...)
		default:
			return
		}
		states[rangeID] = state
	})
	return states, err
}

// visitStateFields calls visitField with every stored field of every range, after validating its size.
func (s *Store) visitStateFields(visitField func(rangeID topology.RangeID, field byte, value []byte)) error {
	bounds := &pebble.IterOptions{LowerBound: []byte{statePrefix}, UpperBound: []byte{statePrefix + 1}}
	return s.visitKeys(bounds, func(iterator *pebble.Iterator) (bool, error) {
		key := iterator.Key()
		value, err := iterator.ValueAndErr()
		if err != nil {
			return false, err
		}
		if len(key) != stateKeyBytes || getRangeID(key) >= topology.SlotCount ||
			key[3] == appliedField && len(value) != 16 || key[3] == floorField && len(value) != 8 {
			return false, fmt.Errorf("%w: state key %x has %d bytes of value", storage.ErrCorrupt, key, len(value))
		}
		visitField(getRangeID(key), key[3], value)
		return true, nil
	})
}

// Sync implements storage.Store by flushing the memtables.
func (s *Store) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	commitCount := s.commitCount.Load()
	if commitCount == s.syncedCommitCount {
		return nil
	}
	if err := s.database.Flush(); err != nil {
		return fmt.Errorf("flush store: %w", err)
	}
	s.syncedCommitCount = commitCount
	return nil
}

// Close makes every update durable and releases the store. The caller closes all cursors first.
func (s *Store) Close() error {
	s.stopMaintenance()
	s.maintenance.Wait()
	return errors.Join(s.Sync(), s.batch.Close(), s.database.Close())
}

// convertError adds storage.ErrCorrupt to Pebble's corruption errors.
func convertError(err error) error {
	if err != nil && pebble.IsCorruptionError(err) && !errors.Is(err, storage.ErrCorrupt) {
		return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return err
}
