package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// IsLastReference relies on the kernel's refusal of a write lease while the file is open elsewhere.
func (f *osFile) IsLastReference() (isLast bool) {
	_ = f.callWithDescriptor("fcntl", func(descriptor int) error { // An error leaves isLast false.
		var status unix.Stat_t
		if err := unix.Fstat(descriptor, &status); err != nil || status.Nlink > 0 {
			return err
		}
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_WRLCK)
		if err == nil {
			_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK)
		}
		isLast = err == nil
		return err
	})
	return isLast
}

func (f *osFile) WriteBack(offset, length int64) error {
	return f.callWithDescriptor("sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
}

func (f *osFile) SyncData() error { return f.callWithDescriptor("fdatasync", unix.Fdatasync) }

func (f *osFile) Advise(advice Advice, offset, length int64) {
	// A failed hint has no effect, and the next SyncData reports a failed writeback.
	_ = f.callWithDescriptor("advise", func(descriptor int) error {
		if advice == OmitAccessTime || advice == BypassCache { // Unlike a flag of open, it may fail without effect, as for a file of another user.
			_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, [...]int{OmitAccessTime: unix.O_NOATIME, BypassCache: unix.O_DIRECT}[advice])
			return err
		}
		if advice == StartWriteback {
			return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
		}
		if advice == ExpectCachedReads {
			return f.prepareProbes(descriptor, length)
		}
		codes := [...]int{DisableReadahead: unix.FADV_RANDOM, Prefetch: unix.FADV_WILLNEED, Evict: unix.FADV_DONTNEED}
		return unix.Fadvise(descriptor, offset, length, codes[advice])
	})
}

func allocateBlocks(file *os.File, offset, length int64) error {
	return (&osFile{File: file}).callWithDescriptor("fallocate", func(descriptor int) error {
		for {
			if err := unix.Fallocate(descriptor, 0, offset, length); !errors.Is(err, unix.EINTR) {
				return err
			}
		}
	})
}
