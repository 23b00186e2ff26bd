package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// Rule R12: a voter covers a range and releases its entries only while it has a witness lease, so that leasekv recover can stop
// voters that it does not reach. The times belong to the streams, so the ranges are visited only when a stream expires or returns.

// witnessState is the node-level state of the witness leases.
type witnessState struct {
	cluster     *topology.Cluster // From which quorum and siteIndexes are derived.
	quorum      int               // See topology.SiteLayout.GetWitnessQuorum.
	siteIndexes map[topology.NodeID]int

	resumedAt     clock.Instant // The last resume of this machine, which has ended every confirmation.
	nextExpiryAt  clock.Instant // No confirmation expires before this.
	isSiteVisited []bool        // The reused array of hasWitnessSites.
}

// witnessLease is a voter's state for one range.
type witnessLease struct {
	isMissing bool
	// blockageDueAt is when the holders are told of the missing lease, or zero once they have been.
	blockageDueAt clock.Instant
}

// recordWitnessConfirmation takes the running time at which this voter sent the last reply that the holder has processed. The
// caller has applied the records of the request, which include every fence that the holder had accepted by then.
func (e *Engine) recordWitnessConfirmation(s *voterStream, confirmedAt clock.Instant) {
	e.expireWitnessLeases()
	sentAt := confirmedAt.Add(e.clock.pause.suspendedTime)
	expiresAt := sentAt.Add(e.timing.GetWitnessLeaseDuration())
	if confirmedAt == 0 || sentAt <= e.clock.reading.ResumedAt || expiresAt <= e.clock.now {
		return
	}
	wasExpired := s.witnessedUntil == 0
	s.witnessedUntil, e.grants.witnesses.nextExpiryAt = expiresAt, min(e.grants.witnesses.nextExpiryAt, expiresAt)
	for index := 0; wasExpired && index < len(e.replicaList); index++ {
		if r := e.replicaList[index]; r.lacksWitnessLease() {
			r.updateWitnessLease()
		}
	}
}

// expireWitnessLeases must precede each answer to a lease request, and each release. It takes constant time unless an expiry is due.
func (e *Engine) expireWitnessLeases() {
	w := &e.grants.witnesses
	hasResumed, hasChanged := w.resumedAt != e.clock.reading.ResumedAt, w.cluster != e.cluster
	if e.clock.now < w.nextExpiryAt && !hasResumed && !hasChanged {
		return
	}
	w.resumedAt, w.nextExpiryAt = e.clock.reading.ResumedAt, clock.Never
	w.setCluster(e.cluster)
	for _, p := range e.peerList {
		switch s := p.voterStream; {
		case s == nil || s.witnessedUntil == 0:
		case hasResumed || s.witnessedUntil <= e.clock.now:
			s.witnessedUntil, hasChanged = 0, true
		default:
			w.nextExpiryAt = min(w.nextExpiryAt, s.witnessedUntil)
		}
	}
	for index := 0; hasChanged && index < len(e.replicaList); index++ {
		e.replicaList[index].updateWitnessLease()
	}
}

func (w *witnessState) setCluster(cluster *topology.Cluster) {
	if w.cluster == cluster {
		return
	}
	layout := cluster.BuildSiteLayout()
	w.cluster, w.quorum = cluster, layout.GetWitnessQuorum()
	w.siteIndexes, w.isSiteVisited = make(map[topology.NodeID]int, len(cluster.Nodes)), make([]bool, len(layout.Sites))
	for index, nodes := range layout.Sites {
		for _, id := range nodes {
			w.siteIndexes[id] = index
		}
	}
}

// visitSite reports whether node is a member, and the first of its site since isSiteVisited was cleared.
func (w *witnessState) visitSite(node topology.NodeID) bool {
	index, isMember := w.siteIndexes[node]
	if !isMember || w.isSiteVisited[index] {
		return false
	}
	w.isSiteVisited[index] = true
	return true
}

// isLeaseWitness reports whether holder, which may be nil, has recently confirmed a reply without knowing of a fence or another epoch.
func (r *replica) isLeaseWitness(holder *subscriber) bool {
	return holder != nil && holder.stream.witnessedUntil != 0 && holder.flags&message.IsFencedFlag == 0 && !r.isDivergent(holder)
}

// hasWitnessSites reports whether a quorum of the sites without any of voters has a witness.
func (r *replica) hasWitnessSites(voters []topology.NodeID) bool {
	w := &r.engine.grants.witnesses
	clear(w.isSiteVisited)
	for _, id := range voters {
		w.visitSite(id)
	}
	siteCount := 0
	for index := 0; index < len(r.subscribers) && siteCount < w.quorum; index++ {
		if holder := &r.subscribers[index]; r.isLeaseWitness(holder) && w.visitSite(holder.node) {
			siteCount++
		}
	}
	return siteCount == w.quorum
}

func (v *voter) hasEnoughWitnesses() bool {
	r, e := v.replica, v.replica.engine
	if e.grants.witnesses.quorum == 0 {
		return true
	}
	voters := slices.Concat(v.appliedVoters, e.cluster.GetVoters(r.id))
	isSilent := func(id topology.NodeID) bool { return id != e.self.id && !r.isLeaseWitness(r.findSubscriber(id)) }
	return !slices.ContainsFunc(voters, isSilent) || r.hasWitnessSites(voters)
}

func (r *replica) lacksWitnessLease() bool { return r.isVoting() && r.voter.witnessLease.isMissing }

// startWitnessLease precedes the first cover of a voter.
func (r *replica) startWitnessLease() {
	r.engine.expireWitnessLeases()
	r.updateWitnessLease()
}

// updateWitnessLease follows each change of the range's witnesses or voters. The end of the cover precedes every later grant and
// echo on each stream, so it ends the holders' leases and their confirmed reads.
func (r *replica) updateWitnessLease() {
	v := r.voter
	if !r.isVoting() || v.hasEnoughWitnesses() != v.witnessLease.isMissing {
		return
	}
	if v.witnessLease.isMissing {
		v.witnessLease = witnessLease{}
		r.broadcastRecord(message.Blockage{})
		v.coverSubscribers()
		v.requestStep()
		return
	}
	// After a start or a pause the confirmations take a round trip, during which commands wait instead of failing.
	v.witnessLease = witnessLease{isMissing: true, blockageDueAt: r.engine.clock.now.Add(r.engine.timing.GetMaxCandidacy())}
	r.broadcastRecord(message.UncoverKind)
	r.scheduleTick()
}

// reportWitnessBlockageIfDue makes the holders refuse commands, with the cause, once the lease has stayed missing.
func (r *replica) reportWitnessBlockageIfDue() (isPending bool) {
	if !r.lacksWitnessLease() || r.voter.witnessLease.blockageDueAt == 0 {
		return false
	}
	if r.engine.clock.now < r.voter.witnessLease.blockageDueAt {
		return true
	}
	r.voter.witnessLease.blockageDueAt = 0
	for index := range r.subscribers {
		r.writeWitnessBlockage(r.subscribers[index].stream)
	}
	return false
}

func (r *replica) writeWitnessBlockage(s *voterStream) {
	switch {
	case r.voter.witnessLease.blockageDueAt != 0:
	case r.engine.cluster.SupportsWitnessLeaseCause():
		r.writeVoterRecord(s, message.Blockage{Cause: recovery.WitnessLeaseMissing})
	default:
		r.writeVoterRecord(s, message.Blockage{Cause: recovery.WitnessesMissing})
	}
}
