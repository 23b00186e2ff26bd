package replica

import (
	"math"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// canOriginate reports whether this node will learn the outcome of a write from its own committed log in time.
func (r *replica) canOriginate() bool {
	isCurrent := len(r.writes) > 0 || r.getFeedLag() < r.engine.timing.GetMaxGrantDuration() && !r.follower.isSnapshotPending && !r.isExcludedAndBehind()
	return r.state.IsLoaded && r.follower.install == nil && len(r.voterSubscriptions) > 0 && !r.isLeaving() && isCurrent && r.hasLiveMajority()
}

// getWriteTarget returns the leader, or nil if it is unknown, has failed, or is cut off from voters that can replace it.
func (r *replica) getWriteTarget() *peer {
	if r.isCoveredBy(r.leaderHint) && (r.leaderHint.health != isolated || !r.hasElectableMajority()) {
		return r.leaderHint
	}
	return nil
}

func (r *replica) hasElectableMajority() bool {
	voters := r.getVoters()
	isElectable := func(p *peer) bool { return r.isCoveredBy(p) && p.health.canWinElection() }
	return r.engine.isQuorum(voters, isElectable)
}

func (r *replica) startWrite(op *operation) {
	if !op.enterPath(r.engine.self) {
		return
	}
	r.resendWritesIfDue()
	r.engine.origin.lastSequence++
	op.sequence = r.engine.origin.lastSequence
	op.offset = r.engine.origin.proposalWindow.AddWrite(r.engine.clock.now, op.getExpectedSize())
	op.firstSentAt, op.firstTarget = r.engine.clock.now, r.writeTarget
	r.writes = append(r.writes, op)
	r.engine.origin.timeouts.addOperation(op)
	r.sendWrite(len(r.writes) - 1)
	r.scheduleTick()
}

// sendWrite sends a write to the leader. Without one it goes to every voter, so that it is already there when one
// of them wins the election.
func (r *replica) sendWrite(index int) {
	e, op := r.engine, r.writes[index]
	if op.sentAt != 0 && e.clock.now.Sub(op.firstSentAt) > clientTimeout/2 {
		op.extendTimeout()
	}
	op.isResent, op.sentAt = op.sentAt != 0 || r.writeTarget == nil, e.clock.now
	p := proposal{startedAt: op.arrivedAt, timeoutStart: op.timeoutStart, acceptDeadline: op.issueDeadline(math.MaxInt64), Proposal: message.Proposal{
		RequestID: rangelog.RequestID{Origin: e.processID, Sequence: op.sequence}, OriginNode: e.self.id,
		AfterIndex: r.state.Log.GetLastIndex(), IsResent: op.isResent, Payload: op.encodePayload(), Arrival: op.arrival, Submission: op.getSubmission(),
	}}
	p.Priority = op.encodePriority(op.request.Priority)
	if index > 0 {
		p.Previous = r.writes[index-1].sequence
	}
	for subscriptionIndex := range r.voterSubscriptions {
		if target := r.voterSubscriptions[subscriptionIndex].peer; target == r.writeTarget || r.writeTarget == nil && r.isCoveredBy(target) {
			r.hasUnsentCopy = !r.sendProposal(target, &p) || r.hasUnsentCopy
		}
	}
}

func (r *replica) resendWrites() {
	r.writeTarget, r.hasUnsentCopy = r.getWriteTarget(), false
	for index := range r.writes {
		r.sendWrite(index)
	}
}

// resendToElectorate sends a write again if it waits at the voters for an election.
func (r *replica) resendToElectorate(op *operation) {
	if r.writeTarget != nil {
		return
	}
	if index := slices.Index(r.writes, op); index >= 0 {
		r.sendWrite(index)
	}
}

// getResendTimeout returns the time within which a write commits unless it was lost. A write that may be queued at
// the leader gets longer, because a second copy would add to the load, and could not be refused.
func (e *Engine) getResendTimeout(target *peer) time.Duration {
	if target == nil || target.hasQueuedWrites || target.isCongested || e.congestionMonitor.isCongested {
		return e.timing.Period
	}
	return min(2*max(target.maxHolderRoundTrip, e.leases.maxRoundTrip)+e.timing.GetSilenceTimeout()+2*target.jitter.GetEstimate(e.clock.now), e.timing.Period)
}

// resendWritesIfDue sends the writes again if the leader has failed, or if the oldest may have been lost.
func (r *replica) resendWritesIfDue() {
	e := r.engine
	isOverdue := len(r.writes) > 0 && e.clock.now.Sub(r.writes[0].sentAt) > max(e.getResendTimeout(r.writeTarget), 3*e.getProposalDelay(r.writeTarget))
	isUnsent := r.hasUnsentCopy && (len(r.writes) == 0 || e.clock.now.Sub(r.writes[0].sentAt) >= maxFlushInterval)
	if r.getWriteTarget() != r.writeTarget || isUnsent || isOverdue && !r.mayHaveLargeWriteInTransit() {
		r.resendWrites()
	}
}

func (r *replica) setLeaderHint(term uint64, leaderPeer *peer) {
	if term <= r.leaderTerm || lineage.GetEpoch(term) != r.state.Epoch {
		return
	}
	r.leaderTerm, r.leaderHint = term, leaderPeer
	r.resendWrites()
	if r.isVoting() {
		r.voter.processReady()
		r.voter.observeTerm(term)
		r.requestReroute()
	}
}

// completeWrite matches a committed entry with this node's write. Sequences increase along the log, so an earlier
// write that is not in it by now never will be.
func (r *replica) completeWrite(committed *rangelog.Entry) {
	for len(r.writes) > 0 && r.writes[0].sequence <= committed.Request.Sequence {
		op := r.writes[0]
		r.writes[0], r.writes = nil, r.writes[1:]
		if op.sequence == committed.Request.Sequence {
			op.target, op.reply, op.copiesExpireAt = committed.Position, committed.Reply, 0
			op.recordDelivery(committed)
			op.recordCommitWait(committed)
			r.addWaiter(op)
		} else {
			op.finish(command.EncodeTryAgain("the leader did not accept the command"), message.Refused)
		}
	}
}

// receiveRefusal ends a write whose only copy the leader refused.
func (r *replica) receiveRefusal(sequence uint64, shortage message.Shortage) {
	index := slices.IndexFunc(r.writes, func(op *operation) bool { return op.sequence == sequence })
	if index >= 0 && !r.writes[index].isResent {
		r.engine.origin.proposalWindow.DiscardWrites(r.writes[index].offset)
		if shortage.Node != 0 {
			r.writes[index].finish(r.engine.encodeShortage(shortage), message.Refused)
		} else {
			r.writes[index].refuseExcessWrite(replyLeaderOverloaded)
		}
		r.writes = slices.Delete(r.writes, index, index+1)
	}
}

// abandonWrites ends the writes whose entries the committed log may have skipped.
func (r *replica) abandonWrites() {
	for _, op := range r.writes {
		op.fail("this node caught up through a snapshot while the command was in progress")
	}
	r.writes = nil
}

// maxExtensionDelay is how long after its deadline a write can be extended. With clientTimeout it is below a client's 5 s.
const maxExtensionDelay = time.Second

// extendTimeout adds the request's ExtraTimeout once, and reports whether it did. It does not in an outage: the deadline of
// the next copy would delay UNCERTAIN, and every reply behind it. Nor does it after a pause, in which the client may have timed out.
func (op *operation) extendTimeout() bool {
	r, e := op.replica, op.replica.engine
	if op.request.ExtraTimeout == 0 || op.isExtended || op.done == nil || op.uncertainReply != nil || op.path != e.self ||
		e.clock.now.Sub(op.deadline) > maxExtensionDelay ||
		!r.hasLiveMajority() && !r.mayRegainMajority() && !e.isOverloadRecent() && !e.mayHaveInputBacklog() {
		return false
	}
	op.isExtended = true
	e.origin.timeouts.removeOperation(op)
	op.setDeadline(op.deadline.Add(op.request.ExtraTimeout))
	e.origin.timeouts.addOperation(op)
	return true
}
