package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/core/recovery"
	"leasekv/internal/topology"
)

// link is this holder's subscription to one range at one voter.
type link struct {
	peer         *peer
	flags        subscriptionFlags // As last sent.
	isCovering   bool
	isVouchedFor bool // The voter's history has this holder's copy (rule R8).
	blockage     recovery.Blockage
	avoidedUntil clock.Instant // As a feed source, because it stalled.
	base         uint64        // The voter's grants count once the committed log has reached this index.

	// Until then, the grants of the cover that this one replaced still count: those up to previousGrantAt, if it is not zero.
	previousBase    uint64
	previousGrantAt clock.Instant
}

// quorum names the voters whose grants count for a range, and how many of them a lease needs.
type quorum struct {
	peers         [maxVoterCount]*peer
	maxTimes      [maxVoterCount]clock.Instant // If not zero, the peer's later grants and echoes do not count.
	peerCount     int
	requiredCount int
	grantDuration time.Duration
}

// getMajorityTime returns the latest time that getTime reaches for requiredCount of the peers, or zero.
func (q *quorum) getMajorityTime(getTime func(*peer) clock.Instant) clock.Instant {
	if q.requiredCount == 0 || q.peerCount < q.requiredCount {
		return 0
	}
	var times [maxVoterCount]clock.Instant
	for index, p := range q.peers[:q.peerCount] {
		times[index] = min(getTime(p), cmp.Or(q.maxTimes[index], clock.Never))
	}
	slices.Sort(times[:q.peerCount])
	return times[q.peerCount-q.requiredCount]
}

// leaseGroup is the lease of all ranges that have the same quorum, so a grant updates one value and not thousands.
type leaseGroup struct {
	quorum
	expiresAt  atomic.Int64
	validSince clock.Instant // The lease has not lapsed since then, if it is valid now.
	rangeCount int
}

func (g *leaseGroup) updateExpiry(now clock.Instant) {
	if !g.isValid(now) {
		g.validSince = now
	}
	if grantAt := g.getMajorityTime(func(p *peer) clock.Instant { return p.grantAt }); grantAt != 0 {
		g.expiresAt.Store(int64(grantAt.Add(g.grantDuration)))
	}
}

func (g *leaseGroup) isValid(now clock.Instant) bool {
	return g != nil && int64(now) < g.expiresAt.Load()
}

func (r *replica) findLink(p *peer) *link {
	for index := range r.links {
		if r.links[index].peer == p {
			return &r.links[index]
		}
	}
	return nil
}

func (r *replica) setCover(p *peer, isCovering bool, base uint64) {
	if l := r.findLink(p); l != nil {
		switch {
		case !l.isCovering || r.lease == nil || !slices.Contains(r.lease.peers[:], p):
			l.previousGrantAt = 0
		case l.base <= r.log.getLastIndex():
			// The grant of the message that has this cover is not in p.grantAt yet.
			l.previousBase, l.previousGrantAt = l.base, p.grantAt
		}
		l.isCovering, l.base = isCovering, base
		r.raiseReleasedIndex(base)
		r.invalidateLease()
		if r.engine.unsweptCount = len(r.engine.replicaList); r.dependsOnPeer(p) {
			r.requestReroute()
		}
	}
}

// isCoveredBy reports whether p is a live voter of the range that has finished recovery.
func (r *replica) isCoveredBy(p *peer) bool {
	l := r.findLink(p)
	return l != nil && l.isCovering && p.isLive
}

// isUsableVoter reports whether p can also be expected to make votes and appends durable.
func (r *replica) isUsableVoter(p *peer) bool { return r.isCoveredBy(p) && p.health != stalled }

// buildQuorum implements rule R2, except for the time. A zero grantDuration means that this process is not in
// the roster, or may be removed from it.
func (r *replica) buildQuorum() quorum {
	committed := r.log.getLast()
	r.isAwaitingLog = !r.isLoaded || r.install != nil || committed.IsBefore(r.required)
	if r.isAwaitingLog {
		return quorum{}
	}
	current := r.getCommittedMembership()
	voters := current.voters
	q := quorum{requiredCount: getMajority(len(voters))}
	if self := current.findMember(r.engine.self.id); self.process == r.engine.processID {
		q.grantDuration = self.grantDuration
	}
	for index := range r.intents {
		switch restriction := r.intents[index].restriction; {
		case restriction == nil:
		case restriction.voters == nil:
			q.grantDuration = min(q.grantDuration, restriction.grantDuration)
		default:
			// The larger majority, taken from the voters of both sets, is a majority of each.
			q.requiredCount = max(q.requiredCount, getMajority(len(restriction.voters)))
			voters = slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool {
				return !slices.Contains(restriction.voters, id)
			})
		}
	}
	for _, id := range voters {
		if l := r.findLink(r.engine.peers[id]); l != nil && l.isCovering && l.isVouchedFor {
			if l.base > committed.Index {
				r.isAwaitingLog = true
				if l.previousGrantAt == 0 || l.previousBase > committed.Index {
					continue
				}
				q.maxTimes[q.peerCount] = l.previousGrantAt
			}
			q.peers[q.peerCount] = l.peer
			q.peerCount++
		}
	}
	return q
}

func (r *replica) updateLease() {
	r.needsLeaseUpdate = false
	groups, q := r.engine.leaseGroups, r.buildQuorum()
	if r.lease != nil {
		if r.lease.quorum == q {
			return
		}
		if r.lease.rangeCount--; r.lease.rangeCount == 0 {
			delete(groups, r.lease.quorum)
		}
		r.lease = nil
	}
	if q.grantDuration == 0 || q.peerCount < q.requiredCount {
		return
	}
	if r.lease = groups[q]; r.lease == nil {
		r.lease = &leaseGroup{quorum: q}
		r.lease.updateExpiry(r.engine.now)
		groups[q] = r.lease
	}
	r.lease.rangeCount++
}
