package logstore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
)

// newHarnessWithLargeVictim has a collectable segment whose only live record is that of key 0.
func newHarnessWithLargeVictim(t *testing.T) *harness {
	h := newHarness(t, true)
	require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 1, Value: []byte("frozen"), Exists: true}))
	require.NoError(t, applyWrite(h.store, 1, storage.Record{Version: 2, Value: make([]byte, 2*h.store.getBurstBytes()), Exists: true}))
	require.NoError(t, applyWrite(h.store, 1, storage.Record{Version: 3}))
	require.NoError(t, h.store.writeCheckpointIfDue())
	h.Restart() // It empties the cache.
	return h
}

func TestPowerLossWhileSegmentIsFreedInSteps(t *testing.T) {
	h, random, truncationCount := newHarnessWithLargeVictim(t), rand.New(rand.NewPCG(0, 0)), 0
	h.fileSystem.BeforeChange = func(operation, _ string) error {
		if operation == "truncate" {
			truncationCount++
		}
		for range 8 {
			store, err := openTestStore(h.fileSystem.Crash(random), true)
			require.NoError(t, err)
			requireValue(t, store, 0, []byte("frozen"))
			require.NoError(t, store.Close())
		}
		return nil
	}
	finishCollection(t, h.store)
	require.Greater(t, truncationCount, 10)
	require.Zero(t, h.store.reclaimer.backlogBytes)
}

// slowReadFile is a file with a read in progress, which Close does not end.
type slowReadFile struct {
	disk.File
	duringRead func()
}

func (f *slowReadFile) Close() error { return nil }

func (f *slowReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if duringRead := f.duringRead; duringRead != nil {
		f.duringRead = nil
		duringRead()
	}
	return f.File.ReadAt(buffer, offset)
}

func TestReadOfSegmentThatIsTruncatedMeanwhileFindsMovedRecord(t *testing.T) {
	h := newHarnessWithLargeVictim(t)
	victim := h.store.segments[0]
	victim.file = &slowReadFile{victim.file, func() {
		finishCollection(t, h.store)
		require.NoError(t, victim.file.Truncate(0))
	}}
	requireValue(t, h.store, 0, []byte("frozen"))
	require.NotContains(t, h.store.segments, victim)
}
