package transport

import (
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// maxSystemCallBytes bounds one non-blocking read or write, which the scheduler cannot preempt.
const maxSystemCallBytes = 256 << 10

// byteCounters counts the socket payload of one class of peers.
type byteCounters struct{ sent, received atomic.Uint64 }

// socket is a TCP connection that counts its bytes. It supports one reader and one writer at a time.
// It is the only type that touches file descriptors.
type socket struct {
	connection *net.TCPConn
	raw        syscall.RawConn
	counters   *byteCounters
	read       socketOperation
	write      socketOperation
	closed     chan struct{} // Closed by closeConnection.
	closeOnce  sync.Once
}

// socketOperation holds the argument and results of a RawConn callback, so that a call allocates no closure.
type socketOperation struct {
	callback  func(descriptor uintptr) bool
	buffer    []byte
	byteCount int
	err       error
}

func newSocket(connection *net.TCPConn, counters *byteCounters) (*socket, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{connection: connection, raw: raw, counters: counters, closed: make(chan struct{})}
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
func (s *socket) Read(buffer []byte) (int, error) {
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
	s.counters.received.Add(uint64(s.read.byteCount))
	return s.read.byteCount, nil
}

// Write implements io.Writer.
func (s *socket) Write(buffer []byte) (int, error) {
	byteCount, err := s.connection.Write(buffer)
	s.counters.sent.Add(uint64(byteCount))
	return byteCount, err
}

// tryWrite returns the number of bytes that the kernel accepts without blocking.
func (s *socket) tryWrite(buffer []byte) (int, error) {
	s.write.buffer = buffer[:min(len(buffer), maxSystemCallBytes)]
	err := s.raw.Write(s.write.callback)
	s.write.buffer = nil
	if err = cmp.Or(err, s.write.err); err != nil {
		return 0, err
	}
	s.counters.sent.Add(uint64(s.write.byteCount))
	return s.write.byteCount, nil
}

// getMaxSegmentSize returns TCP's MSS, which reflects the MTUs of both nodes, any clamping by routers, and the path MTU
// that the kernel knows.
func (s *socket) getMaxSegmentSize() (size int, err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) {
		size, err = syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
	})
	return size, cmp.Or(controlErr, err)
}

// closeConnection lets the kernel finish sending. It may be called repeatedly.
func (s *socket) closeConnection() {
	_ = s.connection.Close()
	s.closeOnce.Do(func() { close(s.closed) })
}

// resetConnection discards unsent bytes, and leaves no state in the kernel.
func (s *socket) resetConnection() {
	_ = s.connection.SetLinger(0) // It fails only if the connection is closed already.
	s.closeConnection()
}
