package replica

import (
	"maps"

	"leasekv/internal/clock"
	"leasekv/internal/command"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/message"
)

// uncertainWrite is a write that was answered with UNCERTAIN and may still take effect. Only its own path keeps later
// writes behind it, so other paths are closed to its keys for as long as a command that was pipelined behind it can
// still be waiting.
type uncertainWrite struct {
	path     *peer
	sequence uint64 // Of the first such write.
	until    clock.Instant
}

func (op *operation) recordUncertainWrite() {
	r, e := op.replica, op.replica.engine
	r.uncertainPath, r.uncertainUntil = op.path, e.now.Add(clientTimeout)
	if op.isPinned {
		r.uncertainPath = nil // The path has failed twice. Otherwise its timeouts would renew the pin for ever.
	}
	for _, key := range op.request.Keys {
		hash, sequence := rangelog.HashKey(key), op.sequence
		if earlier, isFound := e.uncertainWrites[hash]; isFound {
			sequence = min(sequence, earlier.sequence)
		}
		e.uncertainWrites[hash] = uncertainWrite{path: op.path, sequence: sequence, until: r.uncertainUntil}
	}
}

// getPinnedPath returns the node to which an uncertain write was forwarded, while it works and other paths are closed
// to that write's keys, and otherwise nil.
func (r *replica) getPinnedPath() *peer {
	if p := r.uncertainPath; p != nil && p != r.engine.self && r.engine.now <= r.uncertainUntil && p.isLive && p.health < impaired {
		return p
	}
	return nil
}

// enterPath reports whether the operation may be sent to path, which is this node for a proposal. If it is a write
// that could overtake an uncertain one there, it is refused.
func (op *operation) enterPath(path *peer) bool {
	e := op.replica.engine
	if len(e.uncertainWrites) > 0 && !op.request.IsReadOnly {
		for _, key := range op.request.Keys {
			if earlier, isFound := e.uncertainWrites[rangelog.HashKey(key)]; isFound && earlier.path != path {
				op.finish(command.EncodeTryAgain("an earlier write of the key may still be in progress at another node"), message.Refused)
				return false
			}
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
	for _, key := range op.request.Keys {
		if earlier, isFound := op.replica.engine.uncertainWrites[rangelog.HashKey(key)]; isFound {
			sequence = min(sequence, earlier.sequence)
		}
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

func (e *Engine) pruneUncertainWrites() {
	maps.DeleteFunc(e.uncertainWrites, func(_ rangelog.KeyHash, write uncertainWrite) bool { return e.now > write.until })
}
