package disk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const testReserveBytes = 4 << 20

// filledFileSystem renames a file only after the reserve file has shrunk to maxReserveBytes.
type filledFileSystem struct {
	OS
	reservePath     string
	maxReserveBytes int64
}

func (filledFileSystem) GetSpace(string) (Space, error) { return Space{}, nil }

func (f filledFileSystem) Rename(string, string) error {
	if info, err := os.Stat(f.reservePath); err != nil || info.Size() <= f.maxReserveBytes {
		return err
	}
	return syscall.ENOSPC
}

func openTestReserve(t *testing.T, path string) *Reserve {
	reserve := new(Reserve)
	require.NoError(t, reserve.OpenFile(path))
	t.Cleanup(func() { require.NoError(t, reserve.Close()) })
	return reserve
}

func requireReserveBytes(t *testing.T, reserve *Reserve, expected int64) {
	t.Helper()
	space, err := reserve.WrapFileSystem(filledFileSystem{}).GetSpace("")
	require.NoError(t, err)
	require.Equal(t, expected, space.AvailableBytes)
}

func TestReserveReleasesOnlyWhatAnOperationNeeds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "reserve")
	reserve := openTestReserve(t, path)
	require.NoError(t, reserve.SetSize(testReserveBytes))
	requireReserveBytes(t, openTestReserve(t, path), testReserveBytes) // As after a restart.

	fileSystem := reserve.WrapFileSystem(filledFileSystem{reservePath: path, maxReserveBytes: 3 << 20})
	require.NoError(t, fileSystem.Rename("", ""))
	requireReserveBytes(t, reserve, 3<<20)

	require.NoError(t, os.WriteFile(path+".other", nil, PrivateFileMode))
	require.NoError(t, fileSystem.Remove(path+".other"))
	requireReserveBytes(t, reserve, testReserveBytes)

	require.ErrorIs(t, reserve.WrapFileSystem(filledFileSystem{reservePath: path, maxReserveBytes: -1}).Rename("", ""), syscall.ENOSPC)
	requireReserveBytes(t, reserve, 0)
}

func TestSparseReserveCountsAsEmpty(t *testing.T) {
	path := filepath.Join(t.TempDir(), "reserve")
	require.NoError(t, os.WriteFile(path, nil, PrivateFileMode))
	require.NoError(t, os.Truncate(path, testReserveBytes))
	requireReserveBytes(t, openTestReserve(t, path), 0)
}
