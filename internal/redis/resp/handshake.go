package resp

import (
	"io"
	"net"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minHandshakePause is the shortest pause of a handshake worker. The runtime's timers are no more precise.
const minHandshakePause = time.Millisecond

// handshakeLimiter gives the TLS handshakes of clients a quarter of the processors, or half of a single one: they
// run on half of the processors for half of the time. Without it, each of thousands of handshakes would precede
// the established clients and the lease renewals in the runtime's queue.
type handshakeLimiter struct {
	// tokens has one element for each handshake that may compute: the time that it has been used since its last pause.
	tokens chan time.Duration
	// entryMutex lets only one new handshake wait for a token, so that those in progress finish first.
	entryMutex sync.Mutex
}

func newHandshakeLimiter() *handshakeLimiter {
	l := &handshakeLimiter{tokens: make(chan time.Duration, max(1, runtime.GOMAXPROCS(0)/2))}
	for range cap(l.tokens) {
		l.tokens <- 0
	}
	return l
}

// handshakeTransport is a client's connection during the handshake. It holds a token from each read that returns data
// to the next I/O, and so never while it waits for the client.
type handshakeTransport struct {
	net.Conn
	server     *Server
	timeout    time.Duration
	hasStarted bool
	// acquiredAt is zero without a token, and is backdated by the token's earlier use.
	acquiredAt time.Time
}

// Read implements net.Conn.
func (h *handshakeTransport) Read(buffer []byte) (int, error) {
	h.releaseToken()
	size, err := h.Conn.Read(buffer)
	if err != nil {
		return size, err
	}
	if !h.hasStarted {
		h.server.handshakes.entryMutex.Lock()
		defer h.server.handshakes.entryMutex.Unlock()
		// If clients that have timed out kept their turns, a long queue would make every later client time out too.
		if h.hasStarted = true; isClosedByPeer(h.Conn) {
			return 0, io.EOF
		}
		if err := h.restartTimeout(); err != nil {
			return 0, err
		}
	}
	usedTime := <-h.server.handshakes.tokens
	h.acquiredAt = time.Now().Add(-usedTime)
	return size, nil
}

// Write implements net.Conn.
func (h *handshakeTransport) Write(data []byte) (int, error) {
	h.releaseToken()
	return h.Conn.Write(data)
}

func (h *handshakeTransport) releaseToken() {
	if h.acquiredAt.IsZero() {
		return
	}
	usedTime, tokens := time.Since(h.acquiredAt), h.server.handshakes.tokens
	if h.acquiredAt = (time.Time{}); usedTime < minHandshakePause {
		tokens <- usedTime
	} else {
		// A longer use means that the process did not run, which is no reason to pause.
		time.AfterFunc(min(usedTime, 5*minHandshakePause), func() { tokens <- 0 })
	}
}

// restartTimeout may override the deadline by which Shutdown stops a connection, so it checks for that afterwards.
func (h *handshakeTransport) restartTimeout() error {
	err := h.SetDeadline(time.Now().Add(h.timeout))
	if h.server.isShutDown.Load() {
		return net.ErrClosed
	}
	return err
}

func isClosedByPeer(transport net.Conn) (isClosed bool) {
	rawSocket, err := transport.(syscall.Conn).SyscallConn()
	if err == nil {
		err = rawSocket.Control(func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: peerCloseEvent}}, 0)
			isClosed = readyCount > 0
		})
	}
	return err != nil || isClosed
}

// completeHandshake does nothing without TLS. The wait for a token does not count toward timeout.
func (s *Server) completeHandshake(client *socket, timeout time.Duration) error {
	if client.encrypted == nil {
		return nil
	}
	client.handshake = &handshakeTransport{Conn: client.Socket, server: s, timeout: timeout}
	defer func() { client.handshake.releaseToken(); client.handshake = nil }()
	if err := client.handshake.restartTimeout(); err != nil {
		return err
	}
	if err := client.encrypted.Handshake(); err != nil {
		return err
	}
	return client.SetDeadline(time.Time{})
}
