package logstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"leasekv/internal/storage"
)

// TestChangeDuringPurge requires replay to restore the index that the purge has left. An entry that only replay has
// would refer to a segment that collection deletes.
func TestChangeDuringPurge(t *testing.T) {
	const keyCount = 40000
	deleteKeys := func(store *Store, firstIndex, count int) error {
		var update storage.Update
		for index := range count {
			update.Writes = append(update.Writes, storage.Write{Key: getKey(firstIndex + index), Record: storage.Record{Version: 1}})
		}
		return store.Apply([]storage.Update{update})
	}
	for name, changeStore := range map[string]func(*Store) error{
		"old tombstones of a snapshot": func(store *Store) error { return deleteKeys(store, keyCount, 100) },
		"checkpoint": func(store *Store) error {
			store.writeMutex.Lock()
			err := store.startSegment()
			number := store.getActiveSegment().number
			store.writeMutex.Unlock()
			require.NoError(t, err)
			return store.writeCheckpoint(number)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, true)
			require.NoError(t, deleteKeys(h.store, 0, keyCount))
			require.NoError(t, h.store.purgeOldTombstones(h.now))
			h.store.purgeYielder.isEnabled = true
			var group errgroup.Group
			group.Go(func() error { return h.store.purgeOldTombstones(h.now.Add(tombstoneRetention)) })
			require.Eventually(t, func() bool { return h.store.getRange(0).tombstoneFloor.Load() == 1 }, time.Minute, 10*time.Microsecond)
			require.NoError(t, changeStore(h.store))
			require.NoError(t, group.Wait())
			entryCount := h.store.entryCount
			h.Restart()
			require.LessOrEqual(t, h.store.entryCount, entryCount)
		})
	}
}
