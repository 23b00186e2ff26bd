package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/capacity"
	"github.com/leasekv/leasekv/internal/storage/wal"
)

func TestCompactionEndsAPauseCausedByTheRaftLog(t *testing.T) {
	directory := t.TempDir()
	limits := capacity.Limits{MemoryBytes: 2 << 30, DiskBytes: 150 << 20, FileCount: 1024}
	// The store has all of the disk except the reserve.
	monitor := &capacityMonitor{limits: limits, getStoreUsage: func() capacity.Usage {
		files, err := os.ReadDir(directory)
		require.NoError(t, err)
		availableBytes := limits.GetDiskReserveBytes()
		for _, file := range files {
			info, err := file.Info()
			require.NoError(t, err)
			availableBytes -= info.Size()
		}
		return capacity.Usage{AvailableDiskBytes: availableBytes}
	}}
	diskLog, err := wal.Open(directory, t.TempDir(), wal.Options{IsSpaceShort: monitor.ledger.IsWithinMargin})
	require.NoError(t, err)
	defer diskLog.Close()
	log, value := &limitedLog{Log: diskLog, monitor: monitor}, make([]byte, 1<<20)
	last := storage.Position{Term: 1}
	for !monitor.isPaused() {
		last.Index++
		require.NoError(t, log.Append([]storage.LogUpdate{{Entries: []storage.LogEntry{{Position: last, Data: value}}}}))
	}

	for index := range last.Index {
		require.NoError(t, log.Append([]storage.LogUpdate{{Base: &storage.LogBase{Position: storage.Position{Term: 1, Index: index + 1}}}}))
	}
	assert.False(t, monitor.isPaused(), "the log has no entries, but keeps its segments")
	assert.Greater(t, monitor.measureUsage().AvailableDiskBytes, limits.GetDiskReserveBytes()-3<<20)
}
