package inode

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReadIdentity returns the birth time in Unix nanoseconds, and zeros for a file that is not in the operating system's file system.
func ReadIdentity(path string) (number uint64, birthTime int64) {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0, 0
	}
	return status.Ino, status.Btim.Nano()
}

func allocateBeyondEnd(*os.File) {}

func hasBlocksBeyondEnd(*os.File) bool { return false }
