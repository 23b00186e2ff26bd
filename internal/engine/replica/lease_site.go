package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// Rule R12: a voter covers a range and releases its entries only while it has a site lease, so that leasekv recover can stop
// voters that it does not reach. The times belong to the streams, so the ranges are visited only when a stream expires or returns.

// siteLeaseState is the node-level state of the site leases.
type siteLeaseState struct {
	cluster     *topology.Cluster // From which quorum and siteIndexes are derived.
	quorum      int               // See topology.SiteLayout.GetSiteQuorum.
	siteIndexes map[topology.NodeID]int

	resumedAt     clock.Instant // The last resume of this machine, which has ended every confirmation.
	nextExpiryAt  clock.Instant // No confirmation expires before this.
	isSiteVisited []bool        // The reused array of hasConfirmingSites.
}

// siteLease is a voter's state for one range.
type siteLease struct {
	isMissing bool
	// blockageDueAt is when the holders are told of the missing lease, or zero once they have been.
	blockageDueAt clock.Instant
}

// recordSiteConfirmation takes the running time at which this voter sent the last reply that the holder has processed. The
// caller has applied the records of the request, which include every fence that the holder had accepted by then.
func (e *Engine) recordSiteConfirmation(s *voterStream, confirmedAt clock.Instant) {
	e.expireSiteLeases()
	sentAt := confirmedAt.Add(e.clock.pause.suspendedTime)
	expiresAt := sentAt.Add(e.timing.GetSiteLeaseDuration())
	if confirmedAt == 0 || sentAt <= e.clock.reading.ResumedAt || expiresAt <= e.clock.now {
		return
	}
	wasExpired := s.confirmedUntil == 0
	s.confirmedUntil, e.grants.siteLeases.nextExpiryAt = expiresAt, min(e.grants.siteLeases.nextExpiryAt, expiresAt)
	for index := 0; wasExpired && index < len(e.replicaList); index++ {
		if r := e.replicaList[index]; r.lacksSiteLease() {
			r.updateSiteLease()
		}
	}
}

// expireSiteLeases must precede each answer to a lease request, and each release. It takes constant time unless an expiry is due.
func (e *Engine) expireSiteLeases() {
	w := &e.grants.siteLeases
	hasResumed, hasChanged := w.resumedAt != e.clock.reading.ResumedAt, w.cluster != e.cluster
	if e.clock.now < w.nextExpiryAt && !hasResumed && !hasChanged {
		return
	}
	w.resumedAt, w.nextExpiryAt = e.clock.reading.ResumedAt, clock.Never
	w.setCluster(e.cluster)
	for _, p := range e.peerList {
		switch s := p.voterStream; {
		case s == nil || s.confirmedUntil == 0:
		case hasResumed || s.confirmedUntil <= e.clock.now:
			s.confirmedUntil, hasChanged = 0, true
		default:
			w.nextExpiryAt = min(w.nextExpiryAt, s.confirmedUntil)
		}
	}
	for index := 0; hasChanged && index < len(e.replicaList); index++ {
		e.replicaList[index].updateSiteLease()
	}
}

func (w *siteLeaseState) setCluster(cluster *topology.Cluster) {
	if w.cluster == cluster {
		return
	}
	layout := cluster.BuildSiteLayout()
	w.cluster, w.quorum = cluster, layout.GetSiteQuorum()
	w.siteIndexes, w.isSiteVisited = make(map[topology.NodeID]int, len(cluster.Nodes)), make([]bool, len(layout.Sites))
	for index, nodes := range layout.Sites {
		for _, id := range nodes {
			w.siteIndexes[id] = index
		}
	}
}

// visitSite reports whether node is a member, and the first of its site since isSiteVisited was cleared.
func (w *siteLeaseState) visitSite(node topology.NodeID) bool {
	index, isMember := w.siteIndexes[node]
	if !isMember || w.isSiteVisited[index] {
		return false
	}
	w.isSiteVisited[index] = true
	return true
}

// isConfirmer reports whether holder, which may be nil, has recently confirmed a reply without knowing of a fence or another epoch.
func (r *replica) isConfirmer(holder *subscriber) bool {
	return holder != nil && holder.stream.confirmedUntil != 0 && holder.flags&message.IsFencedFlag == 0 && !r.isDivergent(holder)
}

// hasConfirmingSites reports whether a quorum of the sites without any of voters has a confirmer.
func (r *replica) hasConfirmingSites(voters []topology.NodeID) bool {
	w := &r.engine.grants.siteLeases
	clear(w.isSiteVisited)
	for _, id := range voters {
		w.visitSite(id)
	}
	siteCount := 0
	for index := 0; index < len(r.subscribers) && siteCount < w.quorum; index++ {
		if holder := &r.subscribers[index]; r.isConfirmer(holder) && w.visitSite(holder.node) {
			siteCount++
		}
	}
	return siteCount == w.quorum
}

func (v *voter) hasEnoughConfirmers() bool {
	r, e := v.replica, v.replica.engine
	if e.grants.siteLeases.quorum == 0 {
		return true
	}
	// A node gets no Raft entries before its addition, so its log can name voters that have left and never confirm. Its copy has the later set.
	return r.hasConfirmersFor(v.appliedVoters) ||
		r.state.IsLoaded && v.isAwaitingAddition() && v.appliedIndex < r.state.Log.GetLastIndex() && r.hasConfirmersFor(r.getVoters())
}

func (r *replica) hasConfirmersFor(committedVoters []topology.NodeID) bool {
	e := r.engine
	voters := slices.Concat(committedVoters, e.cluster.GetVoters(r.id))
	isSilent := func(id topology.NodeID) bool { return id != e.self.id && !r.isConfirmer(r.findSubscriber(id)) }
	return !slices.ContainsFunc(voters, isSilent) || r.hasConfirmingSites(voters)
}

func (r *replica) lacksSiteLease() bool { return r.isVoting() && r.voter.siteLease.isMissing }

// startSiteLease precedes the first cover of a voter.
func (r *replica) startSiteLease() {
	r.engine.expireSiteLeases()
	r.updateSiteLease()
}

// updateSiteLease follows each change of the range's confirmers or voters. The end of the cover precedes every later grant and
// echo on each stream, so it ends the holders' leases and their confirmed reads.
func (r *replica) updateSiteLease() {
	v := r.voter
	if !r.isVoting() || v.hasEnoughConfirmers() != v.siteLease.isMissing {
		return
	}
	if v.siteLease.isMissing {
		v.siteLease = siteLease{}
		r.broadcastRecord(message.Blockage{})
		v.coverSubscribers()
		v.requestStep()
		return
	}
	// After a start or a pause the confirmations take a round trip, during which commands wait instead of failing.
	v.siteLease = siteLease{isMissing: true, blockageDueAt: r.engine.clock.now.Add(r.engine.timing.GetMaxCandidacy())}
	r.broadcastRecord(message.UncoverKind)
	r.scheduleTick()
}

// reportSiteLeaseBlockageIfDue makes the holders refuse commands, with the cause, once the lease has stayed missing.
func (r *replica) reportSiteLeaseBlockageIfDue() (isPending bool) {
	if !r.lacksSiteLease() || r.voter.siteLease.blockageDueAt == 0 {
		return false
	}
	if r.engine.clock.now < r.voter.siteLease.blockageDueAt {
		return true
	}
	r.voter.siteLease.blockageDueAt = 0
	for index := range r.subscribers {
		r.writeSiteLeaseBlockage(r.subscribers[index].stream)
	}
	return false
}

func (r *replica) writeSiteLeaseBlockage(s *voterStream) {
	switch {
	case r.voter.siteLease.blockageDueAt != 0:
	case r.engine.cluster.SupportsSiteLeaseCause():
		r.writeVoterRecord(s, message.Blockage{Cause: recovery.SiteLeaseMissing})
	default:
		r.writeVoterRecord(s, message.Blockage{Cause: recovery.PositionReportsMissing})
	}
}
