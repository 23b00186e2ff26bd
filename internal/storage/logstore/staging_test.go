package logstore

import (
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/memory"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

var previousCopy = []storage.Update{{
	Writes:  buildWrites(0, 20, storage.Record{Version: 1, Value: []byte("old"), Exists: true}),
	Applied: storage.Position{Term: 1, Index: 1}, Metadata: []byte("old"),
}}

// buildStagedSnapshot returns three updates that together span several segments.
func buildStagedSnapshot(isWhole bool) []storage.Update {
	written := storage.Record{Version: 5, Value: make([]byte, 100), ExpiresAt: 1 << 42, Exists: true}
	return []storage.Update{
		{IsStaged: true, DiscardsStaged: true, Clear: isWhole, TombstoneFloor: 1, Writes: buildWrites(10, 20, written), Metadata: []byte("incomplete")},
		{IsStaged: true, Writes: buildWrites(0, 5, storage.Record{Version: 6})},
		{IsStaged: true, Writes: buildWrites(30, 20, written), Applied: storage.Position{Term: 2, Index: 9}, Metadata: []byte("new")},
	}
}

type storedCopy struct {
	state          storage.RangeState
	tombstoneFloor uint64
	records        map[string]storage.Record
}

func readStoredCopy(t *testing.T, store storage.Store) storedCopy {
	states, err := store.LoadRanges()
	require.NoError(t, err)
	cursor, err := store.OpenCursor(0, 0)
	require.NoError(t, err)
	defer cursor.Close()
	stored := storedCopy{states[0], cursor.GetTombstoneFloor(), map[string]storage.Record{}}
	for {
		write, isValid, err := cursor.Next()
		if require.NoError(t, err); !isValid {
			return stored
		}
		stored.records[string(write.Key)], _ = write.CopyValue(nil)
	}
}

// buildExpectedCopy applies updates to previousCopy without staging.
func buildExpectedCopy(t *testing.T, updates ...storage.Update) storedCopy {
	model := memory.NewStore()
	for _, update := range slices.Concat(previousCopy, updates) {
		update.IsStaged = false
		require.NoError(t, model.Apply([]storage.Update{update}))
	}
	return readStoredCopy(t, model)
}

func TestStagedUpdatesTakeEffectWithTheLast(t *testing.T) {
	for _, store := range []storage.Store{memory.NewStore(), newHarness(t, true).store} {
		abandoned, delta := buildStagedSnapshot(true)[:2], buildStagedSnapshot(false)
		require.NoError(t, store.Apply(slices.Concat(previousCopy, abandoned, delta[:2])))
		require.Equal(t, buildExpectedCopy(t), readStoredCopy(t, store))
		require.NoError(t, store.Apply(delta[2:]))
		require.Equal(t, buildExpectedCopy(t, delta...), readStoredCopy(t, store))
	}
}

func requireNoStagingFile(t *testing.T, fileSystem *storagetest.FileSystem) {
	names, err := fileSystem.ListDirectory(testDirectory)
	require.NoError(t, err)
	require.NotContains(t, names, "0"+stagingSuffix)
}

func TestDiscardRemovesStagingFile(t *testing.T) {
	h := newHarness(t, true)
	require.NoError(t, h.store.Apply(append(buildStagedSnapshot(true)[:2], storage.Update{DiscardsStaged: true})))
	requireNoStagingFile(t, h.fileSystem)
}

func TestPowerLossLeavesAllStagedUpdatesOrNone(t *testing.T) {
	t.Parallel()
	for _, isWhole := range []bool{false, true} {
		h, random, snapshot := newHarness(t, true), rand.New(rand.NewPCG(1, 2)), buildStagedSnapshot(isWhole)
		expected := []storedCopy{buildExpectedCopy(t), buildExpectedCopy(t, snapshot...)}
		// collectCrashes returns what a process crash and a power loss leave before each file operation of run.
		collectCrashes := func(fileSystem *storagetest.FileSystem, run func()) (crashed []*storagetest.FileSystem) {
			fileSystem.BeforeChange = func(string, string) error {
				crashed = append(crashed, fileSystem.Clone(), fileSystem.Crash(random))
				return nil
			}
			run()
			fileSystem.BeforeChange = nil
			return crashed
		}
		reopenStore := func(fileSystem *storagetest.FileSystem) storedCopy {
			store, err := openTestStore(fileSystem, true)
			require.NoError(t, err)
			stored := readStoredCopy(t, store)
			require.Contains(t, expected, stored)
			require.NoError(t, store.Close())
			requireNoStagingFile(t, fileSystem)
			return stored
		}
		require.NoError(t, errors.Join(h.store.Apply(previousCopy), h.store.Sync()))
		for _, first := range collectCrashes(h.fileSystem, func() { require.NoError(t, h.store.Apply(snapshot)) }) {
			for _, second := range collectCrashes(first, func() { reopenStore(first) }) {
				reopenStore(second)
			}
		}
		require.Equal(t, expected[1], reopenStore(h.fileSystem.DiscardUnsynced()))
	}
}

func TestDamagedStagingFileLeavesPreviousCopy(t *testing.T) {
	h, snapshot := newHarness(t, true), buildStagedSnapshot(true)
	require.NoError(t, errors.Join(h.store.Apply(slices.Concat(previousCopy, snapshot[:2])), h.store.Sync()))
	file := h.store.stagingFiles[0]
	_, err := file.WriteAt([]byte("damage"), file.size-10)
	require.NoError(t, err)
	require.ErrorIs(t, h.store.Apply(snapshot[2:]), errUnusableStagingFile)
	require.Error(t, h.store.Close())
	h.openStore()
	require.Equal(t, buildExpectedCopy(t), readStoredCopy(t, h.store))
}

func getUsedBytes(t *testing.T, fileSystem *storagetest.FileSystem) (usedBytes int64) {
	names, err := fileSystem.ListDirectory(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		file, err := fileSystem.OpenFile(path.Join(testDirectory, name), 0)
		require.NoError(t, err)
		size, err := file.GetSize()
		require.NoError(t, errors.Join(err, file.Close()))
		usedBytes += size
	}
	return usedBytes
}

func TestInterruptedCommitNeedsOnlyItsReservedSpace(t *testing.T) {
	const chunkCount, chunkBytes = 10, 32 << 10
	h, snapshot := newHarness(t, true), make([]storage.Update, chunkCount)
	for index := range snapshot {
		snapshot[index] = storage.Update{IsStaged: true, Writes: buildWrites(index, 1, storage.Record{Version: 5, Value: make([]byte, chunkBytes), Exists: true})}
	}
	first, last := &snapshot[0], &snapshot[chunkCount-1]
	first.Metadata, last.Metadata, last.Applied = []byte("incomplete"), []byte("new"), storage.Position{Term: 2, Index: 9}
	require.NoError(t, errors.Join(h.store.Apply(previousCopy), h.store.Sync(), h.store.Apply(snapshot[:chunkCount-1])))
	h.store.ReserveCommitSpace(snapshot[chunkCount-1:])
	// A redo repeats one chunk, and the other covers the headers of the segments.
	diskBytes := getUsedBytes(t, h.fileSystem) + h.store.GetUsage().ReservedDiskBytes + 2*chunkBytes
	var crashes []*storagetest.FileSystem
	h.fileSystem.BeforeChange = func(string, string) error {
		crashes = append(crashes, h.fileSystem.Clone())
		return nil
	}
	require.NoError(t, h.store.Apply(snapshot[chunkCount-1:]))
	h.fileSystem.BeforeChange = nil
	expected := []storedCopy{buildExpectedCopy(t), buildExpectedCopy(t, snapshot...)}

	filled := crashes[len(crashes)/2]
	filled.AvailableBytes = 0
	_, err := openTestStore(filled, true)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorContains(t, err, "more bytes of disk space")

	for _, crashed := range crashes {
		crashed.AvailableBytes = diskBytes - getUsedBytes(t, crashed)
		crashed.BeforeChange = func(string, string) error {
			require.LessOrEqual(t, getUsedBytes(t, crashed), diskBytes)
			return nil
		}
		store, err := openTestStore(crashed, true)
		require.NoError(t, err)
		require.Contains(t, expected, readStoredCopy(t, store))
		require.NoError(t, store.Close())
	}
}
