package node

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/capacity"
	"github.com/leasekv/leasekv/internal/storage/logstore"
	"github.com/leasekv/leasekv/internal/storage/memory"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

func TestStoreWaitsWhileDiskIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var availableBytes atomic.Int64
		monitor := &capacityMonitor{
			limits: capacity.Limits{MemoryBytes: 1 << 30, DiskBytes: 1 << 30, FileCount: 1024}, stopped: make(chan struct{}),
			getStoreUsage:      func() capacity.Usage { return capacity.Usage{AvailableDiskBytes: availableBytes.Load()} },
			reserveCommitSpace: func([]storage.Update) {},
		}
		store := limitedStore{memory.NewStore(), monitor}
		requireWait := func(write func() error, endWait func()) {
			availableBytes.Store(0)
			startedAt := time.Now()
			time.AfterFunc(time.Minute, endWait)
			require.NoError(t, write())
			require.InDelta(t, time.Minute, time.Since(startedAt), float64(capacityCheckInterval))
		}
		freeSpace := func() { availableBytes.Store(64 << 20) } // The disk is still exhausted.
		requireWait(func() error { return store.Apply(nil) }, freeSpace)
		monitor.ledger.AddUnloggedBytes(60 << 20) // The store leaves the log the space of its accepted entries.
		requireWait(func() error { freeSpace(); return store.Apply(nil) }, monitor.ledger.ClearBacklog)
		requireWait(func() error { return store.Apply(nil) }, func() { close(monitor.stopped) })
	})
}

// fullFileSystem has no space before fullUntil.
type fullFileSystem struct {
	*storagetest.FileSystem
	fullUntil time.Time
}

func (f fullFileSystem) GetSpace(path string) (disk.Space, error) {
	if time.Now().Before(f.fullUntil) {
		return disk.Space{}, nil
	}
	return f.FileSystem.GetSpace(path)
}

func TestWriteWaitsAfterAnotherProcessFillsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor, fileSystem := &capacityMonitor{}, fullFileSystem{storagetest.NewFileSystem(), time.Now().Add(time.Minute)}
		monitor.lastUsage.Store(&capacity.Usage{})
		file, err := monitor.wrapFileSystem(fileSystem).OpenFile("/segment", os.O_CREATE)
		require.NoError(t, err)
		failsUntil := fileSystem.fullUntil
		fileSystem.BeforeChange = func(string, string) error {
			if time.Now().Before(failsUntil) {
				return syscall.ENOSPC
			}
			return nil
		}
		_, err = file.WriteAt([]byte("frozen"), 0)
		require.NoError(t, err)
		content, err := disk.ReadFile(fileSystem, "/segment")
		require.NoError(t, err)
		require.Equal(t, "frozen", string(content))

		failsUntil = failsUntil.Add(time.Hour) // The disk has space, so no wait would end this error.
		_, err = file.WriteAt([]byte("active"), 0)
		require.ErrorIs(t, err, syscall.ENOSPC)
	})
}

// The other voters need the answers of a paused one after a reboot, and each follows a small append.
func TestPausedLogTakesEverySmallAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var availableBytes atomic.Int64
		monitor := &capacityMonitor{
			limits: capacity.Limits{MemoryBytes: 512 << 20, DiskBytes: 1 << 30, FileCount: 1024}, stopped: make(chan struct{}),
			getStoreUsage: func() capacity.Usage { return capacity.Usage{AvailableDiskBytes: availableBytes.Load()} },
		}
		log := &limitedLog{Log: memory.NewLog(), monitor: monitor}
		availableBytes.Store(5 << 20)
		require.True(t, monitor.isPaused())
		startedAt := time.Now()
		for range 10 << 10 {
			require.NoError(t, log.Append([]storage.LogUpdate{{Metadata: make([]byte, 1<<10)}}))
		}
		require.Zero(t, time.Since(startedAt))
	})
}

func TestPausedLogTakesTheEntriesQueuedBeforeItsPause(t *testing.T) {
	var delay time.Duration
	synctest.Test(t, func(t *testing.T) {
		monitor := &capacityMonitor{
			limits: capacity.Limits{MemoryBytes: 512 << 20, DiskBytes: 1 << 30, FileCount: 1024}, stopped: make(chan struct{}),
			getStoreUsage: func() capacity.Usage { return capacity.Usage{AvailableDiskBytes: 15 << 20} },
		}
		log, startedAt := &limitedLog{Log: memory.NewLog(), monitor: monitor}, time.Now()
		defer time.AfterFunc(time.Minute, func() { close(monitor.stopped) }).Stop()
		require.NoError(t, log.Append([]storage.LogUpdate{{Entries: []storage.LogEntry{{Position: storage.Position{Index: 1}, Data: make([]byte, 5<<20)}}}}))
		delay = time.Since(startedAt)
	})
	assert.Zero(t, delay, "the answers to recovery queries wait behind this append")
}

func TestStagedSnapshotWaitsForSpaceOfItsCommit(t *testing.T) {
	fileSystem := storagetest.NewFileSystem()
	fileSystem.AvailableBytes = 18 << 20 // The node pauses below 16 MiB.
	store, err := logstore.Open("/store", logstore.Options{CacheBytes: 1 << 20, FileSystem: fileSystem})
	require.NoError(t, err)
	defer store.Close()
	var freedBytes atomic.Int64
	monitor := &capacityMonitor{
		limits: capacity.Limits{MemoryBytes: 256 << 20, DiskBytes: 1 << 30, FileCount: 1024}, reserveCommitSpace: store.ReserveCommitSpace,
		getStoreUsage: func() capacity.Usage {
			usage := store.GetUsage()
			usage.AvailableDiskBytes += freedBytes.Load()
			return usage
		},
		interruptions: make(chan struct{}, 1),
	}
	limited := limitedStore{store, monitor}
	for key := range byte(9) {
		write := storage.Write{Key: []byte{key}, Record: storage.Record{Version: 1, Value: make([]byte, 512<<10), Exists: true}}
		require.NoError(t, limited.Apply([]storage.Update{{IsStaged: true, Writes: []storage.Write{write}, Metadata: []byte("incomplete")}}))
	}
	results := make(chan error)
	commitSnapshot := func() {
		results <- limited.Apply([]storage.Update{{IsStaged: true, Applied: storage.Position{Term: 1, Index: 1}, Metadata: []byte("complete")}})
	}
	go commitSnapshot()
	require.Eventually(t, monitor.isPaused, 10*time.Second, time.Millisecond)
	require.Contains(t, describeShortage(monitor.limits.RateUsage(monitor.measureUsage())).Detail, "needs 3 MiB more")
	monitor.interruptions <- struct{}{}
	require.ErrorIs(t, <-results, storage.ErrInterrupted)
	require.Zero(t, store.CountKeys(0))
	require.False(t, monitor.isPaused())

	freedBytes.Store(3 << 20)
	go commitSnapshot()
	require.NoError(t, <-results)
	require.EqualValues(t, 9, store.CountKeys(0))
}
