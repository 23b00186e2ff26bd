package wal

import "golang.org/x/sys/unix"

// readFileID returns zero for a file that is not in the operating system's file system.
func readFileID(path string) uint64 {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0
	}
	return status.Ino + uint64(status.Btim.Nano())
}
