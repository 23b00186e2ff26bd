package resp

import (
	"cmp"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
)

const (
	// deadlineMargin lets the Backend end a write before answerOverdueCommands does.
	deadlineMargin = 100 * time.Millisecond
	// maxDeadlineMilliseconds keeps a deadline within the range of clock.Instant.
	maxDeadlineMilliseconds = 1 << 42
)

// handleClientDeadline sets the node's elapsed time from which the connection's next writes are no longer accepted, so
// that a client can abandon them safely. It replies with the current time, and whether the leaders enforce deadlines too.
func (c *connection) handleClientDeadline(arguments [][]byte) error {
	milliseconds, err := command.ParseInteger(arguments[2])
	if err != nil || milliseconds < 0 || milliseconds > maxDeadlineMilliseconds {
		return fmt.Errorf("ERR deadline is '%.128s', expected 0 to %d milliseconds", arguments[2], maxDeadlineMilliseconds)
	}
	c.pipeline.clientDeadline = clock.Instant(time.Duration(milliseconds) * time.Millisecond)
	c.appendArrayHeader(2)
	c.output = command.AppendInteger(c.output, time.Duration(c.server.backend.ReadElapsedTime()).Milliseconds())
	c.appendInteger(int(wire.EncodeBool(c.server.backend.GetCluster().HasClusterVersion(topology.ClusterVersion8))))
	return nil
}

// getWriteDeadline returns the deadline of a write that is about to be submitted. It precedes any UNCERTAIN for pending.
func (p *pipeline) getWriteDeadline(pending *pendingReply, request *command.Request) clock.Instant {
	if request.ExtraTimeout > 0 { // Only the Backend answers it.
		return pending.clientDeadline
	}
	if pending.inputDelay > p.server.options.AnswerTimeout*3/4 { // Its outcome would probably be unknown.
		return 1
	}
	now := p.server.backend.ReadElapsedTime() // A pause before the next reading makes the deadline earlier.
	deadline := max(now.Add(p.server.options.AnswerTimeout-deadlineMargin-pending.inputDelay-time.Since(pending.receivedAt)), 1)
	return min(deadline, cmp.Or(pending.clientDeadline, clock.Never))
}

// isClientDeadlineNear reports whether a write that starts now would probably end as UNCERTAIN.
func (p *pipeline) isClientDeadlineNear(pending *pendingReply) bool {
	return pending.clientDeadline != 0 && p.server.backend.ReadElapsedTime().Add(p.server.options.AnswerTimeout/2) >= pending.clientDeadline
}
