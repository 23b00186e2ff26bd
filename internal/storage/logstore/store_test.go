package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

func getKey(index int) []byte { return fmt.Append(nil, "key:", index) }

func applyWrite(store *Store, keyIndex int, record storage.Record) error {
	return store.Apply([]storage.Update{{Writes: []storage.Write{{Key: getKey(keyIndex), Record: record}}}})
}

// finishBackgroundWork runs checkpoints and collection until neither has work.
func finishBackgroundWork(t *testing.T, store *Store) {
	require.NoError(t, store.writeCheckpointIfDue())
	finishCollection(t, store)
}

func finishCollection(t *testing.T, store *Store) {
	for hasVictim := true; hasVictim; {
		var err error
		hasVictim, err = store.runCollectionStep()
		require.NoError(t, errors.Join(err, store.reclaimFiles()))
	}
}

func TestIndexWithManyPages(t *testing.T) {
	const keyCount = 20000
	h := newHarness(t, true)
	update := storage.Update{}
	for index := range keyCount { // Every fourth key is deleted, and every hundredth of the others expires.
		record := storage.Record{Version: uint64(index + 1), Value: getKey(index), Exists: index%4 != 0}
		if index%100 == 1 {
			record.ExpiresAt = int64(index) * 1000
		}
		update.Writes = append(update.Writes, storage.Write{Key: getKey(index), Record: record})
	}
	require.NoError(t, h.store.Apply([]storage.Update{update}))
	for _, changeStore := range []func(){func() {}, h.Restart, h.PurgeTombstones, func() { finishBackgroundWork(t, h.store); h.Restart() }} {
		changeStore()
		storagetest.RequireEqual(t, "key count", h.store.CountKeys(0), keyCount*3/4)
		scanned := map[string]bool{}
		for position := uint64(0); position != 0 || len(scanned) == 0; {
			keys, nextPosition, err := h.store.ScanKeys(0, position, 700)
			require.NoError(t, err)
			for _, key := range keys {
				record, _, err := h.store.Get(0, key, nil)
				if err != nil || scanned[string(key)] || !bytes.Equal(record.Value, key) {
					t.Fatalf("key %s was scanned twice, or has value %q and error %v", key, record.Value, err)
				}
				scanned[string(key)] = true
			}
			position = nextPosition
		}
		storagetest.RequireEqual(t, "count of scanned keys", len(scanned), keyCount*3/4)
		for now, expectedCount := range map[int64]int{999: 0, 1000: 1, keyCount * 500: keyCount / 200, keyCount * 1000: keyCount / 100} {
			expiredCount, err := h.store.CountExpiredKeys(0, now, keyCount+1)
			require.NoError(t, err)
			storagetest.RequireEqual(t, fmt.Sprint("count of keys expired at ", now), int(expiredCount), expectedCount)
		}
	}
	storagetest.RequireEqual(t, "entry count", h.store.entryCount, keyCount*3/4)
}

func TestDiskSpaceIsBounded(t *testing.T) {
	const keyCount, valueBytes = 500, 2048
	for _, isZipf := range []bool{false, true} {
		h, random := newHarness(t, true), rand.New(rand.NewPCG(0, 0))
		zipf := rand.NewZipf(random, 1.01, 1, keyCount-1)
		for index := range 6 * keyCount {
			keyIndex := index
			if index >= keyCount && isZipf {
				keyIndex = int(zipf.Uint64())
			} else if index >= keyCount {
				keyIndex = random.IntN(keyCount)
			}
			require.NoError(t, applyWrite(h.store, keyIndex, storage.Record{Value: make([]byte, valueBytes), Version: 1, Exists: true}))
			if finishBackgroundWork(t, h.store); h.store.segmentBytes > keyCount*valueBytes*3/2 {
				t.Fatalf("segments have %d bytes for %d bytes of values", h.store.segmentBytes, keyCount*valueBytes)
			}
		}
		opened, err := h.store.OpenCursor(0, 0)
		require.NoError(t, err)
		require.NoError(t, h.store.Apply([]storage.Update{{Clear: true}}))
		if finishBackgroundWork(t, h.store); h.store.segmentBytes > 8*h.store.options.minSegmentBytes {
			t.Errorf("segments have %d bytes after Clear", h.store.segmentBytes)
		}
		for range keyCount { // The cursor outlives the deletion of its segments.
			write, isValid, err := opened.Next()
			if !isValid || len(write.Value) != valueBytes {
				t.Fatalf("Next returned %d bytes and error %v", len(write.Value), err)
			}
		}
		opened.Close()
	}
}

// TestCollectionAcrossReadChunks has victims that refill the reader's buffer while candidates refer to it.
func TestCollectionAcrossReadChunks(t *testing.T) {
	store, err := Open(testDirectory, Options{FileSystem: storagetest.NewFileSystem(), minSegmentBytes: 4 * record.ReadChunkBytes, isManual: true})
	require.NoError(t, err)
	random, values := rand.New(rand.NewPCG(0, 0)), make([][]byte, 400)
	for version := range uint64(2000) {
		keyIndex := random.IntN(len(values))
		values[keyIndex] = bytes.Repeat(binary.LittleEndian.AppendUint64(nil, version), random.IntN(2000))
		require.NoError(t, applyWrite(store, keyIndex, storage.Record{Value: values[keyIndex], Version: version + 1, Exists: true}))
		finishBackgroundWork(t, store)
	}
	require.NotEmpty(t, store.coldSegments)
	for keyIndex, value := range values {
		requireValue(t, store, keyIndex, value)
	}
	require.NoError(t, store.Close())
}

func TestTombstoneRetention(t *testing.T) {
	h := newHarness(t, true)
	requireFloorAfter := func(elapsed time.Duration, expected uint64) {
		t.Helper()
		h.now = h.now.Add(elapsed)
		require.NoError(t, h.store.purgeOldTombstones(h.now))
		storagetest.RequireEqual(t, "tombstone floor", h.store.getRange(0).tombstoneFloor.Load(), expected)
	}
	require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 1}))
	requireFloorAfter(0, 0)
	require.NoError(t, applyWrite(h.store, 1, storage.Record{Version: 2}))
	requireFloorAfter(tombstoneRetention-time.Second, 0)
	requireFloorAfter(time.Second, 1)
	for index := range 100 {
		require.NoError(t, applyWrite(h.store, 2+index, storage.Record{Version: 3}))
	}
	requireFloorAfter(minTombstoneRetention, 2)
	requireFloorAfter(minTombstoneRetention, 3)
}

// TestReadsDuringBackgroundWork races reads with deletions, page replacement, collection and a wrapping cache.
func TestReadsDuringBackgroundWork(t *testing.T) {
	const keyCount, lastVersion = 40, 30000
	store, err := Open(t.TempDir(), Options{CacheBytes: 16 << 10, minSegmentBytes: 256 << 10})
	require.NoError(t, err)
	getRecord := func(version uint64) storage.Record {
		if version%3 == 0 {
			return storage.Record{Version: version}
		}
		return storage.Record{Version: version, Value: bytes.Repeat(binary.LittleEndian.AppendUint64(nil, version), int(version%64)), Exists: true}
	}
	var appliedVersions [keyCount]atomic.Uint64
	var isDone atomic.Bool
	var group errgroup.Group
	for range 3 {
		group.Go(func() error {
			for !isDone.Load() {
				keyIndex := rand.IntN(1 + rand.IntN(keyCount))
				minVersion := appliedVersions[keyIndex].Load()
				record, _, err := store.Get(0, getKey(keyIndex), nil)
				if expected := getRecord(record.Version); err != nil || record.Version < minVersion || record.Exists != expected.Exists || !bytes.Equal(record.Value, expected.Value) {
					return fmt.Errorf("after version %d, Get returned %+v and error %w", minVersion, record, err)
				}
			}
			return nil
		})
	}
	random := rand.New(rand.NewPCG(0, 0))
	for version := uint64(1); version <= lastVersion && err == nil; version++ {
		keyIndex := random.IntN(1 + random.IntN(keyCount))
		if version%10 == 0 { // A new key, which stays live.
			err = applyWrite(store, keyCount+int(version), getRecord(version))
		} else {
			err = applyWrite(store, keyIndex, getRecord(version))
			appliedVersions[keyIndex].Store(version)
		}
	}
	isDone.Store(true)
	for _, err := range []error{err, group.Wait(), store.Close()} {
		require.NoError(t, err)
	}
}

func TestGetDoesNotAllocate(t *testing.T) {
	for _, cacheBytes := range []int64{0, 1 << 20} {
		store, err := Open(t.TempDir(), Options{CacheBytes: cacheBytes, isManual: true})
		require.NoError(t, err)
		require.NoError(t, applyWrite(store, 0, storage.Record{Value: make([]byte, 2048), Version: 1, Exists: true}))
		keys, buffer := [][]byte{getKey(0), getKey(1)}, make([]byte, 0, 4096)
		allocationCount := testing.AllocsPerRun(10, func() {
			for _, key := range keys {
				_, _, err := store.Get(0, key, buffer)
				require.NoError(t, err)
			}
		})
		storagetest.RequireEqual(t, "allocation count", allocationCount, 0)
		storagetest.RequireEqual(t, "whether the record is cached", store.cache.GetInsertedBytes() > 0, cacheBytes > 0)
		require.NoError(t, store.Close())
	}
}

func TestOpenRefusesOtherFormats(t *testing.T) {
	for name, expected := range map[string]string{"MANIFEST-000001": "not a file of this storage engine", checkpointName: "version is 3, but this program supports 1 to 2"} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), record.AppendIntegerRecord(nil, record.CheckpointStartKind, 3), 0o600))
		if _, err := Open(directory, Options{}); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), storage.ErrCorrupt.Error()) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestOversizedWriteIsRefused(t *testing.T) {
	store := newHarness(t, true).store
	if err := applyWrite(store, 0, storage.Record{Value: make([]byte, record.MaxWriteBytes), Exists: true}); err == nil || !strings.Contains(err.Error(), "above the maximum") {
		t.Fatalf("error is %v, expected the size limit", err)
	}
	require.NoError(t, applyWrite(store, 0, storage.Record{Value: make([]byte, 1<<20), Exists: true}))
}

func TestSupersededWritesAreOmitted(t *testing.T) {
	const valueBytes = 100
	h := newHarness(t, true)
	var updates []storage.Update
	for index, rangeID := range []topology.RangeID{0, 1, 0, 0} {
		record := storage.Record{Value: bytes.Repeat([]byte{byte(index)}, valueBytes), Version: uint64(index + 1), Exists: true}
		updates = append(updates, storage.Update{Range: rangeID, Writes: []storage.Write{{Key: getKey(0), Record: record}}})
	}
	initialBytes := h.store.segmentBytes
	require.NoError(t, h.store.Apply(updates))
	expectedBytes := len(updates)*record.UpdateHeaderBytes + 2*record.GetWriteSize(&updates[0].Writes[0])
	storagetest.RequireEqual(t, "appended bytes", h.store.segmentBytes-initialBytes, int64(expectedBytes))
	for range 2 {
		for _, expected := range []storage.Update{updates[1], updates[3]} {
			record, _, err := h.store.Get(expected.Range, getKey(0), nil)
			require.NoError(t, err)
			require.Equal(t, expected.Writes[0].Record, record)
		}
		h.Restart()
	}
}

// A backup that is copied over a directory leaves the later segments of that directory's own history.
func TestSegmentOfDivergedCopyIsNotReplayed(t *testing.T) {
	first, second := newHarness(t, true), newHarness(t, true)
	copyFiles := func(isCopied func(name string) bool) {
		names, err := first.fileSystem.ListDirectory(testDirectory)
		require.NoError(t, errors.Join(err, second.store.Close()))
		for _, name := range names {
			if isCopied(name) {
				content, err := disk.ReadFile(first.fileSystem, first.store.getPath(name))
				require.NoError(t, errors.Join(err, disk.ReplaceFile(second.fileSystem, first.store.getPath(name), content, disk.PrivateFileMode)))
			}
		}
		second.openStore()
	}
	copyFiles(func(string) bool { return true })
	for index, h := range []*harness{first, second} { // Each write fills a segment.
		require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 1, Value: bytes.Repeat([]byte{byte(index)}, 2000), Exists: true}))
	}
	require.NoError(t, applyWrite(first.store, 1, storage.Record{Version: 2, Exists: true}))
	copyFiles(func(name string) bool { return name == first.store.getActiveSegment().getName() })
	record, _, err := second.store.Get(0, getKey(1), nil)
	require.NoError(t, err)
	require.False(t, record.Exists)
}

func TestRangeSizesFollowOverwritesAndDeletes(t *testing.T) {
	h := newHarness(t, true)
	require.NoError(t, h.store.Apply([]storage.Update{{Writes: buildWrites(0, 2, storage.Record{Version: 1, Value: make([]byte, 1000), Exists: true})}}))
	require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 2}))
	require.NoError(t, applyWrite(h.store, 1, storage.Record{Version: 3, Exists: true}))
	for range 2 {
		require.Equal(t, []int64{int64(record.WriteHeaderBytes + len(getKey(1))), 0}, h.store.GetRangeSizes(2))
		h.Restart()
	}
}
