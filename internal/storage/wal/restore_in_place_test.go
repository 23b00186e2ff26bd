package wal

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/storage/inode"
)

func skipWithoutPreallocation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "probe")
	require.NoError(t, os.WriteFile(path, []byte{1}, 0o600))
	inode.PreallocateFile(path)
	isAllocated := inode.HasPreallocation(path)
	if require.NoError(t, os.WriteFile(path, []byte{1}, 0o600)); !isAllocated || inode.HasPreallocation(path) {
		t.Skip("the file system has no preallocation that a truncation releases")
	}
}

// appendBeforeStampRenewal calls copyFiles, appends an entry, and leaves the files as a crash before the next stamp renewal does.
func appendBeforeStampRenewal(t *testing.T, root string, copyFiles func()) {
	skipWithoutPreallocation(t)
	reopenLog(t, root, true)
	log, err := Open(filepath.Join(root, "wal"), filepath.Join(root, "run"), Options{})
	require.NoError(t, err)
	log.restoreChecker.StopRecording()
	copyFiles()
	require.NoError(t, errors.Join(log.Append(newEntryUpdate(0, 0, 1)), log.Close()))
}

func TestRestoreOfCopyWithCurrentStampFilesIsDetected(t *testing.T) {
	for name, restoreFiles := range map[string]func(t *testing.T, backup, root string){
		"both directories": copyWithTimes,
		"after a reboot": func(t *testing.T, backup, root string) {
			copyWithTimes(t, backup, root)
			require.NoError(t, os.RemoveAll(filepath.Join(root, "run")))
		},
		"only the changed files": func(t *testing.T, backup, root string) { // As rsync --inplace does.
			for _, name := range []string{"wal/origin", "wal/stamps", "run/stamp"} {
				require.NoError(t, os.RemoveAll(filepath.Join(backup, name)))
			}
			copyWithTimes(t, backup, root)
		},
	} {
		t.Run(name, func(t *testing.T) {
			root, backup := t.TempDir(), t.TempDir()
			appendBeforeStampRenewal(t, root, func() { copyWithTimes(t, root, backup) })
			restoreFiles(t, backup, root)
			for _, recovers := range []bool{false, true} {
				log := reopenLog(t, root, recovers)
				require.Equal(t, CounterMissing, log.GetVerdict())
				require.True(t, log.IsCopy())
			}
			require.Equal(t, Intact, reopenLog(t, root, false).GetVerdict())
		})
	}
}

func TestCrashedLogStaysIntactAfterBackupAndChown(t *testing.T) {
	root := t.TempDir()
	appendBeforeStampRenewal(t, root, func() { copyWithTimes(t, root, t.TempDir()) })
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chown(path, os.Getuid(), os.Getgid()))
	}))
	log := reopenLog(t, root, false)
	require.Equal(t, Intact, log.GetVerdict())
	require.False(t, log.IsCopy())
}
