package eventloop

import (
	"io"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReceiveBytes is the handler's Read, for a buffer that is not empty. It returns syscall.EAGAIN instead of blocking. After
// isDrained the handler may return without reading again, because any further input or error causes another call.
func (s *Socket) ReceiveBytes(buffer []byte) (size int, isDrained bool, err error) {
	if size, err = transferBytes(unix.SYS_RECVFROM, s.descriptor, buffer); size == 0 && err == nil {
		return 0, false, io.EOF
	}
	return size, err == nil && size < len(buffer) && !s.mayReadShort.Load(), err
}

// SendBytes writes a prefix of data without blocking. It leaves an error for the next Write to report.
func (s *Socket) SendBytes(data []byte) (size int) {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if !s.writes.isClosed.Load() {
		size, _ = transferBytes(unix.SYS_SENDTO, s.descriptor, data)
	}
	return size
}

// transferBytes bypasses the scheduler's system call accounting, which wakes its monitor thread.
func transferBytes(systemCall uintptr, descriptor int, data []byte) (int, error) {
	size, _, errno := unix.RawSyscall6(systemCall,
		uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
