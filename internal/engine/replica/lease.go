package replica

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// voterSubscription is this holder's subscription to one range at one voter.
type voterSubscription struct {
	peer *peer
	lease.Cover
	releasedTerm uint64                    // Of the entries that the voter's watermarks name, or zero.
	flags        message.SubscriptionFlags // As last sent.
	blockage     recovery.Blockage
	avoidedUntil clock.Instant // As a feed source, because it stalled.
}

func (r *replica) findVoterSubscription(p *peer) *voterSubscription {
	for index := range r.voterSubscriptions {
		if r.voterSubscriptions[index].peer == p {
			return &r.voterSubscriptions[index]
		}
	}
	return nil
}

func (r *replica) setCover(p *peer, isCovering bool, base uint64) {
	if l := r.findVoterSubscription(p); l != nil {
		l.ReplaceCover(isCovering, base, r.lease, r.state.Log.GetLastIndex())
		r.raiseReleasedIndex(base)
		r.invalidateLease()
		r.engine.unsweptCount = len(r.engine.replicaList)
		if r.dependsOnPeer(p) {
			r.requestReroute()
		}
	}
}

// isCoveredBy reports whether p is a live voter of the range that has finished recovery.
func (r *replica) isCoveredBy(p *peer) bool {
	l := r.findVoterSubscription(p)
	return l != nil && l.IsCovering && p.isLive
}

// isUsableVoter reports whether p can also be expected to make votes and appends durable.
func (r *replica) isUsableVoter(p *peer) bool { return r.isCoveredBy(p) && p.health != stalled }

// buildQuorum returns the zero quorum while a snapshot is being installed.
func (r *replica) buildQuorum() (q lease.Quorum) {
	e := r.engine
	r.isAwaitingLog = true
	if r.follower.install == nil {
		q, r.isAwaitingLog = lease.SelectQuorum(&r.state, e.self.id, e.processID, func(id topology.NodeID) *lease.Cover {
			if l := r.findVoterSubscription(e.peers[id]); l != nil {
				return &l.Cover
			}
			return nil
		})
	}
	return q
}

func (r *replica) updateLease() {
	r.lease, r.needsLeaseUpdate = r.engine.holder.MoveRange(r.lease, r.buildQuorum(), r.engine.clock.now), false
}
