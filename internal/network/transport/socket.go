package transport

import (
	"sync"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/network/peersocket"
)

// byteCounters counts the socket payload of one class of peers.
type byteCounters struct{ sent, received atomic.Uint64 }

// socket is a connection that counts its bytes. It supports one reader and one writer at a time.
type socket struct {
	connection peersocket.Stream
	counters   *byteCounters
	closed     chan struct{} // Closed by closeConnection.
	closeOnce  sync.Once
}

func newSocket(connection peersocket.Stream, counters *byteCounters) *socket {
	return &socket{connection: connection, counters: counters, closed: make(chan struct{})}
}

// Read implements io.Reader for a buffer that is not empty.
func (s *socket) Read(buffer []byte) (int, error) {
	byteCount, err := s.connection.Read(buffer)
	s.counters.received.Add(uint64(byteCount))
	return byteCount, err
}

// Write implements io.Writer.
func (s *socket) Write(buffer []byte) (int, error) {
	return s.countSentBytes(s.connection.Write(buffer))
}

func (s *socket) tryWrite(buffer []byte) (int, error) {
	return s.countSentBytes(s.connection.TryWrite(buffer))
}

func (s *socket) countSentBytes(byteCount int, err error) (int, error) {
	s.counters.sent.Add(uint64(byteCount))
	return byteCount, err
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
