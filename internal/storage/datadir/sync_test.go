package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

// createUnsyncedCopy returns a file system with an unsynced data directory at path, and the content of each file by its path.
func createUnsyncedCopy(t *testing.T, path string) (*storagetest.FileSystem, map[string][]byte) {
	original, err := Open(path, Options{NodeID: 1, NodeName: "tokyo-1"})
	require.NoError(t, err)
	require.NoError(t, errors.Join(original.SetClusterID(7), original.SaveConfiguration([]byte("nodes")), original.SaveSettings([]byte("users")), original.Close()))
	contents := map[string][]byte{filepath.Join(path, LogName, "spare"): []byte("frames"), filepath.Join(path, StoreName, "1-1.hint"): []byte("entries")}
	for _, name := range []string{identityFileName, configurationFileName, settingsFileName} {
		contents[original.GetPath(name)], err = os.ReadFile(original.GetPath(name))
		require.NoError(t, err)
	}
	fileSystem := storagetest.NewFileSystem()
	require.NoError(t, errors.Join(disk.CreateDirectory(fileSystem, path, disk.PrivateDirectoryMode),
		fileSystem.MakeDirectory(original.GetPath(LogName), disk.PrivateDirectoryMode), fileSystem.MakeDirectory(original.GetPath(StoreName), disk.PrivateDirectoryMode)))
	for filePath, content := range contents {
		file, err := fileSystem.OpenFile(filePath, os.O_CREATE)
		require.NoError(t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return fileSystem, contents
}

func TestCopiedDirectorySurvivesPowerLossAfterOpen(t *testing.T) {
	path := t.TempDir()
	fileSystem, contents := createUnsyncedCopy(t, path)
	directory, err := Open(path, Options{NodeID: 1, NodeName: "tokyo-1", FileSystem: fileSystem})
	require.NoError(t, err)
	crashed := fileSystem.DiscardUnsynced()
	require.NoError(t, directory.Close())
	for filePath, expected := range contents {
		content, err := disk.ReadFile(crashed, filePath)
		assert.Equal(t, string(expected), string(content), "%s (read error: %v)", filePath, err)
	}
}

func TestCopyWhoseSyncFailsIsRefusedAtEveryOpen(t *testing.T) {
	for _, syncErr := range []error{syscall.EIO, syscall.ENOSPC} {
		path := t.TempDir()
		fileSystem, _ := createUnsyncedCopy(t, path)
		fileSystem.BeforeChange = func(operation, filePath string) error {
			if operation != "sync" || filepath.Base(filePath) != identityFileName {
				return nil
			}
			fileSystem.BeforeChange = nil // Linux reports a failed writeback once.
			return syncErr
		}
		for range 2 {
			_, err := Open(path, Options{NodeID: 1, NodeName: "tokyo-1", FileSystem: fileSystem})
			require.ErrorContains(t, err, identityFileName)
		}
	}
}

// A thin pool that was full reports ENOSPC for an earlier writeback, once for each file.
func TestEarlierWritebackErrorDoesNotFailOpen(t *testing.T) {
	for _, syncErr := range []error{syscall.EIO, syscall.ENOSPC, syscall.EDQUOT} {
		path := t.TempDir()
		fileSystem, _ := createUnsyncedCopy(t, path)
		fileSystem.BeforeChange = func(operation, filePath string) error {
			if operation != "sync" || filepath.Base(filePath) != "spare" {
				return nil
			}
			fileSystem.BeforeChange = nil
			return syncErr
		}
		directory, err := Open(path, Options{NodeID: 1, NodeName: "tokyo-1", FileSystem: fileSystem})
		require.NoError(t, err)
		require.NoError(t, directory.Close())
	}
}
