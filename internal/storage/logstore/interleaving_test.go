package logstore

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
	"github.com/leasekv/leasekv/internal/storage/memory"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

// interleaving compares a store with a memory.Store. Wherever background work can pause, it runs other steps.
// Its updates are large enough to split pages, to fill several batches of moves, and to exceed the read buffer.
type interleaving struct {
	harness
	random *rand.Rand
	model  *memory.Store
	// version is the applied index of the last update, and so the number of updates.
	version     int
	activeSteps map[string]bool
	// purgesAtomically adds the purges that a damaged tombstone causes.
	purgesAtomically bool
}

func (r *interleaving) openOn(fileSystem *storagetest.FileSystem, interleaveWork func()) *Store {
	store, err := Open(testDirectory, Options{FileSystem: fileSystem, minSegmentBytes: 16 << 10, isManual: true, interleaveWork: interleaveWork})
	require.NoError(r.t, err)
	return store
}

func (r *interleaving) interleaveSteps() {
	for count := r.random.IntN(3); count > 0 && len(r.activeSteps) > 0 && len(r.activeSteps) <= 1+r.random.IntN(2); count-- {
		r.runStep()
	}
}

func (r *interleaving) applyUpdate() error {
	const keyCount = 3 * index.MaxPageKeyCount
	r.version++
	stored := storage.Record{Version: uint64(r.version), Exists: r.random.IntN(2) == 0}
	update := storage.Update{Range: topology.RangeID(r.random.IntN(2)), Clear: r.random.IntN(25) == 0, Applied: storage.Position{Index: stored.Version}}
	if r.random.IntN(12) == 0 { // As in a snapshot.
		update.TombstoneFloor, stored.Version = r.random.Uint64N(stored.Version), 1+r.random.Uint64N(stored.Version)
	}
	if stored.Exists {
		stored.Value = bytes.Repeat([]byte{byte(r.version)}, r.random.IntN(60))
	}
	if r.random.IntN(2) == 0 {
		update.Metadata = fmt.Append(nil, "metadata ", r.version)
	}
	writeCount := r.random.IntN(2 * moveBatchCount)
	if r.random.IntN(40) == 0 {
		writeCount = record.ReadChunkBytes / index.EntryBytes
	}
	update.Writes = buildWrites(r.random.IntN(keyCount), writeCount, stored)
	require.NoError(r.t, r.model.Apply([]storage.Update{update}))
	return r.store.Apply([]storage.Update{update})
}

func (r *interleaving) purgeAtomically() {
	r.store.writeMutex.Lock()
	defer r.store.writeMutex.Unlock()
	rangeID := topology.RangeID(r.random.IntN(2))
	if storedRange := r.store.getRange(rangeID); storedRange != nil {
		require.NoError(r.t, r.store.purgeAtomically(rangeID, 1+r.random.Uint64N(storedRange.state.Applied.Index)))
	}
}

// runStep skips a step that would wait for a lock of an enclosing one.
func (r *interleaving) runStep() {
	name := []string{"apply", "apply", "apply", "apply", "collect", "collect", "purge", "checkpoint", "hint"}[r.random.IntN(9)]
	if r.activeSteps[name] || name == "checkpoint" && (r.activeSteps["purge"] || r.activeSteps["collect"]) {
		return
	}
	r.activeSteps[name] = true
	defer delete(r.activeSteps, name)
	if r.purgesAtomically && r.random.IntN(6) == 0 {
		r.purgeAtomically()
	}
	var err error
	switch name {
	case "apply":
		err = r.applyUpdate()
	case "collect":
		for count := r.random.IntN(20); count > 0 && err == nil; count-- {
			_, err = r.store.runCollectionStep()
		}
	case "purge":
		r.now = r.now.Add(tombstoneRetention)
		err = r.store.purgeOldTombstones(r.now)
	case "checkpoint":
		if r.random.IntN(3) == 0 {
			err = r.store.writeCheckpoint(r.store.getActiveSegment().number)
		}
	default:
		require.NoError(r.t, r.store.Sync())
		require.NoError(r.t, r.model.Sync())
		err = r.store.writeHints()
	}
	require.NoError(r.t, err, name)
	if name == "purge" {
		r.checkReplayedEntries()
	}
	if r.random.IntN(30) == 0 {
		r.checkRecovery(r.fileSystem.Crash(r.random))
	}
}

// checkReplayedEntries requires that replay refers to no record that collection takes for garbage.
func (r *interleaving) checkReplayedEntries() {
	replayed := r.openOn(r.fileSystem.Clone(), nil)
	for segmentIndex, liveBytes := range replayed.segmentLiveBytes {
		if liveBytes > r.store.segmentLiveBytes.getBytes(segmentIndex) {
			r.t.Fatalf("segment index %d has %d live bytes after replay, and %d in memory", segmentIndex, liveBytes, r.store.segmentLiveBytes.getBytes(segmentIndex))
		}
	}
	require.NoError(r.t, replayed.Close())
}

// modelRecord is a comparable storage.Record.
type modelRecord struct {
	value   string
	version uint64
	exists  bool
}

// readRecords omits the tombstones up to tombstoneFloor, and closes the cursor.
func (r *interleaving) readRecords(opened storage.Cursor, tombstoneFloor uint64) map[string]modelRecord {
	defer opened.Close()
	records := map[string]modelRecord{}
	for {
		write, isValid, err := opened.Next()
		if !isValid {
			require.NoError(r.t, err)
			return records
		}
		if write.Exists || write.Version > tombstoneFloor {
			records[string(write.Key)] = modelRecord{string(write.Value), write.Version, write.Exists}
		}
	}
}

// checkRecovery requires a prefix of the updates that includes the synced ones, and returns it.
func (r *interleaving) checkRecovery(fileSystem *storagetest.FileSystem) (model *memory.Store, version int) {
	store, model := r.openOn(fileSystem, nil), r.model.Clone()
	states, err := store.LoadRanges()
	require.NoError(r.t, err)
	for _, state := range states {
		version = max(version, int(state.Applied.Index))
	}
	require.LessOrEqual(r.t, r.version-version, model.GetUnsyncedCount(), "count of lost updates")
	model.Crash(model.GetUnsyncedCount() - (r.version - version))
	expectedStates, err := model.LoadRanges()
	require.NoError(r.t, err)
	require.Equal(r.t, expectedStates, states)
	for rangeID := range states {
		actual, err := store.OpenCursor(rangeID, 0)
		require.NoError(r.t, err)
		expected, err := model.OpenCursor(rangeID, 0)
		require.NoError(r.t, err)
		floor := actual.GetTombstoneFloor()
		require.GreaterOrEqual(r.t, floor, expected.GetTombstoneFloor())
		require.True(r.t, maps.Equal(r.readRecords(expected, floor), r.readRecords(actual, floor)), "range %d at version %d", rangeID, version)
	}
	require.NoError(r.t, store.Close())
	return model, version
}

func runInterleavings(t *testing.T, firstSeed, seedCount uint64) {
	runInterleavingsWithPurges(t, firstSeed, seedCount, false)
}

func runInterleavingsWithPurges(t *testing.T, firstSeed, seedCount uint64, purgesAtomically bool) {
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := &interleaving{
				harness: harness{t: t, fileSystem: storagetest.NewFileSystem()},
				random:  rand.New(rand.NewPCG(seed, 2)), model: memory.NewStore(), activeSteps: map[string]bool{}, purgesAtomically: purgesAtomically,
			}
			for range 4 {
				r.store = r.openOn(r.fileSystem, r.interleaveSteps)
				for range 40 {
					r.runStep()
				}
				r.checkReplayedEntries()
				if r.random.IntN(2) == 0 {
					r.fileSystem = r.fileSystem.Crash(r.random)
				} else {
					require.NoError(t, r.model.Sync())
				}
				require.NoError(t, r.store.Close())
				r.model, r.version = r.checkRecovery(r.fileSystem)
			}
		})
	}
}

func TestReplayEqualsMemoryAfterInterleavedWork(t *testing.T) {
	t.Parallel()
	runInterleavings(t, 0, 2)
}

func TestReplayEqualsMemoryAfterAtomicPurges(t *testing.T) {
	t.Parallel()
	runInterleavingsWithPurges(t, 0, 2, true)
}
