package replica

import (
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// A forwarded bulk write counts as queued at its client's node until the holder has admitted it. Otherwise the client
// would fill the request channel and the holder's queues, ahead of the reads and writes that are forwarded after it.

func (op *operation) awaitRemoteAdmission() {
	if op.needsEntry && op.request.Priority.IsBulk() {
		op.isQueuedRemotely = true
		op.countRemotelyQueued(1)
	}
}

func (op *operation) endRemoteQueueing() {
	if op.isQueuedRemotely {
		op.isQueuedRemotely = false
		op.countRemotelyQueued(-1)
	}
}

func (op *operation) countRemotelyQueued(delta int) {
	origin, id := &op.replica.engine.origin, op.getStreamID(op.request.Priority)
	if origin.remotelyQueuedCounts == nil {
		origin.remotelyQueuedCounts = map[streamID]int{}
	}
	if origin.remotelyQueuedCounts[id] += delta; origin.remotelyQueuedCounts[id] == 0 {
		delete(origin.remotelyQueuedCounts, id)
	}
	op.request.ReportQueued(delta)
}

// reportImmediateAdmission tells the sender of a forward that the write does not wait here.
func (op *operation) reportImmediateAdmission() {
	if op.sender != nil {
		op.request.ReportQueued(-1)
	}
}

// forwardObserver is the command.QueueObserver of a forwarded bulk write.
type forwardObserver struct {
	replica *replica
	sender  *peer
	id      rangelog.RequestID
}

// AddQueuedWrites runs inside the engine.
func (o *forwardObserver) AddQueuedWrites(delta, _ int) {
	if delta < 0 {
		outbox := o.replica.engine.getOutbox(o.sender, transport.RequestChannel)
		*outbox = message.ForwardAdmission(o.id).AppendTo(*outbox, o.replica.id)
	}
}
