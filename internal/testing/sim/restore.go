package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/network/transport"
)

// lossState tracks whether the disk faults so far are within the assumptions of docs/guarantees.md.
type lossState struct {
	// minVoterCount is the size of the smallest voter set since the cluster was last settled. It bounds the lost disks.
	minVoterCount int
	// settledVersion is the last configuration that every node had completed.
	settledVersion uint64
	// isReplacingVoter is set while a retired node may be a voter, which counts as a lost disk.
	isReplacingVoter bool
	// hasLostWrites is set once an acknowledged write may be missing.
	hasLostWrites bool
}

// archivedDisk is an earlier state of a node's data directory.
type archivedDisk struct {
	disk
	// version and voterCount describe the cluster at that time.
	version    uint64
	voterCount int
}

func (s *simulation) archiveDisk(archived disk) archivedDisk {
	return archivedDisk{archived, s.cluster.Version, s.minVoterCount}
}

// backUpNodes copies the disk of one node, or of all nodes at one time. Every backup is kept.
func (s *simulation) backUpNodes() {
	selected := drawElement(s.random, s.nodes...)
	isGeneral := s.drawChance(0.3)
	for _, n := range s.selectNodes(func(n *node) bool { return isGeneral || n == selected }) {
		n.backups = append(n.backups, s.archiveDisk(n.disk.copyDisk()))
	}
}

// drawRestoredDisk returns the node's disk with all or a part of it from any earlier time, or empty. The node must be down.
func (s *simulation) drawRestoredDisk(n *node, age float64) disk {
	restored := newDisk(n.disk.cluster)
	if len(n.backups) > 0 && s.drawChance(0.8) {
		restored = n.backups[int(age*float64(len(n.backups)))].cloneDisk()
		restored.isCopy = len(n.backups)%2 == 0
	}
	// Unless the machine reboots, the runtime directory proves the rollback.
	restored.isRolledBack = s.drawChance(0.3)
	switch s.random.IntN(8) {
	case 0:
		s.tracef("node %d gets an earlier store only", n.id)
		restored.log, restored.cluster, restored.isRolledBack = n.disk.log, n.disk.cluster, n.disk.isRolledBack
	case 1:
		s.tracef("node %d gets an earlier log only", n.id)
		restored.store, restored.cluster = n.disk.store, n.disk.cluster
	case 2:
		s.tracef("node %d gets the runtime directory of another disk", n.id)
		restored = n.disk.cloneDisk()
		restored.isRolledBack = true
	}
	return restored
}

// mayLoseDisks reports whether the run allows the nodes to lose their data. It suspends the checks if more than a
// minority of some voter set could then lack its data, or if isExcessive says so.
func (s *simulation) mayLoseDisks(isExcessive bool, nodes ...*node) bool {
	s.updateLossState()
	lostCount := len(s.selectNodes(func(n *node) bool { return n.hasLostData || slices.Contains(nodes, n) }))
	if s.isReplacingVoter {
		lostCount++
	}
	// After a loss, even one backup can bring back the lost history.
	if isExcessive || s.hasLostWrites || lostCount > (s.minVoterCount-1)/2 {
		if !s.exceedsAssumptions {
			return false
		}
		s.result.Counts["excessive disk loss"]++
		s.suspendChecks()
	}
	// A voter that is gone can make rule R6 wait for the operator.
	s.isOperatorOnCall = s.isOperatorOnCall || s.isReplacingVoter
	return true
}

// replaceDisk restarts the node with the disk that getDisk returns after the crash.
func (s *simulation) replaceDisk(n *node, downtime time.Duration, getDisk func() disk) {
	s.tracef("node %d loses its disk", n.id)
	s.restartNode(n, downtime)
	n.disk, n.hasLostData, n.isRecovering = getDisk(), true, true
}

func (s *simulation) restoreOneDisk(target *node, downtime time.Duration) {
	// A backup from when the cluster had one site names no other node that could contradict it.
	isWholeCluster := slices.ContainsFunc(target.backups, func(backup archivedDisk) bool { return len(backup.cluster.Sites) == 1 })
	if s.mayLoseDisks(isWholeCluster, target) {
		s.replaceDisk(target, downtime, func() disk { return s.drawRestoredDisk(target, s.random.Float64()) })
	}
}

// restoreManyDisks first lets some nodes fall behind, so that the others have writes that only they can lose.
func (s *simulation) restoreManyDisks(target *node, downtime time.Duration) {
	if !s.exceedsAssumptions {
		return
	}
	isRestored, lagging := s.drawNodeSet(target), s.drawNodeSet(drawElement(s.random, s.nodes...))
	s.cutLinks(s.drawDuration(s.leasePeriod/2, 6*s.leasePeriod), func(_, to *node, _ transport.Channel) bool { return lagging[to] && !isRestored[to] })
	s.runFor(s.drawDuration(0, s.leasePeriod))
	isFirstLoss, age := !s.hasLostWrites && !s.hasOperatorActed && s.cluster.Version == 1 && s.result.Counts["host change"] == 0, s.random.Float64()
	restored := s.selectNodes(func(n *node) bool { return isRestored[n] })
	s.mayLoseDisks(false, restored...)
	for _, n := range restored {
		s.replaceDisk(n, s.drawDuration(0, downtime), func() disk { return s.drawRestoredDisk(n, age) })
	}
	// Every restored voter recovers, and the voter set is the only one, so whatever is acknowledged from now on must hold.
	if isFirstLoss {
		s.restartChecks()
	}
}

// changeHost moves the node to a spare host, or back to one that it has left, whose data and runtime directories still
// agree that the disk is intact.
func (s *simulation) changeHost(n *node, downtime time.Duration) {
	s.updateLossState()
	index := s.random.IntN(len(n.formerHosts) + 1)
	var isExcessive bool
	if index < len(n.formerHosts) {
		// A voter that has missed a change of the voter set could confirm the old disk.
		former := n.formerHosts[index]
		isExcessive = former.voterCount < 3 || former.version != s.cluster.Version && s.settledVersion != s.cluster.Version
	}
	if !s.mayLoseDisks(isExcessive, n) {
		return
	}
	s.replaceDisk(n, downtime, func() disk {
		n.formerHosts = append(n.formerHosts, s.archiveDisk(n.disk))
		if index == len(n.formerHosts)-1 {
			return drawElement(s.random, newDisk(n.disk.cluster), n.disk.cloneDisk())
		}
		s.tracef("node %d returns to a former host", n.id)
		s.result.Counts["return to a former host"]++
		former := n.formerHosts[index].disk
		n.formerHosts = slices.Delete(n.formerHosts, index, index+1)
		return former
	})
}

// restoreMachine restores the data and runtime directories together, as a snapshot of a running virtual machine does.
// Nothing on the node can detect that.
func (s *simulation) restoreMachine(n *node, downtime time.Duration) {
	if len(n.backups) > 0 && s.mayLoseDisks(true, n) {
		s.replaceDisk(n, downtime, drawElement(s.random, n.backups...).copyDisk)
	}
}

// cutPower also loses the proof that the disk is intact, so the node recovers by rule R6.
func (s *simulation) cutPower(n *node, downtime time.Duration) {
	s.updateLossState()
	s.isOperatorOnCall = s.isOperatorOnCall || s.isReplacingVoter
	s.restartNode(n, downtime)
	n.disk.log.Reopen(false)
	n.isRecovering = true
}

// updateLossState notes the recoveries and the membership changes that have finished.
func (s *simulation) updateLossState() {
	for _, p := range s.listProcesses() {
		if n := p.node; n.isRecovering && p.cluster.Version == s.cluster.Version {
			if status := p.engine.GetStatus(); status.RecoveringRangeCount+status.MovingRangeCount == 0 && status.LeasedRangeCount == status.RangeCount {
				n.isRecovering, n.hasLostData = false, false
			}
		}
	}
	if s.findMembershipProblem() == "" {
		s.isReplacingVoter, s.settledVersion, s.minVoterCount = false, s.cluster.Version, countMinVoters(s.cluster)
		if !s.hasLostWrites && !s.hasOperatorActed && len(s.selectNodes(func(n *node) bool { return n.isRecovering })) == 0 {
			s.isOperatorOnCall = false
		}
	}
}
