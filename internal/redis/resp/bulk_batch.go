package resp

import (
	"slices"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// In bulk mode, consecutive writes of distinct keys of one slot form a batch. It is submitted as one transaction, so it
// costs one log entry. A batch stays open only while the connection has further input to execute.

const (
	maxBatchLength = 64
	// maxBatchSize keeps a batch below the size up to which admission counts a write.
	maxBatchSize = 48 << 10
)

// openBatch defers the submission of a task that has started, and reports whether it did.
func (p *pipeline) openBatch(t *task) bool {
	request := t.requests[0]
	if t.isExclusive && t.isWrite && t.size < maxBatchSize && command.CanCombine(request, request) {
		p.batch = t
	}
	return p.batch == t
}

// extendBatch requires the mutex. It takes only a write that could have started by itself.
func (p *pipeline) extendBatch(request *command.Request, added *part) bool {
	t, o := p.batch, &p.order
	if t == nil || request.IsReadOnly || len(t.requests) == maxBatchLength || t.size+request.GetSize() > maxBatchSize ||
		o.queues[request.Slot] != nil || slices.ContainsFunc(request.Keys, o.hasKey) || !t.addBulkRequest(request, added) {
		return false
	}
	previousCount := len(t.usages)
	o.addKeys(t, request)
	for _, usage := range t.usages[previousCount:] {
		usage.startedWriteCount++
	}
	return true
}

// submitBatch requires the mutex not to be held. Only the connection's goroutine calls it.
func (p *pipeline) submitBatch() {
	if t := p.batch; t != nil {
		p.batch = nil
		p.startTask(t)
	}
}

// submitBatchUnlocked is submitBatch for a caller with the mutex, which it may release meanwhile.
func (p *pipeline) submitBatchUnlocked() {
	if p.batch != nil {
		p.mutex.Unlock()
		defer p.mutex.Lock()
		p.submitBatch()
	}
}

// splitRejectedTask queues the requests of t again in their order, after their transaction had no effect. Each becomes a task, and
// they run concurrently also on one key, since a write latency for each would exceed their timeout.
func (o *keyOrder) splitRejectedTask(t *task) {
	laterTasks := make(map[*keyUsage]*task)
	for _, usage := range t.usages {
		if usage.lastAdded != t {
			laterTasks[usage] = usage.lastAdded
		}
	}
	tasks := make([]*task, len(t.requests))
	for index, request := range t.requests {
		tasks[index] = &task{
			sequence: t.sequence, isWrite: true, isLogged: request.IsReadOnly, writeSequence: t.writeSequence, writeIndex: t.writeIndex, refusal: t.refusal,
		}
		tasks[index].appendRequest(request, t.parts[index])
		o.addKeys(tasks[index], request)
	}
	for usage, later := range laterTasks {
		usage.lastAdded = later
	}
	o.removeTask(t)
	o.requeueTasks(tasks...)
}
