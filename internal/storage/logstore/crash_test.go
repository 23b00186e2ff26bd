package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

const workloadRangeCount = 3

// content maps "range/key" to "version/value" for every existing key.
type content map[string]string

// workload applies random updates, and remembers the content after each.
type workload struct {
	random        *rand.Rand
	history       []content // Indexed by version.
	syncedVersion int
	hasHints      bool // Hints replace most checkpoints.
}

func newWorkload(seed uint64) *workload {
	return &workload{random: rand.New(rand.NewPCG(seed, 1)), history: []content{{}}}
}

func addWrite(target content, rangeID topology.RangeID, write storage.Write) {
	name := fmt.Sprintf("%d/%s", rangeID, write.Key)
	if delete(target, name); write.Exists {
		target[name] = fmt.Sprintf("%d/%s", write.Version, write.Value)
	}
}

func (w *workload) generateUpdate() storage.Update {
	version, next := uint64(len(w.history)), maps.Clone(w.history[len(w.history)-1])
	update := storage.Update{Range: topology.RangeID(w.random.IntN(workloadRangeCount)), Clear: w.random.IntN(150) == 0, Applied: storage.Position{Index: version}}
	if update.Clear {
		maps.DeleteFunc(next, func(name, _ string) bool { return strings.HasPrefix(name, fmt.Sprint(update.Range, "/")) })
	}
	for range 1 + w.random.IntN(2) {
		write := storage.Write{Key: fmt.Append(nil, w.random.IntN(1+w.random.IntN(20))), Record: storage.Record{Version: version}}
		if write.Exists = w.random.IntN(5) > 0; write.Exists {
			write.Value = bytes.Repeat([]byte{'a' + byte(version%26)}, w.random.IntN(200))
		}
		update.Writes = append(update.Writes, write)
		addWrite(next, update.Range, write)
	}
	w.history = append(w.history, next)
	return update
}

// runStep makes one call of the foreground or background work.
func (w *workload) runStep(h *harness) (err error) {
	switch choice := w.random.IntN(100); {
	case choice == 0:
		if err = h.store.Sync(); err == nil {
			w.syncedVersion = len(w.history) - 1
		}
	case choice < 3:
		h.now = h.now.Add(tombstoneRetention)
		err = h.store.purgeOldTombstones(h.now)
	case choice < 5 || choice < 20 && !w.hasHints:
		err = h.store.recordFailure("checkpoint", h.store.writeCheckpointIfDue())
	case choice < 30 && w.hasHints:
		if err = h.store.Sync(); err == nil {
			err = h.store.recordFailure("write hints", h.store.writeHints())
		}
	case choice < 50:
		_, err = h.store.runCollectionStep()
	default:
		err = h.store.Apply([]storage.Update{w.generateUpdate(), w.generateUpdate()})
	}
	return err
}

// readContent returns the existing keys and the highest applied index.
func readContent(store *Store) (stored content, version int, _ error) {
	stored = content{}
	states, err := store.LoadRanges()
	for rangeID, state := range states {
		version = max(version, int(state.Applied.Index))
		opened, openErr := store.OpenCursor(rangeID, 0)
		for isValid := openErr == nil; isValid && err == nil; {
			var write storage.Write
			if write, isValid, err = opened.Next(); isValid {
				addWrite(stored, rangeID, write)
			}
		}
		opened.Close()
	}
	return stored, version, err
}

// requirePrefix opens the store, and returns it if it holds a prefix that includes the synced updates.
func (w *workload) requirePrefix(t *testing.T, fileSystem *storagetest.FileSystem) (*Store, int) {
	t.Helper()
	store, err := openTestStore(fileSystem, true)
	require.NoError(t, err)
	stored, version, err := readContent(store)
	require.NoError(t, err)
	if version < w.syncedVersion {
		t.Fatalf("the store has version %d, expected at least %d", version, w.syncedVersion)
	}
	storagetest.RequireEqual(t, fmt.Sprint("content at version ", version), stored, w.history[version])
	return store, version
}

// TestPowerLossBeforeEveryFileOperation covers each step of Apply, collection, checkpoints and recovery itself.
func TestPowerLossBeforeEveryFileOperation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h, w, operationCounts := newHarness(t, true), newWorkload(seed), map[string]int{}
			w.hasHints = seed == 2
			crashBeforeChanges := func(fileSystem *storagetest.FileSystem) {
				fileSystem.BeforeChange = func(operation, _ string) error {
					operationCounts[operation]++
					store, _ := w.requirePrefix(t, fileSystem.Crash(w.random))
					return store.Close()
				}
			}
			// Only recovery from a torn tail truncates a file.
			for round := 0; round < 6 || operationCounts["truncate"] == 0 && round < 30; round++ {
				crashBeforeChanges(h.fileSystem)
				for range 60 {
					require.NoError(t, w.runStep(h))
				}
				crashed := h.fileSystem.Crash(w.random)
				crashBeforeChanges(crashed)
				h.fileSystem = crashed
				h.store, w.syncedVersion = w.requirePrefix(t, crashed)
				w.history = w.history[:w.syncedVersion+1]
			}
			for _, operation := range []string{"open", "write", "sync", "sync directory", "rename", "remove", "truncate"} {
				if operationCounts[operation] == 0 {
					t.Errorf("no power loss preceded the operation %q", operation)
				}
			}
		})
	}
}

// TestCheckpointDuringUpdates applies updates between the write calls of one checkpoint.
func TestCheckpointDuringUpdates(t *testing.T) {
	t.Parallel()
	h, w := newHarness(t, true), newWorkload(0)
	filler := storage.Update{Range: 1}
	for index := range 2 * writebackBytes / index.EntryBytes {
		filler.Writes = append(filler.Writes, storage.Write{Key: fmt.Append(nil, "filler", index), Record: storage.Record{Version: 1}})
	}
	for range 3 {
		require.NoError(t, h.store.Apply([]storage.Update{filler}))
		h.fileSystem.BeforeChange = func(operation, path string) (err error) {
			for count := 0; operation == "write" && strings.HasSuffix(path, disk.TemporarySuffix) && count < 50 && err == nil; count++ {
				err = h.store.Apply([]storage.Update{w.generateUpdate()})
			}
			return err
		}
		require.NoError(t, h.store.writeCheckpoint(h.store.getActiveSegment().number))
		w.syncedVersion = len(w.history) - 1
		store, _ := w.requirePrefix(t, h.fileSystem.Crash(w.random))
		storagetest.RequireEqual(t, "entry count", store.entryCount, h.store.entryCount)
		storagetest.RequireEqual(t, "live bytes", store.liveBytes, h.store.liveBytes)
		require.NoError(t, store.Close())
	}
}

// TestFailedFileOperation fails each operation in turn, once, as a full disk or a failed fsync does.
func TestFailedFileOperation(t *testing.T) {
	t.Parallel()
	for failedCount := 1; failedCount < 250; failedCount++ {
		h, w, operationCount := newHarness(t, true), newWorkload(1), 0
		h.fileSystem.BeforeChange = func(string, string) error {
			if operationCount++; operationCount == failedCount {
				return syscall.ENOSPC
			}
			return nil
		}
		for w.runStep(h) == nil {
			if operationCount >= failedCount {
				t.Fatalf("the failure of operation %d was not reported", failedCount)
			}
		}
		for _, err := range []error{h.store.Apply([]storage.Update{{}}), h.store.Sync()} {
			if !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), testDirectory) {
				t.Fatalf("the error after operation %d is %v, expected ENOSPC and the directory", failedCount, err)
			}
		}
		for _, fileSystem := range []*storagetest.FileSystem{h.fileSystem.Crash(w.random), h.fileSystem} {
			store, _ := w.requirePrefix(t, fileSystem)
			require.NoError(t, store.Close())
		}
	}
}

// TestFailedSyncLosesNoLaterUpdate fails each sync in turn, restarts the process, syncs more updates, and cuts the power.
func TestFailedSyncLosesNoLaterUpdate(t *testing.T) {
	t.Parallel()
	for _, eviction := range []string{"reverts", "is ignored", "fails reads", "fails reads before the restart"} {
		for failedCount := 1; failedCount < 60; failedCount++ {
			h, w := newHarness(t, true), newWorkload(1)
			h.fileSystem.IgnoresEviction, h.fileSystem.FailsEvictedReads = eviction == "is ignored", strings.HasPrefix(eviction, "fails")
			h.fileSystem.FailSync(failedCount)
			var err error
			for err == nil {
				err = w.runStep(h)
			}
			if strings.HasSuffix(eviction, "restart") {
				h.fileSystem.EvictFiles()
			}
			h.store, w.syncedVersion = w.requirePrefix(t, h.fileSystem)
			w.history = w.history[:w.syncedVersion+1]
			require.NoError(t, h.store.Apply([]storage.Update{w.generateUpdate()}))
			require.NoError(t, h.store.writeCheckpoint(h.store.getActiveSegment().number))
			w.syncedVersion++
			store, _ := w.requirePrefix(t, h.fileSystem.DiscardUnsynced())
			require.NoError(t, store.Close())
		}
	}
}

// TestDamagedFile requires the exact content or ErrCorrupt after a changed byte, a truncation or a deletion.
func TestDamagedFile(t *testing.T) {
	t.Parallel()
	h, w := newHarness(t, true), newWorkload(2)
	for range 400 {
		require.NoError(t, w.runStep(h))
	}
	require.NoError(t, errors.Join(h.store.Sync(), h.store.syncMarkFile.SyncData(), h.fileSystem.SyncDirectory(testDirectory)))
	names, err := h.fileSystem.ListDirectory(testDirectory)
	require.NoError(t, err)
	var openErrorCount, readErrorCount int
	for trial := range 600 {
		fileSystem, path := h.fileSystem.Crash(w.random), filepath.Join(testDirectory, names[trial%len(names)])
		data, err := disk.ReadFile(fileSystem, path)
		require.NoError(t, err)
		switch offset := w.random.IntN(len(data)); w.random.IntN(6) {
		case 0:
			err = fileSystem.Remove(path)
		case 1:
			err = disk.ReplaceFile(fileSystem, path, data[:offset], disk.PrivateFileMode)
		default:
			data[offset] ^= 1 << w.random.IntN(8)
			err = disk.ReplaceFile(fileSystem, path, data, disk.PrivateFileMode)
		}
		require.NoError(t, err)
		store, err := openTestStore(fileSystem, true)
		if errors.Is(err, storage.ErrCorrupt) {
			openErrorCount++
			continue
		}
		require.NoError(t, err)
		stored, _, err := readContent(store)
		if err == nil {
			storagetest.RequireEqual(t, "content after damage to "+path, stored, w.history[len(w.history)-1])
			continue
		}
		readErrorCount++
		if _, openErr := openTestStore(fileSystem, true); !errors.Is(err, storage.ErrCorrupt) || !errors.Is(openErr, storage.ErrCorrupt) {
			t.Fatalf("the read returned %v and the next Open %v, expected ErrCorrupt", err, openErr)
		}
	}
	if openErrorCount == 0 || readErrorCount == 0 {
		t.Errorf("%d opens and %d reads failed, expected some of each", openErrorCount, readErrorCount)
	}
}
