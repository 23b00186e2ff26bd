package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// restoreScenarios bring back old disks of a minority of the voters, which must lose no write and need no operator.
var restoreScenarios = []scenario{
	{"backup-precedes-voter-moves", 3, 2, nil, func(s *simulation) {
		backup := s.backUpDisk(1)
		s.moveVoterRoles(1, 4, 5)
		s.crashNodes(4)
		s.repeatWrites(1, time.Second)
		s.crashNodes(5)
		s.restoreDisk(1, backup)
		s.runFor(3 * s.leasePeriod)
		s.startNodes(4)
		s.runFor(3 * s.leasePeriod)
	}},
	{"backups-are-a-whole-earlier-cluster", 1, 1, nil, func(s *simulation) {
		backups := s.backUpDisks(1, 2)
		s.growToFiveVoters()
		s.repeatWrites(1, time.Second)
		s.restoreDisks(backups)
		s.requireBlockage(2, "joined after this node's configuration")
	}},
	{"power-loss-during-proposal-write", 3, 0, nil, func(s *simulation) {
		// Nodes 2 and 3 answer node 1 while their second proposals are not durable yet. No disk loses synced data.
		stallLogs := func(duration time.Duration) {
			for _, n := range s.nodes[1:] {
				n.diskStalledUntil[replica.LogQueue] = s.now + duration
			}
		}
		s.dropMessages(nodeIDs{2}, nodeIDs{3})
		for _, n := range s.nodes {
			s.cutPower(n, chooseValue(n.id == 1, 500*time.Millisecond, 0))
		}
		s.runFor(1300 * time.Millisecond)
		stallLogs(900 * time.Millisecond)
		s.runFor(850 * time.Millisecond)
		stallLogs(time.Second)
		s.runUntilVoting(1)
		for _, n := range s.nodes {
			s.restoreDisk(n.id, n.disk.cloneDisk())
		}
		s.runFor(s.leasePeriod)
	}},
	{"holder-misses-many-terms", 1, 2, nil, func(s *simulation) {
		s.isolateNode(3)
		for range 12 {
			s.raiseTerm(1)
			s.repeatWrites(1, time.Second/10)
		}
	}},
	{"former-voter-is-only-reporter", 3, 0, func(chosen *settings) { chosen.rangeCount, chosen.slotCount = 2, 2 }, func(s *simulation) {
		// Node 4 takes the ranges of node 3, which drops its copies. The other disks and the configuration then change back.
		backups := s.backUpDisks(1, 2)
		original, added := s.cluster.Nodes, s.createNode(s.getNode(3).site)
		s.takeSteps(s.cluster.AddNodes(added.Site, []topology.Node{added}))
		s.takeSteps(s.cluster.DrainNode("node-3"))
		s.repeatWrites(1, time.Second)
		s.retireNode(4)
		s.suspendChecks()
		s.restoreDisks(backups)
		s.restartNode(s.getNode(3), 0)
		s.applyConfiguration(s.cluster.Sites, original)
		s.requireBlockage(1, "node-3 has writes that the voters lack")
		s.checkConvergence()
	}},
	{"voter-returns-to-first-host", 3, 0, nil, func(s *simulation) {
		firstHost := s.moveToSpareHost(2)
		s.crashNodes(3)
		s.repeatWrites(1, time.Second)
		s.crashNodes(1)
		s.restoreDisk(2, firstHost)
		s.startNodes(3)
		s.runFor(3 * s.leasePeriod)
	}},
	{"proposal-of-spare-host-arrives-late", 3, 0, nil, func(s *simulation) {
		// Node 2 must replace its log while node 1 is still up.
		spareHost, firstHost := s.backUpDisk(2), s.getNode(2).disk
		s.dropMessages(nodeIDs{2}, nodeIDs{1}, transport.RaftChannel)
		s.addLinkFault(time.Hour, linkFault{delay: 2 * s.leasePeriod, isAffected: func(from, to *node, channel transport.Channel) bool {
			return from.id == 2 && to.id == 3 && channel == transport.RaftChannel
		}})
		s.restoreDisk(2, spareHost)
		s.runFor(s.leasePeriod)
		s.restoreDisk(2, firstHost)
		s.healLinks()
		s.runFor(6 * s.leasePeriod)
		s.crashNodes(1)
		s.runFor(2 * s.leasePeriod)
		s.requireWriteWithin(3, s.leasePeriod)
	}},
	{"two-voters-return-to-first-hosts", 5, 0, nil, func(s *simulation) {
		// Node 3 misses both moves, and the first host of node 4 misses that of node 5.
		s.crashNodes(3)
		firstHosts := []disk{s.moveToSpareHost(4), s.moveToSpareHost(5)}
		s.crashNodes(1, 2)
		s.dropMessages(nodeIDs{4}, allNodes, transport.LeaseChannel)
		s.restoreDisk(4, firstHosts[0])
		s.crashNodes(5)
		s.runFor(s.leasePeriod / 10)
		s.startNodes(3)
		s.restoreDisk(5, firstHosts[1])
		s.runFor(s.leasePeriod / 10)
		s.crashNodes(4)
		s.runFor(s.leasePeriod)
		if s.getNode(5).process.engine.GetStatus().RecoveringRangeCount == 0 {
			s.failf("superseded-log", "node 5 votes with the log of its first host")
		}
	}},
	{"restored-machine-meets-leader", 3, 0, nil, func(s *simulation) {
		// Nothing on node 2 shows the rollback, but the leader knows what it has acknowledged.
		snapshot := s.getNode(2).disk.copyDisk()
		s.repeatWrites(1, time.Second)
		s.restoreDisk(2, snapshot)
		s.runUntil(func() bool { return s.hasDecidedRecovery(2) })
	}},
	{"restored-machine-joins-lagging-voters", 5, 1, nil, func(s *simulation) {
		snapshot := s.writeWithoutLastVoters()
		s.dropMessages(nodeIDs{3, 4, 5}, nodeIDs{1, 2, 6})
		s.restoreDisk(3, snapshot)
		s.runFor(3 * s.leasePeriod)
	}},
	{"restored-machine-outvotes-complete-log", 5, 1, nil, func(s *simulation) {
		// Node 2 has the writes, which lets node 3 start. Nodes 3 to 5 are then a majority without them.
		snapshot := s.writeWithoutLastVoters()
		s.crashNodes(1, 2)
		s.restoreDisk(3, snapshot)
		s.requireBlockage(6, "node-6 has writes that the voters lack")
		s.dropMessages(nodeIDs{2}, nodeIDs{4, 5})
		s.startNodes(2)
		s.runUntilVoting(3)
		s.crashNodes(2)
		for _, n := range s.nodes[2:4] {
			n.policyFault = policyFault{share: 0.1, endsAt: s.now + 2*s.leasePeriod} // It campaigns, whatever the reports say.
			s.runFor(2 * s.leasePeriod)
		}
		s.requireBlockage(6, "has writes that the voters lack")
	}},
	{"restored-machine-meets-committed-log-of-rebooted-voter", 3, 0, nil, func(s *simulation) { meetRebootedVoter(s, 5, 8*s.leasePeriod) }},
	{"restored-machine-meets-last-entry-of-rebooted-voter", 3, 0, nil, func(s *simulation) { meetRebootedVoter(s, 1, 2*s.leasePeriod) }},
	{"rebooted-voter-returns-with-lost-writes", 3, 0, nil, func(s *simulation) {
		snapshot := s.writeOnlyToRaftLogs(5)
		s.suspendChecks()
		s.restoreDisk(2, snapshot)
		s.runFor(3 * s.leasePeriod)
		s.startNodes(1)
		s.requireBlockage(3, "node-1 has writes that the voters have lost")
		s.checkConvergence()
	}},
	{"fenced-holder-is-no-reporter", 3, 1, nil, func(s *simulation) {
		// A recovery may have fenced node 2 on another host, and begun an epoch that node 4 has not heard of.
		s.crashNodes(1)
		holder := s.getNode(4).process
		holder.callEngine(localSource, func() {
			holder.engine.StopVoters([]forcedrecovery.Fence{{Epoch: 1, Voters: nodeIDs{1, 2, 3}}}, func() {})
		})
		s.restartNode(s.getNode(2), 0)
		s.requireBlockage(3, "voter node-1 does not answer")
	}},
	{"first-node-is-restored-as-non-voter", 1, 0, nil, func(s *simulation) {
		backup := s.backUpDisk(1)
		s.growToFiveVoters()
		s.moveVoterRoles(2, 3, 4)
		s.repeatWrites(2, time.Second)
		s.crashNodes(1)
		s.runFor(8 * s.leasePeriod)
		s.restoreDisk(1, backup)
		s.requireBlockage(1, "joined after this node's configuration")
	}},
	{"follower-counts-lost-acknowledgement", 3, 0, nil, func(s *simulation) {
		// Only node 2 stores the entry, and loses it. The append reaches node 3 after nodes 1 and 2 have recovered without it.
		backup := s.backUpDisk(2)
		s.getNode(1).diskStalledUntil[replica.LogQueue] = s.now + 100*time.Millisecond
		s.stallMessages(1500*time.Millisecond, nodeIDs{1}, nodeIDs{3}, transport.RaftChannel)
		s.startWrite(1, 0)
		s.runFor(50 * time.Millisecond)
		s.dropMessages(nodeIDs{1}, nodeIDs{3})
		s.restoreDisk(1, s.getNode(1).disk.copyDisk())
		s.restoreDisk(2, backup)
		s.runUntil(func() bool { return s.hasDecidedRecovery(2) })
		s.isolateNode(3)
		s.repeatWrites(2, 3*time.Second)
	}},
	{"recovery-round-spans-election", 5, 1, func(chosen *settings) { chosen.maxBatchBytes = 1 }, func(s *simulation) {
		for range 10 {
			s.rebootDuringElection(s.getNode(5), 0)
			s.runFor(s.leasePeriod)
			s.waitUntilServing()
		}
	}},
	{"proposed-generation-arrives-indirectly", 3, 0, nil, func(s *simulation) {
		// Node 3 learns the second proposal of node 1 from the answer of node 2, before the query of node 1 arrives.
		for index, n := range s.nodes {
			s.cutPower(n, time.Duration(min(index, 1))*500*time.Millisecond)
		}
		s.stallMessages(2250*time.Millisecond, allNodes, nodeIDs{2}, transport.RaftChannel)
		s.runFor(1800 * time.Millisecond)
		s.stallMessages(800*time.Millisecond, nodeIDs{1}, nodeIDs{3}, transport.RaftChannel)
		s.runUntil(func() bool {
			if s.getNode(1).process.engine.ListCopies()[0].State == recovery.Lost {
				s.failf("false-loss", "node 1 takes its log as lost after a power loss")
			}
			return s.hasDecidedRecovery(1)
		})
	}},
	{"raft-log-reaches-copy-late", 3, 1, nil, func(s *simulation) {
		// Node 3 gets the entries from the feed first, and can vouch for the holder only once its Raft log has them too.
		s.dropMessages(nodeIDs{3}, allNodes, transport.RaftChannel)
		s.repeatWrites(1, time.Second)
		s.backUpDisk(4)
		s.restartNode(s.getNode(4), 0)
		s.runFor(2 * s.leasePeriod)
		s.healLinks()
		s.runFor(s.leasePeriod / 2)
		s.dropMessages(nodeIDs{2}, nodeIDs{4})
		s.runFor(s.leasePeriod / 2)
		if !s.canReadLocally(s.getNode(4).process, s.slots[0]) {
			s.failf("unavailable", "node 4 has no lease from nodes 1 and 3")
		}
	}},
	{"new-reporter-does-not-know-voter", 1, 1, nil, func(s *simulation) {
		s.cutPower(s.getNode(1), time.Second)
		sites := append(slices.Clone(s.cluster.Sites), topology.Site{Name: "site-3", Region: "site-3"})
		sites[0].IsVoter, sites[1].IsVoter = false, true
		s.applyConfiguration(sites, append(slices.Clone(s.cluster.Nodes), s.createNode("site-3")))
	}},
	{"restored-holder-knows-no-voter", 1, 3, nil, func(s *simulation) {
		backup := s.backUpDisk(4)
		s.moveVoterRoles(2)
		s.retireNode(1)
		s.applyConfiguration(s.cluster.Sites[1:], s.cluster.Nodes[1:])
		s.restoreDisk(4, backup)
	}},
}

// writeOnlyToRaftLogs commits writes that node 3 misses, and stops nodes 1 and 2. Node 1 loses power before its store is synced.
// It returns the earlier disk and runtime directory of node 2.
func (s *simulation) writeOnlyToRaftLogs(writeCount int) disk {
	s.isolateNode(3)
	s.runFor(s.leasePeriod)
	s.backUpDisks(1, 2)
	snapshot := s.getNode(2).disk.copyDisk()
	for range writeCount - 1 {
		s.requireWriteWithin(1, s.leasePeriod)
	}
	// The stored commit index does not reach the last write.
	entryCount, last := len(s.getStoredLog(1).Entries), s.startWrite(1, 0)
	s.runUntil(func() bool { return len(s.getStoredLog(1).Entries) > entryCount })
	s.getNode(1).diskStalledUntil[replica.LogQueue] = s.now + s.leasePeriod/4
	s.runUntil(func() bool { // The checks learn of a write from a store.
		_, isStored := s.identifyWrites(s.slots[len(s.slots)-1])[last.id]
		return last.outcome == succeeded && isStored
	})
	synced := s.getNode(1).disk.cloneDisk()
	s.crashNodes(1, 2)
	s.getNode(1).disk = synced
	s.healLinks()
	return snapshot
}

// meetRebootedVoter restores node 2 while node 1, which alone has the writes, answers it but cannot recover for delay.
func meetRebootedVoter(s *simulation, writeCount int, delay time.Duration) {
	snapshot := s.writeOnlyToRaftLogs(writeCount)
	s.dropMessages(nodeIDs{1}, nodeIDs{3}, transport.RaftChannel)
	s.startNodes(1)
	s.runFor(s.leasePeriod)
	s.restoreDisk(2, snapshot)
	s.runFor(delay)
}

// writeWithoutLastVoters commits writes that nodes 4 and 5 miss. It returns the earlier disk and runtime directory of node 3.
func (s *simulation) writeWithoutLastVoters() disk {
	s.dropMessages(nodeIDs{4, 5}, nodeIDs{1, 2, 3, 6})
	s.backUpDisk(3)
	snapshot := s.getNode(3).disk.copyDisk()
	s.repeatWrites(1, 2*time.Second)
	s.healLinks()
	return snapshot
}

func (s *simulation) crashNodes(ids ...topology.NodeID) {
	for _, id := range ids {
		s.crashNode(s.getNode(id))
	}
}

func (s *simulation) startNodes(ids ...topology.NodeID) {
	for _, id := range ids {
		s.startNode(s.getNode(id))
	}
}

// assignVoterRoles makes the sites of the nodes the only voter sites.
func (s *simulation) assignVoterRoles(ids ...topology.NodeID) {
	sites := slices.Clone(s.cluster.Sites)
	for index := range sites {
		sites[index].IsVoter = slices.Contains(ids, topology.NodeID(index+1))
	}
	s.applyConfiguration(sites, s.cluster.Nodes)
}

// moveVoterRoles also waits for the end of the change.
func (s *simulation) moveVoterRoles(ids ...topology.NodeID) {
	s.assignVoterRoles(ids...)
	s.waitUntil("precondition", s.getConvergenceTimeout(), s.findMembershipProblem)
	s.runFor(s.leasePeriod)
}

// moveToSpareHost lets the node recover on an empty disk, and returns the disk and runtime directory that it leaves.
func (s *simulation) moveToSpareHost(id topology.NodeID) disk {
	s.backUpDisk(id)
	firstHost := s.getNode(id).disk
	s.restoreDisk(id, newDisk(s.cluster))
	s.runUntil(func() bool { return s.hasDecidedRecovery(id) })
	s.runFor(s.leasePeriod)
	return firstHost
}

// growToFiveVoters adds sites, makes all five voter sites, and waits until every node has completed that.
func (s *simulation) growToFiveVoters() {
	sites, nodes := slices.Clone(s.cluster.Sites), slices.Clone(s.cluster.Nodes)
	for len(sites) < 5 {
		name := fmt.Sprintf("site-%d", len(sites)+1)
		sites, nodes = append(sites, topology.Site{Name: name, Region: name}), append(nodes, s.createNode(name))
	}
	for index := range sites {
		sites[index].IsVoter = true
	}
	s.applyConfiguration(sites, nodes)
	s.runFor(10 * s.leasePeriod)
	s.runUntil(func() bool { return len(s.getNode(1).process.engine.ListCopies()[0].VoterSets[0]) == 5 })
	s.waitUntil("precondition", s.getConvergenceTimeout(), s.findMembershipProblem)
}
