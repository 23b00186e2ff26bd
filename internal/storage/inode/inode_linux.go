package inode

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadIdentity returns the birth time in Unix nanoseconds, and zeros for a file that is not in the operating system's file system.
func ReadIdentity(path string) (number uint64, birthTime int64) {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return 0, 0
	}
	return status.Ino, time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
