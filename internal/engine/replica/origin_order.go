package replica

import (
	"iter"
	"maps"
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
)

var replyDeadlinePassed = command.EncodeTryAgain("timeout before the command was sent to the leader")

// uncertainWrite is an abandoned write that may still take effect. Only its own path keeps later writes behind it, so
// other paths are closed to its keys, and to the pipelined writes of its connection and slot, until its deadline. If it has none,
// they are closed for as long as a command that was pipelined behind it can still be waiting.
type uncertainWrite struct {
	path     *peer
	sequence uint64           // Of the first such write.
	priority command.Priority // The lowest of such writes.
	until    clock.Instant    // In running time.
}

// orderScope identifies writes that take effect in order: those of a key, or those of a connection and slot. One field is zero.
type orderScope struct {
	key    rangelog.KeyHash
	stream streamID
}

// iterateOrderScopes yields the scopes of the keys of op, and with includesStream that of its connection, if it has one.
func (op *operation) iterateOrderScopes(includesStream bool) iter.Seq[orderScope] {
	return func(yield func(orderScope) bool) {
		for _, key := range op.request.Keys {
			if !yield(orderScope{key: rangelog.HashKey(key)}) {
				return
			}
		}
		if includesStream && (op.sender != nil || op.request.QueueObserver != nil) {
			yield(orderScope{stream: op.getStreamID(command.PipelinedPriority)})
		}
	}
}

func (op *operation) recordUncertainWrite() {
	r, e, duration := op.replica, op.replica.engine, op.getCopyLifetime()
	if op.acceptDeadline == 0 { // The reply may wait behind others until the write's own timeout.
		duration = max(clientTimeout-e.clock.now.Sub(op.arrivedAt), 0) + clientTimeout
	}
	if op.path == nil || duration <= 0 {
		return
	}
	r.uncertainPath, r.uncertainUntil = op.path, e.clock.now.Add(duration)
	if op.isPinned {
		r.uncertainPath = nil // The path has failed twice. Otherwise its timeouts would renew the pin for ever.
	}
	for scope := range op.iterateOrderScopes(true) {
		added := uncertainWrite{path: op.path, sequence: op.sequence, priority: op.request.Priority, until: e.getRunningTime().Add(duration)}
		if earlier, isFound := e.findUncertainWrite(scope); isFound {
			added.sequence, added.until = min(added.sequence, earlier.sequence), max(added.until, earlier.until)
			added.priority = getLowerPriority(added.priority, earlier.priority)
		}
		e.origin.uncertainWrites[scope] = added
	}
}

func (e *Engine) findUncertainWrite(scope orderScope) (_ uncertainWrite, isFound bool) {
	write, isFound := e.origin.uncertainWrites[scope]
	return write, isFound && e.getRunningTime() <= write.until
}

// listUncertainPredecessors returns the uncertain writes that op must not overtake.
func (op *operation) listUncertainPredecessors() (predecessors []uncertainWrite) {
	e := op.replica.engine
	if len(e.origin.uncertainWrites) == 0 || !op.needsEntry {
		return nil
	}
	for scope := range op.iterateOrderScopes(!op.isUnpipelined) {
		if earlier, isFound := e.findUncertainWrite(scope); isFound {
			predecessors = append(predecessors, earlier)
		}
	}
	return predecessors
}

func getLowerPriority(first, second command.Priority) command.Priority {
	order := command.PriorityOrder[:]
	return order[max(slices.Index(order, first), slices.Index(order, second))]
}

func (op *operation) followsUncertainWrite() bool { return len(op.listUncertainPredecessors()) > 0 }

// encodeForwardPriority marks a write as pipelined if it must follow an uncertain one of its keys. The target then keeps it
// behind the earlier forwards of its slot.
func (op *operation) encodeForwardPriority() uint64 {
	switch {
	case op.isUnpipelined && op.followsUncertainWrite():
		return op.encodePriority(command.PipelinedPriority)
	case op.isUnpipelined: // The target lowers the priority of a large write itself.
		return op.encodePriority(command.UnpipelinedPriority)
	default:
		return op.encodePriority(op.request.Priority)
	}
}

// mayOvertake reports whether op could pass earlier if it is sent to path. A forward's target of an earlier release lets it
// pass a bulk write of a lower priority.
func (op *operation) mayOvertake(earlier uncertainWrite, path *peer) bool {
	e, priority := op.replica.engine, op.request.Priority
	return earlier.path != path ||
		path != e.self && !e.cluster.SupportsWriteSequences() && earlier.priority.IsBulk() && getLowerPriority(priority, earlier.priority) != priority
}

// getPinnedPath returns the node to which an uncertain write was forwarded, while it works and other paths are closed
// to that write's keys, and otherwise nil.
func (r *replica) getPinnedPath() *peer {
	if p := r.uncertainPath; p != nil && p != r.engine.self && r.engine.clock.now <= r.uncertainUntil && p.isLive && p.health < impaired && !r.hasRefusedRecently(p) {
		return p
	}
	return nil
}

// enterPath reports whether the operation may be sent to path, which is this node for a proposal. If it is a write
// that could overtake an uncertain one there, follows a refused one of its sequence, or has passed its deadline, it is refused.
// checkPathResidency may also hold or refuse it.
func (op *operation) enterPath(path *peer) bool {
	if !op.checkPathResidency(path) {
		return false
	}
	e := op.replica.engine
	if !op.request.IsReadOnly && (e.hasDeadlinePassed(op.acceptDeadline) || e.hasDeadlinePassed(op.request.Deadline)) {
		op.finish(replyDeadlinePassed, message.Refused)
		return false
	}
	if e.isPredecessorRefused(op.request) {
		op.finish(replyPredecessorRefused, message.Refused)
		return false
	}
	for _, earlier := range op.listUncertainPredecessors() {
		if !op.request.IsReadOnly && op.mayOvertake(earlier, path) {
			op.finish(command.EncodeTryAgain("an earlier write of the key, or of this connection and slot, may still be in progress at another node"), message.Refused)
			return false
		}
	}
	op.path, op.isPinned = path, path == op.replica.getPinnedPath()
	return true
}

// getOldestPredecessor returns the sequence from which the target of a forward must have received this node's
// forwards, to keep the operation behind the writes that may still take effect.
func (op *operation) getOldestPredecessor() uint64 {
	if op.request.IsReadOnly {
		return op.sequence
	}
	sequence := op.replica.forwardedWrites[0].sequence
	for _, earlier := range op.listUncertainPredecessors() {
		sequence = min(sequence, earlier.sequence)
	}
	return sequence
}

// hasReceivedPredecessor reports whether p began to forward to this process no later than oldestPredecessor.
// Otherwise an earlier process of this node may have proposed a write that is still on its way to the leader.
func (p *peer) hasReceivedPredecessor(process rangelog.ProcessID, sequence, oldestPredecessor uint64) bool {
	if p.firstForward.Origin != process {
		p.firstForward = rangelog.RequestID{Origin: process, Sequence: sequence}
	}
	return p.firstForward.Sequence <= oldestPredecessor
}

// pruneWriteHistory drops what this node has recorded of writes that no later one can meet.
func (e *Engine) pruneWriteHistory() {
	e.origin.forwardRefusals.dropOldEntries(e.clock.now)
	e.maintenance.expiry.history.dropOldExpirations(e)
	e.origin.refusedIndexes.dropOldEntries(e.clock.now)
	e.origin.scriptExpansions.dropOldEntries(e.clock.now)
	maps.DeleteFunc(e.origin.uncertainWrites, func(_ orderScope, write uncertainWrite) bool { return e.getRunningTime() > write.until })
}
