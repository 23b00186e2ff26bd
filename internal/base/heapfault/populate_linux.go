package heapfault

import "golang.org/x/sys/unix"

func populatePages(address, size uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, size, unix.MADV_POPULATE_WRITE) // Linux before 5.14 refuses it, which costs only time.
}
