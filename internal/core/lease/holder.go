// Package lease decides when a holder may read locally, and when a voter may release an entry (rules R1 to R4 and R9).
package lease

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// ReplyTimes are the holder's send times of the latest request that a voter node has answered, and has granted (rule R1).
type ReplyTimes struct {
	echoAt, grantAt clock.Instant
	discardedUntil  clock.Instant // Replies to the requests up to this time do not count.
}

// Cover says whether the grants of one voter node count for one range.
type Cover struct {
	Voter            *ReplyTimes
	IsCovering       bool
	IsPrefixVerified bool   // The voter's history has the holder's copy (rule R8).
	base             uint64 // The grants count once the committed log has reached this index.

	// Until then, the grants of the cover that this one replaced still count: those up to previousGrantAt, if it is not zero.
	previousBase    uint64
	previousGrantAt clock.Instant
}

// ReplaceCover takes a cover or its end. current is the range's lease, and committedIndex the end of its committed log.
func (l *Cover) ReplaceCover(isCovering bool, base uint64, current *Group, committedIndex uint64) {
	switch {
	case !l.IsCovering || current == nil || !slices.Contains(current.peers[:], l.Voter):
		l.previousGrantAt = 0
	case l.base <= committedIndex:
		// The grant of the message that has this cover is not in the reply times yet.
		l.previousBase, l.previousGrantAt = l.base, l.Voter.grantAt
	}
	l.IsCovering, l.base = isCovering, base
}

// Quorum names the voters whose grants count for a range, and how many of them a lease needs.
type Quorum struct {
	peers         [field.MaxVoterCount]*ReplyTimes
	maxTimes      [field.MaxVoterCount]clock.Instant // If not zero, the peer's later grants and echoes do not count.
	peerCount     int
	requiredCount int
	// Unless unsharedCount is zero, that many of the peers suffice too, apart from those that share a vote in a joint set.
	unsharedCount int
	sharesVote    [field.MaxVoterCount]bool
	grantDuration time.Duration
}

// getMajorityTime returns the latest time that getTime reaches for enough of the peers, or zero.
func (q *Quorum) getMajorityTime(getTime func(*ReplyTimes) clock.Instant) clock.Instant {
	return max(q.findTimeOfCount(q.requiredCount, [field.MaxVoterCount]bool{}, getTime), q.findTimeOfCount(q.unsharedCount, q.sharesVote, getTime))
}

func (q *Quorum) findTimeOfCount(count int, isOmitted [field.MaxVoterCount]bool, getTime func(*ReplyTimes) clock.Instant) clock.Instant {
	if count == 0 || q.peerCount < count {
		return 0
	}
	var times [field.MaxVoterCount]clock.Instant
	for index, p := range q.peers[:q.peerCount] {
		if sentAt := min(getTime(p), cmp.Or(q.maxTimes[index], clock.Never)); sentAt > p.discardedUntil && !isOmitted[index] {
			times[index] = sentAt
		}
	}
	slices.Sort(times[:q.peerCount])
	return times[q.peerCount-count]
}

// Group is the lease of all ranges that have the same quorum, so a grant updates one value and not thousands.
type Group struct {
	Quorum
	expiresAt   atomic.Int64
	ValidSince  clock.Instant // The lease has not lapsed since then, if it is valid now.
	rangeCount  int
	pauseMargin time.Duration
}

func (g *Group) updateExpiry(now clock.Instant) {
	if !g.IsValid(now) {
		g.ValidSince = now
	}
	var expiresAt clock.Instant
	if grantAt := g.getMajorityTime(func(p *ReplyTimes) clock.Instant { return p.grantAt }); grantAt != 0 {
		expiresAt = grantAt.Add(g.grantDuration - g.pauseMargin)
	}
	g.expiresAt.Store(int64(expiresAt))
}

func (g *Group) IsValid(now clock.Instant) bool {
	return g != nil && int64(now) < g.expiresAt.Load()
}

// GetConfirmationTime returns the latest time at which the holder sent requests that the quorum has answered (rule R4).
func (q *Quorum) GetConfirmationTime() clock.Instant {
	return q.getMajorityTime(func(p *ReplyTimes) clock.Instant { return p.echoAt })
}

// SelectQuorum implements rule R2 for one holder process, except for the time. A zero grantDuration means that the process
// is not in the roster, or may be removed from it. isAwaitingLog is set if a longer committed log may improve the result.
func SelectQuorum(c *rangelog.ReplicaState, node topology.NodeID, process rangelog.ProcessID, findCover func(topology.NodeID) *Cover) (_ Quorum, isAwaitingLog bool) {
	committed := c.Log.GetLast()
	if !c.IsLoaded || committed.IsBefore(c.MinLeasePosition) {
		return Quorum{}, true
	}
	current := c.GetCommittedMembership()
	voters := current.Voters
	q := Quorum{requiredCount: rangelog.GetMajority(len(voters))}
	minQuorumSize, sharingVoters := rangelog.GetMinQuorumSize(voters), appendSharingVoters(nil, voters)
	if self := current.FindMember(node); self.Process == process {
		q.grantDuration = self.GrantDuration
	}
	for pending := range c.RestrictingIntents.IterateForward() {
		if restriction := pending.Restriction; restriction.Voters == nil {
			q.grantDuration = min(q.grantDuration, restriction.GrantDuration)
		} else {
			// The larger majority, taken from the voters of both sets, is a majority of each.
			q.requiredCount = max(q.requiredCount, rangelog.GetMajority(len(restriction.Voters)))
			minQuorumSize, sharingVoters = max(minQuorumSize, rangelog.GetMinQuorumSize(restriction.Voters)), appendSharingVoters(sharingVoters, restriction.Voters)
			voters = slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool {
				return !slices.Contains(restriction.Voters, id)
			})
		}
	}
	if minQuorumSize < q.requiredCount {
		q.unsharedCount = minQuorumSize
	}
	for _, id := range voters {
		if l := findCover(id); l != nil && l.IsCovering && l.IsPrefixVerified {
			if l.base > committed.Index {
				isAwaitingLog = true
				if l.previousGrantAt == 0 || l.previousBase > committed.Index {
					continue
				}
				q.maxTimes[q.peerCount] = l.previousGrantAt
			}
			q.peers[q.peerCount], q.sharesVote[q.peerCount] = l.Voter, slices.Contains(sharingVoters, id)
			q.peerCount++
		}
	}
	return q, isAwaitingLog
}

func appendSharingVoters(sharingVoters, voters []topology.NodeID) []topology.NodeID {
	if rangelog.IsJoint(voters) {
		return append(sharingVoters, voters[:rangelog.SharedVoteCount]...)
	}
	return sharingVoters
}

// Holder has the leases of one holder process. Only ReceiveReply extends them.
type Holder struct {
	// OmitsPauseMargin is for simulations, in which the margin would hide other errors in the timing of a lease.
	OmitsPauseMargin bool

	groups map[Quorum]*Group // One for each quorum that a range uses.
}

func NewHolder() *Holder { return &Holder{groups: map[Quorum]*Group{}} }

// HasLease reports whether any range has a lease.
func (h *Holder) HasLease(now clock.Instant) bool {
	for _, group := range h.groups {
		if group.IsValid(now) {
			return true
		}
	}
	return false
}

// MoveRange moves a range from the group current, if any, to that of q. It returns nil if q can give no lease.
func (h *Holder) MoveRange(current *Group, q Quorum, now clock.Instant) *Group {
	if current != nil {
		if current.Quorum == q {
			return current
		}
		current.rangeCount--
		if current.rangeCount == 0 {
			delete(h.groups, current.Quorum)
		}
	}
	if q.grantDuration == 0 || q.peerCount < cmp.Or(q.unsharedCount, q.requiredCount) {
		return nil
	}
	next := h.groups[q]
	if next == nil {
		next = &Group{Quorum: q}
		if !h.OmitsPauseMargin {
			next.pauseMargin = getPauseMargin(q.grantDuration)
		}
		next.updateExpiry(now)
		h.groups[q] = next
	}
	next.rangeCount++
	return next
}

func (h *Holder) recordGrant(p *ReplyTimes, grantAt, now clock.Instant) {
	if grantAt > p.grantAt {
		p.grantAt = grantAt
		for _, group := range h.groups {
			group.updateExpiry(now)
		}
	}
}

// DiscardGrants makes the voter's grants count only for requests after now, so those in flight do not either.
func (h *Holder) DiscardGrants(p *ReplyTimes, now clock.Instant) {
	p.discardedUntil = now
	for _, group := range h.groups {
		group.updateExpiry(now)
	}
}
