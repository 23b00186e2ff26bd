package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// The voters are the nodes 1 to 3, and the nodes 4 to 7 are at other sites.
var partitionScenarios = []scenario{
	{"voter-majority-needs-no-other-site", 3, 4, nil, func(s *simulation) {
		s.partitionNodes(1, 2)
		s.runFor(3 * s.leasePeriod)
		s.requireContinuousService(1)
		s.requireNoService(3, 4)
	}},
	{"majority-side-serves-without-most-other-sites", 3, 4, nil, func(s *simulation) {
		s.crashNodes(3, 5, 6, 7)
		s.runFor(3 * s.leasePeriod)
		s.requireContinuousService(4)
	}},
	{"every-voter-needs-no-other-site", 3, 4, nil, func(s *simulation) {
		s.partitionNodes(1, 2, 3)
		s.requireContinuousService(1)
	}},
	{"slow-sites-do-not-stop-the-voters", 3, 4, nil, func(s *simulation) {
		s.crashNodes(3, 7)
		s.addLinkFault(time.Hour, linkFault{delay: s.leasePeriod / 2, isAffected: func(from, to *node, _ transport.Channel) bool { return max(from.id, to.id) > 3 }})
		s.requireContinuousService(1)
	}},
	{"destroyed-voters-are-cut-off", 3, 4, nil, func(s *simulation) {
		s.partitionNodes(1, 2, 4, 5)
		s.requireRefusalUntilPoweredOff(1, 2, 4, 5)
	}},
	{"destroyed-voters-are-paused", 3, 4, nil, func(s *simulation) {
		s.partitionNodes(1, 2)
		s.pauseProcess(s.getNode(1).process, 20*s.leasePeriod)
		s.pauseProcess(s.getNode(2).process, 20*s.leasePeriod)
		s.requireRefusalUntilPoweredOff(1, 2)
	}},
	{"destroyed-voters-of-a-small-cluster-are-cut-off", 3, 2, nil, func(s *simulation) {
		s.partitionNodes(1, 2)
		s.requireRefusalUntilPoweredOff(1, 2)
	}},
	// Neither run names a majority of the voters.
	{"voters-are-destroyed-one-by-one", 3, 4, nil, func(s *simulation) {
		s.partitionNodes(1, 2)
		s.declareDestroyed(1)
		s.requireRefusalUntilPoweredOff(2)
	}},
	{"voter-falls-silent-before-the-fences", 3, 4, nil, func(s *simulation) {
		s.retireNode(1)
		s.rebootNodes(2, 3)
		o := s.declareDestroyed(1)
		o.beforeFences = func() { o.unreachable = nodeIDs{2} }
		o.requireRefusal(forcedrecovery.ErrMissingNodes)
		s.newOperator().declareRemovedNodes().requireResumption()
	}},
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

// requireRefusalUntilPoweredOff declares ids destroyed while node 1 is in a serving majority that the command does not reach.
func (s *simulation) requireRefusalUntilPoweredOff(ids ...topology.NodeID) {
	s.declareDestroyed(ids...).requireRefusal(forcedrecovery.ErrUnfencedVoters)
	s.runUntil(func() bool { return !s.getNode(1).process.isPaused })
	s.runFor(3 * s.leasePeriod)
	s.requireContinuousService(1)
	s.retireRemovedNodes()
	s.newOperator().declareRemovedNodes().requireResumption()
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
			s.failf("split-epoch", "%v succeeds without a majority of the voters", op)
		}
	}
}

// requireContinuousService requires local reads at the node for four lease periods, and then a write.
func (s *simulation) requireContinuousService(id topology.NodeID) {
	for end := s.now + 4*s.leasePeriod; s.now < end; s.runFor(s.leasePeriod / 100) {
		if !s.canReadLocally(s.getNode(id).process, s.slots[0]) {
			s.failf("availability", "node %d has no lease", id)
		}
	}
	s.requireWriteWithin(id, s.leasePeriod)
}

// runRandomFalseDestruction cuts off most voters and some other sites, and declares them destroyed. They must keep serving.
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
	s.declareDestroyed(side...).requireRefusal(forcedrecovery.ErrUnfencedVoters)
	s.requireWriteWithin(side[0], 2*s.leasePeriod)
}

// TestManySitesSeeds has the clusters that TestSeeds lacks, whose non-voter sites outnumber their voter sites.
func TestManySitesSeeds(t *testing.T) {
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
			t.Errorf("seed %d: %v\nreplay: go test ./internal/testing/sim -run TestManySitesSeeds -first-seed %d -seed-count 1 -trace-events", seed, violation, seed)
		}
	})
}
