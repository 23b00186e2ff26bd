package routing

import (
	"strconv"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// clockSample states that a node's elapsed time was at least elapsed at the local time receivedAt.
type clockSample struct{ elapsed, receivedAt time.Duration }

// getBound returns the least elapsed time that the node can have at localTime, unless its clock has stopped.
func (s clockSample) getBound(localTime time.Duration) time.Duration {
	age := localTime - s.receivedAt
	return s.elapsed + age - (clock.AddDriftMargin(age.Abs()) - age.Abs())
}

// NodeClock keeps the highest lower bound of one node's elapsed time, across connections. A node whose clock is behind the
// bound of CLIENT CLOCK was paused with its machine, and does not trust its leases. It is safe for concurrent use.
type NodeClock struct {
	mutex                            sync.Mutex
	incarnation, previousIncarnation int64
	resumedAt                        time.Duration
	sample                           clockSample
	// suspensionSeenAt is the last time at which a sample revealed a suspension of this machine.
	suspensionSeenAt time.Duration
}

// RecordReply takes a reply to CLIENT CLOCK that was read at the monotonic time receivedAt.
func (c *NodeClock) RecordReply(reply *protocol.Reply, receivedAt time.Duration) (isSample bool) {
	if len(reply.Elements) < 3 {
		return false
	}
	incarnation, resumedAt := reply.Elements[0].Integer, time.Duration(reply.Elements[2].Integer)*time.Microsecond
	sample := clockSample{time.Duration(reply.Elements[1].Integer) * time.Microsecond, receivedAt}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case incarnation == c.previousIncarnation: // A late reply of the process that has ended.
	case incarnation != c.incarnation:
		c.previousIncarnation, c.incarnation, c.resumedAt, c.sample = c.incarnation, incarnation, resumedAt, sample
	case sample.elapsed < c.resumedAt: // A late reply from before the resume.
	default:
		if c.sample.revealsSuspension(sample) {
			c.suspensionSeenAt = receivedAt
		}
		if resumedAt > c.sample.elapsed || sample.elapsed > c.sample.getBound(receivedAt) {
			c.sample = sample
		}
		c.resumedAt = max(c.resumedAt, resumedAt)
	}
	return true
}

// AppendBound appends the command that precedes reads which started before the monotonic time now.
func (c *NodeClock) AppendBound(buffer []byte, now time.Duration) []byte {
	c.mutex.Lock()
	incarnation, bound := c.incarnation, c.sample.getBound(now)
	c.mutex.Unlock()
	buffer = append(buffer, "*4\r\n$6\r\nCLIENT\r\n$5\r\nCLOCK\r\n"...)
	return appendNumber(appendNumber(buffer, incarnation), max(bound.Microseconds(), 0))
}

func appendNumber(buffer []byte, number int64) []byte {
	var digits [20]byte
	return protocol.AppendBulk(buffer, strconv.AppendInt(digits[:0], number, 10))
}
