package pebblestore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"leasekv/internal/storage"
	"leasekv/internal/storage/storagetest"
	"leasekv/internal/topology"
)

// harness runs a store on a file system in memory, which can lose unsynced writes.
type harness struct {
	t          *testing.T
	fileSystem *vfs.MemFS
	store      *Store
}

func newHarness(t *testing.T) *harness {
	h := &harness{t: t, fileSystem: vfs.NewCrashableMem()}
	h.openStore()
	t.Cleanup(func() { storagetest.RequireNoError(t, h.store.Close()) })
	return h
}

func (h *harness) openStore() {
	store, err := openOnFileSystem(h.fileSystem, "/data/store", Options{MemoryBytes: MinMemoryBytes})
	storagetest.RequireNoError(h.t, err)
	h.store = store
}

func (h *harness) GetStore() storage.Store { return h.store }

func (h *harness) Restart() {
	storagetest.RequireNoError(h.t, h.store.Close())
	h.openStore()
}

func (h *harness) Crash(random *rand.Rand) {
	if random.IntN(2) == 0 { // The crash then races with a flush.
		_, err := h.store.database.AsyncFlush()
		storagetest.RequireNoError(h.t, err)
	}
	h.fileSystem = h.fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))})
	h.Restart()
}

func (h *harness) PurgeTombstones() {
	storagetest.RequireNoError(h.t, h.store.sweepIndexes(h.t.Context(), time.Now().Add(2*tombstoneRetention)))
}

func TestStoreConformance(t *testing.T) {
	storagetest.RunStoreSuite(t, func(t *testing.T) storagetest.StoreHarness { return newHarness(t) })
}

func newWriteUpdate(rangeID topology.RangeID, key string, record storage.Record) []storage.Update {
	return []storage.Update{{Range: rangeID, Writes: []storage.Write{{Key: []byte(key), Record: record}}}}
}

func TestMaintenanceEmptiesIndexes(t *testing.T) {
	h := newHarness(t)
	const keyCount = 3 * sweepStepEntryCount
	for index := range uint64(keyCount) {
		for _, record := range []storage.Record{{Version: index + 1, ExpiresAt: 5, Exists: true}, {Version: index + 2}} {
			storagetest.RequireNoError(t, h.store.Apply(newWriteUpdate(0, fmt.Sprint(index), record)))
		}
	}
	countEntries := func(prefix byte) (entryCount int) {
		bounds := &pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}}
		storagetest.RequireNoError(t, h.store.visitKeys(bounds, func(*pebble.Iterator) (bool, error) { entryCount++; return true, nil }))
		return entryCount
	}
	storagetest.RequireNoError(t, h.store.sweepIndexes(t.Context(), time.Now()))
	storagetest.RequireEqual(t, "expiry entry count", countEntries(expiryIndexPrefix), 0)
	storagetest.RequireEqual(t, "count of recent tombstones", countEntries(recordPrefix), keyCount)
	h.PurgeTombstones()
	storagetest.RequireEqual(t, "count of tombstones and index entries", countEntries(recordPrefix)+countEntries(tombstoneIndexPrefix), 0)
}

func TestDamagedBlobFileIsReported(t *testing.T) {
	directory, value := t.TempDir(), bytes.Repeat([]byte("value"), 400)
	store, err := Open(directory, Options{})
	storagetest.RequireNoError(t, err)
	storagetest.RequireNoError(t, errors.Join(store.Apply(newWriteUpdate(0, "key", storage.Record{Value: value, Version: 1, Exists: true})), store.Close()))
	paths, err := filepath.Glob(filepath.Join(directory, "*.blob"))
	storagetest.RequireNoError(t, err)
	storagetest.RequireEqual(t, "blob file count", len(paths), 1)
	content, err := os.ReadFile(paths[0])
	storagetest.RequireNoError(t, err)
	content[bytes.Index(content, value)]++
	storagetest.RequireNoError(t, os.WriteFile(paths[0], content, 0o600))

	store, err = Open(directory, Options{})
	storagetest.RequireNoError(t, err)
	_, _, getErr := store.Get(0, []byte("key"), nil)
	cursor, err := store.OpenCursor(0, 0)
	storagetest.RequireNoError(t, err)
	_, _, nextErr := cursor.Next()
	cursor.Close()
	if !errors.Is(getErr, storage.ErrCorrupt) || !errors.Is(nextErr, storage.ErrCorrupt) {
		t.Errorf("Get returned %v and Next returned %v, expected ErrCorrupt", getErr, nextErr)
	}
	storagetest.RequireNoError(t, store.Close())
}

func TestOpenRefusesNewerFormatAndLowMemory(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(directory, Options{})
	storagetest.RequireNoError(t, err)
	storagetest.RequireNoError(t, errors.Join(store.database.Set([]byte(formatKey), []byte("2"), pebble.NoSync), store.database.Flush(), store.Close()))
	for expected, options := range map[string]Options{"version is 2, but this program supports 1": {}, "MemoryBytes is 5": {MemoryBytes: 5}} {
		if _, err := Open(directory, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func BenchmarkStore(b *testing.B) {
	store, err := Open(b.TempDir(), Options{})
	storagetest.RequireNoError(b, err)
	record := storage.Record{Value: make([]byte, 2048), Version: 1, Exists: true}
	updates := make([]storage.Update, topology.SlotCount)
	for index := range updates {
		updates[index] = newWriteUpdate(topology.RangeID(index), "key", record)[0]
		updates[index].Clear = true
	}
	for _, name := range []string{"ClearAndFillEmptyRanges", "ClearAndFillUsedRanges"} {
		start := time.Now()
		for index := range updates {
			storagetest.RequireNoError(b, store.Apply(updates[index:index+1]))
			cursor, err := store.OpenCursor(updates[index].Range, 0)
			storagetest.RequireNoError(b, err)
			cursor.Close()
			_, _, err = store.Get(updates[index].Range, []byte("key"), nil)
			storagetest.RequireNoError(b, err)
		}
		b.Logf("%s: %v", name, time.Since(start))
	}
	storagetest.RequireNoError(b, store.Sync())
	b.Run("Get", func(b *testing.B) {
		b.ReportAllocs()
		key, buffer := []byte("key"), make([]byte, 0, 4096)
		for b.Loop() {
			_, _, err := store.Get(topology.RangeID(rand.IntN(topology.SlotCount)), key, buffer)
			storagetest.RequireNoError(b, err)
		}
	})
	b.Run("Apply", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			index := rand.IntN(len(updates))
			updates[index].Clear = false
			storagetest.RequireNoError(b, store.Apply(updates[index:index+1]))
		}
	})
	storagetest.RequireNoError(b, store.Close())
}
