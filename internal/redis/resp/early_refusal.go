package resp

import "github.com/leasekv/leasekv/internal/redis/command"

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
	return err
}
