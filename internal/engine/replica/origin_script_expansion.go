package replica

import (
	"bytes"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// The arguments of a script do not show the size of its entry. So an origin charges it the mean expansion of the recent entries of
// the same script, which limits it like a command that carries as many bytes. The next calls may be small, so it does that only
// after a leader has refused one: an estimate must get no write of an idle cluster refused.

// scriptExpansionSampleCount is the period of that mean.
const scriptExpansionSampleCount = 8

// scriptExpansion describes a script whose recent entries were large.
type scriptExpansion struct {
	meanBytes  int
	wasRefused bool
}

// getExpandedSize returns the bytes for which the write counts at its origin.
func (op *operation) getExpandedSize() int { return op.request.GetExpandedSize() + op.scriptExpansion }

func (o *originState) findScriptExpansion(request *command.Request) (found scriptExpansion) {
	if request.HasScript && !request.IsReadOnly && !o.scriptExpansions.isEmpty() {
		found, _ = o.scriptExpansions.findValue(request.HashScripts())
	}
	return found
}

func (o *originState) predictScriptExpansion(request *command.Request) int {
	if found := o.findScriptExpansion(request); found.wasRefused {
		return found.meanBytes
	}
	return 0
}

// recordScriptExpansion takes the entry of op, which may be its refusal.
func (op *operation) recordScriptExpansion(committed *rangelog.Entry) {
	if !op.request.HasScript {
		return
	}
	e := op.replica.engine
	previous := e.origin.findScriptExpansion(op.request)
	next := previous
	if bytes.Equal(committed.Reply, replyLeaderOverloaded) {
		next.wasRefused = true
	} else {
		next.meanBytes += (len(committed.Data) - op.request.GetExpandedSize() - next.meanBytes) / scriptExpansionSampleCount
	}
	if next.meanBytes < minLargeWriteSize/scriptExpansionSampleCount {
		next = scriptExpansion{}
	}
	if previous.meanBytes > 0 || next.meanBytes > 0 {
		e.origin.scriptExpansions.setValue(e, op.request.HashScripts(), next)
	}
}
