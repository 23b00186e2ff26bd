package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// timeSlice is the time after which a loop parks even if events are ready, so that other goroutines get its processor.
	timeSlice = time.Millisecond
	// A further loop starts if each has socketsPerLoop ready sockets, or one has been ready for maxQueueDelay. Less work
	// would be done before another thread has woken.
	socketsPerLoop = 6
	maxQueueDelay  = 200 * time.Microsecond
	// maxYieldQueueLength bounds the wait of a handler that has yielded, and the number of those, which hold their buffers.
	maxYieldQueueLength = 64
	// maxSpareCount bounds the goroutines that are kept for later loops, because a new one has to grow its stack.
	maxSpareCount = 64
	// timerResolution exceeds the difference between due times that derive from one instant, so those keep their order.
	timerResolution = 10 * time.Microsecond
	// timerLatency is about how late a timer wakes an idle virtual CPU. A loop polls for that long instead.
	timerLatency = 100 * time.Microsecond
)

var processStartTime = time.Now()

func getTime() time.Duration { return time.Since(processStartTime) }

// Poller runs the handlers of its sockets. Its methods are safe for concurrent use.
type Poller struct {
	epoll *epollSet
	// epollUsers counts the goroutines that may use the descriptors of epoll without the mutex.
	epollUsers sync.WaitGroup
	// loopStarts has an element for each spare goroutine that is to run a loop.
	loopStarts chan struct{}
	// waiterThread belongs to the loop that has set hasWaiter.
	waiterThread priorityThread

	mutex    sync.Mutex
	isClosed bool
	sockets  []*Socket // By descriptor.
	ready    readyQueue
	// Until Close, a loop is busy or waits for events. At most one waits, and one is busy unless ready is empty.
	busyCount  int
	hasWaiter  bool
	spareCount int
	policy     waitPolicy
	// resumedAt is when a loop last returned from the runtime's poller.
	resumedAt time.Duration
	// hasMoreEvents is set if the last poll filled its buffer.
	hasMoreEvents bool
	// scheduled is in the order of the calls of ScheduleHandler. Unless it is empty, the timer is set for timerDueAt.
	scheduled  []scheduledHandler
	timerDueAt time.Duration
}

type scheduledHandler struct {
	socket *Socket
	dueAt  time.Duration
}

// NewPoller starts a poller without sockets. The caller must call Close.
func NewPoller() (*Poller, error) {
	epoll, err := openEpollSet()
	if err != nil {
		return nil, err
	}
	p := &Poller{epoll: epoll, loopStarts: make(chan struct{}, maxSpareCount), policy: newWaitPolicy()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startLoop()
	return p, nil
}

// Close ends the loops. It is called once, after all sockets are closed.
func (p *Poller) Close() {
	p.mutex.Lock()
	p.isClosed, p.spareCount = true, 0
	close(p.loopStarts)
	p.mutex.Unlock()
	p.epoll.stopWaits()
	p.epollUsers.Wait()
	p.waiterThread.moveToThread(0)
	p.epoll.closeDescriptors()
}

// AwaitDispatch returns once the handlers of all sockets that were ready at the call have started. If it has to wait it adds
// a loop, so periodic calls also bound the delay from a handler that blocks on its loop.
func (p *Poller) AwaitDispatch() {
	var buffer eventBuffer
	p.mutex.Lock()
	// epoll reports in order of readiness, and each socket has at most one event.
	for count := 0; !p.isClosed && count <= len(p.sockets); count += len(buffer) {
		if p.queueEvents(pollEvents(p.epoll.descriptor, buffer[:])); !p.hasMoreEvents {
			break
		}
	}
	if p.isClosed || p.ready.length == 0 {
		p.mutex.Unlock()
		return
	}
	barrier := &Socket{handler: func(int, bool) bool { return true }, reads: readiness{changes: make(chan struct{}, 1)}}
	p.queueHandler(barrier, getTime())
	p.startLoop()
	p.mutex.Unlock()
	<-barrier.reads.changes
}

// The methods below, except for runLoops, need the mutex.

func (p *Poller) startLoop() {
	if p.busyCount++; p.spareCount > 0 {
		p.spareCount--
		p.loopStarts <- struct{}{}
	} else {
		p.epollUsers.Go(p.runLoops)
	}
}

func (p *Poller) runLoops() {
	var buffer eventBuffer
	for isStarted := true; isStarted; _, isStarted = <-p.loopStarts {
		p.mutex.Lock()
		p.runLoop(&buffer)
		if p.isClosed || p.spareCount+len(p.loopStarts) >= maxSpareCount {
			p.mutex.Unlock()
			return
		}
		p.spareCount++
		p.mutex.Unlock()
	}
}

// runLoop returns when the queue is empty, and another loop waits for events or there are too many. Under saturation none
// waits, while AwaitDispatch and each handler that has left add one. The limit allows for one loop whose handler is blocked.
func (p *Poller) runLoop(buffer *eventBuffer) {
	for mayFindEvents := true; ; {
		switch {
		case p.ready.length > 0:
			mayFindEvents = p.runHandler(p.ready.popSocket())
		case p.isClosed || p.hasWaiter && !mayFindEvents || p.busyCount > p.policy.processorCount+1:
			p.busyCount--
			return
		case p.hasWaiter || p.hasMoreEvents:
			p.pollWithoutWaiting(buffer, true) // The goroutines that handlers have woken are in this processor's queue.
			mayFindEvents = false
		case len(p.scheduled) > 0 && p.timerDueAt-getTime() <= timerLatency:
			p.pollWithoutWaiting(buffer, false)
		default:
			p.waitForEvents(buffer)
		}
	}
}

// pollWithoutWaiting releases the mutex meanwhile.
func (p *Poller) pollWithoutWaiting(buffer *eventBuffer, yieldsProcessor bool) {
	p.mutex.Unlock()
	if yieldsProcessor {
		runtime.Gosched()
	}
	events := pollEvents(p.epoll.descriptor, buffer[:])
	p.mutex.Lock()
	p.queueEvents(events)
}

// waitForEvents releases the mutex meanwhile.
func (p *Poller) waitForEvents(buffer *eventBuffer) {
	now := getTime()
	isNewWindow := p.policy.advanceWindow(now)
	shouldBlock, hasPriority, isSliceOver := p.policy.shouldBlock, p.policy.hasPriority, now-p.resumedAt >= timeSlice
	p.hasWaiter, p.busyCount = true, p.busyCount-1
	p.mutex.Unlock()
	if shouldBlock && isNewWindow {
		runtime.Gosched()
	}
	var threadID int
	if hasPriority {
		threadID = unix.Gettid()
	}
	p.waiterThread.moveToThread(threadID)
	var events []unix.EpollEvent
	if shouldBlock {
		events = blockUntilEvents(p.epoll.descriptor, buffer[:])
	} else if !isSliceOver {
		events = pollEvents(p.epoll.descriptor, buffer[:])
	}
	mustPark := !shouldBlock && len(events) == 0
	if mustPark {
		p.epoll.parkUntilReady()
		events = pollEvents(p.epoll.descriptor, buffer[:])
	}
	endedAt := getTime()
	p.mutex.Lock()
	if p.hasWaiter, p.busyCount = false, p.busyCount+1; mustPark {
		p.resumedAt = endedAt
	}
	p.policy.recordWait(endedAt - now)
	p.queueEvents(events)
}

// queueEvents accepts late events of a descriptor that has been reused, because sockets tolerate spurious ones.
func (p *Poller) queueEvents(events []unix.EpollEvent) {
	now := getTime()
	if len(p.scheduled) > 0 && now >= p.timerDueAt {
		p.queueDueHandlers(now)
	}
	p.hasMoreEvents = len(events) == len(eventBuffer{})
	for _, event := range events {
		// The timer expires before the due time. Only the waiting loop is certain to poll until then, so it needs the event.
		if int(event.Fd) == p.epoll.timerDescriptor && p.hasWaiter && len(p.scheduled) > 0 {
			p.armTimer(now)
		}
		if int(event.Fd) >= len(p.sockets) || p.sockets[event.Fd] == nil {
			continue
		}
		s := p.sockets[event.Fd]
		if event.Events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0 {
			s.mayReadShort.Store(true)
		}
		if event.Events&^unix.EPOLLOUT != 0 {
			p.queueHandler(s, now)
		}
		if event.Events&(unix.EPOLLOUT|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			s.writes.signalChange()
		}
	}
}

func (p *Poller) queueHandler(s *Socket, now time.Duration) {
	if s.hasEvent = true; s.handler == nil {
		s.reads.signalChange()
	} else if s.state == handlerIdle {
		p.ready.pushSocket(s, now)
	}
}

func (p *Poller) scheduleHandler(added scheduledHandler, now time.Duration) {
	if len(p.scheduled) == 0 || added.dueAt+2*timerResolution < p.timerDueAt {
		p.timerDueAt = added.dueAt + timerResolution
		p.armTimer(now)
	}
	p.scheduled = append(p.scheduled, added)
}

func (p *Poller) armTimer(now time.Duration) { p.epoll.setTimer(p.timerDueAt - timerLatency - now) }

func (p *Poller) queueDueHandlers(now time.Duration) {
	previous := p.scheduled
	p.scheduled = p.scheduled[:0]
	for _, scheduled := range previous {
		if scheduled.dueAt <= now {
			p.queueHandler(scheduled.socket, now)
		} else {
			p.scheduleHandler(scheduled, now)
		}
	}
	clear(previous[len(p.scheduled):])
}

// runHandler releases the mutex meanwhile. The goroutine is a loop afterwards, even if the handler has left it.
func (p *Poller) runHandler(s *Socket) (hasStayed bool) {
	handler := s.handler
	if handler == nil {
		return true
	}
	if p.ready.length > 0 && p.busyCount < p.policy.processorCount &&
		(p.ready.length >= socketsPerLoop*p.busyCount || getTime()-p.ready.head.readyAt > maxQueueDelay) {
		p.startLoop()
	}
	hasEvent := s.hasEvent
	s.state, s.isOnLoop, s.hasEvent = handlerRunning, true, false
	s.mayYield, s.hasYielded = p.ready.length >= socketsPerLoop && p.ready.length <= maxYieldQueueLength && !s.hasYielded, false
	p.mutex.Unlock()
	isFinished := handler(s.descriptor, hasEvent) || s.reads.checkDeadline() != nil
	p.mutex.Lock()
	if hasStayed = s.isOnLoop; !hasStayed {
		p.busyCount++
	}
	p.policy.recordHandler(hasStayed)
	if s.state, s.isOnLoop = handlerIdle, false; isFinished {
		s.handler = nil
		s.reads.signalChange()
	} else if s.hasEvent || s.hasYielded {
		p.ready.pushSocket(s, getTime())
	}
	return hasStayed
}

// leaveLoop reports whether the caller should yield its thread to the new loop. Otherwise no input would be read until
// another thread has woken, and most input is for handlers that stay.
func (p *Poller) leaveLoop() (shouldYield bool) {
	if p.busyCount--; p.ready.length > 0 || !p.hasWaiter {
		p.startLoop()
	}
	return p.policy.shouldBlock && !p.hasWaiter
}

func (p *Poller) addSocket(s *Socket) error {
	if missingCount := s.descriptor + 1 - len(p.sockets); missingCount > 0 {
		p.sockets = slices.Grow(p.sockets, missingCount)[:s.descriptor+1]
	}
	p.sockets[s.descriptor] = s
	return p.epoll.addDescriptor(s.descriptor)
}

// readyQueue is a FIFO of the sockets in the state handlerQueued.
type readyQueue struct {
	head, tail *Socket
	length     int
}

func (q *readyQueue) pushSocket(s *Socket, now time.Duration) {
	s.state, s.readyAt = handlerQueued, now
	if q.length++; q.head == nil {
		q.head = s
	} else {
		q.tail.next = s
	}
	q.tail = s
}

func (q *readyQueue) popSocket() *Socket {
	s := q.head
	q.head, s.next, q.length = s.next, nil, q.length-1
	return s
}
