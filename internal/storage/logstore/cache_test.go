package logstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasekv/internal/storage"
	"leasekv/internal/storage/disk"
	"leasekv/internal/storage/storagetest"
)

// hookedFileSystem calls afterRead at the end of each read of a record.
type hookedFileSystem struct {
	disk.FileSystem
	afterRead func()
}

type hookedFile struct {
	disk.File
	fileSystem *hookedFileSystem
}

func (h *hookedFileSystem) OpenFile(path string, flags int) (disk.File, error) {
	file, err := h.FileSystem.OpenFile(path, flags)
	return hookedFile{file, h}, err
}

func (f hookedFile) ReadCached(buffer []byte, offset int64) disk.CacheResult {
	defer f.fileSystem.afterRead()
	return f.File.ReadCached(buffer, offset)
}

func TestReplacedRecordIsNotCached(t *testing.T) {
	oldRecord := storage.Record{Value: []byte("old"), Version: 1, Exists: true}
	newRecord, tombstone := storage.Record{Value: []byte("new"), Version: 2, Exists: true}, storage.Record{Version: 2}
	for name, change := range map[string]struct {
		update   storage.Update
		expected storage.Record
	}{
		"overwrite": {storage.Update{Writes: []storage.Write{{Key: getKey(0), Record: newRecord}}}, newRecord},
		"deletion":  {storage.Update{Writes: []storage.Write{{Key: getKey(0), Record: tombstone}}}, tombstone},
		"clear":     {storage.Update{Clear: true}, storage.Record{}},
	} {
		// The second miss inserts the record. The change comes during one of the two misses, or after them.
		for changeAtReadCount := 1; changeAtReadCount <= 3; changeAtReadCount++ {
			fileSystem, readCount := &hookedFileSystem{FileSystem: storagetest.NewFileSystem()}, 0
			store, err := Open(testDirectory, Options{CacheBytes: 1 << 20, FileSystem: fileSystem, isManual: true})
			require.NoError(t, err)
			fileSystem.afterRead = func() {
				if readCount++; readCount == changeAtReadCount {
					require.NoError(t, store.Apply([]storage.Update{change.update}))
				}
			}
			require.NoError(t, applyWrite(store, 0, oldRecord))
			for range changeAtReadCount {
				requireValue(t, store, 0, oldRecord.Value)
			}
			if changeAtReadCount == 3 {
				storagetest.RequireEqual(t, "miss count", readCount, 2)
				fileSystem.afterRead()
			}
			for range 3 {
				record, _, err := store.Get(0, getKey(0), nil)
				require.NoError(t, err)
				require.Equal(t, change.expected, record, "%s at read %d", name, changeAtReadCount)
			}
			require.NoError(t, store.Close())
		}
	}
}

func TestCacheHitNeedsCurrentRecordOfKeyAndRange(t *testing.T) {
	cache, err := newRecordCache(1 << 20)
	require.NoError(t, err)
	target := indexKey{key: fingerprint{hash: 1}}
	encoded := appendWrite(nil, 0, &storage.Write{Key: getKey(0), Record: storage.Record{Value: []byte("value"), Exists: true}})
	requireHit := func(description string, target indexKey, key []byte, expected bool) {
		t.Helper()
		_, _, _, isHit := cache.appendCached(nil, target, key)
		storagetest.RequireEqual(t, "hit "+description, isHit, expected)
	}
	for range 2 {
		cache.offerRecord(target.key, encoded, func() bool { return true })
	}
	requireHit("after two misses", target, getKey(0), true)
	requireHit("of another key with the same fingerprint", target, getKey(1), false)
	requireHit("of another range", indexKey{1, target.key}, getKey(0), false)

	bucket := cache.getBucket(target.key)
	bucket[bucketWayCount-1].Store(bucket[0].Load())
	cache.invalidateKey(target.key)
	bucket[0].Store(0)
	requireHit("through a second word after an invalidation", target, getKey(0), false)

	cache.offerRecord(target.key, encoded, func() bool { cache.invalidateKey(target.key); return true })
	requireHit("after an invalidation between the check of the index and the insertion", target, getKey(0), false)
}
