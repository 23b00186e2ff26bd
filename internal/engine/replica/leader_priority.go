package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// getWriteMemoryLimit returns the bytes of writes in progress above which one of priority is refused.
func (e *Engine) getWriteMemoryLimit(priority command.Priority) int64 {
	return e.options.MemoryBytes / 64 * [...]int64{
		command.UnpipelinedPriority: 6, command.PipelinedPriority: 5, command.BulkPriority: 4, command.LowPriority: 3,
	}[priority]
}

// isDelayedByElection reports whether the proposal probably waited for this leader's election. Such writes arrive in a
// burst, but their rate is the one that the previous leader carried, and the origins' windows bound their number.
func (v *voter) isDelayedByElection(p *proposal) bool {
	e := v.replica.engine
	return p.IsResent && e.clock.now.Sub(v.leader.electedAt) < e.timing.GetMaxRoundTrip() && !e.isOverloadRecent()
}

// pacedWrite is a proposal in the admission queues.
type pacedWrite struct {
	voter    *voter
	proposal *proposal
}

// assignTicket reports whether the leader has room for a proposal. One that was resent cannot be refused, only
// ignored, which leaves its client uncertain, so it gets more room.
func (v *voter) assignTicket(p *proposal) bool {
	e, queueFactor := v.replica.engine, 1.0
	switch {
	case v.isDelayedByElection(p):
		e.leadership.admission.CancelTicket(&p.ticket) // That of an earlier term.
		return true
	case e.isSheddingWrites():
		return false
	case p.IsResent:
		queueFactor = 2
	case e.isWriteMemoryFull(p.request.Priority):
		return false
	case p.request.Priority == command.LowPriority:
		queueFactor = lowPriorityShare
	}
	queueIndex := slices.Index(command.PriorityOrder[:], p.request.Priority)
	if e.options.PolicyOverride.ApplyToChoice(e.leadership.admission.IsFull(queueIndex, queueFactor)) || !e.leadership.admission.HasCapacityForSize(e.clock.now, len(p.Payload)) {
		return false
	}
	e.leadership.admission.IssueTicket(e.clock.now, &p.ticket, pacedWrite{v, p}, queueIndex, len(p.Payload))
	return true
}

// admitDueWrites admits with each write the earlier ones of its origin and range, which it must follow in the log.
func (e *Engine) admitDueWrites() {
	for {
		due, isAdmitted := e.leadership.admission.AdmitNextWrite(e.clock.now)
		if !isAdmitted {
			return
		}
		for _, earlier := range due.voter.proposals[:slices.Index(due.voter.proposals, due.proposal)] {
			if earlier.Origin == due.proposal.Origin {
				e.leadership.admission.AdmitTicket(&earlier.ticket)
			}
		}
		due.voter.requestStep()
	}
}
