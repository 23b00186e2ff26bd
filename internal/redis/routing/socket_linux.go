package routing

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket bypasses the scheduler's system call accounting, which wakes its monitor thread. Its system calls never block.
// It allows one Read and one Write at a time.
type rawSocket struct {
	net.Conn
	raw           syscall.RawConn
	receive, send transfer
}

// transfer is the state of one direction, so that a call allocates no closure.
type transfer struct {
	data    []byte
	size    uintptr
	errno   unix.Errno
	tryCall func(descriptor uintptr) (isDone bool)
}

func (t *transfer) setSystemCall(number uintptr) {
	t.tryCall = func(descriptor uintptr) bool {
		t.size, _, t.errno = unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.data))), uintptr(len(t.data)), unix.MSG_NOSIGNAL, 0, 0)
		return t.errno != unix.EAGAIN
	}
}

func (t *transfer) transferBytes(data []byte, poll func(func(uintptr) bool) error) (int, error) {
	t.data = data
	err := poll(t.tryCall)
	if t.data = nil; err != nil {
		return 0, err
	} else if t.errno != 0 {
		return 0, t.errno
	}
	return int(t.size), nil
}

func wrapSocket(socket net.Conn) net.Conn {
	raw, _ := socket.(*net.TCPConn).SyscallConn() // It fails only for a nil connection.
	s := &rawSocket{Conn: socket, raw: raw}
	s.receive.setSystemCall(unix.SYS_RECVFROM)
	s.send.setSystemCall(unix.SYS_SENDTO)
	return s
}

func (s *rawSocket) Read(buffer []byte) (int, error) {
	size, err := s.receive.transferBytes(buffer, s.raw.Read)
	if size == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return size, err
}

func (s *rawSocket) Write(data []byte) (sentSize int, err error) {
	for size := 0; sentSize < len(data) && err == nil; sentSize += size {
		size, err = s.send.transferBytes(data[sentSize:], s.raw.Write)
	}
	return sentSize, err
}
