package logstore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

func TestSalvagedStoreSurvivesDamagedTombstone(t *testing.T) {
	for _, isPurgedElsewhere := range []bool{false, true} {
		damaged, intact := newHarness(t, true), newHarness(t, true)
		for _, h := range []*harness{damaged, intact} {
			require.NoError(t, h.store.Apply([]storage.Update{{Writes: buildWrites(0, 1, storage.Record{Version: 1}), Applied: storage.Position{Term: 1, Index: 1}}}))
		}
		if isPurgedElsewhere {
			require.NoError(t, errors.Join(intact.store.purgeOldTombstones(intact.now), intact.store.purgeOldTombstones(intact.now.Add(tombstoneRetention))))
			require.Zero(t, intact.store.entryCount)
		}
		damaged.writeRedundancy()
		source := damaged.store.getRange(0).table.FindEntry(damaged.store.getFingerprint(getKey(0))).GetLocation()
		_, err := damaged.store.segmentTable[source.GetSegmentIndex()].Load().file.WriteAt([]byte("damage"), source.GetOffset())
		require.NoError(t, err)
		damaged.store.options.FetchRecords = intact.store.ReadRecords
		var readErrors []error
		for range 2 {
			_ = damaged.store.Close() // It repeats the store's failure.
			damaged.store, err = damaged.salvageStore(damaged.fileSystem)
			require.NoError(t, err)
			_, _, err = readContent(damaged.store)
			readErrors = append(readErrors, err)
		}
		if isPurgedElsewhere {
			assert.NoError(t, readErrors[1], "after the second start")
		} else {
			require.NoError(t, errors.Join(readErrors...))
		}
	}
}

// newHarnessWithDamagedTombstone returns two stores in which key 0 was deleted at version 2, key 1 at 3 and key 2 at 4.
// The tombstone of key 0 is damaged in one, and the other has purged those up to version 3.
func newHarnessWithDamagedTombstone(t *testing.T) (damaged, purged *harness) {
	damaged, purged = newHarness(t, true), newHarness(t, true)
	for index, writes := range [][]storage.Write{
		buildWrites(0, 4, storage.Record{Version: 1, Value: make([]byte, 100), Exists: true}),
		buildWrites(0, 1, storage.Record{Version: 2}), buildWrites(1, 1, storage.Record{Version: 3}), buildWrites(2, 1, storage.Record{Version: 4}),
		buildWrites(4, 100, storage.Record{Version: 5, Value: make([]byte, 200), Exists: true}), buildWrites(4, 100, storage.Record{Version: 6, Exists: true}),
	} {
		for _, h := range []*harness{damaged, purged} {
			require.NoError(t, h.store.Apply([]storage.Update{{Writes: writes, Applied: storage.Position{Term: 1, Index: writes[0].Version}}}))
		}
		if index == 2 {
			purged.PurgeTombstones()
		}
	}
	damaged.writeRedundancy()
	damaged.damageRecord(0)
	damaged.store.options.FetchRecords = purged.store.ReadRecords
	return damaged, purged
}

func (h *harness) damageRecord(keyIndex int) {
	source := h.store.getRange(0).table.FindEntry(h.store.getFingerprint(getKey(keyIndex))).GetLocation()
	_, err := h.store.segmentTable[source.GetSegmentIndex()].Load().file.WriteAt([]byte("damage"), source.GetOffset())
	require.NoError(h.t, err)
}

func TestDamagedTombstoneIsPurgedAfterAnotherStore(t *testing.T) {
	for name, meetDamage := range map[string]func(*testing.T, *Store){
		"cursors": func(t *testing.T, store *Store) {
			delta, err := store.OpenCursor(0, 1)
			require.NoError(t, err)
			defer delta.Close()
			_, _, err = readContent(store)
			require.ErrorIs(t, err, storage.ErrCursorOutdated)
			_, _, err = delta.Next()
			require.ErrorIs(t, err, storage.ErrCursorOutdated, "a delta without the tombstone would keep the deleted key")
		},
		"collection": func(t *testing.T, store *Store) {
			victim := store.segments[0]
			finishBackgroundWork(t, store)
			require.NotSame(t, victim, store.segments[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			damaged, purged := newHarnessWithDamagedTombstone(t)
			meetDamage(t, damaged.store)
			expected, _, err := readContent(purged.store)
			require.NoError(t, err)
			requireState := func(store *Store) {
				actual, _, err := readContent(store)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
				require.EqualValues(t, 3, store.getRange(0).tombstoneFloor.Load())
				for keyIndex, version := range []uint64{3, 3, 4} {
					read, _, err := store.Get(0, getKey(keyIndex), nil)
					require.NoError(t, err)
					require.Equal(t, storage.Record{Version: version}, read)
				}
			}
			requireState(damaged.store)
			damaged.writeRedundancy()
			salvaged, err := damaged.salvageStore(damaged.fileSystem.Clone())
			require.NoError(t, err)
			requireState(salvaged)
			require.NoError(t, errors.Join(salvaged.Close(), damaged.store.writeCheckpointIfDue()))
			damaged.Restart()
			requireState(damaged.store)
		})
	}
}

func TestDamagedRecordIsNotPurgedWithoutProof(t *testing.T) {
	for name, removeProof := range map[string]func(damaged, purged *harness){
		"no reply": func(damaged, _ *harness) { damaged.store.options.FetchRecords = func(RecordID) [][]byte { return nil } },
		"lower floor": func(damaged, _ *harness) {
			damaged.store.options.FetchRecords = func(RecordID) [][]byte { return [][]byte{(&record.UpdateHeader{TombstoneFloor: 1}).AppendTo(nil)} }
		},
		"value": func(damaged, purged *harness) {
			damaged.damageRecord(3)
			purged.damageRecord(3)
		},
	} {
		damaged, purged := newHarnessWithDamagedTombstone(t)
		removeProof(damaged, purged)
		_, _, err := readContent(damaged.store)
		require.ErrorIs(t, err, storage.ErrCorrupt, name)
		require.ErrorIs(t, damaged.store.Sync(), storage.ErrCorrupt, name)
		require.Zero(t, damaged.store.getRange(0).tombstoneFloor.Load(), name)
	}
}

func TestPurgeOfDamagedTombstoneEndsAtAppliedIndex(t *testing.T) {
	damaged, purged := newHarnessWithDamagedTombstone(t)
	require.NoError(t, purged.store.Apply([]storage.Update{{TombstoneFloor: 20, Applied: storage.Position{Term: 2, Index: 20}}}))
	finishBackgroundWork(t, damaged.store)
	require.EqualValues(t, 6, damaged.store.getRange(0).tombstoneFloor.Load())
}

func requireDeletedKeys(t *testing.T, store *Store, expectedVersions ...uint64) {
	for keyIndex, version := range expectedVersions {
		read, _, err := store.Get(0, getKey(keyIndex), nil)
		require.NoError(t, err)
		require.Equal(t, storage.Record{Version: version}, read, "key %d", keyIndex)
	}
}

// The other voters reach the term of an epoch only by a snapshot from its source.
func TestSourceOfEpochPurgesDamagedTombstone(t *testing.T) {
	damaged, _ := newHarnessWithDamagedTombstone(t)
	require.NoError(t, damaged.store.Apply([]storage.Update{{Applied: storage.Position{Term: 1 << 50, Index: 1 << 24}}}))
	_, _, err := readContent(damaged.store)
	require.ErrorIs(t, err, storage.ErrCursorOutdated)
	_, _, err = readContent(damaged.store)
	require.NoError(t, errors.Join(err, damaged.store.writeCheckpointIfDue()))
	damaged.Restart()
	requireDeletedKeys(t, damaged.store, 3, 3, 4)
}

func TestPurgeOfDamagedTombstoneDuringDeltaRestoresNoKey(t *testing.T) {
	for _, isStaged := range []bool{false, true} {
		damaged, source := newHarnessWithDamagedTombstone(t)
		delta := []storage.Update{
			{IsStaged: isStaged, Writes: buildWrites(3, 1, storage.Record{Version: 8}), Metadata: []byte("incomplete")},
			{IsStaged: isStaged, Writes: buildWrites(4, 1, storage.Record{Version: 7}), Applied: storage.Position{Term: 1, Index: 9}, Metadata: []byte("new")},
		}
		require.NoError(t, errors.Join(source.store.Apply(delta), damaged.store.Apply(delta[:1])))
		source.PurgeTombstones()
		if !isStaged {
			damaged.damageRecord(3) // Its purge raises the floor above the tombstone of the next chunk.
		}
		_, _, err := readContent(damaged.store)
		require.ErrorIs(t, err, storage.ErrCursorOutdated)
		for errors.Is(err, storage.ErrCursorOutdated) {
			_, _, err = readContent(damaged.store)
		}
		require.NoError(t, errors.Join(err, damaged.store.Apply(delta[1:]), damaged.store.writeCheckpointIfDue()))
		damaged.Restart()
		floor := map[bool]uint64{false: 8, true: 6}[isStaged]
		requireDeletedKeys(t, damaged.store, floor, floor, floor, 8, 7)
	}
}
