package replica

import (
	"fmt"

	"leasekv/internal/core/lineage"
)

// failInvariant stops the node: its state contradicts the protocol, so no further answer can be trusted.
func (r *replica) failInvariant(format string, arguments ...any) {
	r.engine.options.Host.Fail(fmt.Errorf("invariant violated in range %d: %s", r.id, fmt.Sprintf(format, arguments...)))
}

// checkInvariants runs before each view is published. Every check takes constant time.
func (r *replica) checkInvariants() {
	last := r.log.getLast()
	switch {
	case !r.isLoaded:
	case r.log.base.Index > r.storedIndex || r.storedIndex > r.visible.Index || r.visible.Index > min(r.releasedIndex, last.Index):
		r.failInvariant("base index %d, storedIndex %d, visible index %d, releasedIndex %d and last index %d are out of order",
			r.log.base.Index, r.storedIndex, r.visible.Index, r.releasedIndex, last.Index)
	case r.log.getPosition(r.visible.Index) != r.visible:
		r.failInvariant("the visible position %+v is not in the committed log", r.visible)
	case r.durableIndex > r.storedIndex:
		r.failInvariant("durableIndex %d exceeds storedIndex %d", r.durableIndex, r.storedIndex)
	case len(r.intents) > 0 && r.isResolved(r.intents[0].Position):
		r.failInvariant("the intent at %+v is resolved by the committed position %+v", r.intents[0].Position, last)
	case r.lease != nil && (last.IsBefore(r.required) || !r.isCopyInEpoch()):
		r.failInvariant("there is a lease at the committed position %+v, before %+v or epoch %d", last, r.required, r.epoch)
	case r.lease != nil && 2*r.lease.requiredCount <= r.lease.peerCount:
		r.failInvariant("a lease requires only %d of %d voters", r.lease.requiredCount, r.lease.peerCount)
	}
}

// checkInvariants runs after each step of a running voter.
func (v *voter) checkInvariants() {
	r, last, hardState := v.replica, v.log.getLast(), v.log.hardState
	switch {
	case v.log.base.Index > v.appliedIndex || v.appliedIndex > hardState.Commit || hardState.Commit > last.Index:
		r.failInvariant("base index %d, appliedIndex %d, commit index %d and last index %d of the Raft log are out of order",
			v.log.base.Index, v.appliedIndex, hardState.Commit, last.Index)
	case last.Term > hardState.Term:
		r.failInvariant("the Raft log ends in term %d, above the current term %d", last.Term, hardState.Term)
	case v.isStopped() || lineage.GetEpoch(v.log.base.Term) != v.epoch:
		r.failInvariant("a voter of epoch %d runs with the base %+v, in epoch %d with minEpoch %d", v.epoch, v.log.base, r.epoch, r.minEpoch)
	case v.leader != nil && last.Term != hardState.Term:
		r.failInvariant("the log of the leader of term %d ends in term %d", hardState.Term, last.Term)
	}
}
