package proxy

import (
	"io"
	"net"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket reads and writes without the scheduler's system call accounting, which wakes its monitor thread twice
// for each command. The calls never block.
type rawSocket struct{ *net.TCPConn }

func wrapSocket(connection net.Conn) net.Conn { return rawSocket{connection.(*net.TCPConn)} }

func (s rawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	runtime.Gosched() // The caller has just queued bytes for a sender, and this read probably finds nothing.
	size, err := s.transferBytes(unix.SYS_RECVFROM, buffer)
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (s rawSocket) Write(data []byte) (sentSize int, err error) {
	for size := 0; sentSize < len(data) && err == nil; sentSize += size {
		size, err = s.transferBytes(unix.SYS_SENDTO, data[sentSize:])
	}
	return sentSize, err
}

func (s rawSocket) transferBytes(systemCall uintptr, data []byte) (int, error) {
	connection, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	var size uintptr
	var errno unix.Errno
	transfer := func(descriptor uintptr) (isDone bool) {
		size, _, errno = unix.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
		return errno != unix.EAGAIN
	}
	if systemCall == unix.SYS_SENDTO {
		err = connection.Write(transfer)
	} else {
		err = connection.Read(transfer)
	}
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	}
	return int(size), nil
}
