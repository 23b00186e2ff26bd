package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	clustersettings "github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
)

var timingLeaderSites = flag.String("leaders", "", "comma-separated leader sites of the tests that use the round trips of a topology")

// getSimulatedSiteNames translates names of a topology, whose sites are in the order of the simulated nodes.
func getSimulatedSiteNames(sites []topology.Site, names []string) (simulatedNames []string) {
	for index, site := range sites {
		if slices.Contains(names, site.Name) {
			simulatedNames = append(simulatedNames, fmt.Sprint("site-", index+1))
		}
	}
	return simulatedNames
}

func useLeaderSites(standbyCount int) func(*settings) {
	return func(chosen *settings) {
		chosen.rangeCount, chosen.leaderSites = 16, []string{"site-1", "site-2"}
		if standbyCount > 0 {
			chosen.addStandbys(standbyCount, scenarioStandbyDelay)
		}
	}
}

var leaderSiteScenarios = []scenario{
	{"leader-sites-change-online", 4, 1, func(chosen *settings) { chosen.rangeCount, chosen.shardCount = 16, 2 }, func(s *simulation) {
		s.waitForLeaderCounts(4, 4, 4, 4)
		s.setLeaderSites("site-3", "site-4")
		s.waitForLeaderCounts(0, 0, 8, 8)
		s.setLeaderSites()
		s.waitForLeaderCounts(4, 4, 4, 4)
	}},
	{"leader-sites-fail-and-return", 5, 1, useLeaderSites(0), func(s *simulation) {
		s.waitForLeaderCounts(8, 8, 0, 0, 0)
		s.crashNodes(1)
		s.waitForLeaderCounts(0, 8, 3, 3, 2)
		s.crashNodes(2)
		s.waitForLeaderCounts(0, 0, 6, 6, 4)
		s.startNodes(1, 2)
		s.waitForLeaderCounts(8, 8, 0, 0, 0)
	}},
	{"leader-site-with-stalled-disk-hands-over", 3, 1, useLeaderSites(0), func(s *simulation) {
		s.waitForLeaderCounts(8, 8, 0)
		for queue := range replica.QueueCount {
			s.getNode(1).diskStalledUntil[queue] = s.now + 8*s.leasePeriod
		}
		s.repeatWrites(4, 2*s.leasePeriod)
		s.waitForLeaderCounts(0, 8, 8)
		s.waitForLeaderCounts(8, 8, 0)
	}},
	{"standby-leads-for-a-leader-site", 3, 1, useLeaderSites(1), func(s *simulation) {
		s.crashNodes(2)
		s.waitForVoters(1, 3, 4)
		s.waitForLeaderCounts(8, 0, 0, 8)
		s.startNodes(2)
		s.waitForVoters(1, 2, 3)
		s.waitForLeaderCounts(8, 8, 0, 0)
	}},
	{"leader-site-loses-its-voter-role", 3, 1, useLeaderSites(0), func(s *simulation) {
		s.moveVoterRoles(1, 3, 4)
		s.waitForLeaderCounts(16, 0, 0, 0)
		s.setLeaderSites("site-1", "site-4")
		s.waitForLeaderCounts(8, 0, 0, 8)
	}},
	{"leader-sites-wait-for-the-upgrade", 4, 0, func(chosen *settings) {
		useLeaderSites(0)(chosen)
		chosen.startsAtVersion8 = true
	}, func(s *simulation) {
		s.runFor(5 * s.leasePeriod)
		s.waitForLeaderCounts(4, 4, 4, 4)
		s.finishUpgrade(s.getNode(1))
		s.waitForLeaderCounts(8, 8, 0, 0)
	}},
}

func (s *simulation) setLeaderSites(names ...string) {
	assignment := clustersettings.FormatLeaderSitesAssignment(names)
	s.changeSettings(s.getNode(1), clustersettings.Change{Assignments: []string{assignment}, ClusterVersion: topology.LatestClusterVersion})
}

// waitForLeaderCounts waits until the first nodes lead the expected numbers of ranges.
func (s *simulation) waitForLeaderCounts(expected ...int) {
	s.waitUntil("wrong-leaders", s.getConvergenceTimeout(), func() string {
		counts := make([]int, len(expected))
		for index, n := range s.nodes[:len(expected)] {
			if n.process != nil {
				counts[index] = n.process.engine.GetStatus().LeaderRangeCount
			}
		}
		return chooseValue(slices.Equal(counts, expected), "", fmt.Sprintf("the nodes lead %v ranges, expected %v", counts, expected))
	})
}

// TestSeedsWithLeaderSites repeats the random runs of the first seeds with one or two leader sites.
func TestSeedsWithLeaderSites(t *testing.T) {
	runSeeds(t, min(*seedCount/8, 100), func(seed uint64) {
		chosen := drawSettings(seed)
		chosen.leaderSites = strings.Fields(chooseValue(seed%3 == 0, "site-2", "site-2 site-3"))
		assert.Nil(t, runScript(seed, getTraceOutput(), chosen, (*simulation).runRandomFaults).Violation, "seed %d", seed)
	})
}
