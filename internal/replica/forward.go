package replica

import (
	"slices"
	"time"

	"leasekv/internal/command"
	"leasekv/internal/core/field"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
	"leasekv/internal/wire"
)

// watchPeer keeps the liveness of a possible forwarding target known for a while.
func (e *Engine) watchPeer(id topology.NodeID) *peer {
	p := e.getPeer(id)
	p.neededUntil = e.now.Add(5 * e.timing.Period)
	e.openHolderStream(p)
	return p
}

// maxOptionalForwards keeps the reads that piled up during a pause from overloading the nearest voter.
const maxOptionalForwards = 256

// chooseForwardTarget returns a holder in this site, or else the nearest healthy voter, or nil.
func (op *operation) chooseForwardTarget() *peer {
	e, rangeID := op.replica.engine, op.replica.id
	isUsable := func(p *peer) bool { return p != e.self && p.isLive && !slices.Contains(op.triedPeers, p) }
	if op.hop == fromClient {
		for _, id := range e.cluster.GetHolders(e.site, rangeID) {
			if p := e.watchPeer(id); isUsable(p) && p.health != leaving {
				return p
			}
		}
	}
	if op.hop == fromRemoteSite {
		return nil
	}
	// A read that can wait here does so rather than load a congested voter, whose congestion may be why it must wait.
	canWait := !op.needsEntry && op.replica.IsLoaded && op.replica.install == nil && op.replica.hasLiveMajority()
	if canWait && len(e.forwards) >= maxOptionalForwards {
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

// getForwardCost returns the round trip, or a higher value for a peer that is impaired or has not answered yet.
func (p *peer) getForwardCost() time.Duration {
	if p.health >= impaired || !p.isResponsive() {
		return time.Minute + p.roundTrip.GetEstimate()
	}
	return p.roundTrip.GetEstimate()
}

func (op *operation) forward(target *peer) {
	r, e := op.replica, op.replica.engine
	next := fromRemoteSite
	if node := e.cluster.GetNode(target.id); op.hop == fromClient && node != nil && node.Site == e.site {
		next = fromSite
	}
	if next == fromSite && op.needsEntry && target.EchoAt < op.arrivedAt {
		op.holdUntilEcho(target)
		return
	}
	if !op.enterPath(target) {
		return
	}
	e.lastSequence++
	op.sequence, op.forwardedTo = e.lastSequence, target
	if op.triedPeers = append(op.triedPeers, target); len(op.triedPeers) == 1 {
		e.forwardList = append(e.forwardList, op)
	}
	e.forwards[op.sequence] = op
	if op.needsEntry {
		r.forwardedWrites, r.forwardPeer = append(r.forwardedWrites, op), target
	}
	outbox := e.getOutbox(e.watchPeer(target.id), transport.RequestChannel)
	op.streamToken = target.holderStream.token
	*outbox = appendRecord(*outbox, forwardRecord, r.id, uint64(e.processID), op.sequence, uint64(next),
		field.EncodeDuration(op.deadline.Sub(e.now)-hopMargin), op.getOldestPredecessor())
	*outbox = wire.AppendBytes(*outbox, op.getPayload())
}

func (op *operation) endForward() {
	delete(op.replica.engine.forwards, op.sequence)
	op.forwardedTo = nil
	for r := op.replica; len(r.forwardedWrites) > 0 && r.forwardedWrites[0].forwardedTo == nil; {
		r.forwardedWrites[0], r.forwardedWrites = nil, r.forwardedWrites[1:]
	}
}

// abandonForwards ends the forwarded writes to the range, because a later write is about to overtake them.
func (r *replica) abandonForwards() {
	for _, op := range r.engine.forwardList {
		if target := op.forwardedTo; op.replica == r && op.needsEntry && target != nil {
			op.endForward()
			op.fail("node " + r.engine.getNodeName(target.id) + " became unreachable while it had the command")
		}
	}
}

func (e *Engine) receiveRequestRecords(from *peer, reader *wire.Reader) {
	for reader.HasMore() {
		switch kind, r := readKind(reader), e.readReplica(reader); kind {
		case proposalRecord:
			r.receiveProposal(reader)
		case refusalRecord:
			if sequence := reader.ReadUvarint(); rangelog.ProcessID(reader.ReadUint64()) == e.processID {
				r.receiveRefusal(sequence)
			}
		case forwardRecord:
			r.receiveForward(from, reader)
		case forwardReplyRecord:
			process, op, result, reply := reader.ReadUvarint(), e.forwards[reader.ReadUvarint()], reader.ReadUvarint(), reader.ReadBytes()
			if result > uint64(uncertain) {
				reader.Fail()
			} else if reader.GetError() == nil && rangelog.ProcessID(process) == e.processID && op != nil {
				op.receiveForwardReply(from, outcome(result), reply)
			}
		default:
			reader.Fail()
		}
	}
}

// maxQueuedReplyBytes leaves room for the largest reply in the transport's queue, which drops every message when full.
const maxQueuedReplyBytes = 32 << 20

func (r *replica) receiveForward(from *peer, reader *wire.Reader) {
	e := r.engine
	process, sequence, source, timeout := reader.ReadUvarint(), reader.ReadUvarint(), hop(reader.ReadUvarint()), field.ReadDuration(reader)
	oldestPredecessor := reader.ReadUvarint()
	request, err := command.Decode(reader.ReadBytes())
	if err != nil || source != fromSite && source != fromRemoteSite {
		reader.Fail()
		return
	}
	sendReply := func(reply []byte, result outcome) {
		if request.IsReadOnly && len(reply) > 16<<10 &&
			int64(e.options.Network.GetQueuedBytes(from.id, transport.RequestChannel)) > min(e.options.MemoryBytes/8, maxQueuedReplyBytes) {
			reply, result = command.EncodeTryAgain("too many large replies are queued for this node"), refused
		}
		outbox := e.getOutbox(from, transport.RequestChannel)
		*outbox = wire.AppendBytes(appendRecord(*outbox, forwardReplyRecord, r.id, process, sequence, uint64(result)), reply)
	}
	if from.hasReceivedPredecessor(rangelog.ProcessID(process), sequence, oldestPredecessor) {
		e.startOperation(request, source, min(timeout, clientTimeout), sendReply)
	} else {
		sendReply(command.EncodeTryAgain("an earlier write may still be in progress from before the restart of another node"), refused)
	}
}

func (op *operation) receiveForwardReply(from *peer, result outcome, reply []byte) {
	e := op.replica.engine
	op.endForward()
	node := e.cluster.GetNode(from.id)
	isInSite := node != nil && node.Site == e.site
	switch {
	case result == refused && !op.needsEntry && !isInSite:
		op.route()
	case result >= refused:
		op.finish(reply, result)
	case isInSite:
		op.finish(reply, max(result, answeredInSite))
	default:
		op.finish(reply, answeredRemotely)
	}
}

// mayBeLost reports whether the lease stream to the target was reset since the forward, as by a restart that is
// shorter than the silence timeout.
func (op *operation) mayBeLost() bool {
	s := op.forwardedTo.holderStream
	return s == nil || s.token != op.streamToken
}

// reviewForwards ends the forwards that timed out, and sends a read again if its target has failed or restarted.
func (e *Engine) reviewForwards() {
	for _, op := range e.forwardList {
		switch target := op.forwardedTo; {
		case target == nil:
		case e.now > op.deadline:
			op.endForward()
			op.fail("timeout while forwarding to node " + e.getNodeName(target.id))
		case !target.isLive && !op.needsEntry:
			op.endForward()
			op.route()
		case op.mayBeLost() && op.needsEntry:
			op.deadline = min(op.deadline, e.now.Add(e.timing.GetMaxLead()))
		case op.mayBeLost():
			op.endForward()
			op.forward(target)
		}
	}
	e.forwardList = slices.DeleteFunc(e.forwardList, func(op *operation) bool { return op.done == nil })
}
