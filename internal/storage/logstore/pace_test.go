package logstore

import (
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

// meteredFileSystem records how much the store hands to the disk at a time.
type meteredFileSystem struct {
	disk.FileSystem
	mutex            sync.Mutex
	maxInFlightBytes int64
}

type meteredFile struct {
	disk.File
	fileSystem      *meteredFileSystem
	completedOffset int64
}

func (m *meteredFileSystem) OpenFile(path string, flags int) (disk.File, error) {
	file, err := m.FileSystem.OpenFile(path, flags)
	return &meteredFile{File: file, fileSystem: m}, err
}

func (f *meteredFile) recordWriteback(endOffset int64, isComplete bool) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.fileSystem.maxInFlightBytes = max(f.fileSystem.maxInFlightBytes, endOffset-f.completedOffset); isComplete {
		f.completedOffset = max(f.completedOffset, endOffset)
	}
}

func (f *meteredFile) Advise(advice disk.Advice, offset, length int64) {
	if advice == disk.StartWriteback {
		f.recordWriteback(offset+length, false)
	}
}

func (f *meteredFile) WriteBack(offset, length int64) error {
	f.recordWriteback(offset+length, true)
	return nil
}

func (f *meteredFile) SyncData() error {
	size, err := f.GetSize()
	f.recordWriteback(size, true)
	return err
}

var largeRecord = storage.Record{Value: make([]byte, 64<<10), Version: 1, Exists: true}

func openPacedStore(t *testing.T, options Options) *Store {
	store, err := Open(testDirectory, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() }) // Some tests make the store fail.
	return store
}

func TestSyncHandsBacklogToDiskInUnits(t *testing.T) {
	fileSystem := &meteredFileSystem{FileSystem: storagetest.NewFileSystem()}
	store := openPacedStore(t, Options{FileSystem: fileSystem, minSegmentBytes: 6 << 20, isManual: true})
	for keyIndex := range 256 {
		require.NoError(t, applyWrite(store, keyIndex, largeRecord))
	}
	require.NoError(t, store.Sync())
	require.EqualValues(t, 2*writebackBytes, fileSystem.maxInFlightBytes)
	require.Less(t, store.backlogBytes.Load(), int64(writebackBytes))
}

func TestFailedWritebackFailsLaterSync(t *testing.T) {
	fileSystem := storagetest.NewFileSystem()
	store := openPacedStore(t, Options{FileSystem: fileSystem, isManual: true})
	for keyIndex := range 32 {
		require.NoError(t, applyWrite(store, keyIndex, largeRecord))
	}
	fileSystem.BeforeChange = func(operation, _ string) error {
		return map[string]error{"write back": syscall.EIO}[operation]
	}
	require.ErrorIs(t, store.writeBackLog(syncIntervalBytes), syscall.EIO)
	fileSystem.BeforeChange = nil
	require.ErrorIs(t, store.Sync(), syscall.EIO)
}

func TestLogIsSyncedInBackground(t *testing.T) {
	store := openPacedStore(t, Options{FileSystem: storagetest.NewFileSystem(), minSegmentBytes: maxSegmentBytes})
	for keyIndex := range 160 {
		require.NoError(t, applyWrite(store, keyIndex, largeRecord))
	}
	require.Eventually(t, func() bool {
		store.syncMutex.Lock()
		defer store.syncMutex.Unlock()
		_, unsyncedBytes := store.listUnsyncedSegments()
		return unsyncedBytes < syncIntervalBytes
	}, time.Minute, time.Millisecond)
}

// TestApplySlowsGraduallyWithoutBackgroundWork runs in virtual time, where only the delays of Apply count.
func TestApplySlowsGraduallyWithoutBackgroundWork(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount        int
		maxBacklogBytes int64
	}{"collection": {keyCount: 16}, "writeback": {keyCount: 1000, maxBacklogBytes: 4 << 20}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := storagetest.NewFileSystem()
				store := openPacedStore(t, Options{FileSystem: fileSystem, MaxBacklogBytes: test.maxBacklogBytes, isManual: true})
				var delays []time.Duration
				applyNextWrite := func() {
					require.NoError(t, store.writeCheckpointIfDue())
					fileSystem.BeforeChange = func(operation, _ string) error {
						require.Contains(t, []string{"open", "write"}, operation)
						return nil
					}
					startedAt := time.Now()
					require.NoError(t, applyWrite(store, len(delays)%test.keyCount, largeRecord))
					fileSystem.BeforeChange, delays = nil, append(delays, time.Since(startedAt))
				}
				if test.maxBacklogBytes > 0 {
					store.options.minSegmentBytes = maxSegmentBytes // No checkpoint syncs the log.
				}
				for range 300 {
					applyNextWrite()
				}
				require.Zero(t, delays[50])
				require.Positive(t, delays[299])
				for index := 1; index < len(delays); index++ {
					require.InDelta(t, delays[index-1], delays[index], float64(10*time.Microsecond))
				}
				require.NoError(t, store.Sync())
				require.NoError(t, store.collectGarbage())
				applyNextWrite()
				require.Zero(t, delays[300])
			})
		})
	}
}

func TestRecentGarbageIsCollectedOnceWritesEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := storagetest.NewFileSystem()
		store := openPacedStore(t, Options{FileSystem: fileSystem, MaxRecentBytes: 8 << 20, minSegmentBytes: 1 << 10, isManual: true})
		random := rand.New(rand.NewPCG(0, 0))
		for count := range 300 {
			require.NoError(t, applyWrite(store, random.IntN(32), largeRecord))
			if finishBackgroundWork(t, store); count == 100 {
				require.Empty(t, store.coldSegments)
				require.Greater(t, store.segmentBytes, 3*store.liveBytes)
			}
			require.Less(t, store.segmentBytes-store.liveBytes, int64(9<<20))
		}
		fileSystem.AvailableBytes = 8 << 20
		finishBackgroundWork(t, store)
		require.Less(t, store.segmentBytes-store.liveBytes, int64(3<<20))
		time.Sleep(10 * recentPeriod)
		finishBackgroundWork(t, store)
		require.Less(t, store.segmentBytes, store.liveBytes*3/2)
	})
}

func TestBackgroundWorkFollowsAvailableSpace(t *testing.T) {
	fileSystem := storagetest.NewFileSystem()
	store := openPacedStore(t, Options{FileSystem: fileSystem, DiskReserveBytes: 64 << 20, minSegmentBytes: 256 << 10, isManual: true})
	for count := range 130 {
		require.NoError(t, applyWrite(store, count%100*(1+2*(count/100)), largeRecord))
	}
	finishWithSpace := func(availableBytes int64) (garbagePercent int64) {
		fileSystem.AvailableBytes, fileSystem.BeforeChange = availableBytes, nil
		if availableBytes == 0 {
			fileSystem.BeforeChange = func(operation, _ string) error { return map[string]error{"write": syscall.ENOSPC}[operation] }
		}
		finishBackgroundWork(t, store)
		return 100*store.segmentBytes/store.liveBytes - 100
	}
	for _, availableBytes := range []int64{0, 64 << 20, 0} {
		require.EqualValues(t, 30, finishWithSpace(availableBytes))
	}
	require.Less(t, finishWithSpace(16<<20), int64(5))
}

// A paused node applies nothing after it has cleared its ranges, so no write wakes the collector.
func TestClearFreesSpaceWithoutFurtherWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, true)
		for index := range 50 {
			require.NoError(t, applyWrite(h.store, index, storage.Record{Version: 1, Value: make([]byte, 2048), Exists: true}))
		}
		require.NoError(t, h.store.writeCheckpointIfDue())
		h.isManual = false
		h.Restart()
		time.Sleep(time.Second)
		initialBytes := h.store.GetUsage().StoreBytes
		require.NoError(t, h.store.Apply([]storage.Update{{Clear: true}}))
		time.Sleep(2 * time.Second)
		require.Less(t, h.store.GetUsage().StoreBytes, initialBytes/10)
	})
}

func TestDeletesOfLargeValuesFreeSpaceWithoutFurtherWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, true)
		for index := range 50 {
			require.NoError(t, applyWrite(h.store, index, largeRecord))
		}
		require.NoError(t, h.store.writeCheckpointIfDue())
		h.isManual = false
		h.Restart()
		time.Sleep(time.Second)
		initialBytes := h.store.GetUsage().StoreBytes
		require.NoError(t, h.store.Apply([]storage.Update{{Writes: buildWrites(0, 45, storage.Record{Version: 2})}}))
		time.Sleep(2 * time.Second)
		require.Less(t, h.store.GetUsage().StoreBytes, initialBytes/2)
	})
}
