package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// route executes the operation here if possible, and otherwise at another holder.
func (op *operation) route() {
	if op.needsEntry {
		op.routeWrite()
	} else {
		op.routeRead()
	}
}

func (op *operation) routeRead() {
	r := op.replica
	r.waiters.removeOperation(op) // A forwarded read may be one.
	op.lacksLease = !op.canUseLease()
	switch {
	case op.hop == message.FromClient && op.exceedsClusterVersion():
		op.refuseReadOfLaterVersion()
	case op.isClockBehind(r.engine.clock.now) && r.canConfirmReads():
		op.awaitClockBound()
	case !op.lacksLease && r.startRead(op) || op.tryForward():
	case r.canConfirmReads():
		r.awaitConfirmation(&r.unconfirmed, op)
	default:
		op.refuse()
	}
}

func (r *replica) canConfirmReads() bool {
	return r.state.IsLoaded && (r.hasLiveMajority() || r.mayRegainMajority())
}

// routeWrite keeps the writes to a range in order: a write follows the path of those that are in progress, or is
// held until they have ended.
func (op *operation) routeWrite() {
	if op.isOvertakenAfterRefusal() {
		op.finish(op.refusal, message.Refused)
		return
	}
	if op.hop == message.FromClient && !op.request.IsReadOnly && !op.applyClusterVersion() {
		return
	}
	r, canForward := op.replica, op.hop != message.FromRemoteSite
	if canForward && len(r.forwardedWrites) > 0 && r.engine.hasTargetFailed(r.forwardPeer) {
		r.abandonForwards()
	}
	switch {
	case len(r.heldWrites) > 0 || r.isDrainingProposals() || canForward && r.isDrainingForwards():
		r.holdWrite(op)
	case canForward && len(r.forwardedWrites) > 0:
		op.forward(r.forwardPeer)
	case canForward && len(r.writes) == 0 && r.getPinnedPath() != nil:
		op.forward(r.uncertainPath)
	case op.needsPauseCheck(r.getWriteTarget()):
		r.holdWrite(op)
	case r.canOriginate():
		r.startWrite(op)
	case r.mayRegainMajority():
		r.holdWrite(op)
	case len(r.writes) > 0:
		op.refuse()
	default:
		op.forwardOrRefuse()
	}
}

// tryForward reports whether another node can take the operation, and sends it there if so.
func (op *operation) tryForward() bool {
	target := op.chooseForwardTarget()
	if target != nil {
		op.replica.engine.origin.timeouts.removeOperation(op)
		op.forward(target)
	}
	return target != nil
}

func (op *operation) forwardOrRefuse() {
	if !op.tryForward() {
		op.refuse()
	}
}

func (op *operation) refuse() {
	if blockage := op.replica.findMajorityBlockage(); blockage.Cause != recovery.NotBlocked {
		op.finish(command.EncodeClusterDown("the key's range is blocked: "+op.replica.engine.describeBlockage(blockage)), message.Refused)
	} else if op.replica.hasLiveMajority() {
		op.finish(slices.Clone(replyNoCurrentCopy), message.Refused)
	} else {
		op.finish(slices.Clone(replyUnreachableMajority), message.Refused)
	}
}

func (r *replica) hasLiveMajority() bool {
	voters := r.getVoters()
	return r.engine.isQuorum(voters, mayBeLive) && r.findMajorityBlockage().Cause == recovery.NotBlocked
}

// isDrainingProposals reports whether new writes wait for those that this node proposed, to be forwarded afterwards.
func (r *replica) isDrainingProposals() bool {
	return len(r.writes) > 0 && (r.isLeaving() || r.isExcludedAndBehind())
}

// isDrainingForwards reports whether new writes wait for the forwarded ones, to start here again or to avoid a
// target that is silent, has restarted, refuses or is about to stop. If they followed them instead, a busy range would forward
// forever, and its writes would fail with the target.
func (r *replica) isDrainingForwards() bool {
	return len(r.forwardedWrites) > 0 && (!r.isForwardTargetUsable() || r.canOriginate() && r.forwardPeer != r.getPinnedPath())
}

func (r *replica) isForwardTargetUsable() bool {
	return r.forwardPeer.isLive && r.forwardPeer.health != leaving && !r.engine.isIsolatedSameSitePeer(r.forwardPeer) &&
		!r.forwardedWrites[0].mayBeLost() && !r.hasForwardTargetRefused()
}

// areForwardsStalled reports whether held has waited too long for them. Bulk writes are slow without a fault, and other bulk writes can wait.
func (r *replica) areForwardsStalled(held []*operation) bool {
	isPaced := r.forwardedWrites[0].request.Priority.IsBulk() && r.isForwardTargetUsable() &&
		!slices.ContainsFunc(held, func(op *operation) bool { return !op.request.Priority.IsBulk() })
	return !isPaced && r.engine.clock.now.Sub(held[0].arrivedAt) > r.engine.timing.Period*3/4
}

// routeHeldWrites routes the held writes once none is in progress on the previous path.
func (r *replica) routeHeldWrites() {
	held := slices.DeleteFunc(r.heldWrites, func(op *operation) bool {
		if r.engine.clock.now > op.deadline {
			op.finish(command.EncodeTryAgain("timeout while the key's range moved to another node"), message.Refused)
		}
		return op.done == nil
	})
	if len(held) > 0 && r.isDrainingForwards() && (r.engine.hasTargetFailed(r.forwardPeer) || r.areForwardsStalled(held)) {
		r.abandonForwards()
	}
	r.heldWrites = held
	if !r.isDrainingForwards() && !r.isDrainingProposals() {
		r.heldWrites = nil
		for _, op := range held {
			op.route()
		}
	}
}
