package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

func (v *voter) stopForConflict(holder topology.NodeID) {
	v.replica.engine.counters.HistoryConflictCount++
	v.replica.raiseFence(v.epoch+1, recovery.Blockage{Cause: recovery.HistoryConflict, Node: holder})
}

// hasConflictingCopy reports whether this node's own copy and the committed part of its Raft log are of two histories.
func (v *voter) hasConflictingCopy() bool {
	r := v.replica
	index := max(min(v.log.HardState.Commit, r.state.Log.GetLastIndex()), v.log.Base.Index)
	return r.state.IsLoaded && r.state.LocatePosition(v.log.GetPosition(index)) == lineage.Conflicting
}

// verifyFollower reports whether a requested feed can start. A holder whose copy is not known to be a prefix of this one
// is set back to the start, so that it gets a whole snapshot. A conflict within the epoch is left to the operator.
func (r *replica) verifyFollower(holder *subscriber) bool {
	cursor, ballot := &holder.feed, r.state.GetOrigin().Ancestry.GetBallot()
	// Until a majority has the epoch, the other copies stay whole, so that another recovery can begin from them.
	if r.isDivergent(holder) || r.state.Log.GetLast().Term == uint64(ballot) && !slices.Contains(r.getVoters(), holder.node) {
		return false
	}
	mayReplaceCopy := r.lease.IsValid(r.engine.clock.now) || ballot != 0 && cursor.acceptedBallot == ballot
	for _, position := range [...]storage.Position{holder.report.Position, {Term: cursor.term, Index: cursor.index}} {
		switch relation := r.state.LocatePosition(position); {
		case relation == lineage.Ahead || relation == lineage.Conflicting && lineage.GetEpoch(position.Term) == r.state.Epoch:
			return false
		case relation != lineage.Contained && lineage.GetEpoch(position.Term) < r.state.Epoch && !mayReplaceCopy:
			return false
		case relation != lineage.Contained:
			cursor.index, cursor.storedIndex = 0, 0
		}
	}
	return true
}

// isDivergent reports whether a recovery has given up either the holder's epoch or this node's.
func (r *replica) isDivergent(holder *subscriber) bool {
	return r.epochs.ancestry.DivergesFrom(holder.report.Ancestry)
}

// mayShareEpoch reports whether a record of the Raft channel is processed. Such a record has only an epoch's number, so
// the sender's subscription must supply the ballot. A recovery need not wait for that: its answers have their own.
func (r *replica) mayShareEpoch(from *peer, kind message.Kind) bool {
	if len(r.epochs.ancestry) == 0 {
		return true
	}
	if holder := r.findSubscriber(from.id); holder != nil {
		return !r.isDivergent(holder)
	}
	return kind == message.RecoveryQueryKind || kind == message.RecoveryAnswerKind
}

// replaceDivergentEpochs orders the divergent holders into this epoch once this node has a lease. An epoch begins only after
// all earlier leases have expired, so the lease proves that their epochs are the ones that were given up.
func (r *replica) replaceDivergentEpochs() (isPending bool) {
	r.epochs.hasDivergentHolder = false
	for index := range r.subscribers {
		switch holder := &r.subscribers[index]; {
		case !r.isDivergent(holder):
		case r.lease.IsValid(r.engine.clock.now):
			r.writeVoterRecord(holder.stream, message.Epoch{Number: r.state.Epoch, Ancestry: r.epochs.ancestry, Replaced: holder.report.Ancestry.GetBallot()})
		default:
			r.epochs.hasDivergentHolder = true
		}
	}
	return r.epochs.hasDivergentHolder
}

// receiveEpoch discards all state of an epoch that was given up, as an empty disk would. Only a pending fence remains.
func (r *replica) receiveEpoch(from *peer, announced message.Epoch) {
	e := r.engine
	if announced.Replaced == 0 || announced.Replaced != r.epochs.ancestry.GetBallot() || r.lease.IsValid(e.clock.now) {
		r.observeEpoch(announced.Number, announced.Ancestry)
		return
	}
	e.logInvalidInput("a recovery has given up the epoch of this node's copy, which is replaced", "range", r.id, "epoch", r.state.Epoch, "voter", e.getNodeName(from.id))
	if r.voter != nil {
		r.voter.remove()
	}
	var retained voterMetadata
	if r.isFenced() {
		retained = voterMetadata{minEpoch: r.voterMetadata.minEpoch, fenceCause: r.voterMetadata.fenceCause, fenceVoterSets: r.voterMetadata.fenceVoterSets}
	}
	r.voterMetadata, r.state.Acknowledged, r.leaderTerm, r.leaderHint = retained, storage.Position{}, 0, nil
	r.saveVoterMetadata(nil)
	r.discardState()
	r.enterEpoch(announced.Number, announced.Ancestry)
}
