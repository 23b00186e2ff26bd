package logstore

import "golang.org/x/sys/unix"

// requestHugePages saves a TLB miss for each cached read. It is advice, which the kernel may be configured to refuse.
func requestHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
