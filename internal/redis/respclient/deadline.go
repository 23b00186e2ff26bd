// Package respclient converts the deadlines of the proxy's writes to the clocks of its nodes.
package respclient

import (
	"strconv"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// NodeClock converts local deadlines to the elapsed time of one connection's node, for CLIENT DEADLINE.
type NodeClock struct {
	// The node's time was at least nodeTime at receivedAt.
	nodeTime   time.Duration
	receivedAt time.Time
}

// RecordReply takes the reply to CLIENT DEADLINE. A node of an earlier release answers with an error, which it ignores.
func (c *NodeClock) RecordReply(reply *protocol.Reply, receivedAt time.Time) {
	if len(reply.Elements) < 2 {
		return
	}
	nodeTime := time.Duration(reply.Elements[0].Integer) * time.Millisecond
	*c = NodeClock{nodeTime: max(nodeTime, c.getMinNodeTime(receivedAt)), receivedAt: receivedAt}
}

// HasReading reports whether the node's release has deadlines.
func (c *NodeClock) HasReading() bool { return !c.receivedAt.IsZero() }

// maxReadingAge limits the drift margin of a deadline to 60 ms.
const maxReadingAge = 30 * time.Second

// IsStale reports whether a short deadline needs a new reply first.
func (c *NodeClock) IsStale() bool {
	return !c.receivedAt.IsZero() && time.Since(c.receivedAt) > maxReadingAge
}

func (c *NodeClock) getMinNodeTime(localTime time.Time) time.Duration {
	if c.receivedAt.IsZero() {
		return 0
	}
	age := localTime.Sub(c.receivedAt)
	return c.nodeTime + 2*age - clock.AddDriftMargin(age)
}

// AppendDeadline appends the command that gives the following writes a deadline no later than deadline. Before the
// first reply, that is one which has passed.
func (c *NodeClock) AppendDeadline(buffer []byte, deadline time.Time) []byte {
	return protocol.AppendCommand(buffer, "CLIENT", "DEADLINE", strconv.FormatInt(max(c.getMinNodeTime(deadline).Milliseconds(), 1), 10))
}
