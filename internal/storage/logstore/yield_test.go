package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/cache"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

// coldFileSystem reports the first pendingCount calls of ReadCached as pending, and counts the calls.
type coldFileSystem struct {
	disk.FileSystem
	pendingCount, blockingReadCount, prefetchCount, maxTransferBytes int
	// readMutex guards blockingReadCount and prefetchCount during Open, which reads concurrently.
	readMutex sync.Mutex
}

type coldFile struct {
	disk.File
	fileSystem *coldFileSystem
}

func (c *coldFileSystem) OpenFile(path string, flags int) (disk.File, error) {
	file, err := c.FileSystem.OpenFile(path, flags)
	return coldFile{file, c}, err
}

func (f coldFile) ReadCached(buffer []byte, offset int64) disk.CacheResult {
	f.fileSystem.maxTransferBytes = max(f.fileSystem.maxTransferBytes, len(buffer))
	if f.fileSystem.pendingCount > 0 {
		f.fileSystem.pendingCount--
		return disk.Pending
	}
	if _, err := f.File.ReadAt(buffer, offset); err != nil {
		return disk.NotRead
	}
	return disk.Filled
}

func (f coldFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fileSystem.readMutex.Lock()
	f.fileSystem.blockingReadCount++
	f.fileSystem.readMutex.Unlock()
	return f.File.ReadAt(buffer, offset)
}

func (f coldFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fileSystem.maxTransferBytes = max(f.fileSystem.maxTransferBytes, len(data))
	return f.File.WriteAt(data, offset)
}

func (f coldFile) Advise(advice disk.Advice, _, _ int64) {
	if advice == disk.Prefetch {
		f.fileSystem.readMutex.Lock()
		f.fileSystem.prefetchCount++
		f.fileSystem.readMutex.Unlock()
	}
}

func openColdStore(t *testing.T, fileSystem *coldFileSystem, cacheBytes int64) *Store {
	store, err := Open(testDirectory, Options{CacheBytes: cacheBytes, FileSystem: fileSystem, ShouldYield: true, minSegmentBytes: 256 << 10, isManual: true})
	require.NoError(t, err)
	fileSystem.blockingReadCount, fileSystem.prefetchCount, fileSystem.maxTransferBytes = 0, 0, 0
	return store
}

func requireValue(t *testing.T, store *Store, keyIndex int, expected []byte) {
	record, _, err := store.Get(0, getKey(keyIndex), nil)
	require.NoError(t, err)
	storagetest.RequireEqual(t, fmt.Sprintf("whether key %d has its value", keyIndex), bytes.Equal(record.Value, expected), true)
}

func TestReadBlocksOnlyAfterMaxPollCount(t *testing.T) {
	fileSystem, value := &coldFileSystem{FileSystem: storagetest.NewFileSystem()}, bytes.Repeat([]byte("value"), 200) // Too large for the cache.
	store := openColdStore(t, fileSystem, 0)
	for keyIndex, pendingCount := range []int{0, 1, maxPollCount, maxPollCount + 1} {
		require.NoError(t, applyWrite(store, keyIndex, storage.Record{Value: value, Version: 1, Exists: true}))
		fileSystem.pendingCount = pendingCount
		requireValue(t, store, keyIndex, value)
		storagetest.RequireEqual(t, "blocking read count", fileSystem.blockingReadCount, pendingCount/(maxPollCount+1))
	}
	require.NoError(t, store.Close())
}

func TestPrefetchStartsDiskReadsOnlyAfterMiss(t *testing.T) {
	fileSystem, value := &coldFileSystem{FileSystem: storagetest.NewFileSystem()}, []byte("value")
	store := openColdStore(t, fileSystem, 1<<20)
	// Key 0 will be cached, 1 and 2 are not, 3 is deleted and 4 is absent.
	var keys [][]byte
	for keyIndex := range 4 {
		require.NoError(t, applyWrite(store, keyIndex, storage.Record{Value: value, Version: 1, Exists: keyIndex < 3}))
		keys = append(keys, getKey(keyIndex))
	}
	keys = append(keys, getKey(4))
	require.NoError(t, store.Close())
	store = openColdStore(t, fileSystem, 1<<20)
	for bucketIndex := range uint32(256) { // A full cache admits a key at its second miss. No real key has an even hash.
		store.cache.OfferRecord(index.Fingerprint{Hash: 2, Check: bucketIndex << 24}, 1, make(record.Record, store.cache.GetUsableBytes()/256-cache.ItemHeaderBytes))
	}
	require.Equal(t, store.cache.GetUsableBytes(), store.cache.GetInsertedBytes())
	for missCount := range 2 {
		fileSystem.pendingCount = missCount
		requireValue(t, store, 0, value)
		storagetest.RequireEqual(t, "prefetch count of the read", fileSystem.prefetchCount, missCount)
		fileSystem.prefetchCount = 0
		for range 2 * diskPrefetchesPerMiss {
			store.PrefetchKeys(make([]topology.RangeID, len(keys)), keys, make([][]byte, len(keys)))
		}
		store.startQueuedPrefetches()
		storagetest.RequireEqual(t, "prefetch count", fileSystem.prefetchCount, missCount*2*diskPrefetchesPerMiss)
	}
	require.NoError(t, store.Close())
}

func TestOnlyABlockingReadStartsPrefetches(t *testing.T) {
	fileSystem := &coldFileSystem{FileSystem: storagetest.NewFileSystem()}
	store := openColdStore(t, fileSystem, 0)
	require.NoError(t, applyWrite(store, 0, storage.Record{Value: make([]byte, 1000), Version: 1, Exists: true}))
	for range 2 * maxQueuedPrefetchCount {
		store.diskPrefetchCount.Store(1)
		store.PrefetchKeys(make([]topology.RangeID, 2), [][]byte{getKey(0), getKey(1)}, make([][]byte, 2))
	}
	require.Zero(t, fileSystem.prefetchCount)
	requireValue(t, store, 0, make([]byte, 1000))
	require.Equal(t, maxQueuedPrefetchCount, fileSystem.prefetchCount)
	require.NoError(t, store.Close())
}

// TestYieldingStoreKeepsValues has records that span the steps of Apply and of collection.
func TestYieldingStoreKeepsValues(t *testing.T) {
	memory, source := storagetest.NewFileSystem(), rand.NewChaCha8([32]byte{})
	fileSystem, random := &coldFileSystem{FileSystem: memory}, rand.New(source)
	store, values := openColdStore(t, fileSystem, 0), make([][]byte, 60)
	for version := range uint64(200) {
		keyIndex := random.IntN(1 + random.IntN(len(values)))
		values[keyIndex] = make([]byte, random.IntN(3*yieldBytes))
		_, _ = source.Read(values[keyIndex]) // It never fails.
		require.NoError(t, applyWrite(store, keyIndex, storage.Record{Value: values[keyIndex], Version: version + 1, Exists: true}))
		fileSystem.pendingCount = random.IntN(2)
		finishBackgroundWork(t, store)
	}
	storagetest.RequireEqual(t, "bytes of the largest write or cached read", fileSystem.maxTransferBytes, yieldBytes)
	storagetest.RequireEqual(t, "whether collection has copied records", slices.ContainsFunc(store.coldSegments, func(cold *segment) bool { return cold.size > yieldBytes }), true)
	require.NoError(t, store.Sync())
	crashed := &coldFileSystem{FileSystem: memory.Crash(random)}
	_ = store.Close() // Its file system has lost power.
	store = openColdStore(t, crashed, 0)
	for keyIndex, value := range values {
		requireValue(t, store, keyIndex, value)
	}
	require.NoError(t, store.Close())
}

func TestReaderWithoutBudgetMakesOneRead(t *testing.T) {
	fileSystem, content := &coldFileSystem{FileSystem: disk.OS{}}, bytes.Repeat([]byte("content"), yieldBytes)
	file, err := fileSystem.OpenFile(filepath.Join(t.TempDir(), "file"), os.O_CREATE)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, err)
	fileSystem.maxTransferBytes = 0
	buffer := make([]byte, len(content))
	_, err = yieldingReader{file, &yielder{isEnabled: true, budget: -time.Hour, replenishedAt: time.Now()}}.ReadAt(buffer, 0)
	require.NoError(t, errors.Join(err, file.Close()))
	storagetest.RequireEqual(t, "whether the content was read", bytes.Equal(buffer, content), true)
	storagetest.RequireEqual(t, "blocking read count", fileSystem.blockingReadCount, 1)
	storagetest.RequireEqual(t, "bytes of the largest cached read", fileSystem.maxTransferBytes, 0)
}

func TestGetCachedNeverBlocks(t *testing.T) {
	fileSystem, value := &coldFileSystem{FileSystem: storagetest.NewFileSystem()}, bytes.Repeat([]byte("value"), 200) // Too large for the cache.
	store := openColdStore(t, fileSystem, 0)
	require.NoError(t, applyWrite(store, 0, storage.Record{Version: 1, Value: value, Exists: true}))
	fileSystem.pendingCount = 1
	_, buffer, err := store.GetCached(0, getKey(0), []byte("prefix"))
	require.ErrorIs(t, err, storage.ErrNotCached)
	stored, buffer, err := store.GetCached(0, getKey(0), buffer)
	require.NoError(t, err)
	require.Equal(t, value, stored.Value)
	require.Equal(t, "prefix"+string(value), string(buffer))

	_, err = store.getActiveSegment().file.WriteAt([]byte("damage"), store.getActiveSegment().size-10)
	require.NoError(t, err)
	_, _, err = store.GetCached(0, getKey(0), nil)
	require.ErrorIs(t, err, storage.ErrNotCached)
	require.Zero(t, fileSystem.blockingReadCount)
	require.NoError(t, store.Close())
}
