package proxy

import (
	"errors"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/eventloop"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

// clientSocket is a client's connection below TLS. It reports its reads to arrivals.
type clientSocket struct {
	*eventloop.Socket
	arrivals *resp.ArrivalTracker
	// isPolled is set during HandleInput. Read then returns syscall.EAGAIN instead of blocking, after which crypto/tls can resume.
	isPolled, isDrained bool
	readStartedAt       time.Time
	// isHandlerOnlyWriter is set during a TLS read on a loop, in which crypto/tls may answer a key update or a bad record.
	isHandlerOnlyWriter bool
}

func (s *clientSocket) Read(buffer []byte) (size int, err error) {
	if !s.isPolled {
		s.arrivals.StartWait(time.Now()) // No command precedes the end of the TLS handshake.
		size, err = s.Socket.Read(buffer)
		s.arrivals.RecordRead(size, time.Now())
		return size, err
	}
	for !s.isDrained || !s.arrivals.StartWait(s.readStartedAt) {
		s.readStartedAt = time.Now()
		if size, s.isDrained, err = s.ReceiveBytes(buffer); size > 0 {
			s.arrivals.RecordRead(size, s.readStartedAt)
		}
		if !errors.Is(err, syscall.EAGAIN) {
			return size, err
		}
		s.isDrained = true
	}
	s.isDrained = false
	return 0, syscall.EAGAIN
}

func (s *clientSocket) Write(data []byte) (int, error) {
	if s.isHandlerOnlyWriter {
		s.LeaveLoop()
	}
	return s.Socket.Write(data)
}
