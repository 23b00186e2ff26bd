package eventloop

import (
	"cmp"
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxVectorCount is the kernel's IOV_MAX.
const maxVectorCount = 1024

type handlerState uint8

const (
	handlerIdle handlerState = iota
	handlerQueued
	handlerRunning
)

// Socket is a TCP connection outside the runtime's poller. It implements net.Conn for one reader and one writer at a time.
type Socket struct {
	poller     *Poller
	descriptor int

	// The poller's mutex guards these. handler is nil outside HandleInput.
	handler Handler
	next    *Socket
	readyAt time.Duration
	state   handlerState
	// hasEvent is set if the last call of the handler may have missed input.
	hasEvent bool

	// These three belong to the handler.
	isOnLoop             bool
	mayYield, hasYielded bool
	reads, writes        readiness
	// mayReadShort is set once an event has reported a FIN, an error or urgent data, before which a read stops.
	mayReadShort atomic.Bool
	// closeMutex keeps the descriptor open during SendBytes. Unlike a call of raw, it allocates nothing.
	closeMutex sync.Mutex
	// file keeps the descriptor open while a call uses it.
	file                        *os.File
	raw                         syscall.RawConn
	localAddress, remoteAddress net.Addr
}

// AdoptConnection takes ownership of connection, also if it fails.
func (p *Poller) AdoptConnection(connection *net.TCPConn) (*Socket, error) {
	defer connection.Close() // Only that removes a descriptor from the runtime's poller, so the socket is a duplicate.
	s := &Socket{poller: p, localAddress: connection.LocalAddr(), remoteAddress: connection.RemoteAddr()}
	s.reads.changes, s.writes.changes = make(chan struct{}, 1), make(chan struct{}, 1)
	original, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	if err := callWithDescriptor(original, "fcntl", func(descriptor int) (err error) {
		s.descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return err
	}); err != nil {
		return nil, err
	}
	blockingError := unix.SetNonblock(s.descriptor, false) // NewFile would add a non-blocking descriptor to that poller.
	s.file = os.NewFile(uintptr(s.descriptor), "socket")
	s.raw, err = s.file.SyscallConn()
	if err = errors.Join(err, blockingError, unix.SetNonblock(s.descriptor, true)); err == nil {
		p.mutex.Lock()
		err = p.addSocket(s)
		p.mutex.Unlock()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func callWithDescriptor(raw syscall.RawConn, name string, call func(descriptor int) error) error {
	var callError error
	if raw.Control(func(descriptor uintptr) { callError = call(int(descriptor)) }) != nil {
		return net.ErrClosed
	}
	return os.NewSyscallError(name, callError)
}

// HandleInput has loops call handler whenever input may be available, until it returns true, the read deadline passes or the
// socket is closed. It returns after the last call. It is called at most once, and not during Read.
func (s *Socket) HandleInput(handler Handler) {
	p := s.poller
	_ = s.raw.Control(func(uintptr) { // It fails only if the socket is closed.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if s.reads.checkDeadline() != nil {
			return
		}
		s.handler = handler
		if p.queueHandler(s, getTime()); p.busyCount == 0 {
			p.startLoop()
		}
		for s.handler != nil {
			isExpired := s.reads.checkDeadline() != nil
			if isExpired && s.state < handlerRunning {
				s.handler = nil
				return
			}
			p.mutex.Unlock()
			if isExpired {
				<-s.reads.changes // runHandler checks the deadline.
			} else {
				s.reads.waitForChange()
			}
			p.mutex.Lock()
		}
	})
}

// IsOnLoop reports whether the caller, which is the handler or the caller of HandleInput, must not block.
func (s *Socket) IsOnLoop() bool { return s.isOnLoop }

// LeaveLoop lets the current call of the handler block. It does nothing unless IsOnLoop holds.
func (s *Socket) LeaveLoop() {
	if s.isOnLoop {
		s.isOnLoop = false
		s.poller.mutex.Lock()
		shouldYield := s.poller.leaveLoop()
		s.poller.mutex.Unlock()
		if shouldYield {
			runtime.Gosched()
		}
	}
}

// YieldLoop reports whether a batch of sockets is ready. If so, the handler should return, and is called again after theirs.
func (s *Socket) YieldLoop() bool {
	s.hasYielded = s.isOnLoop && s.mayYield
	return s.hasYielded
}

// ScheduleHandler adds a call of the handler after delay, with a precision of microseconds. IsOnLoop must hold.
func (s *Socket) ScheduleHandler(delay time.Duration) {
	now := getTime()
	s.poller.mutex.Lock()
	defer s.poller.mutex.Unlock()
	s.poller.scheduleHandler(scheduledHandler{socket: s, dueAt: now + delay}, now)
}

// Read implements net.Conn.
func (s *Socket) Read(buffer []byte) (int, error) {
	for {
		if err := s.reads.checkDeadline(); err != nil {
			return 0, err
		}
		if size, err := s.file.Read(buffer); !errors.Is(err, unix.EAGAIN) {
			return size, err
		}
		s.reads.waitForChange()
	}
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) {
	if err := s.writes.checkDeadline(); err != nil {
		return 0, err
	}
	size := s.SendBytes(data)
	if size == len(data) {
		return size, nil
	}
	buffers := net.Buffers{data[size:]}
	err := s.WriteBuffers(buffers)
	return len(data) - len(buffers[0]), err
}

// WriteBuffers writes all of buffers. It leaves the unwritten suffix in each element.
func (s *Socket) WriteBuffers(buffers net.Buffers) error {
	for len(buffers) > 0 {
		if err := s.writes.checkDeadline(); err != nil {
			return err
		}
		var size int
		err := callWithDescriptor(s.raw, "writev", func(descriptor int) (err error) {
			size, err = unix.Writev(descriptor, buffers[:min(len(buffers), maxVectorCount)])
			return err
		})
		if errors.Is(err, unix.EAGAIN) {
			s.writes.waitForChange()
			continue
		} else if err != nil {
			return err
		}
		for len(buffers) > 0 && size >= len(buffers[0]) {
			size, buffers[0], buffers = size-len(buffers[0]), nil, buffers[1:]
		}
		if size > 0 {
			buffers[0] = buffers[0][size:]
		}
	}
	return nil
}

// CloseWrite sends a FIN.
func (s *Socket) CloseWrite() error {
	return callWithDescriptor(s.raw, "shutdown", func(descriptor int) error { return unix.Shutdown(descriptor, unix.SHUT_WR) })
}

// Close implements net.Conn. The descriptor stays open until HandleInput has returned.
func (s *Socket) Close() error {
	if s.reads.isClosed.Swap(true) {
		return net.ErrClosed
	}
	s.closeMutex.Lock()
	s.writes.isClosed.Store(true)
	s.closeMutex.Unlock()
	s.reads.signalChange()
	s.writes.signalChange()
	s.poller.mutex.Lock()
	if s.descriptor < len(s.poller.sockets) {
		s.poller.sockets[s.descriptor] = nil
	}
	s.poller.mutex.Unlock()
	return s.file.Close()
}

// SyscallConn implements syscall.Conn. Only Control of the result may be used.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	return cmp.Or(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error { return s.reads.setDeadline(deadline) }

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(deadline time.Time) error { return s.writes.setDeadline(deadline) }
