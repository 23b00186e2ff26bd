package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/capacity"
	"leasekv/internal/storage"
	"leasekv/internal/storage/memory"
)

func TestWritesWaitWhileDiskIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var availableBytes atomic.Int64
		monitor := &capacityMonitor{
			limits: capacity.Limits{MemoryBytes: 1 << 30, DiskBytes: 1 << 30, FileCount: 1024}, stopped: make(chan struct{}),
			getStoreUsage: func() capacity.Usage { return capacity.Usage{AvailableDiskBytes: availableBytes.Load()} },
		}
		store, log := limitedStore{memory.NewStore(), monitor}, &limitedLog{Log: memory.NewLog(), monitor: monitor}
		requireWait := func(write func() error, endWait func()) {
			availableBytes.Store(0)
			startedAt := time.Now()
			time.AfterFunc(time.Minute, endWait)
			require.NoError(t, write())
			require.InDelta(t, time.Minute, time.Since(startedAt), float64(capacityCheckInterval))
		}
		freeSpace := func() { availableBytes.Store(64 << 20) } // The disk is still exhausted.
		requireWait(func() error { return store.Apply(nil) }, freeSpace)
		requireWait(func() error { return log.Append(nil) }, freeSpace)
		largeBatch := []storage.LogUpdate{{Entries: []storage.LogEntry{{Position: storage.Position{Index: 1}, Data: make([]byte, 40<<20)}}}}
		requireWait(func() error { freeSpace(); return log.Append(largeBatch) }, func() { availableBytes.Store(80 << 20) })
		requireWait(func() error { return store.Apply(nil) }, func() { close(monitor.stopped) })
	})
}
