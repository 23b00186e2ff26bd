package wal

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// XFS with an extent size hint gives every small file that much.
func TestLargeFirstExtentIsNoPreallocation(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	query := [4]uint64{1: 1}
	err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 1<<20)
	if errors.Is(err, unix.EOPNOTSUPP) || !callIoctl(file, mapExtentsRequest, unsafe.Pointer(&query)) {
		t.Skip("the file system has no preallocation or no extents")
	}
	require.Zero(t, readPreallocationFlag(file.Name()))
}
