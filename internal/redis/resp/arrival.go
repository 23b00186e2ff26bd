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
	// maxRefillWait exceeds the total time for which a socket is empty while the client's kernel sends its buffered bytes.
	maxRefillWait = 200 * time.Millisecond
)

// InputMonitor samples the sockets of one process for their ArrivalTrackers. Its methods are safe for concurrent use.
type InputMonitor struct {
	Stalls StallMonitor

	trackers sync.Map // The keys have the type *ArrivalTracker.
	// sampledAt is the start of the last complete round of samples, or nil before the first.
	sampledAt atomic.Pointer[time.Time]
}

// SampleSockets runs until ctx ends.
func (m *InputMonitor) SampleSockets(ctx context.Context) {
	for ticks := time.Tick(sampleInterval); ctx.Err() == nil; {
		runtime.Gosched() // The monitor must be as late as the readers in the run queue.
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
	isLate := m.getWakeTime(startedAt).Before(startedAt)
	for tracker := range m.trackers.Range {
		tracker.(*ArrivalTracker).sampleIfStale(startedAt, isLate)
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

	mutex sync.Mutex
	// current covers the first byte of the last read. later has ascending offsets and times.
	current       arrivalSample
	later         []arrivalSample
	readSize      uint64
	readStartedAt time.Time // Of the last read.
	isWaiting     bool
	// refillWait is the time that the reader must still wait before an empty socket ends an expired backlog.
	refillWait time.Duration
}

// TrackSocket returns the tracker of a TCP connection that has just been accepted. The caller must call StopTracking.
func (m *InputMonitor) TrackSocket(socket net.Conn) *ArrivalTracker {
	now := time.Now()
	state := readSocketState(socket)
	// The connection may have waited in the listener's queue.
	t := &ArrivalTracker{monitor: m, socket: socket, current: arrivalSample{time: now.Add(-state.outputAge)}, readStartedAt: now}
	t.addSample(state, now)
	m.trackers.Store(t, nil)
	return t
}

// StopTracking removes the tracker from its monitor.
func (t *ArrivalTracker) StopTracking() { t.monitor.trackers.Delete(t) }

// GetArrivalTime returns a lower bound of the arrival of the bytes of the last read.
func (t *ArrivalTracker) GetArrivalTime() time.Time { return t.current.time } // Only the reader changes current.

// RecordRead follows a read that began at startedAt, did not block, and returned size bytes.
func (t *ArrivalTracker) RecordRead(size int, startedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endWait(startedAt)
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
	t.isWaiting, t.readStartedAt = time.Since(startedAt) < sampleInterval, startedAt
	return t.isWaiting
}

// RecordExpiry follows the refusal of a write for its age. If the backlog may have filled the socket, older bytes can
// still wait in the client's kernel, so the following input keeps the arrival time until the socket has stayed empty.
func (t *ArrivalTracker) RecordExpiry() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.refillWait <= 0 && len(t.later) == 0 && t.readSize-t.current.offset >= minFullSocketSize {
		t.refillWait = maxRefillWait
	}
}

func (t *ArrivalTracker) endWait(now time.Time) {
	if !t.isWaiting {
		return
	}
	waitTime := max(t.monitor.getWakeTime(now).Sub(t.readStartedAt), 0)
	t.isWaiting, t.refillWait = false, max(t.refillWait-waitTime, 0)
	t.addSample(socketState{receivedSize: t.readSize, hasOpenWindow: true}, t.readStartedAt.Add(waitTime))
}

// addSample ignores a socket whose flow control may be holding bytes at the client, where they have no visible age.
func (t *ArrivalTracker) addSample(state socketState, sampledAt time.Time) {
	switch lastIndex := len(t.later) - 1; {
	case !state.hasOpenWindow || t.refillWait > 0:
	case lastIndex < 0 || t.later[lastIndex].offset < state.receivedSize:
		t.later = append(t.later, arrivalSample{state.receivedSize, sampledAt})
	case sampledAt.After(t.later[lastIndex].time):
		t.later[lastIndex].time = sampledAt
	}
}

// sampleIfStale samples the socket of a busy reader, and that of a waiting one if the process has been delayed.
func (t *ArrivalTracker) sampleIfStale(now time.Time, isProcessLate bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isWaiting && !isProcessLate || now.Sub(t.readStartedAt) < sampleInterval {
		return
	}
	state := readSocketState(t.socket)
	if state.receivedSize > t.readSize {
		t.endWait(now) // The reader may run only after this round, and could then not see the delay.
	}
	t.addSample(state, now)
}
