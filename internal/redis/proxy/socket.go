package proxy

import (
	"errors"
	"io"
	"net"
	"runtime"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/redis/resp"
)

// rawSocket makes its own system calls, and reports those that read to arrivals.
type rawSocket struct {
	*net.TCPConn
	arrivals *resp.ArrivalTracker
}

func wrapSocket(connection net.Conn, arrivals *resp.ArrivalTracker) net.Conn {
	return rawSocket{connection.(*net.TCPConn), arrivals}
}

func (s rawSocket) Read(buffer []byte) (size int, err error) {
	connection, err := s.SyscallConn()
	if err != nil || len(buffer) == 0 {
		return 0, err
	}
	runtime.Gosched() // The caller has just queued bytes for a sender, and this read probably finds nothing.
	if pollError := connection.Read(func(descriptor uintptr) (isDone bool) {
		size, err = s.receiveAndTrack(descriptor, buffer)
		return !errors.Is(err, syscall.EAGAIN)
	}); pollError != nil {
		return 0, pollError
	}
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (s rawSocket) receiveAndTrack(descriptor uintptr, buffer []byte) (int, error) {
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

func (s rawSocket) Write(data []byte) (sentSize int, err error) {
	connection, err := s.SyscallConn()
	for size := 0; sentSize < len(data) && err == nil; sentSize += size {
		if pollError := connection.Write(func(descriptor uintptr) (isDone bool) {
			size, err = sendBytes(descriptor, data[sentSize:])
			return !errors.Is(err, syscall.EAGAIN)
		}); pollError != nil {
			return sentSize, pollError
		}
	}
	return sentSize, err
}
