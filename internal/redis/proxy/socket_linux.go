package proxy

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never block, so they bypass the scheduler's system call accounting, which wakes its monitor thread twice
// for each command.

func receiveBytes(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer)
}

func sendBytes(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data)
}

func transferBytes(systemCall, descriptor uintptr, data []byte) (int, error) {
	size, _, errno := unix.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
