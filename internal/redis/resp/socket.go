package resp

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/eventloop"
)

// lingerTimeout bounds the wait for a client to close its side after the last reply.
const lingerTimeout = 100 * time.Millisecond

// socket is a client's TCP connection. As a net.Conn it is the transport under crypto/tls, which it lets the
// connection's goroutine use without blocking.
type socket struct {
	*eventloop.Socket
	// encrypted is nil without TLS.
	encrypted    *tls.Conn
	writeTimeout time.Duration

	// These fields belong to the connection's goroutine. descriptor is valid during poll.
	descriptor int
	handshake  *handshakeTransport // Nil outside the TLS handshake.
	arrivals   *ArrivalTracker
	// readStartedAt precedes the last system call that read the socket.
	readStartedAt time.Time
	// A drained socket needs no read that fails with EAGAIN: any later event signals readiness again.
	// isDrained misses an earlier reset, which a successful write, hasSent, rules out.
	isDrained, hasSent bool
	// capture collects the TLS records of sendNow. It is nil whenever another goroutine may write.
	capture *[]byte

	// writeMutex orders the replies and the records that crypto/tls sends while it reads.
	writeMutex sync.Mutex
	// backlog holds the bytes that sendNow could not send. They precede everything else.
	backlog []byte
}

// setTransport must be followed by closeGracefully.
func (s *socket) setTransport(transport *eventloop.Socket, server *Server) {
	options := &server.options
	s.Socket, s.writeTimeout, s.arrivals = transport, options.WriteTimeout, server.inputMonitor.TrackSocket(transport)
	if options.TLSConfig != nil {
		s.encrypted = tls.Server(s, options.TLSConfig)
	}
}

// poll calls handleInput whenever input may be available, until it returns true or the read deadline passes.
func (s *socket) poll(handleInput func() (isFinished bool)) {
	enableDrainReports(s.Socket)
	s.HandleInput(func(descriptor int, hasEvent bool) bool {
		s.descriptor, s.isDrained = descriptor, s.isDrained && !hasEvent
		return handleInput()
	})
}

// receive reads plaintext inside poll. It returns syscall.EAGAIN if there is none. hasOtherWriter is set if another goroutine may be sending.
func (s *socket) receive(buffer []byte, records *[]byte, hasOtherWriter bool) (int, error) {
	if s.encrypted == nil {
		return s.Read(buffer)
	}
	// crypto/tls answers a key update or a bad record itself. That waits for the other writer, and for a client that does not read.
	if hasOtherWriter {
		s.LeaveLoop()
		return s.encrypted.Read(buffer)
	}
	*records, s.capture = (*records)[:0], records
	size, err := s.encrypted.Read(buffer)
	if s.capture = nil; len(*records) > 0 {
		s.LeaveLoop()
		err = cmp.Or(s.writeBuffers(net.Buffers{*records}), err)
	}
	return size, err
}

// Read implements net.Conn. crypto/tls resumes after EAGAIN, as it does after a deadline.
func (s *socket) Read(buffer []byte) (size int, err error) {
	if s.handshake != nil {
		s.arrivals.StartWait(time.Now()) // No command precedes the end of the handshake.
		size, err = s.handshake.Read(buffer)
		s.arrivals.RecordRead(size, time.Now())
		return size, err
	}
	if s.isDrained && s.hasSent {
		return 0, syscall.EAGAIN
	}
	s.hasSent, s.readStartedAt = false, time.Now()
	if size, s.isDrained, err = receiveBytes(s.descriptor, buffer); size == 0 && err == nil {
		return 0, io.EOF
	}
	if size > 0 {
		s.arrivals.RecordRead(size, s.readStartedAt)
	}
	return size, err
}

// startWait follows syscall.EAGAIN. If it returns false, the caller must call receive again.
func (s *socket) startWait() (mayWait bool) {
	s.isDrained = false
	return s.arrivals.StartWait(s.readStartedAt)
}

// sendNow sends replies inside poll, in one system call and without blocking. No other goroutine may be sending.
// It returns the size of the backlog, which the next call of sendAll sends, or fails on.
func (s *socket) sendNow(replies []byte, records *[]byte) (backlogSize int, err error) {
	if s.encrypted != nil {
		*records, s.capture = (*records)[:0], records
		_, err := s.encrypted.Write(replies)
		if replies, s.capture = *records, nil; err != nil {
			return 0, err
		}
	}
	size, err := sendBytes(s.descriptor, replies)
	if s.hasSent = err == nil; size == len(replies) {
		return 0, nil
	}
	s.backlog = append(s.backlog, replies[size:]...)
	return len(s.backlog), nil
}

// Write implements net.Conn.
func (s *socket) Write(data []byte) (int, error) {
	if s.handshake != nil {
		return s.handshake.Write(data)
	}
	if s.capture != nil {
		*s.capture = append(*s.capture, data...)
		return len(data), nil
	}
	return len(data), s.writeBuffers(net.Buffers{data})
}

func (s *socket) writeBuffers(buffers net.Buffers) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.backlog != nil {
		buffers, s.backlog = append(net.Buffers{s.backlog}, buffers...), nil
	}
	if err := s.SetWriteDeadline(time.Now().Add(s.writeTimeout)); err != nil {
		return err
	}
	return s.WriteBuffers(buffers)
}

// sendAll sends the backlog and replies, and blocks if it must.
func (s *socket) sendAll(replies net.Buffers) error {
	if s.encrypted == nil {
		return s.writeBuffers(replies)
	}
	plaintext := bytes.Join(replies, nil)
	if len(plaintext) == 0 {
		return s.writeBuffers(nil)
	}
	_, err := s.encrypted.Write(plaintext)
	return err
}

// closeGracefully waits for the client to close its side: closing a socket that has unread input resets the
// connection, which can discard the last replies. Errors only mean that the client is gone.
func (s *socket) closeGracefully() {
	s.arrivals.StopTracking()
	if s.encrypted != nil {
		_ = s.encrypted.CloseWrite()
	}
	if s.CloseWrite() == nil {
		_ = s.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, s.Socket)
	}
	_ = s.Close()
}
