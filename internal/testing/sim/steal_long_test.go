//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
)

// TestStolenCPUTimeLimitsOnlyExcessWrites steps from idle to writeRate on three voters and one other holder.
func TestStolenCPUTimeLimitsOnlyExcessWrites(t *testing.T) {
	t.Parallel()
	const settlingTime, loadTime = 4 * time.Second, 15 * time.Second
	network, err := wan.LoadTopology("../../../scripts/cluster/world4.json")
	require.NoError(t, err)
	chosen := getTimingSettings(network)
	chosen.voterSiteCount = 3
	for name, test := range map[string]struct {
		stealShares [4]float64
		// With 30 µs, 3,600 writes a second take 60% of a voter's CPU without steal.
		costPerKiB                   time.Duration
		writeRate, minSuccessPercent int
	}{
		"every node":          {[...]float64{0.2, 0.41, 0.46, 0.16}, 20 * time.Microsecond, 3600, 99},
		"one saturated voter": {[...]float64{0.03, 0.03, 0.48, 0.03}, 30 * time.Microsecond, 3600, 98},
		"overload":            {[...]float64{0.2, 0.2, 0.2, 0.2}, 30 * time.Microsecond, 10_800, 33},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runScript(*firstSeed, getTraceOutput(), chosen, func(s *simulation) {
				s.isHistoryIgnored = true
				s.waitUntilServing()
				for index, n := range s.nodes {
					n.cpuCosts = cpuCosts{perCall: 20 * time.Microsecond, perKiB: test.costPerKiB}
					s.stealCPUTime(n, test.stealShares[index], settlingTime+loadTime)
				}
				s.runFor(settlingTime)
				writes, reads := startOpenLoad(s, s.nodes, test.writeRate, 2048), startOpenLoad(s, s.nodes, 400, 0)
				s.runFor(loadTime)
				t.Logf("%s: writes %v, reads %v", name, writes, reads)
				assert.Zero(t, reads.failureCount)
				assert.GreaterOrEqual(t, 100*writes.successCount, test.minSuccessPercent*(writes.successCount+writes.failureCount))
			})
			require.Nil(t, result.Violation)
		})
	}
}
