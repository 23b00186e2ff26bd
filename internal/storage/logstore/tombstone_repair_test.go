package logstore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/knownissue"
	"leasekv/internal/storage"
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
		source := damaged.store.getRange(0).findEntry(damaged.store.getFingerprint(getKey(0))).getLocation()
		_, err := damaged.store.slots[source.getSlot()].Load().file.WriteAt([]byte("damage"), source.getOffset())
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
			assert.NoError(knownissue.ExpectFailure(t, "damaged-tombstone-stops-salvaged-voter"), readErrors[1], "after the second start")
		} else {
			require.NoError(t, errors.Join(readErrors...))
		}
	}
}
