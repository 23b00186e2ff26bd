package logstore

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// TestChangeDuringPurge requires replay to restore the index that the purge has left. An entry that only replay has
// would refer to a segment that collection deletes.
func TestChangeDuringPurge(t *testing.T) {
	const keyCount = 40000
	deleteKeys := func(store *Store, firstIndex, count int) error {
		return store.Apply([]storage.Update{{Writes: buildWrites(firstIndex, count, storage.Record{Version: 1})}})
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

// addStaleTombstone stores two values of key 0, and a purged tombstone whose location is that of the first value.
func addStaleTombstone(t *testing.T, store *Store) {
	require.NoError(t, applyWrite(store, 0, storage.Record{Version: 2, Value: []byte("active"), Exists: true}))
	source, _, _ := store.findRecord(0, store.getFingerprint(getKey(0)))
	require.NoError(t, applyWrite(store, 0, storage.Record{Version: 3, Value: []byte("frozen"), Exists: true}))
	require.NoError(t, store.Apply([]storage.Update{{TombstoneFloor: 1, Applied: storage.Position{Index: 3}}}))
	store.putEntry(0, newEntry(store.getFingerprint(getKey(1)), &storage.Write{Record: storage.Record{Version: 1}}, source|record.TombstoneBit))
}

func TestCursorRefusesValueAtLocationOfTombstone(t *testing.T) {
	h := newHarness(t, true)
	addStaleTombstone(t, h.store)
	_, _, err := readContent(h.store)
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestOpenDropsStaleTombstonesOfEarlierRelease(t *testing.T) {
	h := newHarness(t, true)
	addStaleTombstone(t, h.store)
	require.NoError(t, h.store.writeCheckpoint(h.store.getActiveSegment().number))
	path := h.store.getPath(checkpointName)
	checkpoint, err := disk.ReadFile(h.fileSystem, path)
	require.NoError(t, err)
	checkpoint = record.AppendIntegerRecord(checkpoint[:len(checkpoint)-record.HeaderBytes-16], record.CheckpointEndKind, uint64(h.store.getEndAddress()))
	require.NoError(t, disk.ReplaceFile(h.fileSystem, path, checkpoint, disk.PrivateFileMode))
	for range 2 {
		h.Restart()
		stored, _, err := readContent(h.store)
		require.NoError(t, err)
		require.Equal(t, content{"0/key:0": "3/frozen"}, stored)
		require.NoError(t, h.store.writeCheckpoint(h.store.getActiveSegment().number))
	}
}

// TestCollectionDuringPurge moves tombstones that the purge has logged and not yet removed, and then deletes their copies.
func TestCollectionDuringPurge(t *testing.T) {
	for _, hasHints := range []bool{false, true} {
		h := newHarness(t, true)
		require.NoError(t, h.store.Apply([]storage.Update{{Writes: append(
			buildWrites(1, 4*index.MaxPageKeyCount, storage.Record{Version: 1}),
			buildWrites(0, 1, storage.Record{Version: 1, Value: make([]byte, 1<<20), Exists: true})...)}}))
		require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 2, Value: []byte("frozen"), Exists: true}))
		require.NoError(t, h.store.writeCheckpoint(h.store.getActiveSegment().number))
		h.store.purgeYielder.interleaveWork = func() {
			if h.store.getRange(0).tombstoneFloor.Load() == 1 {
				finishCollection(t, h.store)
			}
		}
		h.PurgeTombstones()
		finishCollection(t, h.store)
		if hasHints {
			require.NoError(t, errors.Join(h.store.Sync(), h.store.writeHints()))
		}
		h.Restart()
		require.EqualValues(t, 1, h.store.entryCount)
		requireValue(t, h.store, 0, []byte("frozen"))
	}
}

func TestSlowCursorKeepsLaterTombstones(t *testing.T) {
	h := newHarness(t, true)
	require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 1, Exists: true}))
	opened, err := h.store.OpenCursor(0, 0)
	require.NoError(t, err)
	require.NoError(t, h.store.Apply([]storage.Update{{Writes: buildWrites(1, 100, storage.Record{Version: 2})}}))
	getFloorAfter := func(elapsed time.Duration) uint64 {
		h.now = h.now.Add(elapsed)
		require.NoError(t, h.store.purgeOldTombstones(h.now))
		return h.store.getRange(0).tombstoneFloor.Load()
	}
	for range 3 {
		require.Zero(t, getFloorAfter(10*time.Minute))
	}
	opened.Close()
	h.store.workers.Wait()
	require.Zero(t, getFloorAfter(minTombstoneRetention-time.Second))
	require.EqualValues(t, 2, getFloorAfter(time.Second))
}

// The reader of a snapshot gets the changes since then after the snapshot of one more range.
func TestRetentionOfRangeCoversItsSlowSnapshot(t *testing.T) {
	const entryCount = 100
	for _, test := range []struct {
		snapshotDuration time.Duration
		indexPercent     int64
		isRetained       bool
	}{{3 * tombstoneRetention, 50, true}, {5 * time.Minute, 95, true}, {5 * time.Minute, 100, false}} {
		h := newHarness(t, true)
		h.store.options.IndexBytes = entryCount * indexBytesPerKey * 100 / test.indexPercent
		require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 1, Exists: true}))
		opened, err := h.store.OpenCursor(0, 0)
		require.NoError(t, err)
		tombstones := buildWrites(0, entryCount-1, storage.Record{Version: 2})
		require.NoError(t, h.store.Apply([]storage.Update{{Writes: tombstones}, {Range: 1, Writes: tombstones[:1]}}))
		runPurges := func(duration time.Duration) {
			for range duration / time.Minute {
				h.now = h.now.Add(time.Minute)
				require.NoError(t, h.store.purgeOldTombstones(h.now))
			}
		}
		runPurges(test.snapshotDuration)
		if test.isRetained {
			require.Zero(t, h.store.getRange(1).tombstoneCount, "the range without a cursor, in %v", test)
		}
		opened.Close()
		h.store.workers.Wait()
		opened, err = h.store.OpenCursor(1, 0)
		require.NoError(t, err)
		runPurges(test.snapshotDuration)
		require.Equal(t, test.isRetained, h.store.getRange(0).tombstoneFloor.Load() == 0, "%v", test)
		opened.Close()
		h.store.workers.Wait()
		runPurges(2 * time.Minute)
		require.Zero(t, h.store.getRange(0).tombstoneCount, "%v", test)
	}
}

// The keys leave space for 400 entries, of which tombstones may take 300. A version is a minute.
func TestNearlyFullIndexPurgesOnlyOldestTombstones(t *testing.T) {
	const keyCount, lastMinute = 9600, 90
	for deletionsPerMinute, expectedMinutes := range map[int]uint64{1: 60, 10: 30, 100: 3} {
		h := newHarness(t, true)
		h.store.options.IndexBytes = (keyCount + 400) * indexBytesPerKey
		require.NoError(t, h.store.Apply([]storage.Update{{Writes: buildWrites(0, keyCount, storage.Record{Version: 1, Exists: true})}}))
		for minute := range lastMinute {
			firstIndex, version := minute*deletionsPerMinute, uint64(minute+1)
			require.NoError(t, h.store.Apply([]storage.Update{
				{Writes: buildWrites(firstIndex, deletionsPerMinute, storage.Record{Version: version})},
				{Writes: buildWrites(keyCount+firstIndex, deletionsPerMinute, storage.Record{Version: version, Exists: true})},
			}))
			h.now = h.now.Add(time.Minute)
			require.NoError(t, h.store.purgeOldTombstones(h.now))
		}
		require.Equal(t, expectedMinutes, lastMinute-h.store.getRange(0).tombstoneFloor.Load(), "%d deletions a minute", deletionsPerMinute)
	}
}

func TestRecentTombstonesDoNotFillTheIndex(t *testing.T) {
	const maxEntryCount, deletionsPerSecond = 10000, 500
	h := newHarness(t, true)
	h.store.options.IndexBytes = maxEntryCount * indexBytesPerKey
	for second := range 120 {
		h.now = h.now.Add(time.Second)
		writes := buildWrites(second*deletionsPerSecond, deletionsPerSecond, storage.Record{Version: uint64(second + 1)})
		require.NoError(t, h.store.Apply([]storage.Update{{Writes: writes}}))
		require.Less(t, h.store.entryCount, int64(maxEntryCount))
		if len(h.store.purgeSignal) > 0 {
			<-h.store.purgeSignal
			require.NoError(t, h.store.purgeOldTombstones(h.now))
		}
		if second > 30 {
			require.Greater(t, h.store.entryCount, int64(maxEntryCount/2), "the purge has taken more than the oldest")
		}
	}
}
