package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// getFlow returns the flow of request in the queues of its origin and its leader.
func getFlow(request *command.Request) policy.Flow {
	flow := [command.PriorityCount]policy.Flow{
		command.UnpipelinedPriority: {Class: policy.OrdinaryClass}, command.PipelinedPriority: {Class: policy.OrdinaryClass, Subclass: 1},
		command.BulkPriority: {Class: policy.BulkClass}, command.LowPriority: {Class: policy.BulkClass, Subclass: 1},
	}[request.Priority]
	flow.Slot = request.Slot
	return flow
}

// isUrgentWrite reports whether a client's request is urgent, by its connection or by one of its keys.
// The keys of a script do not count: it may only read them, as a purchase reads the freeze flag.
func (e *Engine) isUrgentWrite(request *command.Request) bool {
	isUrgentKey := e.visibility.Load().IsUrgentKey
	return !request.IsReadOnly && request.Priority != command.LowPriority &&
		(request.IsUrgent || isUrgentKey != nil && !request.HasScript && slices.ContainsFunc(request.Keys, isUrgentKey))
}

// lowerLargeWritePriority keeps large writes from using the memory, the windows and the rate that are reserved for single writes.
func (op *operation) lowerLargeWritePriority() {
	if op.request.Priority == command.UnpipelinedPriority && op.needsEntry && op.getExpandedSize() >= minLargeWriteSize {
		op.request.Priority = command.PipelinedPriority
	}
}

// urgentFlag marks an urgent write in the priority of a proposal or a forward.
const urgentFlag = 1 << 4

func (op *operation) encodePriority(priority command.Priority) uint64 {
	if op.isUrgent && op.replica.engine.cluster.SupportsUrgentWrites() {
		return uint64(priority) | urgentFlag
	}
	return uint64(priority)
}

func decodePriority(encoded uint64, request *command.Request) {
	if priority := encoded &^ urgentFlag; priority < uint64(command.PriorityCount) {
		request.Priority, request.IsUrgent = command.Priority(priority), encoded&urgentFlag != 0
	}
}

// getWriteMemoryLimit returns the bytes of writes in progress above which one of priority is refused.
func (e *Engine) getWriteMemoryLimit(priority command.Priority, isUrgent bool) int64 {
	share := [...]int64{command.UnpipelinedPriority: 6, command.PipelinedPriority: 5, command.BulkPriority: 4, command.LowPriority: 3}[priority]
	if isUrgent {
		share = 7
	}
	return e.getCommandMemoryLimit(share)
}
