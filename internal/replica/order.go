package replica

import (
	"maps"

	"leasekv/internal/clock"
	"leasekv/internal/command"
)

// uncertainWrite is a write that was answered with UNCERTAIN and may still take effect. Only its own path keeps later
// writes behind it, so other paths are closed to its keys for as long as a command that was pipelined behind it can
// still be waiting.
type uncertainWrite struct {
	path  *peer
	until clock.Instant
}

func (op *operation) recordUncertainWrite() {
	e := op.replica.engine
	for _, key := range op.request.Keys {
		e.uncertainWrites[hashKey(key)] = uncertainWrite{path: op.path, until: e.now.Add(clientTimeout)}
	}
}

// enterPath reports whether the operation may be sent to path, which is this node for a proposal. If it is a write
// that could overtake an uncertain one there, it is refused.
func (op *operation) enterPath(path *peer) bool {
	e := op.replica.engine
	if len(e.uncertainWrites) > 0 && !op.request.IsReadOnly {
		for _, key := range op.request.Keys {
			if earlier, isFound := e.uncertainWrites[hashKey(key)]; isFound && earlier.path != path {
				op.finish(command.EncodeTryAgain("an earlier write of the key may still be in progress at another node"), refused)
				return false
			}
		}
	}
	op.path = path
	return true
}

func (e *Engine) pruneUncertainWrites() {
	maps.DeleteFunc(e.uncertainWrites, func(_ keyHash, write uncertainWrite) bool { return e.now > write.until })
}
