package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync"

	"github.com/leasekv/leasekv/internal/base/revocation"
)

// TLSOptions provides the current certificates for each connection.
type TLSOptions struct {
	GetServerConfig func() *tls.Config
	GetClientConfig func(peerName string) *tls.Config
	// GetPeerName returns the name of the node that a connection has authenticated.
	GetPeerName func(tls.ConnectionState) string
	// CheckRevocation, unless it is nil, is polled for each open connection, which its error closes.
	CheckRevocation func(tls.ConnectionState) error
}

// recordBuffer is the net.Conn under a tls.Conn. A tls.Conn cannot resume a partial write, so after the TLS
// handshake its records collect here, and the stream's writer passes them to the socket in one system call.
type recordBuffer struct {
	net.Conn
	socket *socket

	mutex       sync.Mutex // tls.Conn.Read writes alerts and key updates.
	isBuffering bool
	records     []byte
}

func (b *recordBuffer) Read(buffer []byte) (int, error) { return b.socket.Read(buffer) }

func (b *recordBuffer) Write(record []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isBuffering {
		return b.socket.Write(record)
	}
	b.records = append(b.records, record...)
	return len(record), nil
}

// flushRecords passes the buffered records to write, and reports whether it accepted all of them.
func (b *recordBuffer) flushRecords(write func([]byte) (int, error)) (bool, error) {
	b.mutex.Lock()
	records := b.records
	b.mutex.Unlock()
	if len(records) == 0 {
		return true, nil
	}
	byteCount, err := write(records)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.records = b.records[:copy(b.records, b.records[byteCount:])]
	return byteCount == len(records), err
}

// stream is the plaintext side of a socket. It supports one reader and one writer at a time.
type stream struct {
	*socket
	tls     *tls.Conn // Nil without TLS.
	records recordBuffer
	version WireVersion // Zero until the peer's handshake has been read.
	receiptState
}

// startTLS runs the TLS handshake, as the server if peerName is empty.
func (s *stream) startTLS(options *TLSOptions, peerName string) error {
	if options == nil {
		return nil
	}
	s.records.Conn, s.records.socket = s.connection, s.socket
	if peerName == "" {
		s.tls = tls.Server(&s.records, options.GetServerConfig())
	} else {
		s.tls = tls.Client(&s.records, options.GetClientConfig(peerName))
	}
	if err := s.tls.Handshake(); err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	s.records.isBuffering = true
	revocation.CloseWhenRevoked(s.tls, options.CheckRevocation)
	return nil
}

// checkCertificate returns an error unless the peer authenticated as the node of route, or TLS is off.
func (s *stream) checkCertificate(options *TLSOptions, route *route) error {
	if s.tls == nil {
		return nil
	}
	if name := options.GetPeerName(s.tls.ConnectionState()); name != route.name {
		return fmt.Errorf("peer's certificate is for node %q, expected %q", name, route.name)
	}
	return nil
}

func (s *stream) readPlaintext(buffer []byte) (int, error) {
	if s.tls == nil {
		return s.socket.Read(buffer)
	}
	return s.tls.Read(buffer)
}

func (s *stream) writePlaintext(buffer []byte) (int, error) {
	if s.tls == nil {
		return s.socket.Write(buffer)
	}
	byteCount, err := s.tls.Write(buffer)
	if err == nil {
		_, err = s.records.flushRecords(s.socket.Write)
	}
	return byteCount, err
}

func (s *stream) tryWritePlaintext(buffer []byte) (byteCount int, isFlushed bool) {
	if s.tls == nil {
		byteCount, err := s.socket.tryWrite(buffer)
		return byteCount, err == nil
	}
	byteCount, err := s.tls.Write(buffer)
	if err == nil {
		isFlushed, _ = s.records.flushRecords(s.socket.tryWrite)
	}
	return byteCount, isFlushed
}
