//go:build !linux

package eventloop

import (
	"net"
	"time"
)

// Poller has no state: the runtime polls the sockets.
type Poller struct{}

// NewPoller does not fail.
func NewPoller() (*Poller, error) { return new(Poller), nil }

// Close does nothing.
func (*Poller) Close() {}

// AwaitDispatch returns at once, because only the runtime queues handlers.
func (*Poller) AwaitDispatch() {}

// AdoptConnection takes ownership of connection.
func (*Poller) AdoptConnection(connection *net.TCPConn) (*Socket, error) {
	return &Socket{connection}, nil
}

// Socket is a connection in the runtime's poller.
type Socket struct{ *net.TCPConn }

// HandleInput calls handler whenever input may be available, until it returns true, the read deadline passes or the socket is closed.
func (s *Socket) HandleInput(handler Handler) {
	if raw, err := s.SyscallConn(); err == nil {
		// One Read spans all calls, because each Read discards pending readiness.
		_ = raw.Read(func(descriptor uintptr) bool { return handler(int(descriptor), true) })
	}
}

// IsOnLoop returns false.
func (*Socket) IsOnLoop() bool { return false }

// LeaveLoop does nothing.
func (*Socket) LeaveLoop() {}

// YieldLoop returns false.
func (*Socket) YieldLoop() bool { return false }

// ScheduleHandler needs IsOnLoop, so it is never called.
func (*Socket) ScheduleHandler(time.Duration) { panic("ScheduleHandler was called outside a loop") }

// WriteBuffers writes all of buffers, which it may modify.
func (s *Socket) WriteBuffers(buffers net.Buffers) error {
	_, err := buffers.WriteTo(s.TCPConn)
	return err
}
