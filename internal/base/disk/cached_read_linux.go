package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxProbedPageCount bounds the pages of one call of mincore.
const maxProbedPageCount = 32

// ReadCached omits the scheduler's system call accounting, which wakes the runtime's monitor thread and costs more
// than a small read (journal/read-path.md). A raw call that blocks stops the process at the next garbage collection, and
// RWF_NOWAIT still queues a disk read, which blocks while the device's queue is full. So only resident pages get a raw call.
func (f *osFile) ReadCached(buffer []byte, offset int64) (result CacheResult) {
	_ = f.callWithDescriptor("read", func(descriptor int) error {
		isResident, isKnown := f.probeResidency(descriptor, offset, len(buffer))
		if isKnown && !isResident {
			result = Pending
			return nil
		}
		vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
		vector.SetLen(len(buffer))
		for readBytes := 0; ; { // After a short read, the next call tells the reason.
			size, errno := f.readWithoutWaiting(descriptor, &vector, offset, isResident && readBytes == 0)
			if errno == unix.EAGAIN {
				result = Pending
			}
			if errno != 0 || size == 0 {
				return nil
			}
			if readBytes, offset = readBytes+int(size), offset+int64(size); readBytes == len(buffer) {
				result = Filled
				return nil
			}
			vector.Base = &buffer[readBytes]
			vector.SetLen(len(buffer) - readBytes)
		}
	})
	return result
}

func (f *osFile) readWithoutWaiting(descriptor int, vector *unix.Iovec, offset int64, isResident bool) (size uintptr, errno unix.Errno) {
	flags := uintptr(unix.RWF_NOWAIT)
	if isResident && f.isInMemory {
		flags = 0 // tmpfs refuses the flag, and waits only for a page in swap.
	}
	if isResident {
		size, _, errno = unix.RawSyscall6(unix.SYS_PREADV2, uintptr(descriptor), uintptr(unsafe.Pointer(vector)), 1, uintptr(offset), uintptr(offset>>32), flags)
	} else {
		size, _, errno = unix.Syscall6(unix.SYS_PREADV2, uintptr(descriptor), uintptr(unsafe.Pointer(vector)), 1, uintptr(offset), uintptr(offset>>32), flags)
	}
	return size, errno
}

// probeResidency reports whether the page cache has the whole range. It starts no disk read.
func (f *osFile) probeResidency(descriptor int, offset int64, length int) (isResident, isKnown bool) {
	pageBytes, endOffset := int64(os.Getpagesize()), offset+int64(length)
	startOffset := offset &^ (pageBytes - 1)
	pageCount := (endOffset - startOffset + pageBytes - 1) / pageBytes
	if f.usesCachestat {
		cachedCount, errno := countCachedPages(descriptor, offset, length)
		return errno == 0 && cachedCount >= pageCount, errno == 0
	}
	var pageStates [maxProbedPageCount]byte
	if length == 0 || endOffset > int64(len(f.probedMapping)) || pageCount > maxProbedPageCount {
		return false, false
	}
	address := unsafe.Pointer(&f.probedMapping[startOffset])
	if _, _, errno := unix.RawSyscall(unix.SYS_MINCORE, uintptr(address), uintptr(endOffset-startOffset), uintptr(unsafe.Pointer(&pageStates))); errno != 0 {
		return false, false
	}
	for _, state := range pageStates[:pageCount] {
		if state&1 == 0 {
			return false, true
		}
	}
	return true, true
}

// countCachedPages includes the pages that the disk is still reading, for which RWF_NOWAIT queues nothing. It needs Linux 6.5.
func countCachedPages(descriptor int, offset int64, length int) (int64, unix.Errno) {
	var statistics unix.Cachestat_t
	extent := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, uintptr(descriptor), uintptr(unsafe.Pointer(&extent)), uintptr(unsafe.Pointer(&statistics)), 0, 0, 0)
	return int64(statistics.Cache), errno
}

// prepareProbes prefers cachestat, which takes half the time of mincore and no lock of the process. It does not see the pages
// of a stacked file system, such as overlayfs.
func (f *osFile) prepareProbes(descriptor int, length int64) error {
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(descriptor, &fileSystem) == nil {
		magic := uint32(fileSystem.Type)
		_, errno := countCachedPages(descriptor, 0, 1)
		f.isInMemory = magic == unix.TMPFS_MAGIC
		f.usesCachestat = errno == 0 && (f.isInMemory || magic == unix.EXT4_SUPER_MAGIC || magic == unix.XFS_SUPER_MAGIC || magic == unix.BTRFS_SUPER_MAGIC)
	}
	if f.usesCachestat {
		return nil
	}
	return f.mapForProbes(descriptor, length)
}

// mapForProbes takes address space, but no memory.
func (f *osFile) mapForProbes(descriptor int, length int64) (err error) {
	f.probedMapping, err = unix.Mmap(descriptor, 0, int(length), unix.PROT_NONE, unix.MAP_PRIVATE)
	return err
}

// Close also removes the mapping, which would keep a deleted file allocated.
func (f *osFile) Close() error {
	err := f.File.Close()
	if f.probedMapping != nil && !f.isUnmapped.Swap(true) {
		_ = unix.Munmap(f.probedMapping) // It fails only for an invalid range.
	}
	return err
}
