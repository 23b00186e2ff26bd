package logstore

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// repairChecksums lets the fuzzer's input reach the decoders.
func repairChecksums(data []byte) {
	for len(data) >= record.HeaderBytes {
		size := min(max(int(binary.LittleEndian.Uint32(data[4:])), record.HeaderBytes), len(data))
		record.FinishRecord(data[:size])
		data = data[size:]
	}
}

// FuzzOpen replaces one file of a store that has every kind of record, and then uses the store.
func FuzzOpen(f *testing.F) {
	h, w := newHarness(f, true), newWorkload(3)
	for step := range 400 {
		w.hasHints = step >= 300
		require.NoError(f, w.runStep(h))
	}
	names, err := h.fileSystem.ListDirectory(testDirectory)
	require.NoError(f, err)
	for index, name := range names {
		data, err := disk.ReadFile(h.fileSystem, filepath.Join(testDirectory, name))
		require.NoError(f, err)
		f.Add(uint8(index), data)
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, data []byte) {
		fileSystem, data := h.fileSystem.Clone(), append([]byte{}, data...)
		repairChecksums(data)
		require.NoError(t, disk.ReplaceFile(fileSystem, filepath.Join(testDirectory, names[int(fileIndex)%len(names)]), data, disk.PrivateFileMode))
		store, err := openTestStore(fileSystem, true)
		if err == nil {
			_, _, err = readContent(store)
			for rangeID := topology.RangeID(0); rangeID < workloadRangeCount && err == nil; rangeID++ {
				_, _, scanErr := store.ScanKeys(rangeID, 0, 100)
				_, _, getErr := store.Get(rangeID, []byte("0"), nil)
				err = errors.Join(scanErr, getErr)
			}
			used, steps := &harness{t: t, store: store}, newWorkload(4)
			for count := 0; count < 30 && err == nil; count++ {
				err = steps.runStep(used)
			}
		}
		if err != nil && !errors.Is(err, storage.ErrCorrupt) && !errors.Is(err, storage.ErrForeign) && !strings.Contains(err.Error(), "format version") {
			t.Fatalf("unclassified error %v", err)
		}
	})
}

func FuzzSearchRetainedStore(f *testing.F) {
	write := storage.Write{Key: []byte("key"), Record: storage.Record{Version: 1, Exists: true}}
	encoded := record.AppendWrite(nil, 0, &write)
	id := RecordID{ScanPosition: storage.GetScanPosition(write.Key), Version: 1, Checksums: [2]uint32{binary.LittleEndian.Uint32(encoded)}}
	listed := newEntry(index.Fingerprint{Hash: id.ScanPosition<<16 | 1}, &write, record.NewLocation(0, 0, len(encoded), true))
	f.Add(appendPage(nil, 0, index.NewPage(0, []index.Entry{listed})), encoded)
	f.Fuzz(func(t *testing.T, checkpoint, records []byte) {
		directory, checkpoint := t.TempDir(), append([]byte{}, checkpoint...)
		repairChecksums(checkpoint)
		require.NoError(t, os.WriteFile(filepath.Join(directory, checkpointName), checkpoint, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, (&segment{number: 1}).getName()), records, 0o600))
		if found := searchRetainedStore(t.Context(), directory, id); found != nil {
			require.Equal(t, encoded, []byte(found))
		}
	})
}
