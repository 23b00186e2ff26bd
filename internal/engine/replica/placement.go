package replica

import (
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
)

func (e *Engine) receiveBulkRecords(from *peer, d *message.Decoder) {
	for d.ReadNext() {
		switch d.Kind {
		case message.SnapshotChunkKind:
			e.receiveSnapshotChunk(from, d)
		case message.ProbeKind:
			e.receiveProbe(from, d)
		case message.SettingsKind:
			e.receiveSettings(from, d)
		case message.ConfigurationKind:
			if cluster := d.ReadConfiguration(); d.IsValid() {
				e.SetCluster(cluster)
			}
		default:
		}
	}
}

func (e *Engine) applyPlacement() {
	for index := range e.replicas {
		rangeID := topology.RangeID(index)
		if isPlaced := e.options.Shard.HasRange(rangeID) && e.isPlaced(e.self.id, rangeID); isPlaced || e.replicas[index].Load() != nil {
			r := e.getReplica(rangeID)
			r.isPlaced = isPlaced
			r.requestMembershipCheck()
			r.requestReconciliation()
		}
	}
}

// isPlaced reports whether the configuration assigns a copy of the range to the node.
func (e *Engine) isPlaced(id topology.NodeID, rangeID topology.RangeID) bool {
	node := e.cluster.GetNode(id)
	return node != nil && slices.Contains(e.cluster.GetHolders(node.Site, rangeID), id)
}

func (e *Engine) getNodeName(id topology.NodeID) string {
	if node := e.cluster.GetNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("node-%d", id)
}

// getKnownVoters returns every node that may be a voter of the range, by any source.
func (r *replica) getKnownVoters() []topology.NodeID {
	voters := append(make([]topology.NodeID, 0, 4*field.MaxVoterCount), r.engine.cluster.GetVoters(r.id)...)
	voters = append(voters, r.getVoters()...)
	for pending := range r.state.RestrictingIntents.IterateForward() {
		voters = append(voters, pending.Restriction.Voters...)
	}
	for index := range r.subscribers {
		if holder := &r.subscribers[index]; holder.flags&message.IsVoterFlag != 0 {
			voters = append(voters, holder.node)
		}
	}
	if v := r.voter; v != nil {
		voters = append(append(voters, v.appliedVoters...), v.log.LatestVoters...)
		if v.recovery != nil {
			voters = append(voters, v.recovery.extraVoters...)
		}
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

// isLeaving reports whether this node has no role in the range, and will discard any copy of it.
func (r *replica) isLeaving() bool { return !r.isPlaced && r.voter == nil }

// reconcileSubscriptions brings the voter role, the subscriptions and the feed source in line with the membership and the
// configuration. A holder that is no longer needed keeps acknowledging until it has left the roster.
func (r *replica) reconcileSubscriptions() {
	e := r.engine
	if e.isExpelled() {
		r.dropExpelledRoles()
	} else {
		r.updateVoterRole()
	}
	var voters []topology.NodeID
	var flags message.SubscriptionFlags
	if r.state.IsLoaded && r.state.IsCopyInEpoch() {
		flags = message.IsLoadedFlag
	}
	if r.voter != nil {
		flags |= message.IsVoterFlag
	}
	switch {
	case !r.isLeaving() || slices.ContainsFunc(r.subscribers, func(s subscriber) bool { return s.flags&message.IsRequiredFlag != 0 }):
		voters = r.getKnownVoters()
	case r.state.IsLoaded && r.state.GetCommittedMembership().FindMember(e.self.id).Process == e.processID:
		voters, flags = r.getKnownVoters(), flags|message.IsLeavingFlag
	case r.state.IsLoaded && len(r.writes)+len(r.waiters) > 0: // Only this copy can tell their outcome.
		voters, flags = r.getKnownVoters(), flags|message.IsLeavingFlag
		r.requestReconciliation()
	case r.state.IsLoaded || len(r.voterSubscriptions) > 0 || r.orphanedPosition.Index != 0:
		r.discardIntents()
		r.discardState()
	}
	r.voterSubscriptions = slices.DeleteFunc(r.voterSubscriptions, func(l voterSubscription) bool {
		if slices.Contains(voters, l.peer.id) {
			return false
		}
		r.writeHolderRecord(l.peer, message.UnsubscribeKind)
		l.peer.subscribedRangeCount--
		l.peer.neededUntil = max(l.peer.neededUntil, e.clock.now.Add(e.timing.Period))
		r.forgetSource(l.peer)
		r.invalidateLease()
		return true
	})
	for _, id := range voters {
		p, flags := e.getPeer(id), flags
		if r.voter != nil && r.state.IsLoaded && p != e.self && slices.Contains(r.getVoters(), id) {
			flags |= message.IsRequiredFlag
		}
		if l := r.findVoterSubscription(p); l == nil {
			e.openHolderStream(p)
			p.subscribedRangeCount++
			r.voterSubscriptions = append(r.voterSubscriptions, voterSubscription{peer: p, Cover: lease.Cover{Voter: &p.replyTimes}, flags: flags})
			r.resubscribe(p)
		} else if l.flags != flags {
			l.flags = flags
			r.writeSubscription(l)
		}
	}
}

// updateRoutes reconsiders the feed source and the leadership.
func (r *replica) updateRoutes() {
	if r.voter != nil && r.voter.leader != nil {
		r.voter.leader.isBestPossible, r.voter.leader.hasLateVoter = false, true
	}
	r.updateRelay()
	r.reconcileRelaying()
	r.chooseSource()
}

// dependsOnPeer reports whether p feeds or leads the range, or nobody does.
func (r *replica) dependsOnPeer(p *peer) bool {
	return r.follower.source == p && p != r.engine.self || r.follower.source == nil && !r.follower.relay.isOnlySource || r.voter != nil && r.voter.leaderPeer == p
}

// resubscribe starts the range on a stream that does not cover it yet.
func (r *replica) resubscribe(p *peer) {
	l := r.findVoterSubscription(p)
	if l == nil {
		return
	}
	if l.IsCovering {
		r.setCover(p, false, 0)
	}
	r.forgetSource(p)
	l.blockage, l.releasedTerm = recovery.Blockage{}, 0
	if r.clampReleasedIndex() {
		r.reportCopy()
	} else {
		r.writeSubscription(l)
	}
	if r.state.Acknowledged.Index != 0 {
		r.writeHolderRecord(p, message.Acknowledge(r.state.Acknowledged))
	}
}

// updateVoterRole starts the voter role when the committed log or the configuration assigns it, and ends it when nothing does.
// A new voter has no Raft log, so it begins with recovery like one that lost its disk. The leader adds it after that.
func (r *replica) updateVoterRole() {
	if !r.state.IsLoaded || !r.state.IsCopyInEpoch() || r.state.Log.GetLast().IsBefore(r.voterMetadata.removedAt) {
		return
	}
	self := r.engine.self.id
	isMember := slices.Contains(r.state.GetCommittedMembership().Voters, self)
	isConfigured := slices.Contains(r.engine.cluster.GetVoters(r.id), self)
	if r.voter != nil && (isMember || isConfigured) {
		r.voter.addition = pendingAddition{wasAdded: isMember}
	}
	switch v := r.voter; {
	case v != nil && v.epoch < r.state.Epoch, v == nil && r.isAcceptor():
		r.joinEpoch()
	case v == nil && (isMember || isConfigured):
		r.createVoter(r.state.Epoch, recovery.Lost)
		r.stopObsoleteVoter()
	case v == nil || isMember || r.state.GetCommittedMembership().RemovedVoter == self || isConfigured:
	case slices.Contains(v.log.LatestVoters, self) && r.state.Log.GetLast().IsBefore(v.log.GetLast()):
	case r.isRemovalPending(), v.awaitLateAddition():
		r.requestReconciliation()
	default:
		v.remove()
	}
}

// isRemovalPending reports whether the release of an entry may still need this voter.
func (r *replica) isRemovalPending() bool {
	for index := r.state.Visible.Index; index <= r.state.Log.GetLastIndex(); index++ {
		if slices.Contains(r.state.GetMembership(index).Voters, r.engine.self.id) {
			return true
		}
	}
	return false
}
