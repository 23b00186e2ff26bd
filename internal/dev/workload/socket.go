package workload

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// errWouldBlock is a temporary net.Error, after which a tls.Conn resumes its record.
var errWouldBlock error = unix.EAGAIN

// socket is a TCP connection that blocks until detach, and never after it.
type socket struct {
	net.Conn
	isDetached bool
	descriptor int
	// isDrained saves the read that would only return EAGAIN. Only the reader accesses isDrained and isHangUp.
	isDrained, isHangUp bool

	writeMutex sync.Mutex
	unsent     []byte
	isClosed   bool
}

// detach takes the connection out of the runtime's network poller, which would otherwise wake for every reply.
func (s *socket) detach() error {
	source, isSupported := s.Conn.(syscall.Conn)
	if !isSupported {
		return fmt.Errorf("a connection of type %T has no descriptor", s.Conn)
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return err
	}
	s.isDetached = true
	return s.Conn.Close()
}

func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if s.isDrained {
		return 0, errWouldBlock
	}
	count, err := readDescriptor(s.descriptor, buffer)
	switch {
	case err != nil:
		return 0, err
	case count == 0:
		return 0, io.EOF
	}
	s.isDrained = count < len(buffer) && !s.isHangUp
	return count, nil
}

// Write keeps what the kernel does not accept, until a later call. The pipeline depth bounds that.
func (s *socket) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(data)
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	s.unsent = append(s.unsent, data...)
	if len(s.unsent) > 0 {
		count, err := writeDescriptor(s.descriptor, s.unsent)
		switch {
		case errors.Is(err, errWouldBlock):
		case err != nil:
			return 0, err
		case count == len(s.unsent):
			s.unsent = s.unsent[:0]
		default:
			s.unsent = s.unsent[count:]
		}
	}
	return len(data), nil
}

// Close must not run during a Read of a detached socket.
func (s *socket) Close() error {
	if !s.isDetached {
		return s.Conn.Close()
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isClosed = true
	return unix.Close(s.descriptor)
}

// session is a connection that is ready for commands: TLS over socket, or socket itself.
type session struct {
	net.Conn
	socket *socket
}

// DialNode is the DialFunc for the cluster of the options. It performs the TLS handshake and authenticates.
func (o *Options) DialNode(ctx context.Context, address string) (net.Conn, error) {
	s, err := o.openSession(ctx, address, false)
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (o *Options) openSession(ctx context.Context, address string, isBulkMode bool) (*session, error) {
	dial := o.Dial
	if dial == nil {
		dial = DialTCP
	}
	connection, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	s := &session{socket: &socket{Conn: connection}}
	s.Conn = s.socket
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	err = o.prepareSession(s, address)
	if err == nil && isBulkMode {
		_, err = exchangeCommand(s, "CLIENT", "PRIORITY", "LOW")
		if _, isReply := errors.AsType[ReplyError](err); isReply { // Valkey, to which results are compared, has no such mode.
			err = nil
		}
	}
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	return s, nil
}

func (o *Options) prepareSession(s *session, address string) error {
	if o.Access.TLSConfig != nil && !slices.ContainsFunc(o.Sites, func(site Site) bool { return site.ProxyAddress == address }) {
		configuration := o.Access.TLSConfig.Clone()
		if configuration.ServerName == "" {
			configuration.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated the address.
		}
		client := tls.Client(s.socket, configuration)
		s.Conn = client
		if err := client.Handshake(); err != nil {
			return err
		}
	}
	if o.Access.Password == "" {
		return nil
	}
	_, err := exchangeCommand(s, "AUTH", o.Access.UserName, o.Access.Password)
	return err
}
