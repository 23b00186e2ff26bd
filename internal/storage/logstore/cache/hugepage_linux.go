package cache

import "golang.org/x/sys/unix"

// populateHugePage keeps the contents of memory. A kernel without huge pages refuses the advice, and uses small ones.
func populateHugePage(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE)
}
