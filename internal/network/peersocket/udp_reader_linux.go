package peersocket

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/base/timer"
)

// The reader passes a socket to its worker once the cost of its packets has reached maxInlineCost, which one full batch does.
// PrioritySocket has only small packets, and may have priorityCostFactor times as much.
const (
	packetCost         = 4 << 10
	maxInlineCost      = readBatchCount * packetCost
	priorityCostFactor = 4
)

// maxArrivalBytes is the receive buffer that each PollInterval between two polls needs: twice what 8 Gbit/s deliver, because the
// kernel charges its overhead too. With a smaller buffer, a burst would be dropped.
const maxArrivalBytes = 2 << 20

// socketSet has bit i set for the socket with index i.
type socketSet uint8

// readiness reports the readable sockets of a UDP. It reports a socket once, and then not until armSocket, so the
// packets of a socket that is being read or polled wake no thread.
type readiness struct {
	file *os.File // An epoll instance in the runtime's poller.
	raw  syscall.RawConn
}

func newReadiness() (*readiness, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	blockingErr := unix.SetNonblock(descriptor, true) // NewFile adds only such a descriptor to the poller.
	file := os.NewFile(uintptr(descriptor), "epoll")
	raw, err := file.SyscallConn()
	if err = errors.Join(blockingErr, err); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &readiness{file, raw}, nil
}

// armSocket takes EPOLL_CTL_ADD or EPOLL_CTL_MOD. The latter fails only after Close.
func (r *readiness) armSocket(operation uintptr, s *udpSocket) error {
	var errno syscall.Errno
	_ = r.raw.Control(func(epollDescriptor uintptr) {
		_ = s.raw.Control(func(descriptor uintptr) {
			event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(s.index)}
			_, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_CTL, epollDescriptor, operation, descriptor, uintptr(unsafe.Pointer(&event)), 0, 0)
		})
	})
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

func (r *readiness) runUntilClosed(handleSockets func(socketSet)) {
	var events [SocketCount]unix.EpollEvent
	// Each call takes all events, and any later one is a new edge for the runtime's poller.
	_ = r.raw.Read(func(descriptor uintptr) bool {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&events[0])), SocketCount, 0, 0, 0)
		if errno == 0 && count > 0 {
			var readable socketSet
			for _, event := range events[:count] {
				readable |= 1 << event.Fd
			}
			handleSockets(readable)
		}
		return false
	})
}

// packetReader reads all sockets of a UDP. A packet wakes it while packets are rare. Once a poll interval has two wake-ups
// on average it polls instead, until a poll finds nothing (journal/message-cost.md).
type packetReader struct {
	ReadOptions
	group    *UDP
	pollTask timer.Task
	// backlogs passes a socket and its undelivered batch to its worker, which arms it when it is empty.
	backlogs [SocketCount]chan struct{}

	mutex sync.Mutex
	// disarmed has the sockets that this reader owns. It is empty between two calls, unless pollTask is scheduled.
	disarmed  socketSet
	isPolling bool
	// meanGap averages the times from a wake-up or poll to the next wake-up.
	lastWakeAt, meanGap time.Duration
}

func newPacketReader(group *UDP, options ReadOptions) *packetReader {
	r := &packetReader{ReadOptions: options, group: group, meanGap: time.Second}
	r.pollTask.Run = r.pollSockets
	for index := range r.backlogs {
		r.backlogs[index] = make(chan struct{}, 1)
	}
	return r
}

// ReadUntilClosed passes the received packets to options.Receive.
func (g *UDP) ReadUntilClosed(options ReadOptions) {
	r := newPacketReader(g, options)
	var workers sync.WaitGroup
	for _, s := range g.sockets {
		workers.Go(func() { r.runWorker(s) })
	}
	g.readiness.runUntilClosed(r.handleSockets)
	r.mutex.Lock()
	r.disarmed = 0
	r.mutex.Unlock()
	for _, backlog := range r.backlogs {
		close(backlog)
	}
	workers.Wait()
}

func (r *packetReader) handleSockets(readable socketSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.Scheduler.GetTime()
	r.meanGap += (now - r.lastWakeAt - r.meanGap) / 8
	r.lastWakeAt, r.disarmed = now, r.disarmed|readable
	if r.readSockets(readable); !r.isPolling {
		r.awaitPackets(r.meanGap < r.getInterval()/2) // At a lower rate, the empty polls would cost more than the others save.
	}
}

func (r *packetReader) pollSockets() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastWakeAt = r.Scheduler.GetTime()
	r.awaitPackets(r.readSockets(r.disarmed))
}

// getInterval returns zero if the packets must not be polled.
func (r *packetReader) getInterval() time.Duration {
	return min(r.GetPollInterval(), time.Duration(r.group.readBufferSize/maxArrivalBytes)*PollInterval)
}

// The methods below, except runWorker, require the mutex.

func (r *packetReader) awaitPackets(isFrequent bool) {
	interval := r.getInterval()
	if r.isPolling = isFrequent && r.disarmed != 0 && interval > 0; r.isPolling {
		r.Scheduler.ScheduleTask(&r.pollTask, r.Scheduler.GetTime()+interval-PollInterval+1) // The scheduler rounds it up to its next expiry.
		return
	}
	for _, s := range r.group.sockets {
		if r.disarmed&(1<<s.index) != 0 {
			_ = r.group.readiness.armSocket(unix.EPOLL_CTL_MOD, s)
		}
	}
	r.disarmed = 0
}

// readSockets starts with PrioritySocket.
func (r *packetReader) readSockets(sockets socketSet) (hasPackets bool) {
	for _, s := range r.group.sockets {
		if sockets&(1<<s.index) != 0 && r.readSocket(s) {
			hasPackets = true
		}
	}
	return hasPackets
}

func (r *packetReader) readSocket(s *udpSocket) (hasPackets bool) {
	cost, costLimit := 0, maxInlineCost
	if s.index == PrioritySocket {
		costLimit *= priorityCostFactor
	}
	for {
		messageCount, byteCount := s.readBatch()
		if cost += messageCount*packetCost + byteCount; cost >= costLimit {
			r.disarmed &^= 1 << s.index
			r.backlogs[s.index] <- struct{}{}
			return true
		}
		if !s.deliverBatch(r.Receive) {
			return cost > 0
		}
	}
}

func (r *packetReader) runWorker(s *udpSocket) {
	for range r.backlogs[s.index] {
		for s.deliverBatch(r.Receive) {
			s.readBatch()
		}
		_ = r.group.readiness.armSocket(unix.EPOLL_CTL_MOD, s)
	}
}
