package replica

import (
	"maps"

	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
)

// A voter that recovers without another one first makes those that answer leave the missing voter's term (recovery.Round.MinTerm).
// Its subscriptions carry the new term, and each voter stores that before it answers the next query.

// getRecoveryTerm returns the lowest term in which this voter may still accept entries.
func (v *voter) getRecoveryTerm() uint64 { return max(v.getTerm(), v.replica.voterMetadata.minTerm) }

// isLogCopied reports whether the Raft log is from a copied data directory, and so may be of any age.
func (r *replica) isLogCopied() bool {
	return r.getLogState() == recovery.Unproven && r.engine.options.IsLogCopied
}

// raiseMinTerm reports whether minTerm has changed, which the caller then saves. A copied log keeps its term, which
// excludes it from every log quorum.
func (r *replica) raiseMinTerm(term uint64) (isRaised bool) {
	v := r.voter
	if v == nil || v.isStopped() || lineage.GetEpoch(term) != r.state.Epoch || r.isLogCopied() || term <= r.voterMetadata.minTerm {
		return false
	}
	if r.voterMetadata.minTerm = term; r.isVoting() {
		v.processReady()
		v.observeTerm(term)
	} else if term > v.getTerm() {
		r.reportCopy()
	}
	return true
}

// recoveryPromise is the part of voterMetadata that must be durable before an answer to a proposal.
type recoveryPromise struct {
	generations recovery.Generations
	minTerm     uint64
}

func (m *voterMetadata) hasPromise(promise recoveryPromise) bool {
	return m.minTerm == promise.minTerm && maps.Equal(m.generations, promise.generations)
}

// saveRecoveryTerm is saveVoterMetadata, but calls done only while the result of getRecoveryTerm is durable. It calls done at once if
// an earlier call has stored the same recoveryPromise, because a sync can take longer than a round.
func (r *replica) saveRecoveryTerm(done func()) {
	raiseToOwnTerm := func() bool {
		if r.isVoting() {
			r.voter.processReady()
		}
		return r.voter != nil && r.raiseMinTerm(r.voter.getTerm())
	}
	raiseToOwnTerm()
	saved := recoveryPromise{r.voterMetadata.generations, r.voterMetadata.minTerm}
	if r.voterMetadata.hasPromise(r.voterMetadata.durablePromise) {
		done()
		return
	}
	r.saveVoterMetadata(func() {
		if r.voterMetadata.hasPromise(saved) { // receiveEpoch may have discarded it.
			r.voterMetadata.durablePromise = saved
		}
		if raiseToOwnTerm() {
			r.saveRecoveryTerm(done)
		} else {
			done()
		}
	})
}
