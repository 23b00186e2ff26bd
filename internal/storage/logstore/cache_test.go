package logstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

func TestDataThatFitsInCacheIsNeverReadFromFiles(t *testing.T) {
	memory := storagetest.NewFileSystem()
	fileSystem, random := &coldFileSystem{FileSystem: memory}, rand.New(rand.NewPCG(0, 0))
	options, values := Options{CacheBytes: 256 << 20, FileSystem: fileSystem, minSegmentBytes: 8 << 10, isManual: true}, make([][]byte, 40)
	store := openPacedStore(t, options)
	countFileReads := func() int {
		fileSystem.pendingCount, fileSystem.blockingReadCount = len(values), 0
		for keyIndex, value := range values {
			requireValue(t, store, keyIndex, value)
		}
		return fileSystem.blockingReadCount
	}
	for count := range 3000 {
		keyIndex := count
		if count >= len(values) {
			keyIndex = random.IntN(1 + random.IntN(len(values)))
		}
		values[keyIndex] = bytes.Repeat([]byte{byte(count)}, 2000+count/1000*100)
		require.NoError(t, applyWrite(store, keyIndex, storage.Record{Value: values[keyIndex], Version: 1, Exists: true}))
		finishBackgroundWork(t, store)
	}
	require.NotEmpty(t, store.coldSegments)
	require.Zero(t, countFileReads())
	require.Less(t, store.cache.GetInsertedBytes(), uint64(300<<10), "only a longer value needs a new item")
	fileSystem.FileSystem = memory.Clone()
	store = openPacedStore(t, options)
	require.Equal(t, []int{len(values), 0}, []int{countFileReads(), countFileReads()})
}

// TestHitsRaceWithChangesOfItems requires whole values while items are overwritten in place, and the cache shrinks.
func TestHitsRaceWithChangesOfItems(t *testing.T) {
	const keyCount, valueBytes, cacheBytes, sharedBytes = 60, 16 << 10, 256 << 10, 1 << 20
	var remainingSharedBytes int64
	store := openPacedStore(t, Options{
		FileSystem: storagetest.NewFileSystem(), CacheBytes: cacheBytes, SharedBytes: sharedBytes,
		RecordSharedBytes: func(byteCount int64) { remainingSharedBytes = byteCount },
	})
	require.Greater(t, remainingSharedBytes, int64(sharedBytes*9/10))
	var isDone atomic.Bool
	var group errgroup.Group
	for readerIndex := range 2 {
		group.Go(func() error {
			for buffer := make([]byte, 0, 2*valueBytes); !isDone.Load(); {
				record, _, err := store.Get(0, getKey(readerIndex*rand.IntN(keyCount)), buffer)
				if err != nil || record.Exists && bytes.Count(record.Value, []byte{byte(record.Version) | 128}) != valueBytes {
					return fmt.Errorf("Get returned a wrong value for version %d, and the error %w", record.Version, err)
				}
			}
			return nil
		})
	}
	for version := range 3000 {
		update := storage.Update{Writes: []storage.Write{{Key: getKey(max(keyCount-1-version, 0)), Record: storage.Record{
			Value: bytes.Repeat([]byte{byte(version) | 128}, valueBytes), Version: uint64(version), Exists: true,
		}}}}
		for index := range 8 { // Tombstones enlarge the index.
			update.Writes = append(update.Writes, storage.Write{Key: getKey(keyCount + 8*version + index)})
		}
		require.NoError(t, store.Apply([]storage.Update{update}))
	}
	isDone.Store(true)
	require.NoError(t, group.Wait())
	require.Zero(t, remainingSharedBytes)
	require.EqualValues(t, cacheBytes, store.cache.GetUsableBytes())
}

// Compressed values differ in size, and the most read keys are often the most written.
func TestKeyStaysInFullCacheWhileItsSizeChanges(t *testing.T) {
	const cacheBytes = 1 << 20
	store, random := openPacedStore(t, Options{CacheBytes: cacheBytes, FileSystem: storagetest.NewFileSystem(), isManual: true}), rand.New(rand.NewPCG(0, 0))
	writeValue := func(keyIndex, size int) []byte {
		value := bytes.Repeat([]byte{byte(size)}, size)
		require.NoError(t, applyWrite(store, keyIndex, storage.Record{Value: value, Version: 1, Exists: true}))
		return value
	}
	for keyIndex := range cacheBytes / 2000 {
		writeValue(keyIndex, 4000)
	}
	for range 2 {
		requireValue(t, store, 1000, writeValue(1000, 100))
	}
	missCount, insertedBytes := store.cache.GetMissCount(), store.cache.GetInsertedBytes()
	for count := range 2000 {
		requireValue(t, store, 1000, writeValue(1000, 100+random.IntN(1+2*count)))
	}
	require.Equal(t, missCount, store.cache.GetMissCount())
	require.Less(t, store.cache.GetInsertedBytes()-insertedBytes, uint64(12*4000), "each new item is at least an eighth larger")
}
