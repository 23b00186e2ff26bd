package logstore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

const testDirectory = "/data/store"

// harness runs a store with tiny segments on a file system in memory.
type harness struct {
	t          testing.TB
	fileSystem *storagetest.FileSystem
	store      *Store
	isManual   bool
	now        time.Time
}

func newHarness(t testing.TB, isManual bool) *harness {
	h := &harness{t: t, fileSystem: storagetest.NewFileSystem(), isManual: isManual, now: time.Now()}
	h.openStore()
	t.Cleanup(func() { _ = h.store.Close() }) // Some tests make the store fail.
	return h
}

func openTestStore(fileSystem *storagetest.FileSystem, isManual bool) (*Store, error) {
	return Open(testDirectory, Options{CacheBytes: 32 << 10, FileSystem: fileSystem, minSegmentBytes: 1 << 10, isManual: isManual})
}

func (h *harness) openStore() {
	store, err := openTestStore(h.fileSystem, h.isManual)
	require.NoError(h.t, err)
	h.store = store
}

func (h *harness) GetStore() storage.Store { return h.store }

func (h *harness) Restart() {
	require.NoError(h.t, h.store.Close())
	h.openStore()
}

func (h *harness) Crash(random *rand.Rand) {
	h.fileSystem = h.fileSystem.Crash(random)
	h.Restart()
}

func (h *harness) PurgeTombstones() {
	for range 2 {
		h.now = h.now.Add(2 * tombstoneRetention)
		h.store.writeMutex.Lock()
		for opened := range h.store.cursorOpenTimes { // A slow cursor would defer the purge.
			h.store.cursorOpenTimes[opened] = h.now
		}
		h.store.writeMutex.Unlock()
		require.NoError(h.t, h.store.purgeOldTombstones(h.now))
	}
}

func TestStoreConformance(t *testing.T) {
	storagetest.RunStoreSuite(t, func(t *testing.T) storagetest.StoreHarness { return newHarness(t, false) })
}
