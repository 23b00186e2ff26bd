//go:build long

package logstore

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

// The trigger needs over 2 GiB of live records and over a million keys. All options have their defaults.
func TestLargeStoreReplaysItsHints(t *testing.T) {
	const minKeyCount, batchKeyCount = 1_100_000, 1000
	directory, value := t.TempDir(), make([]byte, 2048)
	store, err := Open(directory, Options{})
	require.NoError(t, err)
	var expected storage.RangeState
	keyCount := 0
	applyBatch := func(metadata []byte) {
		expected.Applied = storage.Position{Term: 1, Index: expected.Applied.Index + 1}
		update := storage.Update{Applied: expected.Applied, Metadata: metadata}
		for range batchKeyCount {
			update.Writes = append(update.Writes, storage.Write{Key: getKey(keyCount), Record: storage.Record{Version: expected.Applied.Index, Value: value, Exists: true}})
			keyCount++
		}
		require.NoError(t, store.Apply([]storage.Update{update}))
	}
	for keyCount < minKeyCount {
		applyBatch(nil)
	}
	// After this checkpoint, no other one is due before the end of the test.
	require.NoError(t, store.Close())
	store, err = Open(directory, Options{isManual: true})
	require.NoError(t, err)
	require.NoError(t, store.startSegment())
	hinted := store.getActiveSegment()
	require.NoError(t, store.writeCheckpoint(hinted.number))
	require.NoError(t, store.Close())

	store, err = Open(directory, Options{})
	require.NoError(t, err)
	expected.Metadata = fmt.Append(nil, "metadata after ", keyCount, " keys")
	applyBatch(expected.Metadata)
	for range maxSegmentBytes / len(value) / batchKeyCount {
		applyBatch(nil)
	}
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, hinted.getHintName())) // The pattern is valid.
		return len(paths) == 1
	}, 2*time.Minute, 10*time.Millisecond)
	require.NoError(t, store.Close())

	store, err = Open(directory, Options{isManual: true})
	require.NoError(t, err)
	defer store.Close()
	require.GreaterOrEqual(t, store.hintedNumber, hinted.number)
	require.Equal(t, expected, store.getRange(0).state)
	require.EqualValues(t, keyCount, store.CountKeys(0))
	for index := minKeyCount; index < keyCount; index++ {
		requireValue(t, store, index, value)
	}
}
