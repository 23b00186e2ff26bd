package resp

import (
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// A pipelined write that is refused early counts as in progress for refusedWriteDuration, about as long as it would have been.
// The connections of a flood would otherwise look idle, and take the capacity that is reserved for single writes.
const refusedWriteDuration = 500 * time.Millisecond

// checkAdmission refuses the excess writes of an overload on the event loop, before any queue or goroutine is spent on them.
func (c *connection) checkAdmission(request *command.Request) error {
	check, p := c.server.options.CheckAdmission, &c.pipeline
	if check == nil || request.IsReadOnly || c.isBulkMode() || p.isBulkMode {
		return nil
	}
	receivedAt := c.getReceiveTime()
	p.mutex.Lock()
	p.hasClientDeadline = p.clientDeadline != 0
	request.Priority, request.IsUrgent = p.getPriority(request.Slot), c.priority == HighClientPriority
	// While the connection counted as sending batches, its input waited for backpressure and not for a CPU.
	inputDelay := receivedAt.Sub(c.socket.arrivals.GetArrivalTime())
	if !p.hasClientDeadline {
		inputDelay = min(inputDelay, receivedAt.Sub(p.batches.lastBatchAt)-bulkPriorityDuration)
	}
	p.mutex.Unlock()
	err := check(request, inputDelay)
	if err != nil {
		c.socket.arrivals.RecordWrite()
	}
	if err != nil && request.Priority == command.PipelinedPriority {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.pipelinedRefusalAt = receivedAt
	}
	return err
}
