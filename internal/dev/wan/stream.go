package wan

import (
	"cmp"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

const (
	// streamWindowBytes bounds the bytes of one stream that wait for their delay.
	streamWindowBytes = 64 << 20
	// maxRetryInterval separates the attempts to send across a cut, and bounds the backoff for a full socket.
	maxRetryInterval = 50 * time.Millisecond
)

// delayedStream delays the writes of a dialled connection, and preserves their order. As in TCP, the bytes written
// during an outbound cut are sent when the cut ends, and the connection fails peersocket.UserTimeout after a write
// that a cut in either direction leaves unacknowledged. Close discards the delayed bytes.
type delayedStream struct {
	peersocket.Stream
	network                     *emulatedNetwork
	site                        string
	hasSmallSegments            bool
	userTimeout                 time.Duration
	releaseTask, retransmitTask timer.Task

	mutex         sync.Mutex
	windowChanged sync.Cond
	isEstablished bool           // Handshakes have no delay (journal/transport.md).
	inFlight      []delayedWrite // In the order of the writes.
	unsent        []byte         // Written during an outbound cut. These bytes follow inFlight.
	bufferedBytes int            // In inFlight and unsent.
	failureTime   time.Duration  // Zero unless a cut prevents an acknowledgement. retransmitTask is scheduled until then.
	retryInterval time.Duration  // Zero unless the underlying stream is full.
	err           error
}

type delayedWrite struct {
	data    []byte
	dueTime time.Duration
}

func newDelayedStream(network *emulatedNetwork, request peersocket.DialRequest, underlying peersocket.Stream) *delayedStream {
	s := &delayedStream{Stream: underlying, network: network, site: request.Site, hasSmallSegments: request.HasSmallSegments, userTimeout: peersocket.UserTimeout}
	s.windowChanged.L, s.releaseTask.Run, s.retransmitTask.Run = &s.mutex, s.runRelease, s.runRetransmission
	return s
}

// FinishHandshake implements peersocket.Stream.
func (s *delayedStream) FinishHandshake() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEstablished = true
	return s.Stream.FinishHandshake()
}

func (s *delayedStream) isDropped(path Path, byteCount int) bool {
	return path.IsOutboundCut || path.DropsTCP || !s.hasSmallSegments && !path.SendsICMP && path.exceedsMTU(tcpHeaderSize+byteCount)
}

// Read implements io.Reader. The acceptor's bytes have no delay, but wait for the end of a cut.
func (s *delayedStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.Stream.Read(buffer)
	for ; err == nil; time.Sleep(maxRetryInterval) {
		if path := s.network.emulator.GetPath(s.site); !path.IsInboundCut && !path.DropsTCP {
			return byteCount, nil
		}
		s.mutex.Lock()
		err = s.err
		s.mutex.Unlock()
	}
	return 0, err
}

// TryWrite implements peersocket.Stream.
func (s *delayedStream) TryWrite(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	byteCount := s.acceptBytes(buffer)
	return byteCount, s.err
}

// Write implements io.Writer.
func (s *delayedStream) Write(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	byteCount := 0
	for byteCount < len(buffer) && s.err == nil {
		if s.bufferedBytes == streamWindowBytes {
			s.windowChanged.Wait()
		}
		byteCount += s.acceptBytes(buffer[byteCount:])
	}
	return byteCount, s.err
}

// Close implements io.Closer.
func (s *delayedStream) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeWithError(net.ErrClosed)
	return nil
}

func (s *delayedStream) runRelease() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseDueWrites()
}

func (s *delayedStream) runRetransmission() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	path, now := s.network.emulator.GetPath(s.site), s.network.scheduler.GetTime()
	if unsent := s.unsent; len(unsent) > 0 && !s.isDropped(path, len(unsent)) {
		s.unsent = nil
		s.sendBytes(unsent, path)
	}
	switch {
	case s.err != nil || !path.blocksTCP() && len(s.unsent) == 0:
		s.failureTime = 0
	case now >= s.failureTime:
		s.closeWithError(syscall.ETIMEDOUT)
	default:
		s.network.scheduler.ScheduleTask(&s.retransmitTask, now+maxRetryInterval)
	}
}

// The methods below require the mutex.

// acceptBytes returns the length of the prefix of buffer that fits in the window.
func (s *delayedStream) acceptBytes(buffer []byte) int {
	buffer = buffer[:min(len(buffer), streamWindowBytes-s.bufferedBytes)]
	if s.err != nil || len(buffer) == 0 {
		return 0
	}
	s.bufferedBytes += len(buffer)
	path := s.network.emulator.GetPath(s.site)
	isDropped := s.isDropped(path, len(buffer))
	if (isDropped || path.blocksTCP()) && s.failureTime == 0 {
		now := s.network.scheduler.GetTime()
		s.failureTime = now + s.userTimeout
		s.network.scheduler.ScheduleTask(&s.retransmitTask, now+maxRetryInterval)
	}
	if isDropped || len(s.unsent) > 0 {
		s.unsent = append(s.unsent, buffer...)
	} else {
		s.sendBytes(slices.Clone(buffer), path)
	}
	return len(buffer)
}

// sendBytes retains data.
func (s *delayedStream) sendBytes(data []byte, path Path) {
	dueTime := s.network.scheduler.GetTime()
	if s.isEstablished {
		dueTime += path.GetDelay(len(data), rand.Float64())
	}
	s.inFlight = append(s.inFlight, delayedWrite{data, dueTime})
	if len(s.inFlight) == 1 {
		s.releaseDueWrites()
	}
}

// releaseDueWrites never blocks, because the scheduler's goroutine calls it.
func (s *delayedStream) releaseDueWrites() {
	defer s.windowChanged.Broadcast()
	now := s.network.scheduler.GetTime()
	for len(s.inFlight) > 0 {
		head := &s.inFlight[0]
		if head.dueTime > now {
			s.network.scheduler.ScheduleTask(&s.releaseTask, head.dueTime)
			return
		}
		byteCount, err := s.Stream.TryWrite(head.data)
		if err != nil {
			s.closeWithError(err)
			return
		}
		if byteCount > 0 {
			head.data, s.bufferedBytes, s.retryInterval = head.data[byteCount:], s.bufferedBytes-byteCount, 0
		} else {
			s.retryInterval = min(2*s.retryInterval+time.Millisecond, maxRetryInterval)
			head.dueTime = now + s.retryInterval
		}
		if len(head.data) == 0 {
			*head = delayedWrite{}
			s.inFlight = s.inFlight[1:]
		}
	}
}

func (s *delayedStream) closeWithError(err error) {
	s.err, s.inFlight, s.unsent, s.bufferedBytes = cmp.Or(s.err, err), nil, nil, 0
	s.windowChanged.Broadcast()
	_ = s.Stream.Close() // It fails only if the stream is closed already.
}
