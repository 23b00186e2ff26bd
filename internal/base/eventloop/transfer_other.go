//go:build !linux

package eventloop

import (
	"io"
	"net"
	"syscall"
)

// ReceiveBytes is the handler's Read, for a buffer that is not empty. It returns syscall.EAGAIN instead of blocking.
func (s *Socket) ReceiveBytes(buffer []byte) (size int, isDrained bool, err error) {
	if size, err = transferBytes(s, syscall.Read, buffer); size == 0 && err == nil {
		err = io.EOF
	}
	return size, false, err
}

// SendBytes writes a prefix of data without blocking. It leaves an error for the next Write to report.
func (s *Socket) SendBytes(data []byte) (size int) {
	size, _ = transferBytes(s, syscall.Write, data)
	return size
}

func transferBytes[Descriptor ~int | ~uintptr](s *Socket, transfer func(Descriptor, []byte) (int, error), data []byte) (size int, err error) {
	raw, err := s.SyscallConn()
	if err == nil && raw.Control(func(descriptor uintptr) { size, err = transfer(Descriptor(descriptor), data) }) != nil {
		err = net.ErrClosed
	}
	return max(size, 0), err
}
