package logstore

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage"
)

func TestOpenRestoresDamagedMetadataFromLog(t *testing.T) {
	for isLastCollected, expected := range map[bool]string{false: "valid 2", true: "damaged"} {
		h := newHarness(t, true)
		for _, metadata := range []string{"valid 1", "valid 2"} {
			require.NoError(t, h.store.Apply([]storage.Update{{Applied: storage.Position{Index: 1}, Metadata: []byte(metadata)}}))
			require.NoError(t, h.store.startSegment())
		}
		h.store.getRange(0).state.Metadata = []byte("damaged")
		require.NoError(t, h.store.writeCheckpoint(h.store.getActiveSegment().number))
		if isLastCollected { // The earlier metadata must not take its place.
			require.NoError(t, h.store.deleteSegment(h.store.segments[1]))
		}
		options := Options{FileSystem: h.fileSystem.Clone(), isManual: true, ValidateState: func(state storage.RangeState) error {
			if !bytes.HasPrefix(state.Metadata, []byte("valid")) {
				return storage.ErrCorrupt
			}
			return nil
		}}
		for range 2 {
			store, err := Open(testDirectory, options)
			require.NoError(t, err)
			require.Equal(t, expected, string(store.getRange(0).state.Metadata))
			require.NoError(t, store.Close())
			options.ValidateState = nil // The repair is durable.
		}
	}
}
