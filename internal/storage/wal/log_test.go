package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

// newEntryUpdate returns an update that stores the entry index, and sets the base to baseIndex.
func newEntryUpdate(rangeID topology.RangeID, baseIndex, index uint64) []storage.LogUpdate {
	return []storage.LogUpdate{{
		Range: rangeID, Base: &storage.LogBase{Position: storage.Position{Term: 1, Index: baseIndex}},
		Entries: []storage.LogEntry{{Position: storage.Position{Term: 1, Index: index}, Data: bytes.Repeat([]byte{byte(index)}, 200)}},
	}}
}

func appendEntries(t testing.TB, log *Log, firstIndex, lastIndex uint64) {
	for index := firstIndex; index <= lastIndex; index++ {
		require.NoError(t, log.Append(newEntryUpdate(0, 0, index)))
	}
}

func TestVerdictsOnDisk(t *testing.T) {
	root := t.TempDir()
	directory, runtimeDirectory, backup := filepath.Join(root, "wal"), filepath.Join(root, "run"), filepath.Join(root, "backup")
	checkOpen := func(expectedVerdict Verdict, expectedMarkCount int, updates ...storage.LogUpdate) {
		t.Helper()
		log, err := Open(directory, runtimeDirectory, Options{})
		require.NoError(t, err)
		storagetest.RequireEqual(t, "verdict", log.GetVerdict().String(), expectedVerdict.String())
		ranges, err := log.LoadRanges()
		require.NoError(t, errors.Join(err, log.Append(updates), log.Close()))
		markCount := 0
		for _, state := range ranges {
			if state.IsRecovering {
				markCount++
			}
		}
		storagetest.RequireEqual(t, "count of recovering ranges", markCount, expectedMarkCount)
	}
	newReset := func(rangeID topology.RangeID) storage.LogUpdate {
		return storage.LogUpdate{Range: rangeID, Clear: true, Base: &storage.LogBase{}}
	}
	restoreBackup := func() {
		require.NoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup))))
	}
	checkOpen(Empty, 0)
	checkOpen(Empty, 0, newReset(0), newReset(1))
	checkOpen(Intact, 0)
	require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
	checkOpen(Intact, 0, newEntryUpdate(0, 0, 1)...)

	restoreBackup() // The counter is ahead.
	checkOpen(RolledBack, 2, newReset(0))
	checkOpen(RolledBack, 1)
	require.NoError(t, os.RemoveAll(runtimeDirectory))
	checkOpen(RolledBack, 2, newReset(0), newReset(1)) // A reboot does not erase the evidence.
	checkOpen(Intact, 0)

	require.NoError(t, os.WriteFile(filepath.Join(runtimeDirectory, counterFileName), []byte("damaged"), 0o600))
	checkOpen(CounterMissing, 2, newReset(0))
	checkOpen(CounterMissing, 1, newReset(1))
	checkOpen(Intact, 0)

	require.NoError(t, os.RemoveAll(directory))
	checkOpen(Empty, 0)
	restoreBackup() // The counter is behind, but of another store.
	checkOpen(RolledBack, 2)
}

func TestDamageIsNeverSilent(t *testing.T) {
	original := newHarness(t)
	appendEntries(t, original.log, 1, 12)
	segments := original.log.segments
	storagetest.RequireEqual(t, "segment count", len(segments), 2)
	content, err := original.log.readSegment(2)
	require.NoError(t, err)
	lastFrameOffset := int64(content.frames[len(content.frames)-1].offset)
	for _, stored := range segments {
		path := original.log.getSegmentPath(stored.number)
		for offset := range stored.byteCount {
			damaged := &harness{t: t, fileSystem: original.fileSystem.Clone()}
			file, err := damaged.fileSystem.OpenFile(path, os.O_CREATE)
			require.NoError(t, err)
			data := []byte{0}
			_, readErr := file.ReadAt(data, offset)
			_, writeErr := file.WriteAt([]byte{data[0] ^ 0x10}, offset)
			require.NoError(t, errors.Join(readErr, writeErr, file.Close()))
			err = damaged.openLog()
			if stored.number == 2 && offset >= lastFrameOffset {
				require.NoError(t, err)
				storagetest.RequireEqual(t, "verdict", damaged.log.GetVerdict(), RolledBack)
				storagetest.RequireEqual(t, "entry count", len(damaged.log.openedRanges[0].Entries), 11)
			} else if !errors.Is(err, storage.ErrCorrupt) || !strings.Contains(err.Error(), path+" at offset") {
				t.Fatalf("damage to %s at offset %d gave error %v", path, offset, err)
			}
		}
	}
	require.NoError(t, original.fileSystem.Remove(original.log.getSegmentPath(1)))
	if err := original.openLog(); !errors.Is(err, storage.ErrCorrupt) {
		t.Fatalf("a missing segment gave error %v", err)
	}
}

func TestIdleRangesDoNotPinSpace(t *testing.T) {
	h := newHarness(t)
	const idleRangeCount = 10
	for index := uint64(1); index <= 2000; index++ {
		if index%100 == 0 && index/100 <= idleRangeCount {
			require.NoError(t, h.log.Append(newEntryUpdate(topology.RangeID(index/100), index-1, index)))
		}
		require.NoError(t, h.log.Append(newEntryUpdate(0, index-1, index)))
		if index > 1900 {
			h.Restart(true)
		}
		names, err := h.fileSystem.ListDirectory("/data/wal")
		require.NoError(t, err)
		if len(names) > 9 {
			t.Fatalf("the log has %d files after entry %d, expected at most 9", len(names), index)
		}
	}
	for rangeID := topology.RangeID(1); rangeID <= idleRangeCount; rangeID++ {
		index := uint64(rangeID) * 100
		storagetest.RequireEqual(t, "entries", h.log.openedRanges[rangeID].Entries, newEntryUpdate(rangeID, index-1, index)[0].Entries)
	}
}

func TestAppendSyncsOnceBeforeWritingCounter(t *testing.T) {
	h := newHarness(t)
	var operations []string
	h.fileSystem.BeforeChange = func(operation, _ string) error {
		operations = append(operations, operation)
		return nil
	}
	appendEntries(t, h.log, 1, 1)
	storagetest.RequireEqual(t, "operations", operations, []string{"write", "sync", "write"})
}

func TestWriteErrorIsPermanent(t *testing.T) {
	for operationIndex := range 3 {
		h, operationCount := newHarness(t), 0
		h.fileSystem.BeforeChange = func(string, string) error {
			if operationCount++; operationCount == operationIndex+1 {
				return syscall.ENOSPC
			}
			return nil
		}
		for range 2 {
			if err := h.log.Append(newEntryUpdate(0, 0, 1)); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("Append after a failure of operation %d returned %v", operationIndex, err)
			}
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	header := encodeSegmentHeader(1, 0, storage.Owner{})[:format1HeaderBytes-4]
	header[len(segmentMagic)]++
	_, err := decodeSegmentHeader("file", appendChecksum(header))
	if err == nil || !strings.Contains(err.Error(), "version 3, but this program supports 1 to 2") {
		t.Fatalf("error is %v, expected both format versions", err)
	}
}

func BenchmarkAppend(b *testing.B) {
	log, err := Open(b.TempDir(), b.TempDir(), Options{})
	require.NoError(b, err)
	data := make([]byte, 2048)
	for index := uint64(1); b.Loop(); index++ {
		updates := newEntryUpdate(0, index-1, index)
		updates[0].Entries[0].Data = data
		require.NoError(b, log.Append(updates))
	}
	require.NoError(b, log.Close())
}

// TestFailedSyncLosesNoLaterBatch fails each sync in turn, restarts the process, appends, and cuts the power.
func TestFailedSyncLosesNoLaterBatch(t *testing.T) {
	for _, eviction := range []string{"reverts", "is ignored", "fails reads", "fails reads before the restart"} {
		for failedCount := 1; failedCount < 30; failedCount++ {
			h := newHarness(t)
			h.fileSystem.IgnoresEviction, h.fileSystem.FailsEvictedReads = eviction == "is ignored", strings.HasPrefix(eviction, "fails")
			h.fileSystem.FailSync(failedCount)
			acknowledgedCount := uint64(0)
			for h.log.Append(newEntryUpdate(0, 0, acknowledgedCount+1)) == nil {
				acknowledgedCount++
			}
			if strings.HasSuffix(eviction, "restart") {
				h.fileSystem.EvictFiles()
			}
			h.Restart(true)
			entryCount := uint64(0)
			if state := h.log.openedRanges[0]; state != nil {
				require.False(t, state.IsRecovering)
				entryCount = uint64(len(state.Entries))
			}
			require.GreaterOrEqual(t, entryCount, acknowledgedCount)
			appendEntries(t, h.log, entryCount+1, entryCount+2)
			h.fileSystem = h.fileSystem.DiscardUnsynced()
			h.Restart(false)
			require.Len(t, h.log.openedRanges[0].Entries, int(entryCount+2))
		}
	}
}

// A container's runtime directory survives a reboot, but the unsynced counter in it may then be behind.
func TestCounterOfEarlierBootDoesNotProveIntactDisk(t *testing.T) {
	h := newHarness(t)
	appendEntries(t, h.log, 1, 1)
	backup := h.fileSystem.Clone()
	appendEntries(t, h.log, 2, 2)
	laterCounter, err := disk.ReadFile(h.fileSystem, h.log.counterPath)
	require.NoError(t, err)
	h.bootID = 2
	h.Restart(true)
	require.Equal(t, CounterMissing, h.log.GetVerdict())
	require.True(t, h.log.openedRanges[0].IsRecovering)
	require.NoError(t, h.log.Append([]storage.LogUpdate{{Clear: true, Base: &storage.LogBase{}}}))
	h.Restart(true)
	require.Equal(t, Intact, h.log.GetVerdict())

	require.NoError(t, disk.ReplaceFile(backup, h.log.counterPath, laterCounter, disk.PrivateFileMode))
	h.fileSystem = backup
	h.Restart(true)
	require.Equal(t, RolledBack, h.log.GetVerdict())
}

func TestUnreadableAcknowledgedFrameIsNotDiscarded(t *testing.T) {
	h := newHarness(t)
	h.fileSystem.FailsEvictedReads = true
	h.fileSystem.FailSync(1)
	err := h.log.Append(newEntryUpdate(0, 0, 1))
	require.ErrorContains(t, err, "sync "+h.log.getSegmentPath(1))
	require.NoError(t, h.log.writeCounter()) // As if the sync had succeeded.
	h.fileSystem.EvictFiles()
	require.ErrorIs(t, h.openLog(), syscall.EIO)
}

func TestCompactionsRecycleSegments(t *testing.T) {
	const compactionInterval = 100
	h, removedCount := newHarness(t), 0
	h.fileSystem.BeforeChange = func(operation, _ string) error {
		if operation == "remove" {
			removedCount++
		}
		return nil
	}
	index := uint64(1)
	for ; index < 10*compactionInterval; index++ {
		require.NoError(t, h.log.Append(newEntryUpdate(0, (max(index/compactionInterval, 1)-1)*compactionInterval, index)))
	}
	require.Greater(t, h.log.segments[0].number, uint64(80))
	require.Less(t, removedCount, 10)
	for ; index < 11*compactionInterval; index++ { // The log shrinks to one entry.
		removedCount = 0
		require.NoError(t, h.log.Append(newEntryUpdate(0, index-1, index)))
		require.LessOrEqual(t, removedCount, 1)
	}
	names, err := h.fileSystem.ListDirectory("/data/wal")
	require.NoError(t, err)
	require.Contains(t, names, "origin")
	require.LessOrEqual(t, len(names)-1, 4)
}
