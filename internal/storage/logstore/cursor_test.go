package logstore

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

// TestCursorIgnoresLaterChanges has overwrites, page splits, collection and purges between OpenCursor and Next.
func TestCursorIgnoresLaterChanges(t *testing.T) {
	store := openPacedStore(t, Options{FileSystem: storagetest.NewFileSystem(), minSegmentBytes: 8 << 10, isManual: true})
	h, random, current, version := &harness{t: t, store: store}, rand.New(rand.NewPCG(0, 0)), map[int]storage.Write{}, uint64(0)
	expected := map[storage.Cursor]content{}
	openCursor := func() {
		afterVersion := random.Uint64N(2) * version / 2
		opened, err := store.OpenCursor(0, afterVersion)
		require.NoError(t, err)
		require.Empty(t, opened.(*cursor).locations)
		expected[opened] = content{}
		for _, write := range current {
			if write.Version > afterVersion {
				addWrite(expected[opened], 0, write)
			}
		}
	}
	for round := range 6 {
		for range 3000 {
			version++
			keyIndex := random.IntN(500 * (round + 1))
			record := storage.Record{Value: bytes.Repeat([]byte{byte(version)}, random.IntN(200)), Version: version, Exists: version%5 > 0}
			require.NoError(t, applyWrite(store, keyIndex, record))
			current[keyIndex] = storage.Write{Key: getKey(keyIndex), Record: record}
		}
		openCursor()
		finishBackgroundWork(t, store)
		openCursor()
		h.PurgeTombstones()
	}
	require.NotEmpty(t, store.coldSegments)
	for opened, expectedContent := range expected {
		actual := content{}
		for {
			write, isValid, err := opened.Next()
			require.NoError(t, err)
			if !isValid {
				break
			}
			addWrite(actual, 0, write)
		}
		require.Len(t, opened.(*cursor).segments, 1)
		opened.Close()
		storagetest.RequireEqual(t, "content", actual, expectedContent)
	}
	require.Empty(t, store.getRange(0).cursors)
}

func TestCursorMergesAdjacentReads(t *testing.T) {
	const keyCount = 1000
	fileSystem := &coldFileSystem{FileSystem: storagetest.NewFileSystem()}
	store := openPacedStore(t, Options{FileSystem: fileSystem, isManual: true})
	for keyIndex := range keyCount {
		require.NoError(t, applyWrite(store, keyIndex, storage.Record{Value: make([]byte, 2048), Version: 1, Exists: true}))
	}
	require.NoError(t, store.Apply([]storage.Update{{Applied: storage.Position{Index: 1}}}))
	fileSystem.pendingCount, fileSystem.blockingReadCount, fileSystem.prefetchCount = keyCount, 0, 0
	stored, _, err := readContent(store)
	require.NoError(t, err)
	require.Len(t, stored, keyCount)
	require.Less(t, fileSystem.blockingReadCount, keyCount/25)
	require.Equal(t, fileSystem.blockingReadCount-2, fileSystem.prefetchCount)
}
