package proxy

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/redis/resp"
)

// rawSocket makes its own system calls, and reports those that read to arrivals.
type rawSocket struct {
	*net.TCPConn
	raw      syscall.RawConn
	arrivals *resp.ArrivalTracker
}

func wrapSocket(connection net.Conn, arrivals *resp.ArrivalTracker) *rawSocket {
	socket := connection.(*net.TCPConn)
	raw, _ := socket.SyscallConn() // It fails only for a nil connection.
	return &rawSocket{socket, raw, arrivals}
}

func (s *rawSocket) Read(buffer []byte) (size int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	return s.readInto(func() []byte { return buffer }, func() {})
}

// readInto calls getBuffer before each system call, and prepareWait before each wait for input.
func (s *rawSocket) readInto(getBuffer func() []byte, prepareWait func()) (size int, err error) {
	if pollError := s.raw.Read(func(descriptor uintptr) (isDone bool) {
		if size, err = s.receiveAndTrack(descriptor, getBuffer()); !errors.Is(err, syscall.EAGAIN) {
			return true
		}
		prepareWait()
		return false
	}); pollError != nil {
		return 0, pollError
	}
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (s *rawSocket) receiveAndTrack(descriptor uintptr, buffer []byte) (int, error) {
	for {
		startedAt := time.Now()
		size, err := receiveBytes(descriptor, buffer)
		if size > 0 {
			s.arrivals.RecordRead(size, startedAt)
		}
		if !errors.Is(err, syscall.EAGAIN) || s.arrivals.StartWait(startedAt) {
			return size, err
		}
	}
}

func (s *rawSocket) Write(data []byte) (sentSize int, err error) {
	for size := 0; sentSize < len(data) && err == nil; sentSize += size {
		if pollError := s.raw.Write(func(descriptor uintptr) (isDone bool) {
			size, err = sendBytes(descriptor, data[sentSize:])
			return !errors.Is(err, syscall.EAGAIN)
		}); pollError != nil {
			return sentSize, pollError
		}
	}
	return sentSize, err
}

// writeWithoutBlocking returns the bytes that it has not sent. It leaves an error for the next Write to report.
func (s *rawSocket) writeWithoutBlocking(data []byte) (unsent []byte) {
	_ = s.raw.Control(func(descriptor uintptr) {
		size, _ := sendBytes(descriptor, data)
		data = data[size:]
	})
	return data
}
