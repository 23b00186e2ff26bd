package logstore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

// countingFile counts the bytes that are read.
type countingFile struct {
	disk.File
	readBytes *int
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	*f.readBytes += byteCount
	return byteCount, err
}

func TestSummaryAndHintReadNoValuesOfRecentBatches(t *testing.T) {
	h, readBytes := newHarness(t, true), 0
	h.store.options.minSegmentBytes = 4 << 20
	first := h.store.getActiveSegment()
	first.file = countingFile{first.file, &readBytes}
	for version := uint64(1); h.store.getActiveSegment() == first; version++ {
		require.NoError(t, applyWrite(h.store, int(version), storage.Record{Version: version, Value: make([]byte, 8<<10), Exists: true}))
	}
	require.NoError(t, errors.Join(h.store.Sync(), h.store.writeSummaries(), h.store.writeHints()))
	require.Len(t, h.listHintPaths(), 1)
	require.Less(t, int64(readBytes), first.size/8)
}

// Each round is hinted from its summary, some of whose batches were in memory and some not.
func TestHintsFromSummariesRestoreIndex(t *testing.T) {
	h, w, summarizedCount := newHarness(t, true), newWorkload(6), 0
	for round := range 40 {
		for step := range 30 {
			require.NoError(t, w.runStep(h))
			if step%7 == round%7 {
				h.store.summaries.recent.addedBytes = maxRecentBatchBytes // The next batches are omitted.
			} else if step%5 == 0 {
				require.NoError(t, errors.Join(h.store.Sync(), h.store.writeSummaries()))
			}
		}
		require.NoError(t, errors.Join(h.store.Sync(), h.store.writeSummaries(), h.store.writeHints()))
		for _, sealed := range h.store.getSegmentsFrom(h.store.firstReplayedNumber) {
			if h.store.appendSummaryContent(nil, sealed, record.MaxUpdateBytes) != nil {
				summarizedCount++
			}
		}
		expected := getRangeContents(h.store)
		h.Restart()
		storagetest.RequireEqual(t, "index", getRangeContents(h.store), expected)
	}
	require.Greater(t, summarizedCount, 20)
}

func TestConsecutiveUpdatesOfARangeShareAHeader(t *testing.T) {
	h := newHarness(t, true)
	var updates []storage.Update
	for index := range 10 {
		applied := storage.Position{Term: uint64(1 + index/8), Index: uint64(1 + index)}
		updates = append(updates, storage.Update{Writes: buildWrites(index%3, 1, storage.Record{Version: applied.Index, Exists: true}), Applied: applied})
	}
	start := h.store.getEndAddress()
	require.NoError(t, h.store.Apply(updates))
	require.EqualValues(t, 2*record.UpdateHeaderBytes+3*record.GetWriteSize(&updates[0].Writes[0]), h.store.getEndAddress()-start)
	expected := getRangeContents(h.store)
	require.Equal(t, storage.Position{Term: 2, Index: 10}, expected[0].state.Applied)
	h.Restart()
	storagetest.RequireEqual(t, "index", getRangeContents(h.store), expected)
}
