package logstore

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

func (h *harness) listHintPaths() (paths []string) {
	names, err := h.fileSystem.ListDirectory(testDirectory)
	require.NoError(h.t, err)
	for _, name := range names {
		if filepath.Ext(name) == "."+hintExtension {
			paths = append(paths, h.store.getPath(name))
		}
	}
	return paths
}

// rangeContent is everything that replay restores for a range.
type rangeContent struct {
	state          storage.RangeState
	tombstoneFloor uint64
	entries        map[index.Entry]bool
}

func getRangeContents(store *Store) (contents []rangeContent) {
	for rangeID := range store.getRangeLimit() {
		storedRange := store.getOrCreateRange(rangeID)
		contents = append(contents, rangeContent{storedRange.state, storedRange.tombstoneFloor.Load(), map[index.Entry]bool{}})
		for _, current := range storedRange.table.IteratePages(0) {
			for stored := range current.IterateEntries() {
				contents[rangeID].entries[stored] = true
			}
		}
	}
	return contents
}

// buildWrites returns writes of record to the keys from firstIndex on.
func buildWrites(firstIndex, count int, record storage.Record) (writes []storage.Write) {
	for index := range count {
		writes = append(writes, storage.Write{Key: getKey(firstIndex + index), Record: record})
	}
	return writes
}

func TestHintLargerThanReadBufferKeepsMetadata(t *testing.T) {
	h := newHarness(t, true)
	writes := buildWrites(0, 2*record.ReadChunkBytes/index.EntryBytes, storage.Record{Version: 1, Exists: true})
	require.NoError(t, h.store.Apply([]storage.Update{{Metadata: []byte("metadata"), Writes: writes}, {}}))
	require.NoError(t, errors.Join(h.store.Sync(), h.store.writeHints()))
	require.Len(t, h.listHintPaths(), 1)
	h.Restart()
	require.Equal(t, "metadata", string(h.store.getRange(0).state.Metadata))
}

func TestHintsRestoreIndex(t *testing.T) {
	h, w, hintCount := newHarness(t, true), newWorkload(5), 0
	w.hasHints = true
	for round := range 60 {
		require.NoError(t, h.store.Apply([]storage.Update{{Metadata: []byte{byte(round)}}}))
		for range 30 {
			require.NoError(t, w.runStep(h))
		}
		require.NoError(t, errors.Join(h.store.Sync(), h.store.writeHints()))
		expected, paths := getRangeContents(h.store), h.listHintPaths()
		replayed := h.store.getSegmentsFrom(h.store.firstReplayedNumber)
		require.Len(t, paths, len(replayed)-1)
		if hintCount += len(paths); len(paths) > 2 { // One hint is damaged, and one belongs to another segment.
			content, err := disk.ReadFile(h.fileSystem, paths[0])
			require.NoError(t, errors.Join(err, disk.ReplaceFile(h.fileSystem, paths[1], content, disk.PrivateFileMode)))
			content[w.random.IntN(len(content))]++
			require.NoError(t, disk.ReplaceFile(h.fileSystem, paths[0], content, disk.PrivateFileMode))
		}
		h.Restart()
		storagetest.RequireEqual(t, "index", getRangeContents(h.store), expected)
		isHinted := func(g *segment) bool { return g.number == h.store.hintedNumber }
		storagetest.RequireEqual(t, "index of the last segment whose hint was used", slices.IndexFunc(replayed, isHinted), len(paths)-1)
	}
	require.Greater(t, hintCount, 100)
}

// Release 15a9483 damages metadata in the replay of a hint of kind 12, and reads the segment instead of any other hint.
func TestStoreKeepsNoHintThatEarlierReleaseReplays(t *testing.T) {
	const releasedKind = 12
	h := newHarness(t, true)
	require.NoError(t, h.store.Apply([]storage.Update{{Metadata: []byte("metadata"), Writes: buildWrites(0, 2000, storage.Record{Version: 1, Exists: true})}, {}}))
	expected := getRangeContents(h.store)
	for _, isSegmentDamaged := range []bool{false, true} {
		require.NoError(t, errors.Join(h.store.Sync(), h.store.writeHints()))
		sealed := h.store.segments[0]
		path := h.store.getPath(sealed.getHintName())
		hint, err := disk.ReadFile(h.fileSystem, path)
		require.NoError(t, err)
		require.NotEqualValues(t, releasedKind, record.Record(hint).GetKind())

		record.BeginRecord(hint[:0], releasedKind, 0) // As before an upgrade.
		record.FinishRecord(hint)
		if isSegmentDamaged { // Open then succeeds only if it replays the hint.
			_, err = sealed.file.WriteAt([]byte("damage"), sealed.size/2)
		}
		require.NoError(t, errors.Join(err, disk.ReplaceFile(h.fileSystem, path, hint, disk.PrivateFileMode)))
		h.Restart()
		storagetest.RequireEqual(t, "index", getRangeContents(h.store), expected)
		require.Empty(t, h.listHintPaths())
	}
}
