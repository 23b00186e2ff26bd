package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// With three voters and four other sites, a voter needs every voter or three of the nodes 4 to 7 (rule R12).
var siteLeaseScenarios = []scenario{
	{"destroyed-voters-are-cut-off", 3, 4, nil, func(s *simulation) {
		s.partitionNodes(1, 2, 4, 5)
		s.declareDestroyed(1, 2, 4, 5).requireResumption()
		s.requireOnlyNewEpochServes()
	}},
	{"destroyed-voters-are-cut-off-at-the-fence", 3, 4, nil, func(s *simulation) {
		s.dropMessages(nodeIDs{1, 2}, nodeIDs{3, 4})
		s.dropMessages(nodeIDs{5, 6, 7}, nodeIDs{3, 4})
		o := s.declareDestroyed(1, 2)
		o.unreachable = nodeIDs{5, 6, 7} // They miss the new configuration, and so remain confirmers until the fence.
		s.schedule(s.leasePeriod/4, func() { o.unreachable = nil })
		o.beforeFences = func() { s.healLinks(); s.partitionNodes(1, 2) }
		o.requireResumption()
		s.requireOnlyNewEpochServes()
	}},
	{"destroyed-voters-are-paused", 3, 4, nil, func(s *simulation) {
		o := s.declareDestroyed(1, 2)
		s.partitionNodes(1, 2)
		s.pauseProcess(s.getNode(1).process, 20*s.leasePeriod)
		s.pauseProcess(s.getNode(2).process, 20*s.leasePeriod)
		o.requireResumption()
		s.requireOnlyNewEpochServes()
	}},
	{"destroyed-voters-have-a-pending-write", 3, 4, nil, func(s *simulation) {
		s.partitionNodes(1, 2)
		s.stallMessages(20*s.leasePeriod, nodeIDs{1}, nodeIDs{2}, transport.RaftChannel)
		s.startWrite(1, 0)
		stored := s.listStoredKeys(s.getNode(1).disk.store, 0)
		s.declareDestroyed(1, 2).requireResumption()
		s.runFor(20 * s.leasePeriod)
		if !maps.Equal(stored, s.listStoredKeys(s.getNode(1).disk.store, 0)) {
			s.failf("split-epoch", "node 1 has released a write without a site lease")
		}
		s.retireRemovedNodes()
	}},
	{"destroyed-voters-are-migrated", 3, 4, nil, func(s *simulation) {
		o := s.declareDestroyed(1, 2)
		s.partitionNodes(1, 2)
		for _, n := range s.nodes[:2] { // Their elapsed time gains only the longest grant duration.
			s.suspendProcess(n.process, 20*s.leasePeriod, s.leasePeriod/2-20*s.leasePeriod)
		}
		o.requireResumption()
		s.requireOnlyNewEpochServes()
	}},
	{"destroyed-sites-still-count", 3, 4, nil, func(s *simulation) {
		s.partitionNodes(1, 2, 4, 5, 6)
		s.declareDestroyed(4, 5)
		s.declareDestroyed(1, 2, 6).requireRefusal(forcedrecovery.ErrUnfencedVoters)
		s.requireWriteWithin(1, s.leasePeriod)
		s.retireRemovedNodes()
		o := s.newOperator().declareRemovedNodes()
		o.assumesPoweredOff = true
		o.requireResumption()
	}},
	{"fenced-sites-are-no-confirmers", 3, 4, nil, func(s *simulation) {
		s.crashNodes(3)
		for _, n := range s.nodes[3:5] {
			p := n.process
			p.callEngine(localSource, func() { p.engine.StopVoters([]forcedrecovery.Fence{{Epoch: 1, Voters: nodeIDs{1, 2, 3}}}, func() {}) })
		}
		s.runFor(s.leasePeriod / 10)
		s.rebootNodes(4, 5)
		s.runFor(2 * s.leasePeriod)
		s.requireNoService(1, 2, 6)
		s.resumeRanges()
	}},
	{"every-voter-needs-no-other-site", 3, 4, nil, func(s *simulation) {
		s.partitionNodes(1, 2, 3)
		s.requireContinuousService(1)
	}},
	{"slow-sites-are-confirmers", 3, 4, nil, func(s *simulation) {
		s.crashNodes(3, 7)
		s.addLinkFault(time.Hour, linkFault{delay: s.leasePeriod / 2, isAffected: func(from, to *node, _ transport.Channel) bool { return max(from.id, to.id) > 3 }})
		s.requireContinuousService(1)
	}},
	{"returning-site-restores-site-lease", 3, 4, nil, func(s *simulation) {
		s.crashNodes(3, 6, 7)
		s.runFor(3 * s.leasePeriod)
		s.requireNoService(1, 2, 4)
		if state := s.getNode(4).process.engine.GetStatus(); state.BlockedRangeCount != 1 {
			s.failf("wrong-status", "node 4 reports %d blocked ranges, expected 1", state.BlockedRangeCount)
		}
		s.startNodes(6)
		s.requireWriteWithin(4, s.leasePeriod)
	}},
	{"removal-of-sites-restores-site-lease", 3, 4, nil, func(s *simulation) {
		s.crashNodes(3, 6, 7)
		s.runFor(3 * s.leasePeriod)
		s.newOperator().requireRefusal(forcedrecovery.ErrNoSiteLease)
		o := s.declareDestroyed(3, 6, 7)
		s.retireRemovedNodes()
		s.requireNoError(o.startCommand().waitUntilDone().err)
	}},
	{"leader-without-site-lease-is-replaced", 3, 4, nil, func(s *simulation) {
		s.dropMessages(nodeIDs{1}, nodeIDs{3, 4, 5})
		s.runFor(3 * s.leasePeriod)
		s.requireContinuousService(6)
	}},
	// Only two sites have no voter of either set, so node 4 needs every voter.
	{"log-of-new-voter-names-a-departed-voter", 3, 4, nil, func(s *simulation) {
		s.dropMessages(nodeIDs{1}, nodeIDs{4}, transport.LeaseChannel) // The leader does not learn that it can add node 4.
		s.assignVoterRoles(1, 4, 5)
		s.runUntil(func() bool { return !slices.Contains(s.getNode(1).process.engine.ListCopies()[0].VoterSets[0], 2) })
		s.runFor(s.leasePeriod / 10)
		s.crashNodes(2)
		s.runFor(3 * s.leasePeriod)
		s.healLinks()
		s.waitForVoters(1, 4, 5)
	}},
}

// An assumption of docs/guarantees.md: with the original configuration at node 6, the nodes 1, 2, 4, 5 and 6 get the same
// messages with and without the recovery, and must serve without it.
func TestEmptiedConfirmerMustStartWithTheRewrittenConfiguration(t *testing.T) {
	reconnectEmptiedConfirmer := func(s *simulation, cluster *topology.Cluster) {
		s.crashNodes(6)
		s.runFor(s.leasePeriod)
		s.healLinks()
		s.partitionNodes(3, 7)
		s.restoreDisk(6, newDisk(cluster))
		s.runFor(4 * s.leasePeriod)
	}
	requireNoViolation(t, useSites(3, 4), func(s *simulation) {
		s.partitionNodes(1, 2, 4, 5)
		s.runFor(8 * s.leasePeriod)
		reconnectEmptiedConfirmer(s, s.cluster)
		s.requireWriteWithin(1, s.leasePeriod)
	})
	for _, isRewritten := range []bool{false, true} {
		violation := findViolation(t, "stale-read", useSites(3, 4), func(s *simulation) {
			cluster := s.cluster
			s.partitionNodes(1, 2, 4, 5)
			s.declareDestroyed(1, 2, 4, 5).requireResumption()
			s.repeatWrites(3, time.Second)
			if isRewritten {
				cluster = s.cluster
			}
			reconnectEmptiedConfirmer(s, cluster)
			s.requireNoService(1, 2, 4, 5)
		})
		assert.Equal(t, isRewritten, violation == nil, "isRewritten %v, violation %v", isRewritten, violation)
	}
}

// partitionNodes drops all messages between side and the other nodes.
func (s *simulation) partitionNodes(side ...topology.NodeID) {
	s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(from, to *node, _ transport.Channel) bool {
		return slices.Contains(side, from.id) != slices.Contains(side, to.id)
	}})
}

// declareDestroyed returns a run of leasekv recover with --destroyed. The nodes keep running.
func (s *simulation) declareDestroyed(ids ...topology.NodeID) *operator {
	next, err := s.cluster.RemoveDestroyedNodes(ids, nil)
	s.requireNoError(err)
	s.adoptCluster(next)
	return s.newOperator().declareRemovedNodes()
}

func (s *simulation) listRemovedNodes() []topology.NodeID {
	return s.newOperator().declareRemovedNodes().destroyedNodes
}

func (s *simulation) retireRemovedNodes() {
	for _, id := range s.listRemovedNodes() {
		s.retireNode(id)
	}
}

// requireNoService requires that a read and a write fail at each running node. A paused node gets them before it resumes.
func (s *simulation) requireNoService(ids ...topology.NodeID) {
	var operations []*operation
	for _, id := range ids {
		if p := s.getNode(id).process; p != nil {
			operations = append(operations, s.startWrite(id, 1), s.startCommand(p, s.slots[len(s.slots)-1], step{kind: getAllStep}))
		}
	}
	for _, op := range operations {
		if s.runUntil(func() bool { return op.outcome != pending }); op.outcome == succeeded {
			s.failf("split-epoch", "%v succeeds without a site lease", op)
		}
	}
}

func (s *simulation) requireOnlyNewEpochServes() {
	s.startWrite(s.cluster.GetVoters(0)[0], 0)
	s.requireNoService(s.listRemovedNodes()...)
	s.requireNoService(s.listRemovedNodes()...)
	s.retireRemovedNodes()
}

// requireContinuousService requires local reads at the node for longer than a site lease lasts, and then a write.
func (s *simulation) requireContinuousService(id topology.NodeID) {
	for end := s.now + 4*s.leasePeriod; s.now < end; s.runFor(s.leasePeriod / 100) {
		if !s.canReadLocally(s.getNode(id).process, s.slots[0]) {
			s.failf("availability", "node %d has no lease", id)
		}
	}
	s.requireWriteWithin(id, s.leasePeriod)
}

// runRandomFalseDestruction cuts off most voters and some other sites, and declares them destroyed while they have further faults.
func (s *simulation) runRandomFalseDestruction() {
	s.checksEveryRecovery = true
	s.waitUntilServing()
	s.checkWrites()
	// The recovery may lose the writes that only the other side has, so there must be none.
	s.waitUntil("not-converged", s.getConvergenceTimeout(), s.findDifferentCopies)
	var side []topology.NodeID
	voterCount, siteCount := s.voterSiteCount/2+1+s.random.IntN(s.voterSiteCount/2), s.random.IntN(len(s.nodes)-s.voterSiteCount)
	for _, index := range s.random.Perm(s.voterSiteCount)[:voterCount] {
		side = append(side, s.nodes[index].id)
	}
	for _, index := range s.random.Perm(len(s.nodes) - s.voterSiteCount)[:siteCount] {
		side = append(side, s.nodes[s.voterSiteCount+index].id)
	}
	s.tracef("the nodes %v are cut off", side)
	s.partitionNodes(side...)
	o := s.declareDestroyed(side...)
	if voterCount == s.voterSiteCount || 2*siteCount > len(s.nodes)-s.voterSiteCount {
		o.requireRefusal(forcedrecovery.ErrUnfencedVoters)
		s.requireWriteWithin(side[0], 2*s.leasePeriod)
		return
	}
	o.maxDelay = drawElement(s.random, 0, s.leasePeriod/10)
	o.startCommand()
	for _, id := range side {
		s.runFor(s.drawDuration(0, s.leasePeriod/2))
		target, duration := s.getNode(id), s.drawLogDuration(s.leasePeriod/10, 15*s.leasePeriod)
		switch s.random.IntN(5) {
		case 0:
			s.pauseProcess(target.process, duration)
		case 1:
			s.suspendNode(target, duration)
		case 2:
			s.restartNode(target, duration)
		}
	}
	s.requireNoError(o.waitUntilDone().err)
	s.requireOnlyNewEpochServes()
	s.checkWrites()
}

// TestSiteLeaseSeeds has the clusters that TestSeeds lacks, whose non-voter sites outnumber their voter sites.
func TestSiteLeaseSeeds(t *testing.T) {
	runSeeds(t, max(*seedCount/15, 1), func(seed uint64) {
		random, chosen, script := rand.New(rand.NewPCG(seed, 12)), drawSettings(seed), (*simulation).runRandomFaults
		if seed%2 == 0 {
			chosen, script = drawDisasterSettings(seed), (*simulation).runRandomFalseDestruction
			chosen.standbySettings = standbySettings{} // The expected refusals are those of fixed voters.
		}
		chosen.voterSiteCount = max(chosen.voterSiteCount, 3)
		for siteCount := 2*chosen.voterSiteCount + 1 + random.IntN(2); len(chosen.siteNodeCounts) < siteCount; {
			chosen.siteNodeCounts = append(chosen.siteNodeCounts, drawElement(random, chosen.siteNodeCounts...))
		}
		if violation := runScript(seed, getTraceOutput(), chosen, script).Violation; violation != nil {
			t.Errorf("seed %d: %v\nreplay: go test ./internal/testing/sim -run TestSiteLeaseSeeds -first-seed %d -seed-count 1 -trace-events", seed, violation, seed)
		}
	})
}
