package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// disasterScenarios roll back a majority of the voters. The checks continue wherever some copy has every write.
var disasterScenarios = []scenario{
	{"majority-loses-disks", 3, 1, nil, func(s *simulation) {
		s.isolateNode(3)
		s.dropFeed(4)
		s.repeatWrites(1, time.Second)
		s.restoreDisk(1, newDisk(s.cluster))
		s.restoreDisk(2, newDisk(s.cluster))
		s.healLinks()
		s.requireBlockage(4, "empty or older disks")
		s.suspendChecks()
		s.resumeRanges()
		s.checkConvergence()
	}},
	{"superseded-backup-misses-first-round", 3, 0, nil, func(s *simulation) {
		// Only node 3 knows that the backup is superseded, by a generation that is lower than node 2's next proposals.
		backup := s.moveToSpareHost(2).cloneDisk()
		s.isolateNode(3)
		s.repeatWrites(1, 3*time.Second)
		s.restoreDisk(1, newDisk(s.cluster))
		s.restoreDisk(2, backup)
		s.runFor(1500 * time.Millisecond)
		s.healLinks()
		s.requireBlockage(3, "empty or older disks")
		s.suspendChecks()
		s.resumeRanges()
		s.checkConvergence()
	}},
	{"all-voters-lose-disks", 3, 2, nil, func(s *simulation) {
		s.dropFeed(4)
		s.repeatWrites(1, time.Second)
		for _, id := range (nodeIDs{1, 2, 3}) {
			s.restoreDisk(id, newDisk(s.cluster))
		}
		s.healLinks()
		s.requireBlockage(4, "node-5 has a copy")
		s.resumeRanges()
	}},
	{"departing-voter-loses-disk", 1, 1, nil, func(s *simulation) {
		loseDepartingVoter(s, newDisk(s.cluster))
		s.resumeRanges()
	}},
	{"departing-voter-loses-store", 1, 1, useSnapshots, func(s *simulation) {
		backup := s.backUpDisk(1)
		s.repeatWrites(1, time.Second)
		mixed := s.backUpDisk(1)
		mixed.store = backup.store
		loseDepartingVoter(s, mixed) // Node 2 sends it the keys, so no operator is needed.
	}},
	{"only-removed-voter-has-whole-log", 2, 0, nil, func(s *simulation) {
		// Node 1 returns to a snapshot of its running machine, so its log looks intact, and lacks the removal of node 2.
		s.backUpDisk(1)
		snapshot, sites := s.getNode(1).disk.copyDisk(), slices.Clone(s.cluster.Sites)
		sites[1].IsVoter = false
		s.applyConfiguration(sites, s.cluster.Nodes)
		s.runUntil(func() bool { return len(s.getNode(2).process.engine.ListCopies()[0].VoterSets[0]) == 1 })
		s.isolateNode(1)
		s.restoreDisk(1, snapshot)
		s.healLinks()
		s.runFor(2 * s.leasePeriod)
		s.resumeRanges()
	}},
	{"all-voters-restored", 3, 1, nil, func(s *simulation) {
		backups := s.backUpDisks(1, 2, 3)
		s.repeatWrites(1, time.Second)
		s.isolateNode(4)
		s.restoreDisks(backups)
		s.requireBlockage(1, "non-voter sites")
		s.healLinks()
		s.requireBlockage(4, "node-4 has writes that the voters lack")
		s.resumeRanges()
	}},
	{"rebooted-majority-lacks-voter", 3, 1, nil, func(s *simulation) {
		// Only the Raft log of node 2 has the last writes, which no store has durably.
		s.isolateNode(3)
		s.repeatWrites(1, time.Second)
		for _, n := range s.nodes {
			s.restoreDisk(n.id, n.disk.cloneDisk())
		}
		s.crashNodes(1)
		s.healLinks()
		s.requireBlockage(2, "voter node-1 does not answer")
		if plans := s.resumeRanges(); !plans[0].IsLossless {
			s.failf("wrong-plan", "the plan %+v is not lossless", plans[0])
		}
		s.requireWriteWithin(3, s.leasePeriod)
	}},
	{"late-reporter-is-ahead", 1, 3, nil, func(s *simulation) { meetLateReporter(s, 3*time.Second, time.Second/10) }},
	{"late-reporter-is-behind", 1, 3, nil, func(s *simulation) { meetLateReporter(s, time.Second/10, 3*time.Second) }},
	{"reporter-has-only-a-watermark", 1, 2, nil, func(s *simulation) {
		backup := s.backUpDisk(1)
		s.dropFeed(2)
		s.dropFeed(3)
		s.repeatWrites(1, time.Second)
		s.suspendChecks()
		s.restoreDisk(1, backup)
		s.restartChecks()
		s.healLinks()
		s.waitUntilServing()
		// Node 2 must not take the next entry as released while node 3 still has a lease without its intent.
		s.isolateNode(3)
		s.repeatWrites(1, time.Second)
	}},
	{"voter-has-only-a-watermark", 3, 1, nil, func(s *simulation) {
		// Node 3 must not hand the watermark of the lost entries back to node 4, which forgets it first.
		backups := s.backUpDisks(1, 2)
		s.dropMessages(nodeIDs{3, 4}, allNodes, transport.RaftChannel, transport.FeedChannel, transport.SnapshotChannel)
		s.repeatWrites(1, time.Second)
		s.suspendChecks()
		s.isOperatorOnCall = false
		s.restoreDisks(backups)
		s.restartChecks()
		s.dropMessages(nodeIDs{3}, nodeIDs{1, 2})
		s.runFor(s.leasePeriod / 4)
	}},
	{"reporter-has-only-a-digest", 1, 1, useDigests, func(s *simulation) {
		backup := s.backUpDisk(1)
		s.dropFeed(2)
		s.repeatWrites(1, time.Second)
		s.runFor(time.Second)
		s.suspendChecks()
		s.restoreDisk(1, backup)
		s.restartChecks()
		s.healLinks()
		s.runFor(20 * time.Second) // The new history reaches the index of the last digest.
	}},
	{"reporter-has-only-a-higher-term", 1, 1, nil, func(s *simulation) {
		backup := s.backUpDisk(1)
		s.dropFeed(2)
		s.raiseTerm(1)
		s.repeatWrites(1, time.Second)
		s.runFor(12 * time.Second)
		s.suspendChecks()
		s.isOperatorOnCall = false
		s.restoreDisk(1, backup)
		s.restartChecks()
	}},
	{"unreachable-copy-is-ahead", 3, 1, nil, func(s *simulation) {
		backups := s.backUpDisks(1, 2, 3)
		s.repeatWrites(1, time.Second)
		s.isolateNode(4)
		s.suspendChecks()
		s.restoreDisks(backups)
		s.resumeRanges(4)
		s.healLinks()
		s.checkConvergence()
	}},
	{"returning-holder-has-equal-epoch", 3, 1, nil, func(s *simulation) { meetAbandonedEpoch(s, 4, 1) }},
	{"returning-voter-has-equal-epoch", 3, 1, nil, func(s *simulation) { meetAbandonedEpoch(s, 3, 1) }},
	{"returning-holder-has-higher-epoch", 3, 1, nil, func(s *simulation) { meetAbandonedEpoch(s, 4, 2) }},
	{"returning-voter-has-higher-epoch", 3, 1, nil, func(s *simulation) { meetAbandonedEpoch(s, 3, 2) }},
	{"holder-returns-between-fence-and-epoch", 3, 1, nil, func(s *simulation) {
		backups := s.backUpDisks(1, 2, 3)
		s.recoverWithout(3)
		s.repeatWrites(1, time.Second)
		s.isolateNode(4)
		s.crashNodes(1, 2)
		s.runFor(s.leasePeriod)
		s.suspendChecks()
		s.restoreDisks(backups)
		for _, p := range s.listProcesses()[:3] { // An interrupted run has used the number of the epoch of node 4.
			p.callEngine(localSource, func() { p.engine.StopVoters([]forcedrecovery.Fence{{Epoch: 1, Voters: nodeIDs{1, 2, 3}}}, func() {}) })
		}
		o := s.newOperator(4)
		o.beforeResumption = s.healLinks
		o.requireResumption()
		s.isOperatorOnCall = false
		s.checkConvergence()
	}},
	{"log-and-store-of-two-histories", 1, 0, useSnapshots, func(s *simulation) {
		backup := s.backUpDisk(1)
		s.raiseTerm(1)
		first := s.backUpDisk(1)
		s.suspendChecks()
		s.restoreDisk(1, backup)
		s.waitUntilServing()
		s.repeatWrites(1, time.Second)
		s.repeatWrites(1, time.Second)
		mixed := s.backUpDisk(1)
		mixed.store = first.store
		s.restoreDisk(1, mixed)
		s.requireBlockage(1, "lost and replaced")
		s.checkConvergence()
	}},
	{"resumption-waits-for-old-leases", 1, 1, func(chosen *settings) {
		chosen.leasePeriod, chosen.minLatency, chosen.maxLatency = 8*time.Second, 700*time.Millisecond, 700*time.Millisecond
	}, func(s *simulation) {
		s.resumeDuringLease(1)
	}},
	{"stopped-voters-restart", 3, 1, nil, func(s *simulation) {
		// Neither the old voters nor node 4 alone may take a write, which the other side would lose.
		s.isolateNode(4)
		s.beginEpochAt(4, 1, 2, 3, 4)
		s.crashNodes(1, 2, 3)
		s.startNodes(1, 2, 3)
		s.runFor(2 * s.leasePeriod)
		for _, id := range (nodeIDs{1, 4}) {
			op := s.startWrite(id, 0)
			s.runFor(answerTimeout)
			if op.outcome != refused {
				s.failf("split-history", "%v is not refused", op)
			}
		}
		s.isOperatorOnCall = true // The processes that accepted the fence have ended.
	}},
}

// meetLateReporter rolls back the only voter while node 4, the only holder with the lost writes, is cut off. Both histories
// continue in a term with the same counter, with writes for the given durations.
func meetLateReporter(s *simulation, lostDuration, newDuration time.Duration) {
	backup := s.backUpDisk(1)
	s.dropMessages(nodeIDs{2, 3}, allNodes)
	writeFor := func(duration time.Duration) {
		s.runFor(2 * s.leasePeriod)
		for end := s.now + duration; s.now < end; {
			s.repeatWrites(1, time.Second/10)
		}
	}
	s.restartNode(s.getNode(1), 0)
	writeFor(lostDuration)
	s.healLinks()
	s.isolateNode(4)
	s.suspendChecks()
	s.restoreDisk(1, backup)
	s.restartChecks()
	writeFor(newDuration)
	s.healLinks()
	s.requireBlockage(2, "node-4 has writes that the voters have lost")
	s.resumeRanges()
	s.checkConvergence()
}

// meetAbandonedEpoch recovers recoveryCount times, and then once more from older disks while one node is absent. The
// writes since then must survive that node's return, although its history is longer, and the range must not stop.
func meetAbandonedEpoch(s *simulation, absent topology.NodeID, recoveryCount int) {
	backups := s.backUpDisks(1, 2, 3, 4)
	delete(backups, absent)
	s.suspendChecks()
	for range recoveryCount {
		s.restoreDisk(1, newDisk(s.cluster))
		s.restoreDisk(2, newDisk(s.cluster))
		s.resumeRanges()
		s.repeatWrites(1, 3*time.Second)
	}
	s.isolateNode(absent)
	if !slices.Contains(s.cluster.GetVoters(0), absent) { // Without a voter, the command needs the logs of the others.
		backups[1], backups[2] = newDisk(s.cluster), newDisk(s.cluster)
	}
	s.restoreDisks(backups)
	s.resumeRanges(absent)
	s.runFor(2 * s.leasePeriod)
	s.restartChecks()
	s.isOperatorOnCall = false
	s.repeatWrites(1, time.Second)
	s.healLinks()
	for range 100 {
		if s.runFor(s.leasePeriod / 10); !s.canReadLocally(s.getNode(1).process, s.slots[0]) {
			s.failf("unavailable", "node 1 has no lease after the return of node %d", absent)
		}
	}
	s.checkConvergence()
}

// loseDepartingVoter replaces the disk of the only voter, which the configuration no longer names.
func loseDepartingVoter(s *simulation, replacement disk) {
	s.crashNodes(1)
	sites := slices.Clone(s.cluster.Sites)
	sites[0].IsVoter, sites[1].IsVoter = false, true
	s.applyConfiguration(sites, s.cluster.Nodes)
	s.restoreDisk(1, replacement)
	s.runFor(s.leasePeriod / 2)
	s.restoreDisk(2, s.backUpDisk(2)) // A new stream makes node 1 forget its watermark.
}

// raiseTerm restarts the only voter several times.
func (s *simulation) raiseTerm(id topology.NodeID) {
	for range 3 {
		s.restartNode(s.getNode(id), 0)
		s.runFor(s.leasePeriod)
	}
}

func (s *simulation) backUpDisks(ids ...topology.NodeID) map[topology.NodeID]disk {
	backups := map[topology.NodeID]disk{}
	for _, id := range ids {
		backups[id] = s.backUpDisk(id)
	}
	return backups
}

func (s *simulation) restoreDisks(backups map[topology.NodeID]disk) {
	for _, n := range s.nodes {
		if backup, isFound := backups[n.id]; isFound {
			s.restoreDisk(n.id, backup.cloneDisk())
		}
	}
}

// requireBlockage waits until the node's status gives the cause, and requires that a write there is refused with it at once.
func (s *simulation) requireBlockage(id topology.NodeID, cause string) {
	isOperatorOnCall := s.isOperatorOnCall
	s.isOperatorOnCall = false
	s.waitUntil("not-blocked", 5*s.leasePeriod, func() string {
		if blockages := s.getNode(id).process.engine.GetStatus().Blockages; len(blockages) != 1 || !strings.Contains(blockages[0].Cause, cause) {
			return fmt.Sprintf("node %d reports the blockages %v, expected %q", id, blockages, cause)
		}
		return ""
	})
	s.isOperatorOnCall = isOperatorOnCall
	s.runFor(s.leasePeriod)
	op := s.startWrite(id, 0)
	s.runFor(s.leasePeriod / 20)
	if !strings.HasPrefix(op.reply, "-CLUSTERDOWN") || !strings.Contains(op.reply, cause) {
		s.failf("not-blocked", "%v is not refused with the cause %q", op, cause)
	}
}

// resumeRanges runs leasekv recover --accept-data-loss without the unreachable nodes, and requires that it succeeds.
func (s *simulation) resumeRanges(unreachable ...topology.NodeID) []forcedrecovery.Plan {
	return s.newOperator(unreachable...).requireResumption()
}

func (o *operator) requireResumption() []forcedrecovery.Plan {
	o.requireNoError(o.startCommand().waitUntilDone().err)
	if len(o.outcome.Resumed) == 0 {
		o.failf("not-blocked", "no range needs the operator")
	}
	return o.outcome.Resumed
}

// beginEpochAt fences range 0 at some nodes while it still serves, and resumes it at one of them without delay.
func (s *simulation) beginEpochAt(id topology.NodeID, fenced ...topology.NodeID) {
	fence, pendingCount := forcedrecovery.Fence{Epoch: 1, Voters: s.cluster.GetVoters(0)}, len(fenced)
	for _, fencedID := range fenced {
		p := s.getNode(fencedID).process
		p.callEngine(localSource, func() { p.engine.StopVoters([]forcedrecovery.Fence{fence}, func() { pendingCount-- }) })
	}
	s.runUntil(func() bool { return pendingCount == 0 })
	p, order := s.getNode(id).process, forcedrecovery.Resumption{Ballot: fence.GetBallot(), Acceptors: fence.Voters, Generation: 1 << 50}
	for _, fencedID := range fenced {
		order.MaxLeasePeriod = max(order.MaxLeasePeriod, s.getNode(fencedID).process.engine.ListCopies()[0].MaxLeasePeriod)
	}
	p.callEngine(localSource, func() { p.engine.ResumeRanges([]forcedrecovery.Resumption{order}) })
}
