package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// watchPeer keeps the liveness of a possible forwarding target known for a while.
func (e *Engine) watchPeer(id topology.NodeID) *peer {
	p := e.getPeer(id)
	p.neededUntil = e.clock.now.Add(5 * e.timing.Period)
	e.openHolderStream(p)
	return p
}

// optionalForwardsPerTick keeps the reads of a node that has fallen behind from overloading the nearest voter, and their
// replies from taking the feed's bandwidth.
const optionalForwardsPerTick = 24

// chooseForwardTarget returns a holder in this site, or else the nearest healthy voter, or nil. A write goes to a peer that has
// just refused one only if there is no other, or if this node is isolated and so could reach no other.
func (op *operation) chooseForwardTarget() *peer {
	wasTried := func(p *peer) bool { return slices.Contains(op.triedPeers, p) }
	if r := op.replica; op.needsEntry && r.engine.healthMonitor.isolatedSince == 0 && !r.engine.origin.forwardRefusals.isEmpty() {
		if target := op.chooseTargetExcept(func(p *peer) bool { return wasTried(p) || r.hasRefusedRecently(p) }); target != nil {
			return target
		}
	}
	if op.sender != nil && !op.needsEntry { // The sender had no lease, and could not forward the read again.
		if target := op.chooseTargetExcept(func(p *peer) bool { return wasTried(p) || p == op.sender }); target != nil {
			return target
		}
	}
	return op.chooseTargetExcept(wasTried)
}

func (op *operation) chooseTargetExcept(isExcluded func(*peer) bool) *peer {
	e := op.replica.engine
	isUsable := func(p *peer) bool { return p != e.self && p.isLive && !isExcluded(p) }
	if op.hop == message.FromClient {
		if p := op.chooseHolderInSite(isUsable); p != nil {
			return p
		}
	}
	if op.hop == message.FromRemoteSite {
		return nil
	}
	// A read that can wait here does so rather than load a congested voter, whose congestion may be why it must wait.
	canWait := op.canWaitLocally()
	if canWait && e.tickBudget.optionalForwards <= 0 {
		return nil
	}
	var best *peer
	for _, id := range op.replica.getVoters() {
		if p := e.watchPeer(id); isUsable(p) && (!canWait || !p.isCongested) && (best == nil || p.getForwardCost() < best.getForwardCost()) {
			best = p
		}
	}
	return best
}

func (op *operation) canWaitLocally() bool {
	r := op.replica
	return !op.needsEntry && r.state.IsLoaded && !r.isLeaving() && r.follower.install == nil && r.hasLiveMajority()
}

// getForwardCost returns the round trip, or a higher value for a peer that is impaired or has not answered yet.
func (p *peer) getForwardCost() time.Duration {
	if p.health >= impaired || !p.isResponsive() {
		return time.Minute + p.roundTrip.GetEstimate()
	}
	return p.roundTrip.GetEstimate()
}

func (op *operation) forward(target *peer) {
	r, e := op.replica, op.replica.engine
	next := message.FromRemoteSite
	if node := e.cluster.GetNode(target.id); op.hop == message.FromClient && node != nil && node.Site == e.site {
		next = message.FromSite
	}
	if next == message.FromSite && op.needsEntry && target.EchoAt < op.arrivedAt || op.acceptDeadline != 0 && !target.hasCurrentReference() ||
		op.needsPauseCheck(target) {
		op.holdUntilEcho(target)
		return
	}
	if !op.enterPath(target) {
		return
	}
	e.origin.lastSequence++
	op.sequence, op.forwardedTo, op.forwardedAt = e.origin.lastSequence, target, e.clock.now
	op.triedPeers = append(op.triedPeers, target)
	if len(op.triedPeers) == 1 {
		e.origin.forwardList = append(e.origin.forwardList, op)
	}
	e.origin.forwards[op.sequence] = op
	op.awaitRemoteAdmission()
	if op.needsEntry {
		r.forwardedWrites, r.forwardPeer = append(r.forwardedWrites, op), target
	} else if next == message.FromRemoteSite {
		e.tickBudget.optionalForwards--
	}
	outbox := e.getOutbox(e.watchPeer(target.id), transport.RequestChannel)
	op.streamToken, op.targetProcess, op.isInterrupted = target.holderStream.state.GetToken(), target.reference.process, false
	*outbox = message.Forward{
		RequestID: rangelog.RequestID{Origin: e.processID, Sequence: op.sequence}, Hop: next,
		Timeout: op.deadline.Sub(e.clock.now) - hopMargin, OldestPredecessor: op.getOldestPredecessor(), Payload: op.encodePayload(), Priority: op.encodeForwardPriority(),
		Deadline: e.encodeDeadline(target, op.issueDeadline(op.getForwardLifetime(target)), op.timeoutStart), ReadTime: op.getForwardedReadTime(),
		Submission: op.getForwardedSubmission(),
	}.AppendTo(*outbox, r.id)
}

func (op *operation) endForward() {
	delete(op.replica.engine.origin.forwards, op.sequence)
	op.forwardedTo = nil
	op.endRemoteQueueing()
	for r := op.replica; len(r.forwardedWrites) > 0 && r.forwardedWrites[0].forwardedTo == nil; {
		r.forwardedWrites[0], r.forwardedWrites = nil, r.forwardedWrites[1:]
	}
}

// abandonReadForward ignores the reply to a forwarded read that is a waiter too.
func (op *operation) abandonReadForward() {
	if op.forwardedTo != nil && !op.needsEntry {
		op.endForward()
	}
}

// abandonForwards ends the forwarded writes to the range, because a later write is about to overtake them.
func (r *replica) abandonForwards() {
	for _, op := range r.engine.origin.forwardList {
		if op.replica == r && op.needsEntry && op.forwardedTo != nil {
			op.abandonForward()
		}
	}
}

func (op *operation) abandonForward() {
	name := op.replica.engine.getNodeName(op.forwardedTo.id)
	op.endForward()
	op.fail("node " + name + " became unreachable while it had the command")
}

func (op *operation) hasTargetRestarted() bool {
	return op.forwardedTo.reference.process != op.targetProcess
}

func (e *Engine) receiveRequestRecords(from *peer, d *message.Decoder) {
	for d.ReadNext() {
		switch d.Kind {
		case message.ProposalKind:
			received := d.ReadProposal()
			// A copy whose deadline is unknown counts as lost, and so is resent. The leader would refuse it as overdue, and let the origin's next write overtake it.
			if request := e.decodeRequest(d, received.Payload, received.Priority, received.Submission); d.IsValid() && !e.isReferenceObsolete(received.Deadline) {
				e.getReplica(d.Range).requireSenderEcho(from)
				e.getReplica(d.Range).receiveProposal(&proposal{
					Proposal: received, request: request, startedAt: e.clock.now.Add(-received.Age), receivedAt: e.clock.now, acceptDeadline: e.decodeDeadline(received.Deadline),
					timeoutStart: e.getRemoteTimeoutStart(received.Deadline), needsPauseCheck: !e.isPauseExcludedBySender(from, received.SentAt),
				})
			}
		case message.RefusalKind:
			if refusal := d.ReadRefusal(); d.IsValid() && refusal.Origin == e.processID {
				e.getReplica(d.Range).receiveRefusal(refusal.Sequence, refusal.Shortage)
			}
		case message.ForwardKind:
			forward := d.ReadForward()
			if request := e.decodeRequest(d, forward.Payload, forward.Priority, forward.Submission); d.IsValid() && forward.Hop != message.FromClient {
				e.getReplica(d.Range).receiveForward(from, forward, request)
			}
		case message.ForwardReplyKind:
			reply := d.ReadForwardReply()
			if op := e.origin.forwards[reply.Sequence]; d.IsValid() && reply.Origin == e.processID && op != nil {
				op.receiveForwardReply(from, reply.Outcome, reply.Reply)
			}
		case message.ForwardAdmissionKind:
			if id := d.ReadRequestID(); id.Origin == e.processID && e.origin.forwards[id.Sequence] != nil {
				e.origin.forwards[id.Sequence].endRemoteQueueing()
			}
		case message.ForwardRenewalKind:
			if renewal := d.ReadForwardRenewal(); d.IsValid() {
				e.receiveForwardRenewal(renewal)
			}
		default:
		}
	}
}

// decodeRequest rejects the current record unless payload is a request to its range.
func (e *Engine) decodeRequest(d *message.Decoder, payload []byte, priority uint64, submission message.Submission) *command.Request {
	request, err := command.DecodeWithUser(payload)
	if err != nil || e.locateRequest(request) != d.Range {
		d.RejectRecord()
	} else {
		decodePriority(priority, request)
		e.decodePosition(request, submission)
		request.Scripts = &e.scripts.cache
	}
	return request
}

// maxQueuedReplyBytes leaves room for the largest reply in the transport's queue, which drops every message when full.
const maxQueuedReplyBytes = 32 << 20

var replyTooManyLargeReplies = command.EncodeTryAgain("too many large replies are queued for this node")

func (e *Engine) getQueuedRequestBytes(p *peer) int64 {
	return int64(e.options.Network.GetQueuedBytes(p.id, transport.RequestChannel) + len(p.outbox[transport.RequestChannel]))
}

// hasCapacityForLargeReply bounds the queue to target, and the sum of all queues. The sum has room for a full queue beside
// that of a failed peer, and does not affect a queue that is short.
func (e *Engine) hasCapacityForLargeReply(target *peer) bool {
	queuedBytes := e.getQueuedRequestBytes(target)
	if queuedBytes <= command.MaxValueSize {
		return true
	}
	var totalBytes int64
	for _, p := range e.peerList {
		totalBytes += e.getQueuedRequestBytes(p)
	}
	return queuedBytes <= min(e.options.MemoryBytes/8, maxQueuedReplyBytes) && totalBytes <= e.options.MemoryBytes/4
}

func (r *replica) receiveForward(from *peer, forward message.Forward, request *command.Request) {
	e := r.engine
	sendReply := func(reply []byte, result message.Outcome) {
		delete(e.origin.receivedForwards, forward.RequestID)
		if request.IsReadOnly && len(reply) > 16<<10 && !e.hasCapacityForLargeReply(from) {
			reply, result = replyTooManyLargeReplies, message.Refused
		}
		outbox := e.getOutbox(from, transport.RequestChannel)
		*outbox = message.ForwardReply{RequestID: forward.RequestID, Outcome: result, Reply: reply}.AppendTo(*outbox, r.id)
	}
	if request.Priority.IsBulk() {
		request.QueueObserver = &forwardObserver{r, from, forward.RequestID}
	}
	if from.hasReceivedPredecessor(forward.Origin, forward.Sequence, forward.OldestPredecessor) {
		op := e.newOperation(request, forward.Hop, min(forward.Timeout, clientTimeout), sendReply)
		op.sender, op.waitTime, op.followsLowerPriorities = from, forward.Submission.WaitTime, forward.Submission.FollowsLowerPriorities
		op.setReadTime(forward.ReadTime)
		if op.acceptDeadline = e.decodeDeadline(forward.Deadline); op.acceptDeadline != 0 {
			if e.origin.receivedForwards == nil {
				e.origin.receivedForwards = map[rangelog.RequestID]*operation{}
			}
			e.origin.receivedForwards[forward.RequestID] = op
			op.timeoutStart = e.getRemoteTimeoutStart(forward.Deadline)
			r.requireSenderEcho(from)
		}
		e.admitOperation(op)
	} else {
		reply := command.EncodeTryAgain("an earlier write may still be in progress from before the restart of another node")
		e.recordReply(request, reply)
		sendReply(reply, message.Refused)
	}
}

func (op *operation) receiveForwardReply(from *peer, result message.Outcome, reply []byte) {
	e := op.replica.engine
	if op.endForward(); result != message.Refused {
		op.recordForwardEffect()
	}
	node := e.cluster.GetNode(from.id)
	isInSite := node != nil && node.Site == e.site
	switch {
	case result == message.Refused && !op.needsEntry && (!isInSite || e.canBypassRefusal(reply)):
		op.route()
	case result == message.Uncertain:
		op.abandonWrite(reply)
	case result == message.Refused && op.needsEntry:
		op.receiveWriteRefusal(from, reply)
	case result == message.Refused:
		op.finish(reply, result)
	case isInSite:
		op.finish(reply, max(result, message.AnsweredInSite))
	default:
		op.finish(reply, message.AnsweredRemotely)
	}
}

// ObserveReplacement is told that a RequestChannel connection to or from the node was replaced, so commands or replies
// may be lost.
func (e *Engine) ObserveReplacement(id topology.NodeID) {
	e.readClock()
	for _, op := range e.origin.forwardList {
		if op.forwardedTo != nil && op.forwardedTo.id == id {
			op.isInterrupted = true
		}
	}
	e.expireForwards()
	e.publishChanges()
}

// mayBeLost reports whether a connection or the lease stream to the target was reset since the forward, as by a
// restart that is shorter than the silence timeout.
func (op *operation) mayBeLost() bool {
	s := op.forwardedTo.holderStream
	return op.isInterrupted || s == nil || s.state.GetToken() != op.streamToken
}

// hasRegainedLease reports whether a read that was forwarded for lack of a lease can be answered here. A lapse after a stall
// ends within a round trip, and the target may be stalled too.
func (op *operation) hasRegainedLease() bool {
	return op.lacksLease && op.canWaitLocally() && op.canUseLease()
}

// expireForwards ends the forwards that timed out, and sends a read again if its target has failed, restarted or is saturated.
func (e *Engine) expireForwards() {
	for _, op := range e.origin.forwardList {
		switch target := op.forwardedTo; {
		case target == nil:
		case e.clock.now > op.deadline:
			op.endForward()
			op.fail("timeout while forwarding to node " + e.getNodeName(target.id))
		case !target.isLive && !op.needsEntry, target.isCongested && e.isPaced() && op.canWaitLocally(), op.hasRegainedLease():
			op.endForward()
			op.route()
		case op.acceptDeadline != 0 && (op.hasTargetRestarted() || e.hasTargetFailed(target) && op.getCopyLifetime() <= 0):
			op.abandonForward()
		case op.mayBeLost() && op.needsEntry:
			op.deadline = min(op.deadline, e.clock.now.Add(e.timing.GetMaxLead()))
		case op.mayBeLost():
			op.endForward()
			op.forward(target)
		case target.isLive && !e.isIsolatedSameSitePeer(target):
			op.renewForwardIfDue()
		}
	}
	e.origin.forwardList = slices.DeleteFunc(e.origin.forwardList, func(op *operation) bool { return op.done == nil })
}
