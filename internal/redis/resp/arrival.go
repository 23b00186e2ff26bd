package resp

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A write's deadline counts from the arrival of its bytes, but the kernel reports only the age of a socket's newest
// byte. The arrival is therefore bounded from below: by the last time at which the bytes had not arrived.

const (
	// sampleInterval is the period at which an InputMonitor samples the sockets whose readers are busy.
	sampleInterval = 50 * time.Millisecond
	// maxWakeDelay is the time within which input wakes a waiting reader, unless the InputMonitor is late too. It is the
	// largest error of an arrival time, and equals the margin between a write's deadline and the promised timeout.
	maxWakeDelay = 200 * time.Millisecond
)

// InputMonitor samples the sockets of one process for their ArrivalTrackers. Its methods are safe for concurrent use.
type InputMonitor struct {
	Stalls StallMonitor
	// AwaitReaders, if not nil, returns once the readers that have input have started.
	AwaitReaders func()

	trackers sync.Map // The keys have the type *ArrivalTracker.
	// sampledAt is the start of the last complete round of samples, or nil before the first.
	sampledAt atomic.Pointer[time.Time]
}

// SampleSockets runs until ctx ends.
func (m *InputMonitor) SampleSockets(ctx context.Context) {
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; {
		runtime.Gosched() // The monitor must be as late as the readers in the run queue.
		if m.AwaitReaders != nil {
			m.AwaitReaders()
		}
		m.Stalls.recordHeartbeat()
		m.runSampleRound()
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

func (m *InputMonitor) runSampleRound() {
	startedAt := time.Now()
	isLate := m.isLate(startedAt)
	for tracker := range m.trackers.Range {
		tracker.(*ArrivalTracker).sampleSocket(startedAt, isLate)
	}
	m.sampledAt.Store(&startedAt)
}

// getWakeTime returns the earliest arrival of input that wakes a waiting reader at now.
func (m *InputMonitor) getWakeTime(now time.Time) time.Time {
	if sampledAt := m.sampledAt.Load(); sampledAt != nil && now.Sub(*sampledAt) > maxWakeDelay {
		return *sampledAt
	}
	return now
}

func (m *InputMonitor) isLate(now time.Time) bool { return m.getWakeTime(now).Before(now) }

// arrivalSample states that the bytes from offset on arrived no earlier than time.
type arrivalSample struct {
	offset uint64
	time   time.Time
}

// ArrivalTracker bounds the arrival time of one connection's input. Sizes and offsets are those of the TCP stream, below
// TLS. One goroutine, the reader, calls its exported methods.
type ArrivalTracker struct {
	monitor *InputMonitor
	socket  net.Conn
	// hasReadWrite is set if a write was read since the last sample.
	hasReadWrite atomic.Bool

	mutex sync.Mutex
	// current covers the first byte of the last read. later has ascending offsets and times.
	current       arrivalSample
	later         []arrivalSample
	readSize      uint64
	readStartedAt time.Time // Of the last read.
	isWaiting     bool
	roundTrip     time.Duration
	backlog       clientBacklog
	// hasClientDeadline keeps backlog from affecting the samples. The reader changes it under the mutex.
	hasClientDeadline bool
}

// TrackSocket returns the tracker of a TCP connection that has just been accepted. The caller must call StopTracking.
func (m *InputMonitor) TrackSocket(socket net.Conn) *ArrivalTracker {
	now := time.Now()
	state := readSocketState(socket)
	// The connection may have waited in the listener's queue.
	t := &ArrivalTracker{monitor: m, socket: socket, current: arrivalSample{time: now.Add(-state.outputAge)}, readStartedAt: now}
	if t.roundTrip = state.roundTrip; state.hasOpenWindow {
		t.addSample(state.receivedSize, now)
	} else if state.unreadSize > 0 {
		t.backlog.recordFullSocket(now)
	}
	m.trackers.Store(t, nil)
	return t
}

// StopTracking removes the tracker from its monitor.
func (t *ArrivalTracker) StopTracking() { t.monitor.trackers.Delete(t) }

// GetArrivalTime returns a lower bound of the arrival of the bytes of the last read.
func (t *ArrivalTracker) GetArrivalTime() time.Time { return t.current.time } // Only the reader changes current.

// RecordWrite follows the read of a write outside bulk mode, and returns GetArrivalTime.
func (t *ArrivalTracker) RecordWrite() time.Time {
	t.hasReadWrite.Store(true)
	return t.GetArrivalTime()
}

// SetClientDeadline records whether the client states the deadlines of its writes. Those cover any wait in the client, so the
// arrival times then omit it. A multiplexer that keeps its socket full would otherwise have all its new writes refused as old.
func (t *ArrivalTracker) SetClientDeadline(hasClientDeadline bool) {
	if hasClientDeadline != t.hasClientDeadline {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.hasClientDeadline = hasClientDeadline
	}
}

func (t *ArrivalTracker) mayHaveBacklog(now time.Time) bool {
	return !t.hasClientDeadline && t.backlog.mayExist(now)
}

// GetSilenceStart returns the time since which the client has awaited a reply, if all earlier commands are answered.
func (t *ArrivalTracker) GetSilenceStart() time.Time {
	now := time.Now()
	return now.Add(-min(now.Sub(t.GetArrivalTime()), readSocketState(t.socket).outputAge))
}

// RecordRead follows a read that began at startedAt, did not block, and returned size bytes.
func (t *ArrivalTracker) RecordRead(size int, startedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endWait(startedAt)
	// After a delay of the process, the reader could empty a full socket before the monitor samples it.
	if startedAt.Sub(t.readStartedAt) >= sampleInterval && t.monitor.isLate(startedAt) &&
		(size >= minFullSocketSize || !readSocketState(t.socket).hasOpenWindow) {
		t.backlog.recordFullSocket(startedAt)
	}
	passedCount := 0
	for ; passedCount < len(t.later) && t.later[passedCount].offset <= t.readSize; passedCount++ {
		t.current = t.later[passedCount]
	}
	t.later = t.later[:copy(t.later, t.later[passedCount:])]
	t.readSize, t.readStartedAt = t.readSize+uint64(size), startedAt
}

// StartWait follows a read that began at startedAt and left the socket empty. It reports whether the reader may wait for
// input. Otherwise input may have arrived long ago, and the reader must read again.
func (t *ArrivalTracker) StartWait(startedAt time.Time) (mayWait bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endWait(startedAt)
	t.backlog.recordOpenWindow(t.readSize, startedAt, t.roundTrip)
	t.isWaiting, t.readStartedAt = time.Since(startedAt) < sampleInterval, startedAt
	return t.isWaiting
}

// RecordExpiry follows the refusal of a write for its age. If the backlog may have filled the socket, older bytes can
// still wait in the client, so the following input keeps the arrival time until the socket has stayed empty.
func (t *ArrivalTracker) RecordExpiry() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.later) == 0 && t.readSize-t.current.offset >= minFullSocketSize {
		t.backlog.recordExpiry(time.Now())
	}
}

func (t *ArrivalTracker) endWait(now time.Time) {
	if !t.isWaiting {
		return
	}
	waitTime := max(t.monitor.getWakeTime(now).Sub(t.readStartedAt), 0)
	t.isWaiting = false
	t.backlog.recordWait(waitTime)
	t.addSample(t.readSize, t.readStartedAt.Add(waitTime))
}

// addSample does nothing while the client may have a backlog, whose bytes keep the time of those before them.
func (t *ArrivalTracker) addSample(offset uint64, sampledAt time.Time) {
	count := len(t.later)
	if t.mayHaveBacklog(sampledAt) || count > 0 && sampledAt.Before(t.later[count-1].time) {
		return
	}
	for count > 0 && t.later[count-1].offset >= offset {
		count--
	}
	t.later = append(t.later[:count], arrivalSample{offset, sampledAt})
}

// sampleSocket skips a waiting reader, unless the process has been delayed or the client may have a backlog.
func (t *ArrivalTracker) sampleSocket(now time.Time, isProcessLate bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isWaiting && !isProcessLate && !t.mayHaveBacklog(now) {
		return
	}
	state := readSocketState(t.socket)
	if !state.hasOpenWindow && state.unreadSize == 0 { // The state is unknown.
		return
	}
	offset, hasReadWrite := max(state.receivedSize, t.readSize), t.hasReadWrite.Swap(false)
	if isProcessLate && offset > t.readSize {
		t.endWait(now) // The reader may run only after this round, and could then not see the delay.
	}
	switch t.roundTrip = state.roundTrip; {
	case t.backlog.hasOutlastedClient(now):
		t.backlog = clientBacklog{}
	case state.hasOpenWindow:
		t.backlog.recordOpenWindow(offset, now, t.roundTrip)
	case hasReadWrite || t.hasClientDeadline || now.Sub(t.readStartedAt) >= sampleInterval:
		t.backlog.recordFullSocket(now)
	default: // A multiplexer's reads can keep the socket full for any time.
		offset += maxSendBufferSize
	}
	t.addSample(offset, now)
}
