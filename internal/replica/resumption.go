package replica

import (
	"slices"

	"leasekv/internal/clock"
	"leasekv/internal/core/lineage"
	"leasekv/internal/core/recovery"
	"leasekv/internal/disaster"
	"leasekv/internal/lease"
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
		if r.isPlaced || r.isLoaded || r.voter != nil || r.minEpoch != 0 {
			copies = append(copies, r.describeCopy())
		}
	}
	return copies
}

func (r *replica) describeCopy() disaster.Copy {
	described := disaster.Copy{
		Range: r.id, Node: r.engine.self.id, Epoch: r.epoch, MinEpoch: r.minEpoch, Committed: r.log.getLast(),
		Known: r.getWitnessedPosition(), State: r.getLogState(), Blockage: r.blockage,
		IsServing: r.isVoting() && r.lease.isValid(r.engine.now) && r.getWriteTarget() != nil,
	}
	described.Resumable, _ = r.findResumableEntries()
	switch v := r.voter; {
	case v != nil && v.log.base.Index != 0 && !v.log.getLast().IsBefore(described.Known):
		described.Known, described.VoterSets = v.log.getLast(), [][]topology.NodeID{v.log.getVoters(v.log.hardState.Commit), v.log.latestVoters}
		described.VoterSets = slices.CompactFunc(described.VoterSets, slices.Equal)
	case described.Known == r.removedAt && len(r.successors) > 0:
		described.VoterSets = [][]topology.NodeID{r.successors}
	case r.isLoaded:
		described.VoterSets = [][]topology.NodeID{r.getVoters()}
	}
	return described
}

// findResumableEntries returns the entries after the visible prefix, and their end. They include the uncommitted ones of
// the Raft log, which other voters may have committed. The end is zero if they do not make the stored keys exact.
func (r *replica) findResumableEntries() (storage.Position, []*entry) {
	if !r.isLoaded || r.install != nil {
		return storage.Position{}, nil
	}
	last, entries := r.log.getLast(), r.log.getEntriesAfter(r.visible.Index)
	if v := r.voter; v != nil && v.log.hasPosition(last) {
		last, entries = v.log.getLast(), slices.Concat(entries, v.log.getEntriesAfter(last.Index))
	}
	if last.Index < r.exactFrom.Index || last.Term < r.exactFrom.Term {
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
	e.settleReplicas()
}

// ResumeRanges begins the epochs once the earlier leases have expired. The caller has stopped the earlier voters.
func (e *Engine) ResumeRanges(resumptions []disaster.Resumption) {
	e.readClock()
	for _, order := range resumptions {
		if int(order.Range) < len(e.replicas) {
			r := e.getReplica(order.Range)
			r.resumption = &resumption{order, e.now}
			r.activate()
		}
	}
}

// resumeIfDue reports whether the resumption is still pending. A later fence cancels it.
func (r *replica) resumeIfDue() (isPending bool) {
	e, order := r.engine, r.resumption
	// By then every lease of the stopped voters has expired, and every scheduled entry is past its visibility time.
	delay := lease.AddDriftMargin(max(e.timing.GetMaxGrantDuration(), e.timing.GetMaxLead()) + e.timing.GetSlack())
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
func (r *replica) beginEpoch(order disaster.Resumption, last storage.Position, entries []*entry) {
	e := r.engine
	position := storage.Position{Term: lineage.GetNextTerm(order.Epoch.GetFirstTerm(), 0, uint64(e.processID)), Index: max(last.Index+1, order.MinIndex)}
	initial := metadata{membership: &membership{voters: []topology.NodeID{e.self.id}, isForming: true}, lineage: lineage.Unrelated}
	if last.Index == 0 {
		r.discardState()
	} else {
		previous := r.visible
		initial.lineage, r.exactFrom = r.lineage.GetPrefix(previous), last
		e.queueUpdate(storage.Update{Range: r.id, Metadata: r.encodeMetadata()})
		for _, next := range entries {
			if next.Term != previous.Term {
				initial.lineage = initial.lineage.AddTermEnd(previous)
			}
			previous = next.Position
			e.queueUpdate(storage.Update{Range: r.id, Writes: next.writes})
		}
		initial.lineage = initial.lineage.AddTermEnd(last)
	}
	e.counters.ResumedRangeCount++
	r.installLocalState(position, initial, func() {
		if r.epoch == order.Epoch && !r.isFenced() {
			v := r.createVoter(order.Epoch, recovery.Lost)
			v.resetLog(position, initial.membership.voters)
			v.recovery.isDecided = true
		}
	})
}
