package faultsuite

import "golang.org/x/sys/unix"

// limitFileSize makes the writes of process pid fail beyond a file offset of maxBytes.
func limitFileSize(pid int, maxBytes uint64) error {
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxBytes, Max: maxBytes}, nil)
}
