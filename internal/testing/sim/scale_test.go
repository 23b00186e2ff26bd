package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/engine/replica"
)

// nodeCost is the highest cost of any node of an idle cluster.
type nodeCost struct{ peerCount, messageCount int }

func measureNodeCost(t *testing.T, siteCount, nodesPerSite int) (cost nodeCost) {
	chosen := getScenarioSettings(5, 0)
	chosen.siteNodeCounts, chosen.rangeCount = slices.Repeat([]int{nodesPerSite}, siteCount), 64
	chosen.leasePeriod, chosen.visibility.Mode = 2*time.Second, replica.ScheduleAll
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		for _, n := range s.nodes {
			n.sentMessageCount = 0
		}
		s.runFor(time.Second)
		peerCounts := make([]int, len(s.nodes))
		for id := range s.links {
			peerCounts[id.from-1]++
		}
		for index, n := range s.nodes {
			cost = nodeCost{max(cost.peerCount, peerCounts[index]), max(cost.messageCount, n.sentMessageCount)}
		}
	})
	if result.Violation != nil {
		t.Fatalf("%d sites of %d nodes: %v", siteCount, nodesPerSite, result.Violation)
	}
	t.Logf("%d sites of %d nodes: at most %d peers and %d messages a second for each node", siteCount, nodesPerSite, cost.peerCount, cost.messageCount)
	return cost
}

func TestNodeCostDoesNotGrowWithSiteSize(t *testing.T) {
	t.Parallel()
	small, large := measureNodeCost(t, 40, 3), measureNodeCost(t, 40, 25)
	if large.peerCount > small.peerCount || large.messageCount > small.messageCount*21/20 {
		t.Errorf("the cost of a node is %+v with 25 nodes a site, expected at most %+v as with 3", large, small)
	}
}
