package wal

import (
	"time"

	"golang.org/x/sys/unix"
)

// readFileID returns zero for a file that is not in the operating system's file system.
func readFileID(path string) uint64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return 0
	}
	return status.Ino + uint64(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano())
}
