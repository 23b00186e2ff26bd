package disk

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawReadSize bounds the time for which a read hides its thread from the scheduler.
const maxRawReadSize = 32 << 10

// ReadAt copies a small range from the page cache without the scheduler's system call accounting, which wakes the
// runtime's monitor thread and costs more than the read. A range that needs the disk takes the ordinary call, which
// also reports every error. See journal/read-path.md.
func (f osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > 0 && len(buffer) <= maxRawReadSize && offset >= 0 {
		var size uintptr
		_ = f.callWithDescriptor("read", func(descriptor int) error {
			vector := unix.Iovec{Base: &buffer[0]}
			vector.SetLen(len(buffer))
			size, _, _ = unix.RawSyscall6(unix.SYS_PREADV2,
				uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
			return nil
		})
		if int(size) == len(buffer) {
			return len(buffer), nil
		}
	}
	return f.File.ReadAt(buffer, offset)
}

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
