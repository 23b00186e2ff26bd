package resp

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// MaxClosedInputAge is how long the input of a connection that its client has closed may stay unread before its writes
	// are refused. The client may have timed out and written the keys elsewhere. Younger input runs, because a client such
	// as nc closes its side at once, and still waits for the replies.
	MaxClosedInputAge = 500 * time.Millisecond
	// minFullSocketSize is below the input that fills a receive buffer. A FIN may wait behind that, in the client's kernel.
	minFullSocketSize = 16 << 10
	// maxResetDelay exceeds the round trip in which a reply to a closed socket resets the connection.
	maxResetDelay = 500 * time.Millisecond
	// maxResumeDelay exceeds the time from the end of a stall to the first read of the input that arrived during it.
	maxResumeDelay = time.Second
	// A client is unreachable after this many consecutive retransmission timeouts of a reply, which take at least 3 s.
	unreachableTimeoutCount   = 4
	reachabilityCheckInterval = 500 * time.Millisecond
)

// AbandonmentDetector decides whether a client may have timed out and closed its connection before its writes were read.
// It only refuses writes. Bulk mode depends on it, because backpressure can leave that input unread for any time.
type AbandonmentDetector struct {
	// Socket is the TCP connection, below TLS.
	Socket net.Conn
	Stalls *StallMonitor

	isAbandoned  bool
	lastReadSize int
	// resumedAt is the end of the last stall that has been evaluated.
	resumedAt time.Time
	// While isSuspected, a close may be invisible. That ends maxResetDelay after firstReplyAt, which is nil without a reply.
	isSuspected  atomic.Bool
	firstReplyAt atomic.Pointer[time.Time]
	// While isUnreachable, a close is invisible too, and the unread input can outlast any timeout of the client.
	isUnreachable         bool
	reachabilityCheckedAt time.Time
}

// socketState is zero if it is unknown.
type socketState struct {
	isClosed bool
	isReset  bool          // Unlike a FIN, a reset shows that the client awaits no reply.
	inputAge time.Duration // Of the last data that has arrived.
	// outputAge is the time since data was last sent, or else since the connection was established.
	outputAge    time.Duration
	roundTrip    time.Duration // The shortest recent one.
	unreadSize   int
	receivedSize uint64 // Since the connection was established.
	// hasOpenWindow is set if the unread input is far too small to stop the client.
	hasOpenWindow bool
	timeoutCount  int // Of unacknowledged retransmissions, or of probes if the kernel cannot send the reply.
}

// RecordRead follows a read of size bytes, for which the connection has waited since waitStartedAt. That is zero for
// the first read, whose input may precede the accept.
func (d *AbandonmentDetector) RecordRead(size int, waitStartedAt time.Time) {
	now := time.Now()
	d.lastReadSize = size
	if now.Sub(waitStartedAt) > MaxClosedInputAge { // Input that is older than the wait for it has met backpressure.
		state := readSocketState(d.Socket)
		d.isAbandoned = d.isAbandoned || state.isClosed && state.inputAge > MaxClosedInputAge
	}
	d.evaluateStall(waitStartedAt, now)
}

// RecordReply follows a write to the socket. Unlike the other methods, it is safe for concurrent use.
func (d *AbandonmentDetector) RecordReply() {
	if d.isSuspected.Load() {
		d.firstReplyAt.CompareAndSwap(nil, new(time.Now()))
	}
}

// CheckAfterSilence follows a reply that took longer than the client's timeout. It calls sleep for the time in which
// that reply resets a closed connection, whose FIN may be hidden behind unread input.
func (d *AbandonmentDetector) CheckAfterSilence(sleep func(time.Duration)) {
	sleep(maxResetDelay)
	d.isAbandoned = d.isAbandoned || readSocketState(d.Socket).isClosed
}

// MayBeAbandoned reports whether a write that starts now must be refused.
func (d *AbandonmentDetector) MayBeAbandoned() bool {
	now := time.Now()
	d.evaluateStall(now, now)
	if now.Sub(d.reachabilityCheckedAt) > reachabilityCheckInterval {
		state := readSocketState(d.Socket)
		d.isAbandoned = d.isAbandoned || state.isReset && state.inputAge > MaxClosedInputAge
		d.isUnreachable, d.reachabilityCheckedAt = state.timeoutCount >= unreachableTimeoutCount, now
	}
	return d.isAbandoned || d.isUnreachable || d.isSuspected.Load()
}

func (d *AbandonmentDetector) evaluateStall(waitStartedAt, now time.Time) {
	if resumedAt := d.Stalls.getResumeTime(now); resumedAt.After(d.resumedAt) {
		if d.resumedAt = resumedAt; min(now.Sub(waitStartedAt), now.Sub(resumedAt)) < maxResumeDelay {
			state := readSocketState(d.Socket)
			if d.isAbandoned = d.isAbandoned || state.isClosed; d.lastReadSize+state.unreadSize >= minFullSocketSize {
				d.firstReplyAt.Store(nil)
				d.isSuspected.Store(true)
			}
		}
	}
	if repliedAt := d.firstReplyAt.Load(); d.isSuspected.Load() && repliedAt != nil && now.Sub(*repliedAt) > maxResetDelay {
		d.isAbandoned = d.isAbandoned || readSocketState(d.Socket).isClosed
		d.isSuspected.Store(false)
	}
}

// getClientDeadline returns the deadline of a command that has just been read. For an abandoned write it has passed.
// A client that states its own deadline abandons no write before that, so a suspicion does not count for it.
func (c *connection) getClientDeadline(isWrite bool) clock.Instant {
	if isWrite && c.abandonment.MayBeAbandoned() && (c.abandonment.isAbandoned || c.pipeline.clientDeadline == 0) {
		return 1
	}
	return c.pipeline.clientDeadline
}
