package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
)

// getConvergenceTimeout exceeds the longest time for which a voter withholds grants from a flapping holder.
func (s *simulation) getConvergenceTimeout() time.Duration { return 40 * s.leasePeriod }

// checkLiveness lets the faults end, and requires that every node serves, also with a minority of the voters down.
func (s *simulation) checkLiveness() {
	s.tracef("the liveness phase starts")
	s.updateLossState()
	hasMinorityDown := s.drawChance(0.4)
	// A recovery or a voter change may need every voter (rules R6 and R7), so those finish first.
	isSettled := s.cluster.Version == 1 && !s.hasOperatorActed && len(s.selectNodes(func(n *node) bool { return n.isRecovering })) == 0
	if hasMinorityDown && isSettled {
		s.retireMinority()
	}
	s.waitUntilServing()
	if hasMinorityDown && !isSettled {
		s.retireMinority()
		s.waitUntilServing()
	}
	s.checkWrites()
	s.waitForChangeReaders()
	if s.hasKeyspace() {
		s.waitUntil("residency", s.getConvergenceTimeout(), s.findForeignCopy)
	}
	if s.digestInterval == 0 {
		s.waitUntil("not-idle", s.getConvergenceTimeout(), s.findActivity)
	} else if !hasMinorityDown {
		s.checkRepair()
	}
}

// retireMinority stops, for the rest of the run, the nodes of as many voter sites as the ranges tolerate.
func (s *simulation) retireMinority() {
	sites := slices.Clone(s.cluster.VoterIntervals[0].Sites)
	s.random.Shuffle(len(sites), reflect.Swapper(sites))
	sites = sites[:(len(sites)-1)/2]
	for s.hasKeyspace() && 2*len(slices.DeleteFunc(slices.Clone(sites), func(name string) bool { return !s.isKeyspaceVoterSite(name) })) >= s.keyspaceVoterCount {
		sites = sites[1:]
	}
	for _, site := range sites {
		for _, id := range s.cluster.GetSiteNodes(site) {
			s.retireNode(id)
		}
	}
}

func (s *simulation) retireNode(id topology.NodeID) {
	s.tracef("node %d stays down", id)
	s.getNode(id).isRetired = true
	s.crashNode(s.getNode(id))
}

// waitUntilServing stops the clients, and waits until every node is ready and reads each of its slots locally.
func (s *simulation) waitUntilServing() {
	s.areClientsStopped = true
	s.waitUntil("unavailable", s.getConvergenceTimeout(), func() string {
		for _, n := range s.selectNodes(func(*node) bool { return true }) {
			if problem := s.findServingProblem(n); problem != "" {
				return fmt.Sprintf("node %d %s", n.id, problem)
			}
		}
		return ""
	})
	for _, p := range s.listProcesses() {
		if !p.node.isRetired && p.engine.GetStatus().RecoveringRangeCount == 0 {
			p.node.disk.isReplacedByScript = false
		}
	}
}

func (s *simulation) findServingProblem(n *node) string {
	p := n.process
	if p == nil || p.isPaused || p.cluster.Version != s.cluster.Version {
		return "is down, paused or has an old configuration"
	}
	if status := p.engine.GetStatus(); !status.IsReady || status.MovingRangeCount > 0 {
		return fmt.Sprintf("is not ready: %+v", status)
	}
	for _, target := range s.slots {
		isHolder := slices.Contains(s.cluster.GetHolders(n.site, target.rangeID), n.id)
		if isHolder && !s.canReadLocally(p, target) {
			return fmt.Sprintf("cannot read slot %d locally", target.id)
		}
	}
	return ""
}

// checkWrites requires that commands succeed, and then that every node serves locally.
func (s *simulation) checkWrites() {
	s.waitForCommands()
	s.waitUntilServing()
}

// waitForCommands requires that a write and then a read of each slot succeed at every node.
func (s *simulation) waitForCommands() {
	for _, kind := range []stepKind{incrementStep, getAllStep} {
		type source struct {
			node *node
			slot *slot
		}
		attempts := map[source]*operation{}
		s.waitUntil("unavailable", s.getConvergenceTimeout(), func() (problem string) {
			for _, n := range s.selectNodes(func(*node) bool { return true }) {
				for _, target := range s.slots {
					last := attempts[source{n, target}]
					if last != nil && last.outcome == succeeded || !s.isServedAt(n, target) {
						continue
					}
					problem = fmt.Sprintf("node %d completes no command on slot %d; the last attempt is %v", n.id, target.id, last)
					if (last == nil || last.outcome != pending) && n.process != nil && len(target.inFlight) < maxSlotConcurrency {
						attempts[source{n, target}] = s.startCommand(n.process, target, step{kind: kind})
					}
				}
			}
			return problem
		})
	}
}

// findActivity returns the empty string once the nodes exchange nothing but leases, review no range, and have
// returned their memory budgets.
func (s *simulation) findActivity() string {
	for _, n := range s.selectNodes(func(n *node) bool { return n.process != nil }) {
		for _, shard := range n.process.engine.EngineSet {
			if usage := shard.GetResourceUsage(); usage != (replica.ResourceUsage{}) {
				return fmt.Sprintf("node %d has the resource usage %+v, expected none", n.id, usage)
			}
		}
	}
	if s.now-s.lastRangeTrafficAt < s.leasePeriod/2 {
		return fmt.Sprintf("a message outside the lease channel was sent at %v", s.lastRangeTrafficAt)
	}
	return ""
}

// corruptWrite is in no log, and no client reads its key.
var corruptWrite = storage.Write{Key: []byte("corrupt"), Record: storage.Record{Version: 1, Exists: true}}

func (s *simulation) corruptRange(n *node, rangeID topology.RangeID) {
	s.tracef("node %d gets a corrupt copy of range %d", n.id, rangeID)
	s.result.Counts["corruption"]++
	s.corruptedProcess = n.process
	s.requireNoError(n.disk.store.Apply([]storage.Update{{Range: rangeID, Writes: []storage.Write{corruptWrite}}}))
}

// checkRepair corrupts one copy of a range, and requires that the comparison of digests repairs it.
func (s *simulation) checkRepair() {
	rangeID := topology.RangeID(s.random.IntN(s.rangeCount))
	n := s.getNode(s.cluster.GetHolders(drawElement(s.random, s.cluster.Sites...).Name, rangeID)[0])
	if voters := s.cluster.GetVoters(rangeID); len(voters) < 3 && slices.Contains(voters, n.id) {
		return // The other voters are no majority.
	}
	s.corruptRange(n, rangeID)
	s.waitUntil("not-repaired", s.getConvergenceTimeout(), func() string {
		if s.hasCorruptKey(n, rangeID) {
			return fmt.Sprintf("node %d still has the corrupt key in range %d", n.id, rangeID)
		}
		return ""
	})
	s.waitUntilServing()
}
