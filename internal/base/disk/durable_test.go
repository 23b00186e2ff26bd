package disk_test

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage/storagetest"
)

func TestChangesAreAtomicAndSurvivePowerLoss(t *testing.T) {
	const directory, path = "/parent/child", "/parent/child/file"
	fileSystem, random := storagetest.NewFileSystem(), rand.New(rand.NewPCG(1, 1))
	requireContent := func(source disk.FileSystem, expected ...string) {
		t.Helper()
		content, err := disk.ReadFile(source, path)
		require.NoError(t, err)
		require.Contains(t, expected, string(content))
	}
	require.NoError(t, disk.CreateDirectory(fileSystem, "/parent/other", disk.PrivateDirectoryMode))
	require.NoError(t, fileSystem.MakeDirectory(directory, disk.PrivateDirectoryMode)) // As a killed process leaves it.
	require.NoError(t, disk.CreateDirectory(fileSystem, directory, disk.PrivateDirectoryMode))
	require.NoError(t, disk.ReplaceFile(fileSystem, path, []byte("old"), disk.PrivateFileMode))
	fileSystem.BeforeChange = func(string, string) error {
		for range 20 {
			requireContent(fileSystem.Crash(random), "old", "replacement")
		}
		return nil
	}
	require.NoError(t, disk.ReplaceFile(fileSystem, path, []byte("replacement"), disk.PrivateFileMode))
	requireContent(fileSystem.DiscardUnsynced(), "replacement")

	fileSystem.FailSync(1)
	require.ErrorIs(t, disk.ReplaceFile(fileSystem, path, []byte("failed"), disk.PrivateFileMode), syscall.EIO)
	requireContent(fileSystem, "replacement")

	require.NoError(t, disk.RemoveFile(fileSystem, path))
	names, err := fileSystem.DiscardUnsynced().ListDirectory(directory)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestReplaceFileSetsMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, mode := range []fs.FileMode{0o644, 0o600} {
		require.NoError(t, disk.ReplaceFile(disk.OS{}, path, nil, mode))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, mode, info.Mode())
	}
}
