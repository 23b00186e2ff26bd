package command

import "fmt"

// The work of a request is the CPU time that its size and its reply do not bound, in copied bytes. The engine evaluates
// requests between lease renewals, so a transaction fails if a command starts after more than maxWork.
const (
	maxRewriteCount = 64
	maxWork         = maxRewriteCount * MaxValueSize
)

var errTooMuchWork = fmt.Errorf("ERR the commands of the transaction copy or search more than the limit of %d bytes; split it", maxWork)

// FitsWorkLimit reports whether the request may follow commandCount commands in a combined transaction.
func (r *Request) FitsWorkLimit(commandCount int) bool {
	return commandCount < maxRewriteCount || r.operations[0].spec.Flags&flagRewrite == 0
}
