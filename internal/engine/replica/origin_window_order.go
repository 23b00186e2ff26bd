package replica

import (
	"iter"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// A write leaves its window only after the waiting writes of its connection and slot, whatever their priorities (rule R5).
//
// All forwards of one sender count as one connection, but a forward follows those of lower priorities only if the sender says that
// it must. Otherwise the ordinary writes of one client would start the bulk writes of another.

// streamPriorities has the priority of each kind of stream, from the highest. Unpipelined writes share the first.
var streamPriorities = [...]command.Priority{command.PipelinedPriority, command.BulkPriority, command.LowPriority}

// streamID identifies the writes of one connection, slot and element of streamPriorities.
type streamID struct {
	connection command.QueueObserver
	sender     *peer
	slot       topology.Slot
	priority   command.Priority
}

// writeStream has the waiting writes of one streamID, in their order of arrival.
type writeStream struct {
	id      streamID
	tickets policy.TicketList[*operation]
	cost    policy.Cost
}

func (op *operation) getStreamID(priority command.Priority) streamID {
	id := streamID{sender: op.sender, slot: op.request.Slot, priority: getLowerPriority(priority, streamPriorities[0])}
	if op.sender == nil {
		id.connection = op.request.QueueObserver
	}
	return id
}

// iterateFollowedStreams yields the streams whose earlier writes op must follow.
func (w *writeWindow) iterateFollowedStreams(op *operation) iter.Seq[*writeStream] {
	return func(yield func(*writeStream) bool) {
		if len(w.streams) == 0 || op.isUnpipelined {
			return
		}
		for _, priority := range streamPriorities {
			if stream := w.streams[op.getStreamID(priority)]; stream != nil && !yield(stream) || priority == op.request.Priority && !op.followsLowerPriorities {
				return
			}
		}
	}
}

// startPredecessors precedes the start of op. The waiting writes that it must follow inherit its turn and its urgency.
func (w *writeWindow) startPredecessors(op *operation) {
	for stream := range w.iterateFollowedStreams(op) {
		for first := stream.tickets.GetFirst(); first != nil && first.Write.windowIndex < op.windowIndex; first = stream.tickets.GetFirst() {
			first.Write.isUrgent = op.isUrgent
			w.startQueuedWrite(first.Write)
		}
	}
}

// getPredecessorCost returns the cost of the waiting writes that op must follow, or a part of it that exceeds policy.MaxUrgentCost.
func (w *writeWindow) getPredecessorCost(op *operation) (cost policy.Cost) {
	for stream := range w.iterateFollowedStreams(op) {
		if op.ticket == nil { // It is the newest write.
			cost += stream.cost
			continue
		}
		for write := range stream.tickets.IterateWrites() {
			if write.windowIndex >= op.windowIndex || cost > policy.MaxUrgentCost {
				break
			}
			cost += write.getCost()
		}
	}
	return cost
}

// mustFollowLowerPriorities reports whether the target of a forward may hold a write of a lower priority that op must follow.
func (op *operation) mustFollowLowerPriorities() bool {
	if op.followsUncertainWrite() {
		return true
	}
	counts := op.replica.engine.origin.remotelyQueuedCounts
	isQueued := func(priority command.Priority) bool {
		return getLowerPriority(priority, op.request.Priority) != op.request.Priority && counts[op.getStreamID(priority)] > 0
	}
	return op.followsLowerPriorities && len(counts) > 0 && (isQueued(command.BulkPriority) || isQueued(command.LowPriority))
}
