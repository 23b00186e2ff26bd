package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/tracker"

	"leasekv/internal/topology"
)

func (r *replica) requestMembershipReview() {
	if r.voter != nil && r.voter.leader != nil {
		r.voter.leader.needsMembershipReview = true
		r.activate()
	}
}

// reviewMembership proposes the next change of the roster or the voter set, once the previous one is released.
func (v *voter) reviewMembership() {
	r, e, l := v.replica, v.replica.engine, v.leader
	if !r.isLoaded || min(r.releasedIndex, r.log.getLastIndex(), v.appliedIndex) < l.changeIndex || e.tickBudget.rosterChanges <= 0 {
		return
	}
	current := r.getCommittedMembership()
	changes, configured := v.listRosterChanges(current), e.cluster.GetVoters(r.id)
	if current.isForming && !v.hasWorkingMajority(configured) {
		changes = nil
	}
	switch {
	case len(changes) > 0 || current.removedVoter != 0:
		v.proposeEntries(encodeRosterChange(changes))
		e.counters.RosterChangeCount++
	case slices.Equal(current.voters, configured):
		l.needsMembershipReview = current.isForming
		return
	case !v.proposeVoterChange(current.voters, configured):
		return
	}
	e.tickBudget.rosterChanges--
	l.changeIndex = v.log.getLastIndex()
}

// listRosterChanges admits the holders that this voter grants to, and removes those that will not return.
// A holder that is merely silent stays: the voters' grant ages expire it without delaying a write.
func (v *voter) listRosterChanges(current *membership) (changes []member) {
	r, e := v.replica, v.replica.engine
	for index := range r.subscribers {
		holder := &r.subscribers[index]
		admitted := member{node: holder.node, process: holder.stream.grantee.process, grantDuration: holder.stream.grantDuration}
		existing := current.findMember(holder.node)
		if existing.process == admitted.process && e.isOverloadRecent() {
			e.hasPostponedRosterChange = true // Congestion inflates round trips, and entries would add to it.
			continue
		}
		if holder.stream.isGranted && holder.flags&isLeavingFlag == 0 && admitted.grantDuration != 0 &&
			e.cluster.GetNode(holder.node) != nil && existing != admitted {
			changes = append(changes, admitted)
		}
	}
	admitted := changes
	for _, m := range current.roster {
		holder := r.findSubscriber(m.node)
		isLeaving := holder != nil && holder.flags&isLeavingFlag != 0 || holder == nil && !e.isPlaced(m.node, r.id)
		if _, isReplaced := searchMembers(admitted, m.node); !isReplaced && (isLeaving || e.isSuperseded(m.node, m.process)) {
			changes = append(changes, member{node: m.node})
		}
	}
	slices.SortFunc(changes, func(a, b member) int { return cmp.Compare(a.node, b.node) })
	return changes
}

// listWorkingVoters returns the leader, and the followers that run and have the last change.
func (v *voter) listWorkingVoters() []topology.NodeID {
	working := []topology.NodeID{v.replica.engine.self.id}
	v.visitFollowers(func(p *peer, progress *tracker.Progress) {
		if v.replica.isCoveredBy(p) && progress.Match >= v.leader.changeIndex {
			working = append(working, p.id)
		}
	})
	return working
}

func (v *voter) hasWorkingMajority(voters []topology.NodeID) bool {
	working := slices.DeleteFunc(v.listWorkingVoters(), func(id topology.NodeID) bool { return !slices.Contains(voters, id) })
	return len(working) >= getMajority(len(voters))
}

// proposeVoterChange takes one step from the current voter set towards the configured one (rule R7), if the
// voters that are up to date remain a majority.
func (v *voter) proposeVoterChange(current, configured []topology.NodeID) bool {
	r, e := v.replica, v.replica.engine
	working := v.listWorkingVoters()
	var added, removed topology.NodeID
	for _, id := range configured {
		if holder := r.findSubscriber(id); !slices.Contains(current, id) && holder != nil && holder.flags&^(isVoterFlag|isRequiredFlag) == isLoadedFlag && holder.stream.isGranted {
			added = id
		}
	}
	for _, id := range current {
		if id != e.self.id && !slices.Contains(configured, id) && (removed == 0 || !slices.Contains(working, id)) {
			removed = id
		}
	}
	isRemovedWorking := slices.Contains(working, removed)
	change := &membershipChange{}
	switch {
	case removed != 0 && !isRemovedWorking && (added != 0 || len(current) > len(configured)),
		isRemovedWorking && len(current) > len(configured) && len(working) == len(current):
		change.changedVoter = removed
		change.voters = slices.DeleteFunc(slices.Clone(current), func(id topology.NodeID) bool { return id == removed })
	case added != 0 && len(current) < maxVoterCount && (len(working) >= getMajority(len(current)+1) || len(current) == 1):
		change.changedVoter, change.voters = added, slices.Sorted(slices.Values(append(slices.Clone(current), added)))
	default:
		return false
	}
	if len(change.voters) == 0 || validateVoterChanges(v.log.latestVoters, []*entry{{kind: voterEntry, change: change}}) != nil {
		return false // The voter set of the stored copy contradicts the Raft log.
	}
	_ = v.rawNode.ProposeConfChange(buildConfChange(change, encodeVoterChange(change.changedVoter, change.voters))) // A dropped change is proposed again.
	v.processReady()
	v.markDirty()
	return true
}
