package inode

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
	require.False(t, HasPreallocation(file.Name()))
}

func TestPreallocationOnTmpfsUnderFileSizeLimit(t *testing.T) {
	file, err := os.CreateTemp("/dev/shm", "leasekv-test-")
	if err != nil {
		t.Skip(err)
	}
	defer func() { require.NoError(t, os.Remove(file.Name())) }()
	defer file.Close()
	if allocateBeyondEnd(file); !hasBlocksBeyondEnd(file) || file.Truncate(0) != nil || hasBlocksBeyondEnd(file) {
		t.Skip("/dev/shm has no preallocation that a truncation releases")
	}
	var status unix.Statfs_t
	if require.NoError(t, unix.Fstatfs(int(file.Fd()), &status)); status.Type != unix.TMPFS_MAGIC {
		t.Skip("/dev/shm is no tmpfs")
	}
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: min(limit.Cur, 1<<30), Max: limit.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &limit)) }()
	allocateBeyondEnd(file)
	require.True(t, hasBlocksBeyondEnd(file))
}
