package replica

import (
	"slices"

	"leasekv/internal/core/lineage"
	"leasekv/internal/core/recovery"
	"leasekv/internal/storage"
)

// Rule R8: an epoch begins at one node, from its copy, and may lack entries that other nodes have. A voter belongs to one
// epoch, and stops when a later one begins or is announced by a fence.

// isFenced reports whether this node must not be a voter in the latest epoch that has begun.
func (r *replica) isFenced() bool { return r.minEpoch > r.epoch }

// isStopped reports whether the voter only keeps its log, from which an operator may still resume the range.
func (v *voter) isStopped() bool { return v.epoch < max(v.replica.epoch, v.replica.minEpoch) }

// isCopyInEpoch reports whether the committed log ends in the latest epoch. Until then it may have entries that the epoch
// has lost, so it has no lease and is sent to nobody.
func (r *replica) isCopyInEpoch() bool { return lineage.GetEpoch(r.log.getLast().Term) == r.epoch }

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
	if epoch <= r.epoch {
		return
	}
	r.epoch, r.engine.filters[r.id] = epoch, duplicateFilter{}
	if r.install != nil && !r.install.isComplete {
		r.abortInstall()
	}
	if r.isLoaded {
		r.log.entries, r.lineage = slices.Clip(r.log.entries[:r.visible.Index-r.log.base.Index]), r.lineage.GetPrefix(r.visible)
	}
	r.releasedIndex, r.announcedRelease, r.sampledIndex = r.visible.Index, 0, r.visible.Index
	r.intents, r.digests, r.required = nil, nil, storage.Position{Term: epoch.GetFirstTerm()}
	r.abandonWrites()
	for _, op := range r.waiters {
		op.fail("the key's range entered a new epoch")
	}
	r.waiters = nil
	for index := range r.links {
		r.links[index].isCovering = false
	}
	for index := range r.subscribers {
		r.subscribers[index].stopFeed()
	}
	r.setBlockage(recovery.Blockage{})
	r.stopObsoleteVoter()
	r.broadcastRecord(epochRecord, uint64(epoch))
	r.invalidateLease()
	r.requestRelink()
	r.followSource()
}
