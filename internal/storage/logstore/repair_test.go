package logstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// newDamagedHarness returns a store with 100 keys, in which one live and one overwritten record are damaged, and an intact copy.
// The damage covers their checksums and sizes.
func newDamagedHarness(t *testing.T) (damaged, intact *harness) { return newHarnessDamagedAt(t, 0) }

func newHarnessDamagedAt(t *testing.T, recordOffset int64) (damaged, intact *harness) {
	damaged, intact = newHarness(t, true), newHarness(t, true)
	var sources []record.Location
	for version, keyCount := range []int{100, 90} {
		record := storage.Record{Version: uint64(version + 1), Value: make([]byte, 200-199*version), Exists: true}
		for _, h := range []*harness{damaged, intact} {
			require.NoError(t, h.store.Apply([]storage.Update{{Writes: buildWrites(0, keyCount, record), Applied: storage.Position{Term: 1, Index: record.Version}}}))
		}
		source, _, _ := damaged.store.findRecord(0, damaged.store.getFingerprint(getKey(50+45*version)))
		sources = append(sources, source)
	}
	damaged.Restart() // It empties the cache.
	for _, source := range sources {
		_, err := damaged.store.segmentTable[source.GetSegmentIndex()].Load().file.WriteAt([]byte("damage"), source.GetOffset()+recordOffset)
		require.NoError(t, err)
	}
	damaged.store.options.FetchRecords = intact.store.ReadRecords
	return damaged, intact
}

func TestDamagedRecordIsRepaired(t *testing.T) {
	for name, meetDamage := range map[string]func(*testing.T, *Store){
		"read": func(t *testing.T, store *Store) { requireValue(t, store, 95, make([]byte, 200)) },
		"cursors": func(t *testing.T, store *Store) {
			earlier, err := store.OpenCursor(0, 0)
			require.NoError(t, err)
			defer earlier.Close()
			_, _, err = readContent(store)
			for isValid := true; isValid && err == nil; {
				_, isValid, err = earlier.Next()
			}
			require.NoError(t, err)
		},
		"collection": func(t *testing.T, store *Store) {
			victim := store.segments[0]
			finishBackgroundWork(t, store)
			require.NotSame(t, victim, store.segments[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			damaged, intact := newDamagedHarness(t)
			meetDamage(t, damaged.store)
			damaged.store.options.minSegmentBytes = maxSegmentBytes // Only the damage makes a checkpoint due.
			require.NoError(t, damaged.store.writeCheckpointIfDue())
			damaged.Restart()
			expected, _, err := readContent(intact.store)
			require.NoError(t, err)
			actual, _, err := readContent(damaged.store)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}

func TestRepairTakesNoOtherWrite(t *testing.T) {
	for name, update := range map[string]storage.Update{
		"another history": {Applied: storage.Position{Term: 2, Index: 2}},
		"another version": {Writes: buildWrites(95, 1, storage.Record{Version: 2, Value: make([]byte, 200), Exists: true})},
	} {
		damaged, other := newDamagedHarness(t)
		require.NoError(t, other.store.Apply([]storage.Update{update}))
		_, _, err := damaged.store.Get(0, getKey(95), nil)
		require.ErrorIs(t, err, storage.ErrCorrupt, name)
	}
}

func TestInterruptedRepairLeavesStoreUsable(t *testing.T) {
	damaged, intact := newDamagedHarness(t)
	require.NoError(t, damaged.store.writeCheckpoint(damaged.store.getActiveSegment().number)) // Replay cannot read the damaged segment.
	stopping := make(chan struct{})
	damaged.store.options.Stopping, damaged.store.options.FetchRecords = stopping, func(RecordID) [][]byte { close(stopping); return nil }
	_, _, err := damaged.store.Get(0, getKey(95), nil)
	require.ErrorIs(t, err, storage.ErrRepairPending)
	damaged.Restart()
	damaged.store.options.FetchRecords = intact.store.ReadRecords
	requireValue(t, damaged.store, 95, make([]byte, 200))
}

func TestRepairKeepsConcurrentWrite(t *testing.T) {
	for _, hasCopy := range []bool{true, false} {
		damaged, intact := newDamagedHarness(t)
		damaged.store.options.FetchRecords = func(id RecordID) [][]byte {
			require.NoError(t, applyWrite(damaged.store, 95, storage.Record{Version: 3, Value: []byte("frozen"), Exists: true}))
			if !hasCopy {
				return nil
			}
			return intact.store.ReadRecords(id)
		}
		_, _, err := damaged.store.Get(0, getKey(95), nil)
		require.NoError(t, err)
		requireValue(t, damaged.store, 95, []byte("frozen"))
	}
}

func TestCollectionSkipsRecordThatIsOverwrittenDuringRepair(t *testing.T) {
	damaged, _ := newDamagedHarness(t)
	damaged.store.options.FetchRecords = func(RecordID) [][]byte {
		require.NoError(t, applyWrite(damaged.store, 95, storage.Record{Version: 3, Value: []byte("frozen"), Exists: true}))
		return nil
	}
	finishBackgroundWork(t, damaged.store)
	requireValue(t, damaged.store, 95, []byte("frozen"))
}

func TestRepairContinuesInNextTerm(t *testing.T) {
	damaged, intact := newDamagedHarness(t)
	damaged.store.options.FetchRecords = func(id RecordID) [][]byte {
		for _, h := range []*harness{damaged, intact} {
			require.NoError(t, h.store.Apply([]storage.Update{{Applied: storage.Position{Term: 2, Index: 3}}}))
		}
		return intact.store.ReadRecords(id.RefreshTerm())
	}
	requireValue(t, damaged.store, 95, make([]byte, 200))
}

func TestMoveAsideKeepsSymbolicLink(t *testing.T) {
	target, link := t.TempDir(), filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.Symlink(target, link))
	for range 2 {
		store, err := Open(link, Options{isManual: true})
		require.NoError(t, err)
		require.Zero(t, store.CountKeys(0))
		require.NoError(t, applyWrite(store, 0, storage.Record{Version: 1, Exists: true}))
		require.NoError(t, store.Close())
		_, _, err = MoveAside(link)
		require.NoError(t, err)
		require.FileExists(t, filepath.Join(target, retainedName, checkpointName))
	}
}

func TestRecordIsRepairedFromRetainedStore(t *testing.T) {
	for _, hasCheckpoint := range []bool{true, false} {
		damaged, other := newHarnessDamagedAt(t, 4) // After the checksum.
		if hasCheckpoint {
			require.NoError(t, other.store.writeCheckpoint(other.store.getActiveSegment().number))
		}
		// With a checkpoint, the size of an earlier record is damaged, which ends a scan. Otherwise its checksum is.
		_, err := other.store.segments[0].file.WriteAt([]byte("junk"), map[bool]int64{true: 4}[hasCheckpoint])
		require.NoError(t, err)
		directory := filepath.Join(t.TempDir(), "store")
		require.NoError(t, os.Mkdir(directory, 0o700))
		for _, name := range []string{checkpointName, other.store.segments[0].getName()} {
			content, err := disk.ReadFile(other.fileSystem, other.store.getPath(name))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
		_, _, err = MoveAside(directory)
		require.NoError(t, err)
		damaged.store.options.FetchRecords = func(id RecordID) [][]byte {
			otherContent := id
			otherContent.Checksums[0]++
			require.Empty(t, SearchRetainedRecords(t.Context(), directory, otherContent))
			otherContent.HasOneHistory = true // As after damage to the checksum too.
			require.NotEmpty(t, SearchRetainedRecords(t.Context(), directory, otherContent))
			return SearchRetainedRecords(t.Context(), directory, id)
		}
		requireValue(t, damaged.store, 95, make([]byte, 200))
	}
}

func TestCursorMeetsOverwrittenDamagedRecord(t *testing.T) {
	damaged, _ := newDamagedHarness(t)
	opened, err := damaged.store.OpenCursor(0, 0)
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, applyWrite(damaged.store, 95, storage.Record{Version: 3, Exists: true}))
	for isValid := true; isValid; {
		_, isValid, err = opened.Next()
	}
	require.NoError(t, damaged.store.Sync(), "the store has failed for damage in garbage")
	require.ErrorIs(t, err, storage.ErrCursorOutdated) // No voter indexes the overwritten record.
	assert.NoError(knownissue.ExpectFailure(t, "snapshot-meets-overwritten-damage"), err, "an export cannot open another cursor")
	_, _, err = readContent(damaged.store)
	require.NoError(t, err)
}

func TestRecordWithIntactChecksumIsRepairedFromAnotherTerm(t *testing.T) {
	damaged, other := newHarnessDamagedAt(t, record.WriteHeaderBytes)
	require.NoError(t, other.store.Apply([]storage.Update{{Applied: storage.Position{Term: 2, Index: 3}}}))
	requireValue(t, damaged.store, 95, make([]byte, 200))
}

// measureRepairs overwrites byteCount bytes of each of the segments, and returns the duration of readKeys.
func measureRepairs(t *testing.T, damaged, intact *harness, segments []*segment, byteCount int, readKeys func()) time.Duration {
	for _, overwritten := range segments {
		_, err := overwritten.file.WriteAt(bytes.Repeat([]byte{1}, byteCount), 512)
		require.NoError(t, err)
	}
	damaged.store.options.FetchRecords = func(id RecordID) [][]byte {
		time.Sleep(3 * 150 * time.Millisecond) // The round trips of TCP, TLS and the request.
		return intact.store.ReadRecords(id)
	}
	defer damaged.store.workers.Wait()
	startedAt := time.Now()
	readKeys()
	return time.Since(startedAt)
}

func TestRepairOfOneBlockEndsWithinAnswerTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		damaged, intact := newDamagedHarness(t)
		require.Less(t, measureRepairs(t, damaged, intact, damaged.store.segments[1:2], 2048, func() {
			_, _, err := damaged.store.ScanKeys(0, 0, 100)
			require.NoError(t, err)
		}), 4*time.Second)
	})
}

func newHarnessWithSeparateRecords(t *testing.T) (damaged, intact *harness, keys [][]byte) {
	damaged, intact = newHarness(t, true), newHarness(t, true)
	for index := range 10 { // Each record fills a segment.
		keys = append(keys, getKey(index))
		record := storage.Record{Version: uint64(index + 1), Value: make([]byte, 2048), Exists: true}
		for _, h := range []*harness{damaged, intact} {
			require.NoError(t, h.store.Apply([]storage.Update{{Writes: buildWrites(index, 1, record), Applied: storage.Position{Term: 1, Index: record.Version}}}))
		}
	}
	damaged.Restart()
	return damaged, intact, keys
}

func TestScanOfSeparateRegionsEndsWithinAnswerTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		damaged, intact, keys := newHarnessWithSeparateRecords(t)
		require.Less(t, measureRepairs(t, damaged, intact, damaged.store.segments, 1, func() {
			scannedKeys, _, err := damaged.store.ScanKeys(0, 0, 100)
			require.NoError(t, err)
			require.ElementsMatch(t, keys, scannedKeys)
		}), 4*time.Second)
	})
}

func TestReadErrorStopsStoreWithoutMarkingItCorrupt(t *testing.T) {
	for name, readRecord := range map[string]func(*Store) error{
		"get": func(store *Store) error {
			_, _, err := store.TryGet(0, getKey(0), nil)
			return err
		},
		"scan": func(store *Store) error {
			_, _, err := store.ScanKeys(0, 0, 100)
			return err
		},
		"cursor": func(store *Store) error {
			_, _, err := readContent(store)
			return err
		},
	} {
		h, _, keys := newHarnessWithSeparateRecords(t)
		for _, unreadable := range h.store.segments {
			unreadable.file = unreadableFile{unreadable.file}
		}
		require.ErrorIs(t, readRecord(h.store), syscall.EIO, name)
		require.ErrorIs(t, applyWrite(h.store, 0, storage.Record{Version: 11}), syscall.EIO, name)
		store, err := Open(h.store.directory, Options{FileSystem: h.fileSystem.Clone(), Ownership: h.store.options.Ownership, isManual: true})
		require.NoError(t, err, name)
		for index := range keys {
			requireValue(t, store, index, make([]byte, 2048))
		}
		require.NoError(t, store.Close())
	}
}

type unreadableFile struct{ disk.File }

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestRepairOfSeparateRegionsEndsWithinAnswerTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		damaged, intact, keys := newHarnessWithSeparateRecords(t)
		require.Less(t, measureRepairs(t, damaged, intact, damaged.store.segments, 1, func() {
			store, startedAt := damaged.store, time.Now()
			_, _, err := store.TryGet(0, keys[0], nil)
			require.ErrorIs(t, err, storage.ErrRepairPending)
			require.Zero(t, time.Since(startedAt))
			require.True(t, store.HasPendingRepair(0, keys))
			require.False(t, store.HasPendingRepair(0, keys[1:]))
			store.AwaitRepairs(0, keys)
			for _, key := range keys {
				read, _, err := store.TryGet(0, key, nil)
				require.NoError(t, err)
				require.Equal(t, make([]byte, 2048), read.Value)
			}
		}), 4*time.Second)
	})
}

func TestFailedBackgroundRepairFailsStore(t *testing.T) {
	damaged, _ := newDamagedHarness(t)
	damaged.store.options.FetchRecords = nil
	damaged.store.AwaitRepairs(0, [][]byte{getKey(95)})
	require.Len(t, damaged.store.GetFailures(), 1)
	require.ErrorIs(t, damaged.store.Sync(), storage.ErrCorrupt)
	_, _, err := damaged.store.Get(0, getKey(95), nil)
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestReadOfDamagedRecordDoesNotWaitForFullDisk(t *testing.T) {
	damaged, _ := newDamagedHarness(t)
	store, result := damaged.store, make(chan storage.Record, 1)
	store.writeMutex.Lock() // An append holds it while it waits for space.
	go func() {
		read, _, err := store.Get(0, getKey(95), nil)
		assert.NoError(t, err)
		result <- read
	}()
	select {
	case read := <-result:
		assert.Equal(t, make([]byte, 200), read.Value)
	case <-time.After(10 * time.Second):
		t.Error("the read waits for the append")
	}
	store.writeMutex.Unlock()
	store.workers.Wait()
	finishBackgroundWork(t, store)
	store.options.FetchRecords = nil
	damaged.Restart()
	requireValue(t, damaged.store, 95, make([]byte, 200))
}

func TestCollectionStoresRecordThatAReadOnlyFetched(t *testing.T) {
	damaged, _ := newDamagedHarness(t)
	damaged.store.repairs.overdueAppendCount.Add(1)
	requireValue(t, damaged.store, 95, make([]byte, 200))
	finishBackgroundWork(t, damaged.store)
	damaged.store.workers.Wait()
	damaged.store.options.FetchRecords = nil
	damaged.Restart()
	requireValue(t, damaged.store, 95, make([]byte, 200))
}

func TestStoreSuppliesRecordsWhileAppendWaitsForFullDisk(t *testing.T) {
	damaged, intact := newDamagedHarness(t)
	readDone := make(chan struct{})
	intact.store.writeMutex.Lock() // An append holds it while it waits for space.
	go func() {
		defer close(readDone)
		read, _, err := damaged.store.Get(0, getKey(95), nil)
		assert.NoError(t, err)
		assert.Equal(t, make([]byte, 200), read.Value)
	}()
	select {
	case <-readDone:
	case <-time.After(2 * maxRepairAppendWait):
		t.Error("ReadRecords waits for the append")
	}
	intact.store.writeMutex.Unlock()
	<-readDone
	damaged.store.workers.Wait()
}

func TestSuppliedRecordBelongsToRequestedTerm(t *testing.T) {
	store := newHarness(t, true).store
	var writer errgroup.Group
	var isDone atomic.Bool
	writer.Go(func() (err error) {
		for term := uint64(1); !isDone.Load() && err == nil; term = 3 - term { // Version 1 has another value in each term.
			writes := buildWrites(0, 1, storage.Record{Version: 1, Value: []byte{byte(term)}, Exists: true})
			err = errors.Join(store.Apply([]storage.Update{{Writes: writes, Applied: storage.Position{Term: term, Index: 1}}}), store.writeCheckpointIfDue())
			if err == nil {
				_, err = store.runCollectionStep()
			}
		}
		isDone.Store(true)
		return err
	})
	id := RecordID{Term: 1, ScanPosition: storage.GetScanPosition(getKey(0)), Version: 1}
	for suppliedCount := 0; suppliedCount < 10_000 && !isDone.Load() && !t.Failed(); {
		for _, supplied := range store.ReadRecords(id) {
			assert.EqualValues(t, id.Term, supplied[len(supplied)-1])
			suppliedCount++
		}
	}
	isDone.Store(true)
	require.NoError(t, writer.Wait())
}

// Concurrent fetches share a link, and each fails at its timeout.
func TestRepairsShareSlowLink(t *testing.T) {
	for _, valueBytes := range []int{2 << 10, 600 << 10} {
		repairOverSlowLink(t, make([]byte, valueBytes))
	}
}

func repairOverSlowLink(t *testing.T, value []byte) {
	synctest.Test(t, func(t *testing.T) {
		damaged, intact := newHarness(t, true), newHarness(t, true)
		var keys [][]byte
		for index := range 6 {
			keys = append(keys, getKey(index))
			for _, h := range []*harness{damaged, intact} {
				version := uint64(index + 1)
				writes := buildWrites(index, 1, storage.Record{Version: version, Value: value, Exists: true})
				require.NoError(t, h.store.Apply([]storage.Update{{Writes: writes, Applied: storage.Position{Term: 1, Index: version}}}))
			}
		}
		damaged.Restart()
		measureRepairs(t, damaged, intact, damaged.store.segments, 1, func() {
			var fetchCount atomic.Int32
			damaged.store.options.FetchRecords = func(id RecordID) [][]byte {
				isShared := fetchCount.Add(1) > 1
				defer fetchCount.Add(-1)
				if time.Sleep(time.Second); isShared || fetchCount.Load() > 1 {
					return nil
				}
				return intact.store.ReadRecords(id)
			}
			damaged.store.AwaitRepairs(0, keys)
			for index := range keys {
				requireValue(t, damaged.store, index, value)
			}
		})
	})
}

func TestLargeRepairedRecordsDoNotStayInMemory(t *testing.T) {
	const keyCount = 10
	damaged, intact, value := newHarness(t, true), newHarness(t, true), make([]byte, 64<<10)
	for _, h := range []*harness{damaged, intact} {
		writes := buildWrites(0, keyCount, storage.Record{Version: 1, Value: value, Exists: true})
		require.NoError(t, h.store.Apply([]storage.Update{{Writes: writes, Applied: storage.Position{Term: 1, Index: 1}}}))
	}
	damaged.Restart()
	store := damaged.store
	for index := range keyCount {
		source, holder, _ := store.findRecord(0, store.getFingerprint(getKey(index)))
		_, err := holder.file.WriteAt([]byte("damage"), source.GetOffset()+1000)
		require.NoError(t, err)
	}
	store.options.FetchRecords = intact.store.ReadRecords
	earlier, err := store.OpenCursor(0, 0)
	require.NoError(t, err)
	defer earlier.Close()
	for index := range keyCount {
		requireValue(t, store, index, value)
	}
	store.workers.Wait()
	require.Len(t, store.repairs.records, keyCount, "each counts toward maxRepairCount")
	for _, retained := range store.repairs.records {
		require.True(t, retained == nil)
	}
	for range keyCount {
		write, isValid, err := earlier.Next()
		require.NoError(t, err)
		require.True(t, isValid)
		require.Equal(t, value, write.Value)
	}
}
