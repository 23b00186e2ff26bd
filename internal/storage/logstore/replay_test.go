package logstore

import (
	"errors"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

func TestReplayInPartsRestoresTheIndexWithLittleMemory(t *testing.T) {
	for _, hasHints := range []bool{false, true} {
		options := Options{FileSystem: storagetest.NewFileSystem(), minSegmentBytes: 4 << 20, isManual: true}
		store, err := Open(testDirectory, options)
		require.NoError(t, err)
		for index := range uint64(4000) {
			writes := buildWrites(int(index%7), 50, storage.Record{Version: index + 1, Exists: index%5 != 0})
			require.NoError(t, store.Apply([]storage.Update{{
				Range: topology.RangeID(index % 3), Clear: index%1500 == 0, Writes: writes, Applied: storage.Position{Term: 1, Index: index + 1}, Metadata: []byte{byte(index)},
			}}))
		}
		if hasHints {
			require.NoError(t, errors.Join(store.Sync(), store.writeHints()))
		}
		require.Greater(t, len(store.segments), 1)
		expected := getRangeContents(store)
		require.NoError(t, store.Close())

		measureOpen := func(replayBytes int64) (allocatedBytes uint64) {
			var before, after runtime.MemStats
			options.ReplayBytes = replayBytes
			runtime.ReadMemStats(&before)
			store, err := Open(testDirectory, options)
			runtime.ReadMemStats(&after)
			require.NoError(t, err)
			require.Equal(t, expected, getRangeContents(store), "ReplayBytes is %d", replayBytes)
			require.NoError(t, store.Close())
			return after.TotalAlloc - before.TotalAlloc
		}
		unboundedBytes := measureOpen(0)
		require.Less(t, measureOpen(256<<10), unboundedBytes/2, "hasHints is %t", hasHints)
		measureOpen(1)
	}
}
