package replica

import (
	"cmp"
	"time"

	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// The server submits a refused bulk write again only if no later write of its connection and slot has taken effect (rule R5). So
// whichever node refuses it, as its origin, a forwarding node or the leader, also refuses those. The order does not depend on that: if a
// node misses a refusal, the client gets the error.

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

// decodePosition also learns of the refusals by a former leader, which the origin reports in the copies that it resends.
func (e *Engine) decodePosition(request *command.Request, submission message.Submission) {
	request.Position = command.SequencePosition{ID: submission.SequenceID, Index: submission.SequenceIndex}
	if submission.IsPredecessorRefused && submission.SequenceIndex > 0 && !e.isPredecessorRefused(request) {
		e.origin.refusedIndexes.setValue(e, submission.SequenceID, submission.SequenceIndex-1)
	}
}

// getSubmission returns the fields of a proposal of op. Any wait at this node before the write left it is reported, since its arrival precedes that.
func (op *operation) getSubmission() message.Submission {
	var waitTime time.Duration
	heldTime := cmp.Or(op.firstSentAt, op.replica.engine.clock.now).Sub(op.arrivedAt)
	if max(op.waitTime, heldTime) >= protocol.MinReportedWait {
		waitTime = max(op.waitTime, protocol.MinReportedWait)
	}
	return message.Submission{
		WaitTime: waitTime, SequenceID: op.request.Position.ID, SequenceIndex: op.request.Position.Index,
		IsPredecessorRefused: op.replica.engine.isPredecessorRefused(op.request),
	}
}

// getForwardedSubmission adds the wait at this node, because the receiver records its own arrival.
func (op *operation) getForwardedSubmission() message.Submission {
	submission := op.getSubmission()
	if submission.FollowsLowerPriorities = op.mustFollowLowerPriorities(); submission.WaitTime != 0 {
		submission.WaitTime += op.replica.engine.clock.now.Sub(op.arrivedAt)
	}
	return submission
}

// A leader ignores further copies of a proposal that it has accepted. If it then drops it, an origin that has resent it learns of that only
// from the entry of a later request, and there is none while its connection waits for the sequence. So the leader also appends a refusal.

// discardWaitingProposal ends the wait of the oldest waiting proposal of its origin, which must not take effect.
func (v *voter) discardWaitingProposal(p *proposal) {
	e := v.replica.engine
	if !p.IsResent {
		v.replica.sendRefusal(p)
	}
	if p.request.Position.ID == 0 {
		e.releaseProposal(p)
		return
	}
	e.leadership.admission.Queue.RemoveTicket(p.ticket)
	p.isRefused, p.isDiscarded, v.proposals = true, true, append(v.proposals, p)
	v.markDirty()
}

// expireProposals ensures that none of v.proposals which is older than writeTimeout takes effect here.
func (v *voter) expireProposals() {
	e := v.replica.engine
	v.dropProposals(func(p *proposal) bool {
		age := e.clock.now.Sub(p.receivedAt)
		if age > writeTimeout && age <= 2*writeTimeout && v.leader != nil && p.request.Position.ID != 0 {
			p.isRefused, p.isDiscarded = true, true
			return false
		}
		return age > writeTimeout
	})
}
