package replica

import (
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// The arguments of a script do not show the size of its entry. So an origin charges it the mean expansion of the recent entries of
// the same script, which limits it like a command that carries as many bytes. Only scripts with large entries are tracked.

// scriptExpansionSampleCount is the period of that mean. One large entry among small ones must not get a burst refused.
const scriptExpansionSampleCount = 8

// getExpandedSize returns the bytes for which the write counts at its origin.
func (op *operation) getExpandedSize() int { return op.request.GetExpandedSize() + op.scriptExpansion }

func (o *originState) predictScriptExpansion(request *command.Request) int {
	if !request.HasScript || request.IsReadOnly || o.scriptExpansions.isEmpty() {
		return 0
	}
	mean, _ := o.scriptExpansions.findValue(request.HashScripts())
	return mean
}

// recordScriptExpansion takes the entry of an evaluated write.
func (op *operation) recordScriptExpansion(committed *rangelog.Entry) {
	if !op.request.HasScript {
		return
	}
	e := op.replica.engine
	mean, expansion := e.origin.predictScriptExpansion(op.request), max(len(committed.Data)-op.request.GetExpandedSize(), 0)
	if mean > 0 || expansion >= minLargeWriteSize {
		e.origin.scriptExpansions.setValue(e, op.request.HashScripts(), mean+(expansion-mean)/scriptExpansionSampleCount)
	}
}
