package replica

import (
	"slices"
	"sort"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// A peer that cannot serve a range, such as a former or an isolated voter, still answers as a live node. Only its refusals show that
// the range's writes need another path. They take it once the earlier forwards have ended (rule R5), the refused ones first.

type forwardPath struct {
	replica *replica
	target  *peer
}

// forwardRefusal is the last refusal of a write on a forwardPath.
type forwardRefusal struct {
	receivedAt clock.Instant
	// lastSequence is at least the sequence of every forward that was sent before it.
	lastSequence uint64
}

// receiveWriteRefusal holds the write for another path, once, or ends it. TRYAGAIN ends it, since every path leads to the same leader.
func (op *operation) receiveWriteRefusal(target *peer, reply []byte) {
	r, e := op.replica, op.replica.engine
	if protocol.ClassifyReply(reply) == protocol.Unavailable {
		e.origin.forwardRefusals.setValue(e, forwardPath{r, target}, forwardRefusal{e.clock.now, e.origin.lastSequence})
	}
	if op.refusal != nil || !e.canBypassRefusal(reply) {
		op.finish(reply, message.Refused)
		return
	}
	// It precedes the writes that were not sent yet. Replies can arrive in any order.
	index := sort.Search(len(r.heldWrites), func(index int) bool {
		return r.heldWrites[index].refusal == nil || r.heldWrites[index].sequence > op.sequence
	})
	op.refusal, r.heldWrites = reply, slices.Insert(r.heldWrites, index, op)
	r.scheduleTick()
}

func (op *operation) recordForwardEffect() {
	if r := op.replica; op.needsEntry {
		r.lastEffectiveForward = max(r.lastEffectiveForward, op.sequence)
	}
}

// isOvertakenAfterRefusal reports whether a second attempt could follow a later write. It is final once the forwards have ended.
func (op *operation) isOvertakenAfterRefusal() bool {
	return op.refusal != nil && op.replica.lastEffectiveForward > op.sequence
}

// hasRefusedRecently reports whether another target is preferred to target.
func (r *replica) hasRefusedRecently(target *peer) bool {
	refusal, isFound := r.engine.origin.forwardRefusals.findValue(forwardPath{r, target})
	return isFound && r.engine.clock.now.Sub(refusal.receivedAt) < r.engine.timing.Period
}

// hasForwardTargetRefused reports whether forwardPeer has refused a write since the oldest of forwardedWrites was sent.
// It is false again once that peer is chosen anew, for lack of a better one, so that its writes still run concurrently.
func (r *replica) hasForwardTargetRefused() bool {
	refusal, isFound := r.engine.origin.forwardRefusals.findValue(forwardPath{r, r.forwardPeer})
	return isFound && r.forwardedWrites[0].sequence <= refusal.lastSequence
}
