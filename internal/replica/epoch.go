package replica

import (
	"slices"

	"leasekv/internal/core/lineage"
	"leasekv/internal/core/recovery"
	"leasekv/internal/message"
	"leasekv/internal/storage"
)

// Rule R8: an epoch begins at one node, from its copy, and may lack entries that other nodes have. A voter belongs to one
// epoch, and stops when a later one begins or is announced by a fence.

// isFenced reports whether this node must not be a voter in the latest epoch that has begun.
func (r *replica) isFenced() bool { return r.minEpoch > r.Epoch }

// isStopped reports whether the voter only keeps its log, from which an operator may still resume the range.
func (v *voter) isStopped() bool { return v.epoch < max(v.replica.Epoch, v.replica.minEpoch) }

// raiseFence durably ends this node's part as a voter in the epochs below minEpoch.
func (r *replica) raiseFence(minEpoch lineage.Epoch, cause recovery.Blockage) {
	if minEpoch <= r.minEpoch {
		return
	}
	if !r.isFenced() {
		r.fenceCause = cause
	}
	r.minEpoch = minEpoch
	r.saveVoterMetadata(nil)
	r.stopObsoleteVoter()
}

func (r *replica) stopObsoleteVoter() {
	if v := r.voter; v != nil && v.isStopped() {
		v.restartRecovery(recovery.Intact)
	}
	if r.isFenced() {
		r.setBlockage(r.fenceCause)
	}
}

// observeEpoch forgets everything beyond the visible prefix when a new epoch has begun. The feed source then sends the
// changes since that prefix, or a whole copy if the epoch does not contain it.
func (r *replica) observeEpoch(epoch lineage.Epoch) {
	if epoch <= r.Epoch {
		return
	}
	r.Epoch, r.engine.filters[r.id] = epoch, duplicateFilter{}
	if r.install != nil && !r.install.isComplete {
		r.abortInstall()
	}
	if r.IsLoaded {
		r.Log.Entries, r.Lineage = slices.Clip(r.Log.Entries[:r.Visible.Index-r.Log.Base.Index]), r.Lineage.GetPrefix(r.Visible)
	}
	r.ReleasedIndex, r.announcedRelease, r.sampledIndex = r.Visible.Index, 0, r.Visible.Index
	r.Intents, r.digests, r.Required = nil, nil, storage.Position{Term: epoch.GetFirstTerm()}
	r.abandonWrites()
	for len(r.waiters) > 0 {
		r.waiters[0].fail("the key's range entered a new epoch")
	}
	for index := range r.links {
		r.links[index].IsCovering = false
	}
	for index := range r.subscribers {
		r.subscribers[index].stopFeed()
	}
	r.setBlockage(recovery.Blockage{})
	r.stopObsoleteVoter()
	r.broadcastRecord(message.Epoch(epoch))
	r.invalidateLease()
	r.requestReconciliation()
	r.followSource()
}
