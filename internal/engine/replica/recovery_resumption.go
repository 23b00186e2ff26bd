package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/storage"
)

// resumption is an operator's order to begin an epoch from this copy (rule R8).
type resumption struct {
	forcedrecovery.Resumption
	receivedAt clock.Instant
}

// ListCopies describes each range that this node has, should have, or was told to stop.
func (e *Engine) ListCopies() []forcedrecovery.Copy {
	e.readClock()
	copies := make([]forcedrecovery.Copy, 0, len(e.replicaList))
	for _, r := range e.replicaList {
		if r.isPlaced || r.state.IsLoaded || r.voter != nil || r.voterMetadata.minEpoch != 0 {
			copies = append(copies, r.describeCopy())
		}
	}
	return copies
}

func (r *replica) describeCopy() forcedrecovery.Copy {
	e := r.engine
	configured := e.cluster.GetVoters(r.id)
	described := forcedrecovery.Copy{
		Range: r.id, Node: e.self.id, ConfigurationRank: e.cluster.GetID().Rank, Epoch: r.state.Epoch, MinEpoch: r.voterMetadata.minEpoch, AcceptedBallot: r.getAcceptedBallot(),
		Known: r.getHighestCommittedPosition(), FenceVoterSets: r.getFenceVoterSets(), State: r.getDiskState(), Blockage: r.blockage, NewerNode: e.findNewerNode(),
		Generation:  recovery.Generation(max(e.clock.reading.SystemTime, 0) / int64(time.Millisecond)),
		Generations: maps.Clone(r.voterMetadata.generations), Proposals: r.voterMetadata.proposals, MaxLeasePeriod: e.maxTiming.Period,
		AcceptorGeneration: recovery.Generation(r.state.GetOrigin().Generation),
		IsCutOff:           e.countLiveVoters(configured) < rangelog.GetMajority(len(configured)),
		IsServing:          r.isVoting() && r.lease.IsValid(e.clock.now) && r.getWriteTarget() != nil,
	}
	for _, generation := range r.voterMetadata.generations {
		described.Generation = max(described.Generation, generation)
	}
	described.IsLogBehind = r.voter != nil && r.voter.log.GetLast().IsBefore(described.Known)
	described.History, _ = r.buildHistory()
	described.IsOrphaned = r.orphanedPosition.Index != 0
	switch v := r.voter; {
	case v != nil && v.log.Base.Index != 0 && !v.log.GetLast().IsBefore(described.Known):
		described.Known, described.VoterSets = v.log.GetLast(), [][]topology.NodeID{v.log.GetVoters(v.log.HardState.Commit), v.log.LatestVoters}
		described.VoterSets = slices.CompactFunc(described.VoterSets, slices.Equal)
	case described.Known == r.voterMetadata.removedAt && len(r.voterMetadata.successors) > 0:
		described.VoterSets = [][]topology.NodeID{r.voterMetadata.successors}
	case r.state.IsLoaded:
		described.VoterSets = [][]topology.NodeID{r.getVoters()}
	}
	return described
}

// buildHistory returns the history from which an epoch could begin here, and its entries after the visible prefix. They include
// the uncommitted ones of the Raft log, which other voters may have committed. It is zero if they do not make the stored keys exact.
func (r *replica) buildHistory() (forcedrecovery.History, []*rangelog.Entry) {
	if !r.state.IsLoaded && r.orphanedPosition.Index == 0 || r.isCopyBeingReplaced() {
		return forcedrecovery.History{}, nil
	}
	history := forcedrecovery.History{Committed: r.state.Log.GetLast(), Resumable: r.state.Log.GetLast(), Lineage: r.state.Lineage, Ancestry: r.state.GetOrigin().Ancestry}
	if !r.state.IsLoaded {
		history = r.getOrphanedHistory()
	}
	entries := slices.Clip(r.state.Log.GetEntriesAfter(r.state.Visible.Index))
	if v := r.voter; v != nil && v.log.HasPosition(history.Committed) {
		for _, next := range v.log.GetEntriesAfter(history.Committed.Index) {
			if next.Term != history.Resumable.Term {
				history.Lineage = history.Lineage.AddTermEnd(history.Resumable)
			}
			if next.Index <= v.log.HardState.Commit {
				history.Committed = next.Position
			}
			history.Resumable, entries = next.Position, append(entries, next)
		}
	}
	if last := history.Resumable; last.Index < r.state.ConsistentFrom.Index || last.Term < r.state.ConsistentFrom.Term {
		return forcedrecovery.History{}, nil
	}
	return history, entries
}

func (r *replica) getAcceptedBallot() lineage.Ballot {
	if r.epochs.acceptedFence == nil {
		return 0
	}
	return r.epochs.acceptedFence.GetBallot()
}

// getFenceVoterSets returns nil once the copy is in the epoch of the last fence, whose recovery has stopped the earlier ones.
func (r *replica) getFenceVoterSets() [][]topology.NodeID {
	if lineage.GetEpoch(r.getHighestCommittedPosition().Term) >= r.voterMetadata.minEpoch {
		return nil
	}
	return slices.Clip(r.voterMetadata.fenceVoterSets)
}

// acceptFence is the first phase of an epoch. A node accepts one fence for each epoch, and only before that has begun.
func (r *replica) acceptFence(fence forcedrecovery.Fence) {
	if fence.Epoch <= max(r.state.Epoch, r.voterMetadata.minEpoch) {
		return
	}
	r.voterMetadata.fenceVoterSets = r.getFenceVoterSets()
	if !slices.ContainsFunc(r.voterMetadata.fenceVoterSets, func(voters []topology.NodeID) bool { return slices.Equal(voters, fence.Voters) }) {
		r.voterMetadata.fenceVoterSets = append(r.voterMetadata.fenceVoterSets, fence.Voters)
	}
	r.raiseFence(fence.Epoch, recovery.Blockage{Cause: recovery.StoppedByOperator})
	r.epochs.acceptedFence = &fence
}

// StopVoters applies the fences, which have passed Validate, and calls done when they are durable.
func (e *Engine) StopVoters(fences []forcedrecovery.Fence, done func()) {
	e.readClock()
	for _, fence := range fences {
		if r := e.findReplica(fence.Range); r != nil {
			r.acceptFence(fence)
		}
	}
	e.queueLogUpdate(nil, done)
	e.publishChanges()
}

// ResumeRanges begins the epochs once the earlier leases have expired. The caller has stopped the earlier voters.
func (e *Engine) ResumeRanges(resumptions []forcedrecovery.Resumption) {
	e.readClock()
	for _, order := range resumptions {
		if e.options.Shard.HasRange(order.Range) {
			r := e.getReplica(order.Range)
			r.epochs.resumption = &resumption{order, e.clock.now}
			r.scheduleTick()
		}
	}
}

// resumeIfDue reports whether the resumption is still pending. A later fence cancels it.
func (r *replica) resumeIfDue() (isPending bool) {
	e, order := r.engine, r.epochs.resumption
	// By then every lease of the stopped voters has expired, and every scheduled entry is past its visibility time.
	timing := policy.Timing{Period: max(e.maxTiming.Period, order.MaxLeasePeriod)}
	delay := clock.AddDriftMargin(max(timing.GetMaxGrantDuration(), timing.GetMaxLead(), rangelog.SealLimit) + timing.GetSlack())
	if e.clock.reading.GetMinAge(order.receivedAt) < delay || r.follower.install != nil {
		return true
	}
	r.epochs.resumption = nil
	if r.getAcceptedBallot() != order.Ballot || order.Ballot == 0 || !r.isFenced() {
		return false
	}
	if history, entries := r.buildHistory(); history.ContainsPosition(order.From) {
		r.beginEpoch(order.Resumption, history, entries)
	} else {
		r.epochs.acceptedFence = nil // The coordinator then plans again.
	}
	return false
}

// beginEpoch stores entries, and then the state at which the epoch begins. The acceptors fetch that state as any holder does.
func (r *replica) beginEpoch(order forcedrecovery.Resumption, history forcedrecovery.History, entries []*rangelog.Entry) {
	e, last := r.engine, history.Resumable
	membership := &rangelog.Membership{Voters: r.epochs.acceptedFence.Voters, Origin: rangelog.EpochOrigin{
		Ancestry: append(slices.Clip(history.Ancestry), order.Ballot), Acceptors: order.Acceptors, Generation: uint64(order.Generation),
	}}
	if !slices.Contains(membership.Voters, e.self.id) {
		membership.RemovedVoter = e.self.id // Only a node with the voter role is a feed source. It counts in no majority.
	}
	initial := rangelog.Metadata{Membership: membership, Lineage: lineage.Unrelated}
	first := storage.Position{Term: uint64(order.Ballot), Index: max(last.Index+1, order.MinIndex)}
	if last.Index == 0 {
		r.discardState()
	} else {
		initial.Lineage, r.state.ConsistentFrom = history.Lineage.AddTermEnd(last), last
		previous := r.orphanedPosition
		if r.state.IsLoaded {
			e.queueUpdate(storage.Update{Range: r.id, Metadata: r.encodeMetadata()})
			previous, membership.Expiry = r.state.Visible, r.state.GetMembership(r.state.Visible.Index).Expiry
		}
		membership.Expiry = membership.ApplyEntries(entries...)
		for _, next := range entries {
			e.queueUpdate(storage.Update{Range: r.id, Writes: next.Writes})
			r.queueChange(next, previous)
			previous = next.Position
		}
		e.stateWriter.changes = append(e.stateWriter.changes, changelog.NewEpochRecord(r.id, first, last))
	}
	e.counters.ResumedRangeCount++
	r.installLocalState(first, initial)
}
