package logstore

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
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
		require.Empty(t, opened.(*cursor).copiedPages)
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
		require.Equal(t, make([]*segment, len(opened.(*cursor).segments)), opened.(*cursor).segments)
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

// TestMergedCursorKeepsFewCollectedSegments overwrites one key for every two that it reads, while collection runs.
func TestMergedCursorKeepsFewCollectedSegments(t *testing.T) {
	const rangeCount, keyCount = 8, 20_000
	store := openPacedStore(t, Options{FileSystem: storagetest.NewFileSystem(), minSegmentBytes: 16 << 10, isManual: true})
	random, versions, version := rand.New(rand.NewPCG(0, 0)), map[string]uint64{}, uint64(0)
	writeKey := func(keyIndex int) {
		version++
		write := storage.Write{Key: getKey(keyIndex), Record: storage.Record{Value: make([]byte, 40), Version: version, Exists: true}}
		require.NoError(t, store.Apply([]storage.Update{{Range: topology.RangeID(keyIndex % rangeCount), Writes: []storage.Write{write}}}))
		versions[string(write.Key)] = version
	}
	for step := range 2 * keyCount {
		if step < keyCount {
			writeKey(step)
		} else {
			writeKey(random.IntN(keyCount))
		}
	}
	collectGarbage := func() { // Garbage after the last checkpoint would cause a burst, which only a running store paces.
		require.NoError(t, store.writeCheckpoint(store.getActiveSegment().number))
		finishCollection(t, store)
	}
	collectGarbage()
	expected, merged, heldSegments := maps.Clone(versions), store.NewMergedCursor(), slices.Concat(store.segments, store.coldSegments)
	for rangeID := range topology.RangeID(rangeCount) {
		opened, err := store.OpenCursor(rangeID, 0)
		require.NoError(t, err)
		defer opened.Close()
		merged.AddCursor(opened)
	}
	actual, collectedCount, maxKeptCount := map[string]uint64{}, 0, 0
	for step := range keyCount {
		cursorIndex, write, isValid, err := merged.Next()
		require.NoError(t, err)
		require.True(t, isValid)
		actual[string(write.Key)] = write.Version
		stored, _, err := store.Get(topology.RangeID(cursorIndex), write.Key, nil)
		require.NoError(t, err)
		require.True(t, stored.Exists, "cursorIndex is that of the key's range")
		if step%2 == 0 {
			writeKey(random.IntN(keyCount))
		}
		if step%1000 != 0 {
			continue
		}
		collectGarbage()
		collected := slices.DeleteFunc(slices.Clone(heldSegments), func(held *segment) bool { return store.segmentTable[held.segmentIndex].Load() == held })
		collectedCount = len(collected)
		maxKeptCount = max(maxKeptCount, len(slices.DeleteFunc(collected, func(held *segment) bool { return held.referenceCount.Load() == 0 })))
	}
	_, _, isValid, err := merged.Next()
	require.NoError(t, err)
	require.False(t, isValid)
	require.True(t, maps.Equal(expected, actual))
	require.Greater(t, collectedCount, len(heldSegments)/4)
	require.Less(t, maxKeptCount, collectedCount/5)
}
