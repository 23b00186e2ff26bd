package replica

import (
	"slices"

	"leasekv/internal/clock"
	"leasekv/internal/core/lineage"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/core/recovery"
	"leasekv/internal/disaster"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// resumption is an operator's order to begin an epoch from this copy (rule R8).
type resumption struct {
	disaster.Resumption
	receivedAt clock.Instant
}

// ListCopies describes each range that this node has, should have, or was told to stop.
func (e *Engine) ListCopies() []disaster.Copy {
	e.readClock()
	copies := make([]disaster.Copy, 0, len(e.replicaList))
	for _, r := range e.replicaList {
		if r.isPlaced || r.IsLoaded || r.voter != nil || r.minEpoch != 0 {
			copies = append(copies, r.describeCopy())
		}
	}
	return copies
}

func (r *replica) describeCopy() disaster.Copy {
	configured := r.engine.cluster.GetVoters(r.id)
	described := disaster.Copy{
		Range: r.id, Node: r.engine.self.id, Epoch: r.Epoch, MinEpoch: r.minEpoch, Committed: r.Log.GetLast(), ChangedAt: r.GetChangedAt(),
		Known: r.getWitnessedPosition(), State: r.getLogState(), Blockage: r.blockage,
		IsCutOff:  r.engine.countLiveVoters(configured) < rangelog.GetMajority(len(configured)),
		IsServing: r.isVoting() && r.lease.IsValid(r.engine.now) && r.getWriteTarget() != nil,
	}
	described.IsLogBehind = r.voter != nil && r.voter.log.GetLast().IsBefore(described.Known)
	described.Resumable, _ = r.findResumableEntries()
	switch v := r.voter; {
	case v != nil && v.log.Base.Index != 0 && !v.log.GetLast().IsBefore(described.Known):
		described.Known, described.VoterSets = v.log.GetLast(), [][]topology.NodeID{v.log.GetVoters(v.log.HardState.Commit), v.log.LatestVoters}
		described.VoterSets = slices.CompactFunc(described.VoterSets, slices.Equal)
	case described.Known == r.removedAt && len(r.successors) > 0:
		described.VoterSets = [][]topology.NodeID{r.successors}
	case r.IsLoaded:
		described.VoterSets = [][]topology.NodeID{r.getVoters()}
	}
	return described
}

// findResumableEntries returns the entries after the visible prefix, and their end. They include the uncommitted ones of
// the Raft log, which other voters may have committed. The end is zero if they do not make the stored keys exact.
func (r *replica) findResumableEntries() (storage.Position, []*rangelog.Entry) {
	if !r.IsLoaded || r.install != nil {
		return storage.Position{}, nil
	}
	last, entries := r.Log.GetLast(), r.Log.GetEntriesAfter(r.Visible.Index)
	if v := r.voter; v != nil && v.log.HasPosition(last) {
		last, entries = v.log.GetLast(), slices.Concat(entries, v.log.GetEntriesAfter(last.Index))
	}
	if last.Index < r.ExactFrom.Index || last.Term < r.ExactFrom.Term {
		return storage.Position{}, nil
	}
	return last, entries
}

// StopVoters applies the fences, and calls done when they are durable.
func (e *Engine) StopVoters(fences []disaster.Fence, done func()) {
	e.readClock()
	for _, fence := range fences {
		if int(fence.Range) < len(e.replicas) && fence.Epoch <= lineage.MaxEpoch && e.replicas[fence.Range].Load() != nil {
			e.getReplica(fence.Range).raiseFence(fence.Epoch, recovery.Blockage{Cause: recovery.StoppedByOperator})
		}
	}
	e.queueLogUpdate(nil, done)
	e.publishChanges()
}

// ResumeRanges begins the epochs once the earlier leases have expired. The caller has stopped the earlier voters.
func (e *Engine) ResumeRanges(resumptions []disaster.Resumption) {
	e.readClock()
	for _, order := range resumptions {
		if int(order.Range) < len(e.replicas) {
			r := e.getReplica(order.Range)
			r.resumption = &resumption{order, e.now}
			r.scheduleTick()
		}
	}
}

// resumeIfDue reports whether the resumption is still pending. A later fence cancels it.
func (r *replica) resumeIfDue() (isPending bool) {
	e, order := r.engine, r.resumption
	// By then every lease of the stopped voters has expired, and every scheduled entry is past its visibility time.
	delay := clock.AddDriftMargin(max(e.timing.GetMaxGrantDuration(), e.timing.GetMaxLead()) + e.timing.GetSlack())
	if e.reading.GetMinAge(order.receivedAt) < delay || r.install != nil {
		return true
	}
	r.resumption = nil
	if last, entries := r.findResumableEntries(); r.minEpoch == order.Epoch && r.isFenced() && !last.IsBefore(order.From) {
		r.beginEpoch(order.Resumption, last, entries)
	}
	return false
}

// beginEpoch stores entries, and makes this node the only voter after them. It then adds the configured voters by rule R7.
func (r *replica) beginEpoch(order disaster.Resumption, last storage.Position, entries []*rangelog.Entry) {
	e := r.engine
	position := storage.Position{Term: lineage.GetNextTerm(order.Epoch.GetFirstTerm(), 0, uint64(e.processID)), Index: max(last.Index+1, order.MinIndex)}
	initial := rangelog.Metadata{Membership: &rangelog.Membership{Voters: []topology.NodeID{e.self.id}, IsForming: true}, Lineage: lineage.Unrelated}
	initial.Membership.ChangedAt = e.getTimestampAfter(max(order.ChangedAt, r.GetChangedAt()))
	if last.Index == 0 {
		r.discardState()
	} else {
		previous := r.Visible
		initial.Lineage, r.ExactFrom = r.Lineage.GetPrefix(previous), last
		e.queueUpdate(storage.Update{Range: r.id, Metadata: r.encodeMetadata()})
		for _, next := range entries {
			if next.Term != previous.Term {
				initial.Lineage = initial.Lineage.AddTermEnd(previous)
			}
			previous = next.Position
			e.queueUpdate(storage.Update{Range: r.id, Writes: next.Writes})
		}
		initial.Lineage = initial.Lineage.AddTermEnd(last)
	}
	e.counters.ResumedRangeCount++
	r.installLocalState(position, initial, func() {
		if r.Epoch == order.Epoch && !r.isFenced() {
			v := r.createVoter(order.Epoch, recovery.Lost)
			v.resetLog(position, initial.Membership.Voters)
			v.recovery.MarkDecided()
		}
	})
}
