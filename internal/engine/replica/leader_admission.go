package replica

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// waitingWrite is a proposal in the admission queue.
type waitingWrite struct {
	voter    *voter
	proposal *proposal
}

// waitingWrites indexes the accepted proposals of one range that wait for admission. They enter voter.proposals only
// when they are admitted, so the work of a step does not depend on their number.
type waitingWrites struct {
	all      policy.TicketList[waitingWrite]
	byOrigin map[rangelog.ProcessID]policy.TicketList[waitingWrite]
	// renewals has those that can renew a key (rule R10). Each is in uncheckedRenewals from its arrival, and again from each nextCheckAt.
	renewals, uncheckedRenewals policy.TicketList[waitingWrite]
	nextCheckAt                 clock.Instant
}

// isDelayedByElection reports whether the proposal probably waited for this leader's election. Such writes arrive in a
// burst, but their rate is the one that the previous leader carried, and the origins' windows bound their number.
func (v *voter) isDelayedByElection(p *proposal) bool {
	e := v.replica.engine
	return p.IsResent && e.clock.now.Sub(v.leader.electedAt) < e.timing.GetMaxRoundTrip() && !e.isOverloadRecent()
}

// reserveCapacity reports whether the leader has queue capacity for a proposal. One that was resent cannot be refused, only
// ignored, which leaves its client uncertain, so its limit is higher.
func (v *voter) reserveCapacity(p *proposal) bool {
	e := v.replica.engine
	if e.isPredecessorRefused(p.request) && !p.IsResent {
		return false
	}
	p.isUrgent = p.request.IsUrgent && e.leadership.admission.Urgent.ReserveCostForOrigin(e.clock.now, policy.GetCost(len(p.Payload)), &e.getPeer(p.OriginNode).urgentDemand)
	if p.isUrgent || v.isDelayedByElection(p) {
		return true
	}
	isFull := e.isSheddingWrites() || !p.IsResent && (e.isWriteMemoryFull(p) || e.isEngineTooBusy(p) || e.isLeaderLate() || len(v.proposals) >= maxAdmittedCount) ||
		!e.leadership.admission.HasCapacityForSize(e.clock.now, len(p.Payload))
	return !e.options.PolicyOverride.ApplyToChoice(isFull)
}

// isEngineTooBusy sheds large writes, whose refusal relieves the engine most, before the rates have adapted to its queue.
func (e *Engine) isEngineTooBusy(p *proposal) bool {
	maxDelay := policy.MaxQueueDelay / 2
	if p.request.Priority.IsBulk() {
		maxDelay /= 2
	}
	return len(p.Payload) >= minLargeWriteSize && e.getStandingQueueDelay() > maxDelay
}

// queueProposal admits an accepted proposal, or makes it wait.
func (v *voter) queueProposal(p *proposal) {
	e, waiting, flow := v.replica.engine, &v.leader.waiting, getFlow(p.request)
	if p.isUrgent || v.isDelayedByElection(p) || e.options.PolicyOverride.ApplyToChoice(e.leadership.admission.CanAdmitAtOnce(e.clock.now, flow.Class)) {
		v.admitAfterPredecessors(p)
		return
	}
	p.ticket = e.leadership.admission.Queue.AddWrite(e.clock.now, waitingWrite{v, p}, flow, len(p.Payload))
	if waiting.all.GetFirst() == nil {
		*waiting = waitingWrites{byOrigin: map[rangelog.ProcessID]policy.TicketList[waitingWrite]{}}
	}
	waiting.all, waiting.byOrigin[p.Origin] = append(waiting.all, p.ticket), append(waiting.byOrigin[p.Origin], p.ticket)
	if p.request.CanRenewKey() {
		waiting.renewals, waiting.uncheckedRenewals = append(waiting.renewals, p.ticket), append(waiting.uncheckedRenewals, p.ticket)
	}
	e.requestFlush()
}

// findFirst returns the oldest waiting proposal of origin, or nil.
func (w *waitingWrites) findFirst(origin rangelog.ProcessID) *proposal {
	tickets := w.byOrigin[origin]
	first := tickets.GetFirst()
	if first == nil {
		delete(w.byOrigin, origin)
		return nil
	}
	w.byOrigin[origin] = tickets
	return first.Write.proposal
}

// admitAfterPredecessors admits p. No earlier proposal of its origin can follow it in the log (rule R5), so each of those that
// waits is admitted first, or refused if its slot has had more than its share.
func (v *voter) admitAfterPredecessors(p *proposal) {
	v.resolvePredecessors(p)
	v.admitProposal(p)
}

func (v *voter) resolvePredecessors(p *proposal) {
	e, waiting := v.replica.engine, &v.leader.waiting
	for earlier := waiting.findFirst(p.Origin); earlier != nil && earlier != p; earlier = waiting.findFirst(p.Origin) {
		if earlier.IsResent || e.leadership.admission.CanAdmitEarly(e.clock.now, earlier.ticket) {
			v.admitProposal(earlier)
		} else {
			v.refuseWaitingProposal(earlier)
		}
	}
}

func (v *voter) admitProposal(p *proposal) {
	e := v.replica.engine
	if p.ticket.IsWaiting() {
		e.leadership.admission.Queue.ServeTicket(p.ticket)
		if e.hasDeadlinePassed(p.acceptDeadline) { // Its client may have had UNCERTAIN, and a later write may have passed it (rule R5).
			v.discardWaitingProposal(p)
			return
		}
	}
	if !v.isDelayedByElection(p) {
		p.offset = e.leadership.admission.AdmitWrite(e.clock.now, getFlow(p.request).Class, len(p.Payload))
	}
	v.proposals = append(v.proposals, p)
	v.prepareValues(p)
	v.notifyProposalProgress(p)
}

// refuseWaitingProposal keeps a proposal that was resent, since another copy of it may be in the log.
func (v *voter) refuseWaitingProposal(p *proposal) {
	if p.IsResent {
		return
	}
	if p.request.Position.ID != 0 { // Its refusal is an entry, which must keep the order of its origin.
		v.resolvePredecessors(p)
	}
	v.discardWaitingProposal(p)
}

func (e *Engine) admitDueWrites() {
	admission := &e.leadership.admission
	admission.Queue.VisitOverdueWrites(e.clock.now, policy.MaxQueueDelay, func(overdue waitingWrite) {
		overdue.voter.refuseWaitingProposal(overdue.proposal)
	})
	for due := admission.FindDueTicket(e.clock.now); due != nil; due = admission.FindDueTicket(e.clock.now) {
		due.Write.voter.admitAfterPredecessors(due.Write.proposal)
	}
}

// expireWaitingProposals drops those that have exceeded writeTimeout, and reports whether others remain.
func (v *voter) expireWaitingProposals() (hasWaiting bool) {
	e, all := v.replica.engine, &v.leader.waiting.all
	for first := all.GetFirst(); first != nil; first = all.GetFirst() {
		if e.clock.now.Sub(first.Write.proposal.receivedAt) <= writeTimeout {
			return true
		}
		v.discardWaitingProposal(first.Write.proposal)
	}
	v.leader.waiting = waitingWrites{}
	return false
}

// withdrawWaitingProposals ends their wait at the end of a term, so that they reach the next leader.
func (v *voter) withdrawWaitingProposals() {
	for write := range v.leader.waiting.all.IterateWrites() {
		v.replica.engine.leadership.admission.Queue.RemoveTicket(write.proposal.ticket)
		v.proposals = append(v.proposals, write.proposal)
	}
}
