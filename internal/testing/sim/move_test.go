package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
)

// takeSteps moves the cluster to target as the membership commands do, each step after the previous one is complete.
func (s *simulation) takeSteps(target *topology.Cluster, err error) {
	s.requireNoError(err)
	for {
		next, _, err := s.cluster.GetNextStep(target)
		if s.requireNoError(err); next == nil {
			return
		}
		s.adoptCluster(next)
		s.distributeConfiguration()
		s.waitUntil("unavailable", s.getConvergenceTimeout(), s.findMembershipProblem)
	}
}

func TestPlannedMovesFailNoCommand(t *testing.T) {
	chosen := getScenarioSettings(3, 0)
	chosen.siteNodeCounts, chosen.rangeCount, chosen.slotCount = []int{3, 1, 1}, 8, 8
	chosen.minLatency, chosen.maxLatency, chosen.commandInterval = 40*time.Millisecond, 75*time.Millisecond, 20*time.Millisecond
	chosen.visibility.Mode, chosen.clockBound = replica.ScheduleAll, time.Millisecond
	for seed := uint64(1); seed <= 3; seed++ {
		result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			s.waitUntilServing()
			s.areClientsStopped = false
			s.startClients()
			added := s.createNode("site-1")
			s.takeSteps(s.cluster.AddNodes(added.Site, []topology.Node{added}))
			s.takeSteps(s.cluster.DrainNode("node-1"))
			s.runFor(answerTimeout)
			for _, target := range s.slots {
				for _, op := range target.operations {
					if op.outcome == uncertain || op.outcome == refused && op.watch == nil {
						t.Errorf("seed %d: range %d %v", seed, target.id.GetRange(8), op)
					}
				}
			}
		})
		require.Nil(t, result.Violation, "seed %d", seed)
	}
}

// The leader's last messages reach only some voters, so they may disagree on the voter set when it crashes.
func TestElectionSucceedsDuringVoterChange(t *testing.T) {
	const voterCount = 5
	for seed := uint64(1); seed <= 30; seed++ {
		result := runScript(seed, getTraceOutput(), getScenarioSettings(voterCount, 1), func(s *simulation) {
			s.waitUntilServing()
			s.checkWrites()
			leader, sites := s.selectNodes(isLeader)[0], slices.Clone(s.cluster.Sites)
			sites[s.random.IntN(voterCount)].IsVoter, sites[voterCount].IsVoter = false, true
			s.applyConfiguration(sites, s.cluster.Nodes)
			// The first change of the log adds the new voter, and the second removes the old one or elects a leader.
			for range 1 + s.random.IntN(2) {
				entryCount := len(s.entryHashes)
				s.runUntil(func() bool { return len(s.entryHashes) > entryCount })
			}
			s.runFor(s.drawDuration(0, 3*s.maxLatency))
			for _, n := range s.nodes {
				if s.drawChance(0.6) {
					s.dropMessages(nodeIDs{leader.id}, nodeIDs{n.id})
				}
			}
			s.runFor(s.drawDuration(0, 3*s.maxLatency))
			s.retireNode(leader.id)
			s.waitForCommands()
			// The change itself waits for every voter.
			leader.isRetired = false
			s.healLinks()
			s.startNode(leader)
			s.checkWrites()
		})
		require.Nil(t, result.Violation, "seed %d", seed)
	}
}
