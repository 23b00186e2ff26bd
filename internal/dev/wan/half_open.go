package wan

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/network/peersocket"
)

// halfOpenLifetime is how long the acceptor's end of a half-open connection outlives the dialler's, as until TCP keep-alive fails.
const halfOpenLifetime = 150 * time.Second

// MakeHalfOpen makes the current TCP connections between site and the other sites half-open.
func (f *Faults) MakeHalfOpen(site string) {
	setOrDelete(&f.HalfOpenCounts, site, f.HalfOpenCounts[site]+1)
}

// proxiedStream is a connection through a proxy that can lose its state. The connection is then half-open: writes
// succeed at both ends, and neither bytes nor its closing reach the other.
type proxiedStream struct {
	peersocket.Stream
	emulator     *Emulator
	site         string
	initialCount int
	// The state is permanent, because bytes after a gap would corrupt the frames. A handshake is exempt.
	isEstablished, hasLostState atomic.Bool
	closed                      chan struct{}
	closeOnce                   sync.Once
}

func newProxiedStream(emulator *Emulator, site string, underlying peersocket.Stream) *proxiedStream {
	return &proxiedStream{Stream: underlying, emulator: emulator, site: site, initialCount: emulator.GetPath(site).HalfOpenCount, closed: make(chan struct{})}
}

func (s *proxiedStream) isHalfOpen() bool {
	if s.isEstablished.Load() && s.emulator.GetPath(s.site).HalfOpenCount > s.initialCount {
		s.hasLostState.Store(true)
	}
	return s.hasLostState.Load()
}

// FinishHandshake implements peersocket.Stream.
func (s *proxiedStream) FinishHandshake() error {
	s.isEstablished.Store(true)
	return s.Stream.FinishHandshake()
}

// Read implements io.Reader.
func (s *proxiedStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.Stream.Read(buffer)
	if !s.isHalfOpen() {
		return byteCount, err
	}
	if _, err := io.Copy(io.Discard, struct{ io.Reader }{s.Stream}); os.IsTimeout(err) {
		return 0, err
	}
	<-s.closed
	return 0, net.ErrClosed
}

// HasUnreadBytes implements peersocket.Stream.
func (s *proxiedStream) HasUnreadBytes() bool { return !s.isHalfOpen() && s.Stream.HasUnreadBytes() }

// TryWrite implements peersocket.Stream. delayedStream calls no other method to write.
func (s *proxiedStream) TryWrite(buffer []byte) (int, error) {
	if s.isHalfOpen() {
		return len(buffer), nil
	}
	return s.Stream.TryWrite(buffer)
}

// Close implements io.Closer.
func (s *proxiedStream) Close() (err error) {
	s.closeOnce.Do(func() {
		close(s.closed)
		if s.isHalfOpen() {
			time.AfterFunc(halfOpenLifetime, func() { _ = s.Stream.Close() })
			err = s.SetReadDeadline(time.Now())
		} else {
			err = s.Stream.Close()
		}
	})
	return err
}
