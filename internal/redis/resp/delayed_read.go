package resp

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/script"
)

// maxDelayCount bounds the delays of one read. It needs another if the clock's error has grown, or input has woken it early.
const maxDelayCount = 2

// delayedRead is the last command of an input, which waits only for the clock. The event loop repeats it, which needs no
// request, goroutine or copy of the reply. The connection reads nothing meanwhile, so arguments stays valid.
type delayedRead struct {
	spec       *command.Spec // Nil without such a read.
	compiled   *script.Script
	arguments  [][]byte
	delayCount int
}

func (c *connection) hasDelayedRead() bool { return c.workspace != nil && c.delayedRead.spec != nil }

// delayRead reports whether it has scheduled a repetition of the current command, whose keys of slot were not served.
func (c *connection) delayRead(read delayedRead, slot topology.Slot, keys [][]byte) bool {
	if !c.socket.IsOnLoop() || c.hasFurtherInput || c.delayedRead.delayCount == maxDelayCount {
		return false
	}
	delay, isBrief := c.server.backend.GetClockWait(slot, keys)
	if isBrief {
		c.getReceiveTime() // Before the timer starts, so that the recorded latency includes the whole delay.
		c.socket.ScheduleHandler(delay)
		read.delayCount = c.delayedRead.delayCount + 1
		c.delayedRead = read
	}
	return isBrief
}

// resumeDelayedRead answers, submits or again delays the delayed read, if there is one.
func (c *connection) resumeDelayedRead() {
	if !c.hasDelayedRead() {
		return
	}
	read := c.delayedRead
	if !c.readLocally(read.spec, read.compiled, read.arguments) {
		c.submitDelayedRead()
		return
	}
	if c.delayedRead.delayCount > read.delayCount {
		return
	}
	c.delayedRead = delayedRead{}
	c.finishCommand(read.arguments[0])
	c.sendOutput()
	duration := time.Since(c.receivedAt)
	if c.server.options.RecordDelayedRead != nil {
		c.server.options.RecordDelayedRead(duration)
	}
	if duration >= c.server.options.SlowReadThreshold {
		c.pipeline.recordSlowCommand(duration, func() (string, string, [][]byte) {
			return read.spec.Name, localWaitCause, read.spec.GetReadKeys(read.arguments)
		})
	}
}

// submitDelayedRead passes the delayed read, if there is one, to the pipeline. It may be called outside socket.poll.
func (c *connection) submitDelayedRead() {
	if !c.hasDelayedRead() {
		return
	}
	if err := c.submitCommand(c.delayedRead.spec, c.delayedRead.arguments); err != nil {
		c.enqueueRefusal(command.AppendError(nil, err), false)
	}
	c.delayedRead = delayedRead{}
}
