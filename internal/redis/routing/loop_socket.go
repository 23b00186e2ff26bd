package routing

import (
	"errors"
	"net"
	"syscall"

	"github.com/leasekv/leasekv/internal/base/eventloop"
)

// loopSocket is a connection below TLS whose replies event loops receive, after its handshake.
type loopSocket struct {
	*eventloop.Socket
	isPolled, isDrained bool
	receivedSize        int // In the current call of the handler.
}

// pollInput calls receive whenever input may be available, until it returns another error than the syscall.EAGAIN of Read.
func (s *loopSocket) pollInput(receive func() error) error {
	failure := net.ErrClosed
	s.isPolled = true
	s.HandleInput(func(int, bool) (isFinished bool) {
		s.isDrained, s.receivedSize = false, 0
		err := receive()
		if isFinished = !errors.Is(err, syscall.EAGAIN); isFinished {
			failure = err
		}
		return isFinished
	})
	return failure
}

func (s *loopSocket) Read(buffer []byte) (size int, err error) {
	if !s.isPolled {
		return s.Socket.Read(buffer)
	}
	if s.isDrained {
		return 0, syscall.EAGAIN
	}
	size, s.isDrained, err = s.ReceiveBytes(buffer)
	if s.receivedSize += size; s.receivedSize > MinTransferSize {
		s.LeaveLoop()
	}
	return size, err
}
