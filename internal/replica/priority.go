package replica

import (
	"leasekv/internal/command"
	"leasekv/internal/policy"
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
	return p.IsResent && e.now.Sub(v.leader.electedAt) < e.timing.GetMaxRoundTrip() && !e.isOverloadRecent()
}

// passQueue reports whether the proposal goes ahead of the leader's queue.
func (e *Engine) passQueue(p *proposal) bool {
	return p.request.Priority == command.UnpipelinedPriority && e.admission.PassQueue(e.now, len(p.Payload)) ||
		p.request.Priority == command.PipelinedPriority && e.now.Sub(e.lastBulkProposalAt) < policy.MaxQueueDelay && e.admission.PassBulkQueue(e.now, len(p.Payload))
}

// assignTicket reports whether the leader has room for a proposal. One that was resent cannot be refused, only
// ignored, which leaves its client uncertain, so it gets more room.
func (v *voter) assignTicket(p *proposal) bool {
	e, queueFactor := v.replica.engine, 1.0
	switch {
	case p.IsResent:
		queueFactor = 2
	case max(e.proposalBytes, e.unstoredBytes) > e.getWriteMemoryLimit(p.request.Priority):
		return false
	case p.request.Priority == command.LowPriority:
		queueFactor = lowPriorityShare
	}
	if p.request.Priority == command.BulkPriority || p.request.Priority == command.LowPriority {
		e.lastBulkProposalAt = e.now
	}
	switch {
	case v.isDelayedByElection(p), e.passQueue(p):
		p.ticket = policy.PriorityTicket
		v.promoteProposals()
	case e.options.PolicyOverride.ApplyToChoice(e.admission.IsFull(e.now, queueFactor)):
		return false
	default:
		p.ticket = e.admission.IssueTicket(len(p.Payload))
	}
	return true
}

// maxPromotionCount bounds the burst of a range with many queued proposals.
const maxPromotionCount = 64

// promoteProposals makes the queued proposals due, because a range proposes in the order of arrival. Their tickets stay
// in the leader's queue, so its mean rate does not rise.
func (v *voter) promoteProposals() {
	if len(v.proposals) <= maxPromotionCount {
		for _, earlier := range v.proposals {
			earlier.ticket = policy.PriorityTicket
		}
	}
}
