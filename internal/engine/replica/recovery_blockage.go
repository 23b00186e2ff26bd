package replica

import (
	"cmp"
	"slices"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// setBlockage records why this node takes no part in the range as a voter, and tells the holders, which then refuse
// commands at once instead of waiting.
func (r *replica) setBlockage(blockage recovery.Blockage) {
	if blockage == r.blockage {
		return
	}
	r.blockage = blockage
	r.broadcastRecord(message.Blockage(blockage))
}

// logBlockage warns of the range's blockage, if any, at a limited rate for each cause.
func (r *replica) logBlockage() {
	if e, blockage := r.engine, r.blockage; blockage.Cause != recovery.NotBlocked && e.clock.now >= e.nextBlockageLogAt[blockage.Cause] {
		e.nextBlockageLogAt[blockage.Cause] = e.clock.now.Add(30 * e.timing.Period)
		e.logger.Warn("a range is blocked; leasekv status counts all of them", "range", r.id, "cause", e.describeBlockage(blockage))
	}
}

func (e *Engine) describeBlockage(blockage recovery.Blockage) string {
	return blockage.Describe(e.getNodeName(blockage.Node))
}

// checkMissingCopy reports the case in which rule R6 cannot start or finish: this node should be a voter, and no voter
// sends it the keys.
func (r *replica) checkMissingCopy() {
	e, v := r.engine, r.voter
	lacksKeys := !r.state.IsLoaded || !r.state.IsCopyInEpoch() || v != nil && !v.isStopped() && r.state.Log.GetLastIndex() < v.log.Base.Index
	var holder *subscriber
	expectsSnapshot := r.follower.isSnapshotPending && (!r.hasRefusedOlderCopy || r.orphanedPosition.Index == 0)
	if lacksKeys && !expectsSnapshot && r.getFeedLag() > e.timing.Period && (v != nil || slices.Contains(e.cluster.GetVoters(r.id), e.self.id)) {
		for index := range r.subscribers {
			if next := &r.subscribers[index]; holder == nil || holder.report.Position.IsBefore(next.report.Position) {
				holder = next
			}
		}
	}
	var copyNode topology.NodeID
	if holder != nil && holder.report.Position.Index != 0 {
		copyNode = holder.node
	} else if holder != nil && r.orphanedPosition.Index != 0 {
		copyNode = e.self.id
	}
	isMissing := copyNode != 0
	if isMissing && r.blockage.Cause == recovery.NotBlocked {
		r.setBlockage(recovery.Blockage{Cause: recovery.CopyMissing, Node: copyNode})
		r.logBlockage()
	} else if !isMissing && r.blockage.Cause == recovery.CopyMissing {
		r.setBlockage(recovery.Blockage{})
	}
}

// findMajorityBlockage returns the most specific blockage of the voters, if the others that are live are no majority.
func (r *replica) findMajorityBlockage() (blockage recovery.Blockage) {
	e, voters := r.engine, r.getVoters()
	var blocked []*peer
	for _, l := range r.voterSubscriptions {
		if l.blockage.Cause != recovery.NotBlocked && !l.IsCovering && l.peer.isLive && slices.Contains(voters, l.peer.id) {
			blocked = append(blocked, l.peer)
			if l.blockage.Cause > blockage.Cause {
				blockage = l.blockage
			}
		}
	}
	if len(blocked) == 0 || e.isQuorum(voters, func(p *peer) bool { return mayBeLive(p) && !slices.Contains(blocked, p) }) {
		return recovery.Blockage{}
	}
	return blockage
}

// listBlockages groups the blocked ranges by their cause, the most frequent first.
func (e *Engine) listBlockages() []status.Blockage {
	rangeCounts := map[recovery.Blockage]int{}
	for _, r := range e.replicaList {
		if blockage := cmp.Or(r.blockage, r.findMajorityBlockage()); blockage.Cause != recovery.NotBlocked && !r.isLeaving() {
			rangeCounts[blockage]++
		}
	}
	var blockages []status.Blockage
	for blockage, rangeCount := range rangeCounts {
		blockages = append(blockages, status.Blockage{Cause: e.describeBlockage(blockage), RangeCount: rangeCount})
	}
	status.SortBlockages(blockages)
	return blockages
}
