package logstore

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

// writeUnevenRanges gives a checkpoint of about 60 parts, some with many ranges and some within one page.
func writeUnevenRanges(t *testing.T, store *Store, version uint64) {
	for rangeID, keyCount := range []int{1, 0, 2500, 3, 7, 1, 900, 40, 2} {
		writes := slices.Concat(buildWrites(0, keyCount, storage.Record{Version: version, Exists: true}), buildWrites(keyCount, keyCount/7, storage.Record{Version: version}))
		require.NoError(t, store.Apply([]storage.Update{{Range: topology.RangeID(rangeID), Writes: writes, Applied: storage.Position{Index: version}}}))
	}
}

func getIndexTotals(store *Store) []int64 {
	totals := []int64{store.entryCount, store.liveBytes, store.metadataBytes}
	for segmentIndex := range 64 {
		totals = append(totals, store.segmentLiveBytes.getBytes(segmentIndex))
	}
	for rangeID := range store.getRangeLimit() {
		r := store.getRange(rangeID)
		totals = append(totals, r.keyCount.Load(), r.keyBytes.Load(), r.tombstoneCount, int64(r.latestTombstoneVersion))
	}
	return totals
}

func TestPowerLossAtEachStepOfCheckpointInParts(t *testing.T) {
	t.Parallel()
	h, random, truncationCount := newHarness(t, true), rand.New(rand.NewPCG(0, 0)), 0
	for version := range uint64(2) {
		h.fileSystem.BeforeChange = nil
		writeUnevenRanges(t, h.store, version+1)
		require.NoError(t, h.store.Sync())
		expectedContents, expectedTotals := getRangeContents(h.store), getIndexTotals(h.store)
		h.fileSystem.BeforeChange = func(operation, _ string) error {
			if operation == "truncate" {
				truncationCount++
			}
			store, err := openTestStore(h.fileSystem.Crash(random), true)
			require.NoError(t, err)
			require.Equal(t, expectedTotals, getIndexTotals(store))
			storagetest.RequireEqual(t, "index", getRangeContents(store), expectedContents)
			return store.Close()
		}
		require.NoError(t, errors.Join(h.store.writeCheckpoint(h.store.getActiveSegment().number), h.store.copyCheckpointIfDue(), h.store.reclaimFiles()))
	}
	require.Greater(t, truncationCount, 10, "the previous checkpoint and its copy are freed in steps")
}

func TestDamageInAnyPartOfCheckpointIsDetected(t *testing.T) {
	t.Parallel()
	h, random := newHarness(t, true), rand.New(rand.NewPCG(0, 0))
	writeUnevenRanges(t, h.store, 1)
	require.NoError(t, h.store.writeCheckpoint(h.store.getActiveSegment().number))
	path := h.store.getPath(checkpointName)
	intact, err := disk.ReadFile(h.fileSystem, path)
	require.NoError(t, err)
	for offset := 0; offset < len(intact); {
		size := int(binary.LittleEndian.Uint32(intact[offset+4:]))
		changeByte := func(changedOffset int) []byte {
			changed := slices.Clone(intact)
			changed[changedOffset] ^= 1 << random.IntN(8)
			return changed
		}
		for _, damaged := range [][]byte{intact[:offset], changeByte(offset + 4), changeByte(offset + 5), changeByte(offset + random.IntN(size))} {
			require.NoError(t, disk.ReplaceFile(h.fileSystem, path, damaged, disk.PrivateFileMode))
			_, err := openTestStore(h.fileSystem, true)
			require.ErrorIs(t, err, storage.ErrCorrupt, "record at offset %d", offset)
		}
		offset += size
	}
}

func TestManySmallChangesMakeCheckpointDue(t *testing.T) {
	h := newHarness(t, true)
	writeUnevenRanges(t, h.store, 1)
	require.NoError(t, errors.Join(h.store.writeCheckpoint(h.store.getActiveSegment().number), h.store.startSegment()))
	h.store.changeCount += minReplayedChangeCount - 1
	require.False(t, h.store.isCheckpointDue())
	require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 2}))
	require.True(t, h.store.isCheckpointDue())
	require.NoError(t, errors.Join(h.store.writeCheckpointIfDue(), h.store.startSegment()))
	require.False(t, h.store.isCheckpointDue())
}

func TestCheckpointRateFollowsLog(t *testing.T) {
	h := newHarness(t, true)
	writeUnevenRanges(t, h.store, 1)
	require.NoError(t, h.store.writeCheckpoint(h.store.getActiveSegment().number))
	h.store.hasWorkers = true
	writer, size := h.store.newCheckpointWriter(nil), h.store.getCheckpointBytes()
	require.True(t, writer.isAhead(size/4))
	value := make([]byte, h.store.getCheckpointInterval()/checkpointSpeedup/2)
	require.NoError(t, errors.Join(applyWrite(h.store, 0, storage.Record{Version: 2, Value: value, Exists: true}), h.store.startSegment()))
	require.False(t, writer.isAhead(size/4))
	require.True(t, writer.isAhead(size*3/4))
	require.NoError(t, h.store.excludeFromReplay(h.store.getActiveSegment()))
	require.False(t, writer.isAhead(size*3/4), "damage in the log")
}
