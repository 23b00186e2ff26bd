package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestSiteFailsAtEachStepOfNodeDrain(t *testing.T) {
	t.Parallel()
	assert.Empty(knownissue.ExpectFailure(t, "site-fails-with-two-votes"), listUnavailableDrainSteps(t, 3, nodeIDs{1, 2}))
}

// listUnavailableDrainSteps drains the voter of the first site, crashes failedNodes after each number of steps, and returns the
// numbers after which node 4 lacks a lease. The drain must complete once failedNodes return.
// Nodes 1 and 2 form the first site, and each other node is a site.
func listUnavailableDrainSteps(t *testing.T, voterSiteCount int, failedNodes nodeIDs) (stepCounts []int) {
	const survivor topology.NodeID = 4
	for stepCount, isComplete := 0, false; !isComplete; stepCount++ {
		chosen := getScenarioSettings(voterSiteCount, 5-voterSiteCount)
		chosen.siteNodeCounts[0], chosen.rangeCount, chosen.slotCount = 2, 2, 2
		result := runScript(*firstSeed, getTraceOutput(), chosen, func(s *simulation) {
			s.waitUntilServing()
			s.checkWrites()
			departing := s.cluster.GetVoters(0)[0]
			target, err := s.cluster.DrainNode(s.cluster.GetNode(departing).Name)
			s.requireNoError(err)
			for s.cluster.GetVoters(0)[0] == departing {
				s.waitUntil("unavailable", s.getConvergenceTimeout(), s.findMembershipProblem)
				next, _, err := s.cluster.GetNextStep(target)
				s.requireNoError(err)
				s.adoptCluster(next)
				s.distributeConfiguration()
			}
			for range stepCount {
				previous := s.describeVoterStates()
				s.runUntil(func() bool { return s.describeVoterStates() != previous || s.findMembershipProblem() == "" })
			}
			isComplete = s.findMembershipProblem() == ""
			s.crashNodes(failedNodes...)
			s.runFor(4 * s.leasePeriod)
			if status := s.getNode(survivor).process.engine.GetStatus(); status.LeasedRangeCount < status.RangeCount {
				stepCounts = append(stepCounts, stepCount)
			} else {
				s.requireWriteWithin(survivor, s.leasePeriod)
			}
			s.startNodes(failedNodes...)
			s.waitUntil("unavailable", s.getConvergenceTimeout(), s.findMembershipProblem)
			s.takeSteps(target, nil)
			s.waitUntilServing()
			s.checkWrites()
		})
		require.Nil(t, result.Violation, "crash of nodes %v after %d steps with %d voter sites", failedNodes, stepCount, voterSiteCount)
		if isComplete {
			t.Logf("%d voter sites, crash of nodes %v: unavailable after steps %v of 0 to %d", voterSiteCount, failedNodes, stepCounts, stepCount)
		}
	}
	return stepCounts
}
