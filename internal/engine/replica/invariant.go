package replica

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
)

// invariantError is the value of the panic in failInvariant.
type invariantError struct{ error }

// failInvariant does not return: the node's state contradicts the protocol, so no further answer can be trusted.
// The panic alone would not suffice, since readers run until the process exits, and net/http recovers a handler's panic.
func (r *replica) failInvariant(format string, arguments ...any) {
	for _, other := range r.engine.replicaList {
		other.view.Store(&lease.View{})
	}
	err := invariantError{fmt.Errorf("invariant violated in range %d: %s", r.id, fmt.Sprintf(format, arguments...))}
	r.engine.options.Host.Fail(err)
	panic(err)
}

// checkInvariants runs before each view is published. Every check takes constant time.
func (r *replica) checkInvariants() {
	last := r.state.Log.GetLast()
	switch {
	case !r.state.IsLoaded:
	case r.state.Log.Base.Index > r.state.StoredIndex || r.state.StoredIndex > r.state.Visible.Index || r.state.Visible.Index > min(r.state.ReleasedIndex, last.Index):
		r.failInvariant("base index %d, storedIndex %d, visible index %d, releasedIndex %d and last index %d are out of order",
			r.state.Log.Base.Index, r.state.StoredIndex, r.state.Visible.Index, r.state.ReleasedIndex, last.Index)
	case r.state.Log.GetPosition(r.state.Visible.Index) != r.state.Visible:
		r.failInvariant("the visible position %+v is not in the committed log", r.state.Visible)
	case r.state.DurableIndex > r.state.StoredIndex:
		r.failInvariant("durableIndex %d exceeds storedIndex %d", r.state.DurableIndex, r.state.StoredIndex)
	case !r.state.Intents.IsEmpty() && r.state.IsResolved(r.state.Intents.GetFirst().Position):
		r.failInvariant("the intent at %+v is resolved by the committed position %+v", r.state.Intents.GetFirst().Position, last)
	case r.lease != nil && (last.IsBefore(r.state.MinLeasePosition) || !r.state.IsCopyInEpoch()):
		r.failInvariant("there is a lease at the committed position %+v, before %+v or epoch %d", last, r.state.MinLeasePosition, r.state.Epoch)
	}
}

// checkInvariants runs after each step of a running voter.
func (v *voter) checkInvariants() {
	r, last, hardState := v.replica, v.log.GetLast(), v.log.HardState
	switch {
	case v.log.Base.Index > v.appliedIndex || v.appliedIndex > hardState.Commit || hardState.Commit > last.Index:
		r.failInvariant("base index %d, appliedIndex %d, commit index %d and last index %d of the Raft log are out of order",
			v.log.Base.Index, v.appliedIndex, hardState.Commit, last.Index)
	case last.Term > hardState.Term:
		r.failInvariant("the Raft log ends in term %d, above the current term %d", last.Term, hardState.Term)
	case v.isStopped() || lineage.GetEpoch(v.log.Base.Term) != v.epoch:
		r.failInvariant("a voter of epoch %d runs with the base %+v, in epoch %d with minEpoch %d", v.epoch, v.log.Base, r.state.Epoch, r.voterMetadata.minEpoch)
	case v.leader != nil && last.Term != hardState.Term:
		r.failInvariant("the log of the leader of term %d ends in term %d", hardState.Term, last.Term)
	}
}
