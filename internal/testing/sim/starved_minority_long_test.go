//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// TestStarvedMinorityOfVotersFailsNoWrite steps from idle to a load that the three other voters can carry.
func TestStarvedMinorityOfVotersFailsNoWrite(t *testing.T) {
	t.Parallel()
	const settlingTime, loadTime, stealTime, maxStall = 5 * time.Second, 9 * time.Second, 30 * time.Second, 300 * time.Millisecond
	runOnTopology(t, "world8", func(s *simulation) {
		stealShares := []float64{0.6, 0.05, 0.51, 0.05, 0.05}
		var origins, starved []*node
		for index, n := range s.nodes {
			n.cpuCosts = cpuCosts{perCall: 20 * time.Microsecond, perKiB: 22 * time.Microsecond}
			if index < len(stealShares) && stealShares[index] > 0.5 {
				starved = append(starved, n)
			} else {
				origins = append(origins, n)
			}
			if index < len(stealShares) {
				s.stealCPUTimeInBursts(n, stealShares[index], maxStall, stealTime)
				s.stallPackets(n, stealShares[index], maxStall, stealTime)
			}
		}
		s.runFor(settlingTime)
		writes, reads := startOpenLoad(s, origins, 3000, 2048), startOpenLoad(s, origins, 400, 0)
		s.runFor(loadTime)
		t.Logf("two starved: writes %v, reads %v", writes, reads)
		assert.Zero(t, writes.failureCount+reads.failureCount)
		for _, n := range starved {
			assert.False(t, isLeader(n), "node %d leads", n.id)
		}
	})
}
