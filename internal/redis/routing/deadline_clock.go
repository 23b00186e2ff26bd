package routing

import (
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// maxDeadlineSampleAge limits the drift margin of a deadline to 60 ms.
const maxDeadlineSampleAge = 30 * time.Second

// DeadlineClock converts local deadlines to the elapsed time of one connection's node, for CLIENT DEADLINE. It is not the
// node's NodeClock, which stays ahead of a clock that has stopped.
type DeadlineClock struct {
	sample    clockSample
	repliedAt time.Time
	// suspensionSeenAt is as in NodeClock.
	suspensionSeenAt time.Duration
}

// RecordReply takes the reply to a CLIENT DEADLINE. It ignores an error.
func (c *DeadlineClock) RecordReply(reply *protocol.Reply, sentAt, receivedAt time.Time) {
	if len(reply.Elements) < 2 {
		return
	}
	// A reply waits behind those of earlier writes, so its bound is usually lower. If it contradicts the earlier bound, the
	// node's clock has stopped for a while, and the earlier bound would give deadlines that are too late.
	sample := clockSample{time.Duration(reply.Elements[0].Integer) * time.Millisecond, receivedAt.Sub(clockOrigin)}
	if c.HasSample() && c.sample.revealsSuspension(sample) {
		c.suspensionSeenAt = sample.receivedAt
	}
	if !c.HasSample() || sample.elapsed > c.sample.getBound(sample.receivedAt) || sample.elapsed+time.Millisecond < c.sample.getBound(sentAt.Sub(clockOrigin)) {
		c.sample = sample
	}
	c.repliedAt = receivedAt
}

// HasSample reports whether the node has accepted a CLIENT DEADLINE.
func (c *DeadlineClock) HasSample() bool { return !c.repliedAt.IsZero() }

// IsStale reports whether a short deadline needs a new reply first.
func (c *DeadlineClock) IsStale() bool {
	return c.HasSample() && time.Since(c.repliedAt) > maxDeadlineSampleAge
}

// AppendDeadline appends the command that gives the following writes a deadline no later than deadline. Without a sample,
// that is one which has passed.
func (c *DeadlineClock) AppendDeadline(buffer []byte, deadline time.Time) []byte {
	return appendNodeDeadline(buffer, c.convertDeadline(deadline.Sub(clockOrigin)))
}

func (c *DeadlineClock) convertDeadline(deadline instant) (milliseconds int64) {
	if !c.HasSample() {
		return 1
	}
	return max(c.sample.getBound(deadline).Milliseconds(), 1)
}

func appendNodeDeadline(buffer []byte, milliseconds int64) []byte {
	return appendNumber(append(buffer, "*3\r\n$6\r\nCLIENT\r\n$8\r\nDEADLINE\r\n"...), milliseconds)
}
