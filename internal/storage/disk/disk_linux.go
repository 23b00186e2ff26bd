package disk

import "golang.org/x/sys/unix"

func (f osFile) SyncData() error { return f.callWithDescriptor("fdatasync", unix.Fdatasync) }

func (f osFile) Advise(advice Advice, offset, length int64) {
	// A failed hint has no effect, and the next SyncData reports a failed writeback.
	_ = f.callWithDescriptor("advise", func(descriptor int) error {
		if advice == StartWriteback {
			return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
		}
		codes := [...]int{DisableReadahead: unix.FADV_RANDOM, Prefetch: unix.FADV_WILLNEED, Evict: unix.FADV_DONTNEED}
		return unix.Fadvise(descriptor, offset, length, codes[advice])
	})
}
