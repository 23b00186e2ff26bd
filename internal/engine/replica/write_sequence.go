package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// The server submits a refused bulk write again only if no later write of its connection and slot has taken effect (rule R5). So
// whichever node refuses it, as its origin, a forwarding node or the leader, also refuses those. The order does not depend on that: if a
// node misses a refusal, as a new leader does, the client gets the error.

var replyPredecessorRefused = command.EncodeTryAgain("an earlier write of this connection and slot was refused")

// recordReply follows every reply to request that this node decides or passes on.
func (e *Engine) recordReply(request *command.Request, reply []byte) {
	if request.IsSequenceInterruptedBy(reply) && !e.isPredecessorRefused(request) {
		e.origin.refusedIndexes.setValue(e, request.Position.ID, request.Position.Index)
	}
}

func (e *Engine) isPredecessorRefused(request *command.Request) bool {
	if request.Position.ID == 0 {
		return false
	}
	refusedIndex, isFound := e.origin.refusedIndexes.findValue(request.Position.ID)
	return isFound && refusedIndex < request.Position.Index
}

// getSubmission returns the fields of a proposal of op. Any wait in a window is reported, since its arrival precedes that.
func (op *operation) getSubmission() message.Submission {
	var waitTime time.Duration
	if op.waitTime >= command.MinReportedWait || op.ticket != nil {
		waitTime = max(op.waitTime, command.MinReportedWait)
	}
	return message.Submission{WaitTime: waitTime, SequenceID: op.request.Position.ID, SequenceIndex: op.request.Position.Index}
}

// getForwardedSubmission adds the wait at this node, because the receiver records its own arrival.
func (op *operation) getForwardedSubmission() message.Submission {
	submission := op.getSubmission()
	if submission.FollowsLowerPriorities = op.mustFollowLowerPriorities(); submission.WaitTime != 0 {
		submission.WaitTime += op.replica.engine.clock.now.Sub(op.arrivedAt)
	}
	return submission
}
