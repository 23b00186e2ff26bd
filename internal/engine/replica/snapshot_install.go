package replica

import (
	"bytes"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

// snapshotInstall is a snapshot that is being stored. Meanwhile the range is not read and its log does not grow.
type snapshotInstall struct {
	replica     *replica
	position    storage.Position
	metadata    rangelog.Metadata
	storedBytes uint64
	isComplete  bool // The last chunk is queued, so the installation can no longer be aborted.
	isDelta     bool
	// isStaged is set if the store keeps the previous copy until it has the whole snapshot.
	isStaged bool
}

// isCopyBeingReplaced reports whether a snapshot has begun to change the stored keys.
func (r *replica) isCopyBeingReplaced() bool {
	return r.follower.install != nil && (!r.follower.install.isStaged || r.follower.install.isComplete)
}

func (e *Engine) receiveSnapshotChunk(from *peer, d *message.Decoder) {
	chunk, writes := d.ReadSnapshotChunk()
	s, r, size, isLast := from.holderStream, e.getReplica(d.Range), chunk.GetCost(), chunk.IsLast
	if s == nil || s.state.GetToken() != chunk.Token {
		return
	}
	received, err := rangelog.DecodeMetadata(chunk.Metadata)
	isFirst := chunk.Position.Index != 0
	if isFirst && err != nil {
		d.RejectRecord()
	}
	s.snapshotSequence++
	if !d.IsValid() || chunk.Sequence != s.snapshotSequence {
		e.reopenHolderStream(from)
		return
	}
	from.lastChunkAt, e.healthMonitor.lastOutageAt = e.clock.now, e.clock.now
	if isFirst {
		s.install = r.beginInstall(from, chunk.Position, chunk.AfterIndex, received)
	}
	install, update := s.install, storage.Update{Range: r.id, TombstoneFloor: chunk.TombstoneFloor, Writes: writes}
	if install == nil || r.follower.install != install {
		s.snapshotBytes += size
		return
	}
	if update.IsStaged = install.isStaged; install.isStaged && isFirst {
		invalidation := r.buildInvalidation(install)
		update.DiscardsStaged, update.Clear, update.Metadata = true, invalidation.Clear, invalidation.Metadata
	}
	if install.isStaged && isLast {
		r.invalidateCopy(install)
	}
	if isLast {
		s.install, install.isComplete = nil, true
		update.Applied, update.Metadata = install.position, install.metadata.Encode()
	}
	e.queueUpdate(update)
	if e.capacity.queuedChunkCount++; e.capacity.queuedChunkCount == 1 {
		e.capacity.lastChunkProgressAt = e.clock.now
	}
	e.runAfterUpdates(nil, func() {
		e.capacity.queuedChunkCount, e.capacity.lastChunkProgressAt = e.capacity.queuedChunkCount-1, e.clock.now
		s.snapshotBytes, from.lastChunkAt = s.snapshotBytes+size, e.clock.now
		e.countStoredChunk(install, size, isLast)
		if isLast && r.follower.install == install {
			r.finishInstall()
			e.counters.SnapshotCount++
		}
	})
}

// isInstallStalled reports whether the store has stopped taking chunks. The node then requests, begins and confirms no
// snapshot, so its sources close their cursors, which keep them from freeing disk space.
func (e *Engine) isInstallStalled() bool {
	return e.capacity.queuedChunkCount > 0 && e.clock.now.Sub(e.capacity.lastChunkProgressAt) > 2*e.timing.Period
}

// beginInstall returns nil if the snapshot is of no use.
func (r *replica) beginInstall(from *peer, position storage.Position, afterIndex uint64, received rangelog.Metadata) *snapshotInstall {
	if from != r.follower.source || r.follower.install != nil || r.engine.isInstallStalled() {
		return nil
	}
	if lineage.GetEpoch(position.Term) != r.state.Epoch || !r.state.Log.GetLast().IsBefore(position) || afterIndex > r.state.Visible.Index ||
		r.epochs.ancestry.DivergesFrom(received.Membership.Origin.Ancestry) {
		r.followSource()
		return nil
	}
	if r.isOrphanedCopyAhead(position) {
		r.hasRefusedOlderCopy = true
		return nil
	}
	// The copy may have grown since the source compared it, and then by entries of another history.
	if own := r.getHighestCommittedPosition(); received.Lineage.LocatePosition(own, position) == lineage.Conflicting &&
		(afterIndex != 0 || lineage.GetEpoch(own.Term) == r.state.Epoch) {
		r.followSource()
		return nil
	}
	// Unless the snapshot is staged, the copy is unusable until the last chunk. That is safe only if a majority has
	// committed position without this voter.
	if r.commitFromOwnLog(position) {
		r.followSource()
		return nil
	}
	install := &snapshotInstall{replica: r, position: position, metadata: received, isDelta: afterIndex != 0}
	if install.isDelta {
		install.metadata.ConsistentFrom = storage.GetLaterPosition(received.ConsistentFrom, r.state.ConsistentFrom)
	}
	// No majority has committed the start of an epoch: its source may be the only node that has that state (rule R8).
	isEpochStart := lineage.Ballot(position.Term) == received.Membership.Origin.Ancestry.GetBallot()
	if install.isStaged = isEpochStart && (r.state.IsLoaded || r.orphanedPosition.Index != 0); !install.isStaged {
		r.invalidateCopy(install)
		r.engine.queueUpdate(r.buildInvalidation(install))
	}
	r.follower.install, r.follower.isSnapshotPending = install, true
	r.invalidateLease()
	return install
}

// buildInvalidation returns the first update of install, after which a restarted node does not take the stored keys as exact.
func (r *replica) buildInvalidation(install *snapshotInstall) storage.Update {
	if !install.isDelta {
		return r.buildClearUpdate()
	}
	metadata := r.buildMetadata()
	metadata.ConsistentFrom = install.getConsistentFrom()
	return storage.Update{Range: r.id, Metadata: metadata.Encode()}
}

// invalidateCopy changes the state in memory as the result of buildInvalidation changes the store.
func (r *replica) invalidateCopy(install *snapshotInstall) {
	if install.isDelta {
		r.state.ConsistentFrom = install.getConsistentFrom()
	} else {
		r.unloadState()
	}
}

// getConsistentFrom returns the position from which the keys are exact again if the delta is interrupted.
func (i *snapshotInstall) getConsistentFrom() storage.Position {
	return storage.GetLaterPosition(i.metadata.ConsistentFrom, i.position)
}

// clearedCopyMetadata, without an applied position, tells a restarted voter that it has given up its copy and not lost it.
var clearedCopyMetadata = []byte{0}

func (r *replica) queueClear() { r.engine.queueUpdate(r.buildClearUpdate()) }

func (r *replica) buildClearUpdate() storage.Update {
	update := storage.Update{Range: r.id, Clear: true}
	if r.voter != nil && r.hasHadCopy {
		update.Metadata = clearedCopyMetadata
	}
	return update
}

// loadClearedState removes the keys of an interrupted whole snapshot. No other one follows if the range has moved.
func (e *Engine) loadClearedState(rangeID topology.RangeID, state storage.RangeState) {
	if e.options.Store.CountKeys(rangeID) > 0 {
		e.queueUpdate(storage.Update{Range: rangeID, Clear: true, Metadata: state.Metadata})
	}
	if bytes.Equal(state.Metadata, clearedCopyMetadata) {
		e.getReplica(rangeID).hasHadCopy = true
	}
}

// commitFromOwnLog extends the committed log to a committed position if the Raft log leads there, also during rule R6.
// It ignores the bound of canExtendLog, because the entries are in memory already.
func (r *replica) commitFromOwnLog(position storage.Position) (isReached bool) {
	v := r.voter
	if v == nil || v.epoch != r.state.Epoch || !r.state.IsLoaded || r.follower.install != nil || !v.log.HasPosition(r.state.Log.GetLast()) || !v.log.HasPosition(position) {
		return false
	}
	for r.state.Log.GetLastIndex() < position.Index {
		r.appendCommitted(v.log.GetEntry(r.state.Log.GetLastIndex() + 1))
	}
	return true
}

func (r *replica) abortInstall() {
	if r.follower.install != nil && r.follower.install.isStaged {
		r.engine.queueUpdate(storage.Update{Range: r.id, DiscardsStaged: true})
	}
	r.follower.install = nil
	r.invalidateLease()
	r.scheduleTick()
}

// installLocalState makes the keys that the store has after the queued updates the state at position.
func (r *replica) installLocalState(position storage.Position, installed rangelog.Metadata) {
	r.engine.queueUpdate(storage.Update{Range: r.id, Applied: position, Metadata: installed.Encode()})
	install := &snapshotInstall{replica: r, position: position, metadata: installed, isComplete: true}
	r.follower.install = install
	r.invalidateLease()
	r.engine.runAfterUpdates(nil, func() {
		if r.follower.install == install {
			r.finishInstall()
		}
	})
}

func (r *replica) finishInstall() {
	install := r.follower.install
	r.follower.install = nil
	if r.hasHadCopy {
		r.replacementIndex = install.position.Index
	}
	r.resetState(install.position, install.metadata)
	r.hasDurableIndex(r.replacementIndex) // Starts the sync for which canTakeAppends waits.
	r.checkStoreReachesLog()
	r.followSource()
}
