//go:build long

package logstore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// putCollidingEntries adds entries whose hashes share 32 bits, like those of chosen keys, and as many bytes of log.
func putCollidingEntries(t *testing.T, store *Store, entryCount int) {
	const valueBytes = 1 << 20
	for range entryCount*record.WriteHeaderBytes/valueBytes + 2 {
		require.NoError(t, applyWrite(store, 0, storage.Record{Version: 1, Value: make([]byte, valueBytes), Exists: true}))
	}
	random, write := rand.New(rand.NewPCG(0, 0)), storage.Write{Record: storage.Record{Version: 1, Exists: true}}
	for keyIndex := range uint64(entryCount) {
		store.putEntry(0, newEntry(index.Fingerprint{Hash: keyIndex<<1 | 1, Check: random.Uint32()}, &write, record.NewLocation(0, 0, record.WriteHeaderBytes, true)))
	}
}

func TestCheckpointOfKeysWithOneHashPrefix(t *testing.T) {
	for name, scenario := range map[string]struct{ entryCount, deletedKeyCount int }{
		"page above the size of a record": {entryCount: record.MaxUpdateBytes/index.EntryBytes + 1},
		"deep directory with few pages":   {entryCount: 200_000, deletedKeyCount: 1 << 27},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, options := t.TempDir(), Options{minSegmentBytes: maxSegmentBytes, isManual: true}
			store, err := Open(directory, options)
			require.NoError(t, err)
			store.getOrCreateRange(0).keyCount.Add(int64(scenario.deletedKeyCount)) // The count bounds the directory.
			putCollidingEntries(t, store, scenario.entryCount)
			require.NoError(t, store.writeCheckpoint(store.getActiveSegment().number))
			require.NoError(t, store.Close())
			store, err = Open(directory, options)
			require.NoError(t, err)
			require.EqualValues(t, scenario.entryCount+1, store.CountKeys(0))
			require.NoError(t, store.Close())
		})
	}
}
