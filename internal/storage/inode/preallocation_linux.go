package inode

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from linux/fs.h. The request numbers are those of amd64 and arm64, and fail elsewhere.
const (
	mapExtentsRequest    = 0xc020660b // FS_IOC_FIEMAP
	getAttributesRequest = 0x801c581f // FS_IOC_FSGETXATTR
	setAttributesRequest = 0x401c5820 // FS_IOC_FSSETXATTR
	noDefragmentFlag     = 0x2000     // FS_XFLAG_NODEFRAG
)

func callIoctl(file *os.File, request uintptr, argument unsafe.Pointer) (isDone bool) {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), request, uintptr(argument))
	return errno == 0
}

func allocateBeyondEnd(file *os.File) {
	var attributes [7]uint32 // struct fsxattr, which begins with the flags.
	if callIoctl(file, getAttributesRequest, unsafe.Pointer(&attributes)) {
		attributes[0] |= noDefragmentFlag // xfs_fsr would release the blocks. Other file systems refuse the flag.
		callIoctl(file, setAttributesRequest, unsafe.Pointer(&attributes))
	}
	if errors.Is(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, preallocationOffset, preallocatedBytes), unix.EFBIG) {
		_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, preallocatedBytes) // tmpfs applies RLIMIT_FSIZE, and needs no offset.
	}
}

func hasBlocksBeyondEnd(file *os.File) bool {
	query := struct { // struct fiemap, which only counts without an array of extents.
		start, length        uint64
		_, extentCount, _, _ uint32
	}{start: preallocationOffset, length: preallocatedBytes}
	if callIoctl(file, mapExtentsRequest, unsafe.Pointer(&query)) {
		return query.extentCount > 0
	}
	var status unix.Stat_t                                                                                                                   // tmpfs has no extents. Its block size is that of a huge page if it uses those.
	return unix.Fstat(int(file.Fd()), &status) == nil && status.Blocks*512 >= preallocatedBytes && status.Blocks*512 > int64(status.Blksize) //nolint:unconvert // It has 32 bits on arm64.
}
