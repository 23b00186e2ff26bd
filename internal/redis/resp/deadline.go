package resp

import (
	"cmp"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// deadlineMargin lets the Backend end a write before answerOverdueCommands does.
	deadlineMargin = 100 * time.Millisecond
	// maxDeadlineMilliseconds keeps a deadline within the range of clock.Instant.
	maxDeadlineMilliseconds = 1 << 42
)

// ParseClientDeadline parses the argument of CLIENT DEADLINE. Zero means no deadline.
func ParseClientDeadline(argument []byte) (time.Duration, error) {
	milliseconds, err := command.ParseInteger(argument)
	if err != nil || milliseconds < 0 || milliseconds > maxDeadlineMilliseconds {
		return 0, fmt.Errorf("ERR deadline is '%.128s', expected 0 to %d milliseconds", argument, maxDeadlineMilliseconds)
	}
	return time.Duration(milliseconds) * time.Millisecond, nil
}

// handleClientDeadline sets the node's elapsed time from which the connection's next writes are no longer accepted, so
// that a client can abandon them safely. It replies with the current time, and 1, which means that the leaders enforce deadlines too.
func (c *connection) handleClientDeadline(arguments [][]byte) error {
	deadline, err := ParseClientDeadline(arguments[2])
	if err != nil {
		return err
	}
	c.setClientDeadline(clock.Instant(deadline))
	now := c.server.backend.ReadElapsedTime()
	c.pipeline.firstDeadlineSample.CompareAndSwap(0, int64(now))
	c.appendArrayHeader(2)
	c.output = command.AppendInteger(c.output, time.Duration(now).Milliseconds())
	c.appendInteger(1)
	return nil
}

func (c *connection) setClientDeadline(deadline clock.Instant) {
	c.pipeline.clientDeadline = deadline
	c.socket.arrivals.SetClientDeadline(deadline != 0)
}

// handleClientStart sets the node's elapsed time at which the connection's next writes have started in their client, which may
// precede the start of the node. It affects only the refusal of late renewals.
func (c *connection) handleClientStart(arguments [][]byte) error {
	milliseconds, err := command.ParseInteger(arguments[2])
	if err != nil || milliseconds < -maxDeadlineMilliseconds || milliseconds > maxDeadlineMilliseconds {
		return fmt.Errorf("ERR start is '%.128s', expected %d to %d milliseconds", arguments[2], -maxDeadlineMilliseconds, maxDeadlineMilliseconds)
	}
	c.pipeline.clientStart = clock.Instant(time.Duration(milliseconds) * time.Millisecond)
	return c.acknowledgeCommand(arguments)
}

// commandDeadline is fixed when a command is read. Neither a wait nor a resubmission changes it.
type commandDeadline struct {
	answerAt time.Time
	// startBy is the last time at which a write is submitted. The outcome of a later one would probably be unknown.
	startBy time.Time
	// acceptBy is the Request.Deadline of a write, and precedes answerAt. clientDeadline is that of the client, or clock.Never.
	acceptBy, clientDeadline clock.Instant
	// arrivedAt is the Request.ArrivedAt of a write.
	arrivedAt clock.Instant
	// sampledAt is the earliest reading of the clock that acceptBy depends on.
	sampledAt clock.Instant
}

func (d commandDeadline) canStartWrite() bool { return time.Until(d.startBy) > 0 }

// getWriteStartTime returns the time from which the timeout of a write counts. Its client's timeout runs from the
// sending, and a write that outlasts it can overwrite a later one. In bulk mode, each reply restarts that timeout.
func (c *connection) getWriteStartTime() time.Time {
	switch {
	case !c.isBulkMode():
		return c.socket.arrivals.RecordWrite()
	case c.pipeline.isBusy.Load():
		return c.getReceiveTime()
	default:
		return c.socket.arrivals.GetSilenceStart()
	}
}

// getReadStartTime counts a wait for confirmed users toward the timeout of the reads that it has delayed.
func (c *connection) getReadStartTime() time.Time {
	receivedAt := c.getReceiveTime()
	if arrivedAt := c.socket.arrivals.GetArrivalTime(); arrivedAt.Before(c.confirmationWaitEndedAt) {
		return receivedAt.Add(-min(receivedAt.Sub(arrivedAt), maxConfirmationWait))
	}
	return receivedAt
}

// computeDeadline returns the deadline of the command that is being executed.
func (c *connection) computeDeadline(isWrite bool) commandDeadline {
	startedAt, timeout := c.getReadStartTime(), c.server.options.AnswerTimeout
	if isWrite {
		startedAt = c.getWriteStartTime()
	}
	if c.pipeline.isBulkMode {
		timeout *= protocol.BulkTimeoutFactor
	}
	d := commandDeadline{
		answerAt: startedAt.Add(timeout), startBy: startedAt.Add(timeout * 3 / 4), clientDeadline: cmp.Or(c.getClientDeadline(isWrite), clock.Never),
	}
	now := c.server.backend.ReadElapsedTime() // A pause before the next reading makes the deadline earlier.
	d.acceptBy = min(max(now.Add(time.Until(d.answerAt)-deadlineMargin), 1), d.clientDeadline)
	if d.arrivedAt = now.Add(-time.Since(startedAt)); c.pipeline.clientStart != 0 {
		d.arrivedAt = min(d.arrivedAt, c.pipeline.clientStart)
	}
	d.sampledAt = cmp.Or(clock.Instant(c.pipeline.firstDeadlineSample.Load()), now)
	return d
}
