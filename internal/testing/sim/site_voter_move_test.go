package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

func TestSiteFailsAtEachStepOfNodeDrain(t *testing.T) {
	t.Parallel()
	assert.Empty(t, listUnavailableDrainSteps(t, 3, nodeIDs{1, 2}))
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

var jointVoterScenarios = []scenario{
	// Nodes 1 and 2 are half of the joint set, as are nodes 3 and 4.
	{"site-is-cut-off-in-a-joint-set", 3, 0, func(chosen *settings) { chosen.siteNodeCounts[0], chosen.copiesPerSite, chosen.rangeCount = 2, 2, 2 }, func(s *simulation) {
		s.swapVotersOfSite("site-1")
		s.distributeConfiguration()
		s.runUntil(func() bool { return rangelog.IsJoint(s.getNode(1).process.engine.ListCopies()[0].VoterSets[0]) })
		s.partitionNodes(1, 2)
		s.runFor(2 * s.leasePeriod)
		s.waitForVoters(3, 4, 2)
		s.requireWriteWithin(3, s.leasePeriod)
		s.requireNoService(1, 2)
	}},
}

// swapVotersOfSite gives the voter role of each range to the site's other copy.
func (s *simulation) swapVotersOfSite(site string) {
	next, err := topology.Decode(s.cluster.Encode())
	s.requireNoError(err)
	next.Version++
	for _, interval := range next.HolderIntervals[site] {
		slices.Reverse(interval.Nodes)
	}
	next, err = topology.Decode(next.Encode())
	s.requireNoError(err)
	s.adoptCluster(next)
}

// TestJointVoterSeeds moves voter roles within their sites throughout the random faults, without waiting for earlier moves.
func TestJointVoterSeeds(t *testing.T) {
	runSeeds(t, max(*seedCount/100, 1), func(seed uint64) {
		chosen := drawSettings(seed)
		chosen.voterSiteCount, chosen.copiesPerSite, chosen.standbySettings = 3+2*int(seed%3/2), 2, standbySettings{}
		chosen.siteNodeCounts = append([]int{2, 2}, slices.Repeat([]int{1}, chosen.voterSiteCount-1)...)
		violation := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			for range 6 {
				s.schedule(s.drawDuration(0, s.faultPhase), func() {
					if !s.isReplacingVoter {
						s.swapVotersOfSite(drawElement(s.random, "site-1", "site-2"))
						s.announceCluster()
					}
				})
			}
			s.runRandomFaults()
		}).Violation
		if violation != nil {
			t.Errorf("seed %d: %v\nreplay: go test ./internal/testing/sim -run TestJointVoterSeeds -first-seed %d -seed-count 1 -trace-events", seed, violation, seed)
		}
	})
}
