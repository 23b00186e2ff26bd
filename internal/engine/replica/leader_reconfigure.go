package replica

import (
	"cmp"
	"slices"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
)

func (r *replica) requestMembershipCheck() {
	if r.voter != nil && r.voter.leader != nil {
		r.voter.leader.needsMembershipCheck = true
		r.scheduleTick()
	}
}

// proposeMembershipChange proposes the next change of the roster or the voter set, once the previous one is released.
func (v *voter) proposeMembershipChange() {
	r, e, l := v.replica, v.replica.engine, v.leader
	if !r.state.IsLoaded || min(r.state.ReleasedIndex, r.state.Log.GetLastIndex(), v.appliedIndex) < l.changeIndex || e.tickBudget.rosterChanges <= 0 {
		return
	}
	current := r.state.GetCommittedMembership()
	changes, configured := v.listRosterChanges(current), e.cluster.GetVoters(r.id)
	switch {
	case len(changes) > 0 || current.RemovedVoter != 0:
		v.proposeData(rangelog.EncodeRosterChange(changes))
		e.counters.RosterChangeCount++
	case slices.Equal(current.Voters, configured):
		l.needsMembershipCheck, l.voterChangeTimes = false, voterChangeTimes{}
		return
	case !v.proposeVoterChange(current.Voters, configured):
		return
	}
	e.tickBudget.rosterChanges--
	l.changeIndex = v.log.GetLastIndex()
}

// listRosterChanges admits the holders that this voter grants to, and removes those that will not return.
// A holder that is merely silent stays: the voters' grant ages expire it without delaying a write.
func (v *voter) listRosterChanges(current *rangelog.Membership) (changes []rangelog.Member) {
	r, e := v.replica, v.replica.engine
	for index := range r.subscribers {
		holder := &r.subscribers[index]
		admitted := rangelog.Member{Node: holder.node, Process: holder.stream.state.Grantee.Process, GrantDuration: holder.stream.grantDuration}
		existing := current.FindMember(holder.node)
		needsLongerGrant := admitted.GrantDuration > existing.GrantDuration && (!holder.stream.hasLease || e.slowNode.steal.ExplainsCongestion())
		if existing.Process == admitted.Process && e.isOverloadRecent() && !needsLongerGrant {
			e.grants.hasPostponedRosterChange = true // Congestion inflates round trips, and entries would add to it.
			continue
		}
		if holder.stream.isGranted && holder.flags&message.IsLeavingFlag == 0 && admitted.GrantDuration != 0 &&
			e.cluster.GetNode(holder.node) != nil && existing != admitted {
			changes = append(changes, admitted)
		}
	}
	admitted := changes
	for _, m := range current.Roster {
		holder := r.findSubscriber(m.Node)
		isLeaving := holder != nil && holder.flags&message.IsLeavingFlag != 0 || holder == nil && !e.isPlaced(m.Node, r.id)
		if _, isReplaced := rangelog.SearchMembers(admitted, m.Node); !isReplaced && (isLeaving || e.isSuperseded(m.Node, m.Process)) {
			changes = append(changes, rangelog.Member{Node: m.Node})
		}
	}
	slices.SortFunc(changes, func(a, b rangelog.Member) int { return cmp.Compare(a.Node, b.Node) })
	return changes
}

// listWorkingVoters returns the leader, and the followers that run and have the last change.
func (v *voter) listWorkingVoters() []topology.NodeID {
	working := []topology.NodeID{v.replica.engine.self.id}
	v.visitFollowers(func(p *peer, progress consensus.Progress) {
		if v.replica.isCoveredBy(p) && progress.MatchIndex >= v.leader.changeIndex {
			working = append(working, p.id)
		}
	})
	return working
}

// voterChangeTimes is a leader's record of the next change of the voter set. It is zero while there is none.
type voterChangeTimes struct {
	pendingSince clock.Instant
	// departingWorkedAt is when the voter to remove was last among the working ones.
	departingWorkedAt clock.Instant
}

// canAddVoter reports whether the node has a copy and a Raft log. Without a log it would count as a failed voter, and might
// never get one after a further failure (rule R6).
func (v *voter) canAddVoter(id topology.NodeID) bool {
	r, e := v.replica, v.replica.engine
	holder := r.findSubscriber(id)
	if holder == nil || holder.flags&^(message.IsVoterFlag|message.IsRequiredFlag) != message.IsLoadedFlag || !holder.stream.isGranted {
		return false
	}
	return r.isCoveredBy(e.peers[id])
}

// hasSuccessorInSite reports whether another of voters is at the site of the node.
func (e *Engine) hasSuccessorInSite(id topology.NodeID, voters []topology.NodeID) bool {
	node := e.cluster.GetNode(id)
	return node != nil && slices.ContainsFunc(e.cluster.GetSiteNodes(node.Site), func(other topology.NodeID) bool { return other != id && slices.Contains(voters, other) })
}

// findPredecessorInSite returns the voter of current whose role moves to added within their site, or zero.
func (e *Engine) findPredecessorInSite(added topology.NodeID, current, configured []topology.NodeID) topology.NodeID {
	for _, id := range current {
		if !slices.Contains(configured, id) && e.hasSuccessorInSite(id, []topology.NodeID{added}) {
			return id
		}
	}
	return 0
}

// proposeVoterChange takes one step from the current voter set towards the configured one (rule R7), if the
// voters that are up to date remain a majority.
func (v *voter) proposeVoterChange(current, configured []topology.NodeID) bool {
	e, l := v.replica.engine, v.leader
	if l.pendingSince == 0 {
		l.voterChangeTimes = voterChangeTimes{pendingSince: e.clock.now, departingWorkedAt: e.clock.now}
	}
	working := v.listWorkingVoters()
	var added, removed topology.NodeID
	for _, id := range configured {
		if !slices.Contains(current, id) && v.canAddVoter(id) {
			added = id
		}
	}
	for _, id := range current {
		if id != e.self.id && !slices.Contains(configured, id) && (removed == 0 || !slices.Contains(working, id)) {
			removed = id
		}
	}
	if removed == 0 || slices.Contains(working, removed) {
		l.departingWorkedAt = e.clock.now
	}
	remaining := slices.DeleteFunc(slices.Clone(working), func(id topology.NodeID) bool { return id == removed })
	canRemove := removed != 0 && len(remaining) >= rangelog.GetMajority(len(current)-1)
	// A voter that is only slow or paused would return, and delete a log that the range may need.
	hasRemovedFailed := e.cluster.GetNode(removed) == nil || e.clock.now.Sub(l.departingWorkedAt) > 2*e.timing.Period
	// A swap that cannot end would leave one site with two votes.
	canAdd := len(working) == len(current) || len(current) < len(configured) && len(working) >= rangelog.GetMajority(len(current)+1)
	change := &rangelog.MembershipChange{}
	departing, _ := rangelog.GetSwappedVoters(current)
	switch {
	case departing == e.self.id:
		return false // It hands the range over first.
	case departing != 0: // Every quorum of a joint set is one of its successor, so this step needs no condition, even after an abort.
		change.ChangedVoter, change.Voters = departing, slices.Sorted(slices.Values(current[1:]))
	case canRemove && hasRemovedFailed && (added != 0 || len(current) > len(configured)),
		canRemove && len(current) > len(configured) && (len(remaining) == len(current)-1 || e.hasSuccessorInSite(removed, remaining)):
		change.ChangedVoter = removed
		change.Voters = slices.DeleteFunc(slices.Clone(current), func(id topology.NodeID) bool { return id == removed })
	case added != 0 && len(current) < field.MaxVoterCount && canAdd:
		change.ChangedVoter, change.Voters = added, slices.Sorted(slices.Values(append(slices.Clone(current), added)))
		if predecessor := e.findPredecessorInSite(added, current, configured); predecessor != 0 && rangelog.CanBecomeJoint(current) && e.cluster.SupportsJointVoters() {
			change.Voters = rangelog.NewJointVoters(current, predecessor, added)
		}
	default:
		return false
	}
	if len(change.Voters) == 0 || consensus.ValidateVoterChanges(v.log.LatestVoters, []*rangelog.Entry{{Kind: rangelog.VoterEntry, Change: change}}) != nil {
		return false // The voter set of the stored copy contradicts the Raft log.
	}
	v.proposeData(rangelog.EncodeVoterChange(change.ChangedVoter, change.Voters)) // A dropped change is proposed again.
	return true
}

// isAwaitingAddition reports whether only the configuration gives this node its voter role.
func (v *voter) isAwaitingAddition() bool {
	r, self := v.replica, v.replica.engine.self.id
	return !slices.Contains(v.appliedVoters, self) && !slices.Contains(v.log.LatestVoters, self) && !slices.Contains(r.getVoters(), self) &&
		slices.Contains(r.engine.cluster.GetVoters(r.id), self) && r.state.GetCommittedMembership().RemovedVoter != self
}

// pendingAddition keeps the role of a voter that a configuration has named and a later one omits. A leader may have appended its
// addition, which the other voters count at once. Without its log it would then be a second failure beside that leader's.
type pendingAddition struct {
	// wasAdded is set if the committed voter set had this node when that set or the configuration last did.
	wasAdded   bool
	roleEndsAt clock.Instant // Zero unless only this state keeps the role.
}

// awaitLateAddition is called at each tick while nothing assigns the voter role, and reports whether the voter keeps it. That
// lasts until it has had a lease for two periods, in which the voters elect a leader that commits or discards the addition.
// A recovering voter may get no lease, and must have reached a leader for that long instead.
func (v *voter) awaitLateAddition() bool {
	r, e := v.replica, v.replica.engine
	if v.addition.wasAdded || v.log.Base.Index == 0 || v.isStopped() {
		return false
	}
	if v.addition.roleEndsAt == 0 || v.raft != nil && !r.hasCurrentLease() || v.raft == nil && r.getWriteTarget() == nil {
		v.addition.roleEndsAt = e.clock.now.Add(2 * e.timing.Period)
	}
	return e.clock.now < v.addition.roleEndsAt
}
