package logstore

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
)

// newHarnessWithLargeVictim has a collectable segment whose only live record is that of key 0.
func newHarnessWithLargeVictim(t *testing.T) *harness {
	h := newHarness(t, true)
	require.NoError(t, applyWrite(h.store, 0, storage.Record{Version: 1, Value: []byte("frozen"), Exists: true}))
	require.NoError(t, applyWrite(h.store, 1, storage.Record{Version: 2, Value: make([]byte, 2*h.store.getBurstBytes()), Exists: true}))
	require.NoError(t, applyWrite(h.store, 1, storage.Record{Version: 3}))
	require.NoError(t, h.store.writeCheckpointIfDue())
	h.Restart() // It empties the cache.
	return h
}

func TestPowerLossWhileSegmentIsFreedInSteps(t *testing.T) {
	h, random, truncationCount := newHarnessWithLargeVictim(t), rand.New(rand.NewPCG(0, 0)), 0
	h.fileSystem.BeforeChange = func(operation, _ string) error {
		if operation == "truncate" {
			truncationCount++
		}
		for range 8 {
			store, err := openTestStore(h.fileSystem.Crash(random), true)
			require.NoError(t, err)
			requireValue(t, store, 0, []byte("frozen"))
			require.NoError(t, store.Close())
		}
		return nil
	}
	finishCollection(t, h.store)
	require.Greater(t, truncationCount, 10)
	require.Zero(t, h.store.reclaimer.backlogBytes)
}

// slowReadFile is a file with a read in progress, which Close does not end.
type slowReadFile struct {
	disk.File
	duringRead func()
}

func (f *slowReadFile) Close() error { return nil }

func (f *slowReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if duringRead := f.duringRead; duringRead != nil {
		f.duringRead = nil
		duringRead()
	}
	return f.File.ReadAt(buffer, offset)
}

func TestReadOfSegmentThatIsTruncatedMeanwhileFindsMovedRecord(t *testing.T) {
	h := newHarnessWithLargeVictim(t)
	victim := h.store.segments[0]
	victim.file = &slowReadFile{victim.file, func() {
		finishCollection(t, h.store)
		require.NoError(t, victim.file.Truncate(0))
	}}
	requireValue(t, h.store, 0, []byte("frozen"))
	require.NotContains(t, h.store.segments, victim)
}

func TestRemovedFilesStayIntactForHardLinksAndOtherReaders(t *testing.T) {
	for _, usesLinks := range []bool{true, false} {
		store, err := Open(t.TempDir(), Options{minSegmentBytes: 4 << 10, isManual: true})
		require.NoError(t, err)
		writeCheckpoint := func(version uint64) {
			writes := buildWrites(0, 2000, storage.Record{Version: version, Exists: true})
			require.NoError(t, store.Apply([]storage.Update{{Writes: writes}}))
			require.NoError(t, store.startSegment())
			require.NoError(t, store.writeCheckpoint(store.getActiveSegment().number))
			require.NoError(t, store.copyCheckpointIfDue())
		}
		writeCheckpoint(1)
		linkDirectory, readers, expectedContents := t.TempDir(), map[string]*os.File{}, map[string][]byte{}
		for _, name := range []string{store.segments[0].getName(), checkpointName, checkpointCopyName} {
			expectedContents[name], err = os.ReadFile(store.getPath(name))
			require.NoError(t, err)
			require.Greater(t, int64(len(expectedContents[name])), store.getBurstBytes(), name)
			if usesLinks {
				err = os.Link(store.getPath(name), filepath.Join(linkDirectory, name))
			} else {
				readers[name], err = os.Open(store.getPath(name))
			}
			require.NoError(t, err)
		}
		victim := store.segments[0]
		writeCheckpoint(2)
		finishCollection(t, store)
		require.NoFileExists(t, store.getPath(victim.getName()))
		require.NoError(t, store.Close())
		for name, expected := range expectedContents {
			if usesLinks {
				readers[name], err = os.Open(filepath.Join(linkDirectory, name))
				require.NoError(t, err)
			}
			content, err := io.ReadAll(readers[name])
			require.NoError(t, err)
			require.NoError(t, readers[name].Close())
			if !bytes.Equal(content, expected) {
				t.Errorf("%s has %d bytes, expected its original %d (usesLinks=%v)", name, len(content), len(expected), usesLinks)
			}
		}
	}
}
