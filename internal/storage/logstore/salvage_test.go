package logstore

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

func (h *harness) writeRedundancy() {
	require.NoError(h.t, errors.Join(h.store.Sync(), h.store.writeSummaries(), h.store.copyCheckpointIfDue()))
}

// copyFiles returns the files as a killed process leaves them.
func (h *harness) copyFiles() (_ *storagetest.FileSystem, paths []string) {
	copied := storagetest.NewFileSystem()
	names, err := h.fileSystem.ListDirectory(testDirectory)
	require.NoError(h.t, errors.Join(err, disk.CreateDirectory(copied, testDirectory, disk.PrivateDirectoryMode)))
	for _, name := range names {
		content, err := disk.ReadFile(h.fileSystem, h.store.getPath(name))
		require.NoError(h.t, errors.Join(err, disk.ReplaceFile(copied, h.store.getPath(name), content, disk.PrivateFileMode)))
		paths = append(paths, h.store.getPath(name))
	}
	return copied, paths
}

func (h *harness) salvageStore(fileSystem *storagetest.FileSystem) (*Store, error) {
	options := h.store.options
	options.FileSystem = fileSystem
	return Salvage(testDirectory, options)
}

func (w *workload) damageFile(t *testing.T, fileSystem *storagetest.FileSystem, path string) (description string) {
	content, err := disk.ReadFile(fileSystem, path)
	require.NoError(t, err)
	start := w.random.IntN(len(content)) * min(w.random.IntN(8), 1)
	end := min(start+1<<w.random.IntN(12), len(content))
	for index := start; index < end; index++ {
		content[index] ^= byte(1 + w.random.IntN(255))
	}
	require.NoError(t, disk.ReplaceFile(fileSystem, path, content, disk.PrivateFileMode))
	return fmt.Sprintf("bytes %d to %d of %s", start, end, path)
}

// Damage to one file never loses the index. Damage to several yields the same index or ErrCorrupt.
func TestSalvageRestoresIndex(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		h, w, refusalCount := newHarness(t, true), newWorkload(seed), 0
		w.hasHints = seed%2 == 1
		for round := range 100 {
			require.NoError(t, h.store.Apply([]storage.Update{{Metadata: []byte{byte(round)}}, {Range: workloadRangeCount, Metadata: []byte{0}}}))
			for range w.random.IntN(20) {
				require.NoError(t, w.runStep(h))
			}
			if round%10 == 0 {
				h.Restart()
			}
			h.writeRedundancy()
			damaged, paths := h.copyFiles()
			description, isRecoverable := w.damageFile(t, damaged, paths[w.random.IntN(len(paths))]), round%4 != 0
			for count := 0; count < 4 && !isRecoverable && description[len(description)-len(syncMarkName):] != syncMarkName; count++ {
				w.damageFile(t, damaged, paths[w.random.IntN(len(paths)-1)]) // Without the sync mark, damage is a torn write.
			}
			if store, err := openTestStore(damaged.DiscardUnsynced(), true); err == nil {
				require.NoError(t, store.Close())
				continue
			}
			refusalCount++
			for range 2 { // The process may end before its first checkpoint.
				store, err := h.salvageStore(damaged)
				if !isRecoverable && errors.Is(err, storage.ErrCorrupt) {
					break
				}
				require.NoError(t, err, description)
				storagetest.RequireEqual(t, "index after damage to "+description, getRangeContents(store), getRangeContents(h.store))
				require.NoError(t, errors.Join(store.Sync(), store.writeSummaries(), store.Close()))
			}
		}
		require.Greater(t, refusalCount, 20)
	}
}

func TestSalvagedStoreOpensAfterCheckpoint(t *testing.T) {
	h := newHarness(t, true)
	require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 1, Exists: true}))
	h.writeRedundancy()
	_, err := h.store.segments[0].file.WriteAt([]byte("damage"), 100)
	require.NoError(t, err)
	require.Error(t, errors.Join(h.store.recordFailure("read", record.ErrInvalidRecord), h.store.Close()))
	_, err = openTestStore(h.fileSystem, true)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	require.ErrorContains(t, err, damageReportName+" reports")
	h.store, err = h.salvageStore(h.fileSystem)
	require.NoError(t, err)
	require.NoError(t, h.store.writeCheckpointIfDue())
	h.Restart()
	require.EqualValues(t, 1, h.store.CountKeys(0))
}

func TestBackgroundWorkReplacesDamagedFiles(t *testing.T) {
	for name, runWork := range map[string]func(*Store) error{
		"hints": (*Store).writeHints, "summaries": (*Store).writeSummaries, "copy": (*Store).copyCheckpointIfDue,
	} {
		h, _ := newDamagedHarness(t)
		h.store.options.minSegmentBytes = maxSegmentBytes // Only the damage makes a checkpoint due.
		require.NoError(t, disk.ReplaceFile(h.fileSystem, h.store.getPath(checkpointName), []byte("damaged"), disk.PrivateFileMode))
		require.NoError(t, errors.Join(runWork(h.store), h.store.writeCheckpointIfDue()), name)
		h.Restart()
		require.EqualValues(t, 100, h.store.CountKeys(0), name)
	}
}

func TestOutdatedCheckpointCopyIsReplaced(t *testing.T) {
	h := newHarness(t, true)
	outdated, err := disk.ReadFile(h.fileSystem, h.store.getPath(checkpointName))
	require.NoError(t, errors.Join(err, h.store.writeCheckpoint(1)))
	require.NoError(t, disk.ReplaceFile(h.fileSystem, h.store.getPath(checkpointCopyName), outdated, disk.PrivateFileMode))
	h.Restart()
	h.writeRedundancy()
	require.Equal(t, h.store.sampleFile(checkpointName), h.store.sampleFile(checkpointCopyName))
}

func TestDeletedSummaryIsWrittenAgain(t *testing.T) {
	h := newHarness(t, true)
	h.writeRedundancy()
	require.NoError(t, h.store.removeIfExists(h.store.getActiveSegment().getSummaryName()))
	require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 1, Exists: true}))
	h.writeRedundancy()
	require.True(t, h.store.hasCompleteSummary(h.store.getActiveSegment()))
}

func TestSalvageOfTwoSegmentsIsRepeatable(t *testing.T) {
	h := newHarness(t, true)
	for index := range 3 {
		require.NoError(t, applyWrite(h.store, index, storage.Record{Version: 1, Value: make([]byte, 2048), Exists: true}))
	}
	h.writeRedundancy()
	for _, damaged := range h.store.segments[:2] {
		_, err := damaged.file.WriteAt([]byte("damage"), 512)
		require.NoError(t, err)
	}
	for range 2 {
		store, err := h.salvageStore(h.fileSystem)
		require.NoError(t, err)
		require.EqualValues(t, 3, store.CountKeys(0))
		require.NoError(t, store.Close())
	}
}

func TestSalvagedStoreHasNoRepairLimit(t *testing.T) {
	const keyCount = 3 * maxRepairCount
	damaged, intact := newHarness(t, true), newHarness(t, true)
	for _, h := range []*harness{damaged, intact} {
		writes := buildWrites(0, keyCount, storage.Record{Version: 1, Exists: true})
		require.NoError(t, h.store.Apply([]storage.Update{{Writes: writes, Applied: storage.Position{Term: 1, Index: 1}}}))
	}
	damaged.writeRedundancy()
	first := damaged.store.segments[0]
	_, err := first.file.WriteAt(make([]byte, first.size), 0)
	require.NoError(t, errors.Join(err, damaged.store.Close()))
	damaged.store.options.FetchRecords = intact.store.ReadRecords
	damaged.store, err = damaged.salvageStore(damaged.fileSystem)
	require.NoError(t, err)
	earlier, err := damaged.store.OpenCursor(0, 0)
	require.NoError(t, err)
	defer earlier.Close()
	keys, _, err := damaged.store.ScanKeys(0, 0, keyCount)
	require.NoError(t, err)
	require.Len(t, keys, keyCount)
	for index := range keyCount {
		write, _, err := earlier.Next()
		require.NoError(t, err, "a cursor that predates the repairs")
		require.Equal(t, getKey(index), write.Key)
	}
}

func TestDamagedSyncMarkDiscardsNoDurableLog(t *testing.T) {
	for _, hasOutdatedCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("hasOutdatedCopy=", hasOutdatedCopy), func(t *testing.T) {
			h := newHarness(t, true)
			outdated, err := disk.ReadFile(h.fileSystem, h.store.getPath(checkpointName))
			for range 8 {
				err = errors.Join(err, applyWrite(h.store, 0, storage.Record{Version: 1, Value: make([]byte, 2048), Exists: true}))
			}
			require.NoError(t, err)
			contents := map[string][]byte{syncMarkName: nil}
			if hasOutdatedCopy { // As an earlier release leaves the store, without summaries.
				finishBackgroundWork(t, h.store)
				contents[checkpointName], contents[checkpointCopyName] = nil, outdated
			} else {
				h.writeRedundancy()
				_, err = h.store.segments[1].file.WriteAt([]byte("damage"), 512)
			}
			require.NoError(t, errors.Join(err, h.store.Sync()))
			for name, content := range contents {
				require.NoError(t, disk.ReplaceFile(h.fileSystem, h.store.getPath(name), content, disk.PrivateFileMode))
			}
			_, err = openTestStore(h.fileSystem, true)
			require.ErrorIs(t, err, storage.ErrCorrupt)
			_, err = h.salvageStore(h.fileSystem)
			require.Equal(t, hasOutdatedCopy, err != nil, "Salvage returned %v", err)
		})
	}
}

// After a power loss and damage to one file, a start yields ErrCorrupt or a prefix that includes the synced updates.
func TestSalvageAfterPowerLossKeepsSyncedUpdates(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		h, w, salvageCount := newHarness(t, true), newWorkload(seed), 0
		w.hasHints = seed%2 == 1
		for range 200 {
			for range w.random.IntN(10) {
				require.NoError(t, w.runStep(h))
				if w.random.IntN(4) == 0 {
					h.writeRedundancy()
					w.syncedVersion = len(w.history) - 1
				}
			}
			crashed := h.fileSystem.Crash(w.random)
			names, err := crashed.ListDirectory(testDirectory)
			require.NoError(t, err)
			path := h.store.getPath(names[w.random.IntN(len(names))])
			if data, _ := disk.ReadFile(crashed, path); len(data) == 0 {
				continue
			}
			description := w.damageFile(t, crashed, path)
			store, err := openTestStore(crashed, true)
			if errors.Is(err, storage.ErrCorrupt) {
				if store, err = h.salvageStore(crashed); errors.Is(err, storage.ErrCorrupt) {
					continue // Summaries are not synced.
				}
				salvageCount++
			}
			require.NoError(t, err, description)
			w.requireIndexOfPrefix(t, store, description)
			require.NoError(t, store.Close())
		}
		require.Greater(t, salvageCount, 5)
	}
}

// requireIndexOfPrefix compares the keys and versions with those of the applied version. It reads no value.
func (w *workload) requireIndexOfPrefix(t *testing.T, store *Store, description string) {
	states, err := store.LoadRanges()
	require.NoError(t, err)
	appliedVersion, expected, actual := 0, map[indexKey]string{}, map[indexKey]string{}
	for _, state := range states {
		appliedVersion = max(appliedVersion, int(state.Applied.Index))
	}
	require.GreaterOrEqual(t, appliedVersion, w.syncedVersion, description)
	for name, stored := range w.history[appliedVersion] {
		var target indexKey
		var key []byte
		_, err := fmt.Sscanf(name, "%d/%s", &target.rangeID, &key)
		require.NoError(t, err)
		target.key = store.getFingerprint(key)
		expected[target], _, _ = strings.Cut(stored, "/")
	}
	for next := range store.iterateAllEntries() {
		if !record.Location(next.Location).IsTombstone() {
			actual[indexKey{next.rangeID, next.GetFingerprint()}] = strconv.FormatUint(next.Version, 10)
		}
	}
	require.Equal(t, expected, actual, description)
}
