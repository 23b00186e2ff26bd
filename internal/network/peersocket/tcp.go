package peersocket

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"
	"time"
)

// maxSystemCallBytes bounds one non-blocking read or write, which the scheduler cannot preempt.
const maxSystemCallBytes = 256 << 10

// tcpStream implements Stream with raw, non-blocking system calls.
type tcpStream struct {
	*net.TCPConn
	raw         syscall.RawConn
	read, write socketOperation
}

// socketOperation holds the argument and results of a RawConn callback, so that a call allocates no closure.
type socketOperation struct {
	callback  func(descriptor uintptr) bool
	buffer    []byte
	byteCount int
	err       error
}

// NewStream takes ownership of connection, also if it fails.
func NewStream(connection *net.TCPConn) (Stream, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	s := &tcpStream{TCPConn: connection, raw: raw}
	s.read.callback = func(descriptor uintptr) bool {
		s.read.byteCount, s.read.err = readDescriptor(descriptor, s.read.buffer)
		return !errors.Is(s.read.err, syscall.EAGAIN)
	}
	s.write.callback = func(descriptor uintptr) bool {
		s.write.byteCount, s.write.err = writeDescriptor(descriptor, s.write.buffer)
		return true
	}
	return s, nil
}

// Read implements io.Reader for a buffer that is not empty.
func (s *tcpStream) Read(buffer []byte) (int, error) {
	s.read.buffer = buffer[:min(len(buffer), maxSystemCallBytes)]
	err := s.raw.Read(s.read.callback)
	s.read.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.read.err != nil:
		return 0, s.read.err
	case s.read.byteCount == 0:
		return 0, io.EOF
	}
	return s.read.byteCount, nil
}

// TryWrite implements Stream.
func (s *tcpStream) TryWrite(buffer []byte) (int, error) {
	s.write.buffer = buffer[:min(len(buffer), maxSystemCallBytes)]
	err := s.raw.Write(s.write.callback)
	s.write.buffer = nil
	err = cmp.Or(err, s.write.err)
	if errors.Is(err, syscall.EAGAIN) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return s.write.byteCount, nil
}

// HasUnreadBytes implements Stream.
func (s *tcpStream) HasUnreadBytes() bool {
	var byteCount int
	err := s.raw.Control(func(descriptor uintptr) {
		byteCount, _, _ = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
	})
	return err == nil && byteCount > 0
}

// FinishHandshake implements Stream.
func (s *tcpStream) FinishHandshake() error { return s.SetDeadline(time.Time{}) }

// GetMaxSegmentSize implements Stream.
func (s *tcpStream) GetMaxSegmentSize() (size int, err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) {
		size, err = syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
	})
	return size, cmp.Or(controlErr, err)
}
