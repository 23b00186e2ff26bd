//go:build long

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/network/transport"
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

// TestLongStallsFailNoRequest steps from idle to a third of the capacity, while processes and packets stall for up to 300 ms at a time.
func TestLongStallsFailNoRequest(t *testing.T) {
	t.Parallel()
	const settlingTime, loadTime, maxStall = 4 * time.Second, 12 * time.Second, 300 * time.Millisecond
	for name, isHypervisor := range map[string]bool{"hypervisor": true, "other processes": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnTopology(t, "world8", func(s *simulation) {
				for index, share := range []float64{0.33, 0.28, 0.5, 0.2, 0.19, 0.1, 0.4, 0.3} {
					n := s.nodes[index]
					n.cpuCosts = cpuCosts{perCall: 20 * time.Microsecond, perKiB: 12 * time.Microsecond}
					if s.stealCPUTimeInBursts(n, share, maxStall, settlingTime+loadTime); isHypervisor {
						s.stallPackets(n, share, maxStall, settlingTime+loadTime)
					} else {
						n.stealShare = 0
					}
				}
				s.runFor(settlingTime)
				writes, reads := startOpenLoad(s, s.nodes, 3500, 2048), startOpenLoad(s, s.nodes, 400, 0)
				s.runFor(loadTime)
				t.Logf("%s: writes %v, reads %v", name, writes, reads)
				assert.Zero(t, writes.failureCount+reads.failureCount)
			})
		})
	}
}

// TestLeasesOutlastRecurringStalls reads keys without writes. Only the node's own stall may delay most of those reads.
func TestLeasesOutlastRecurringStalls(t *testing.T) {
	t.Parallel()
	const settlingTime, loadTime, maxStall = 14 * time.Second, 20 * time.Second, 300 * time.Millisecond
	runOnTopology(t, "world8", func(s *simulation) {
		for _, n := range s.nodes {
			s.stealCPUTimeInBursts(n, 0.3, maxStall, settlingTime+loadTime)
			s.stallPackets(n, 0.3, maxStall, settlingTime+loadTime)
		}
		s.runFor(settlingTime)
		reads := startOpenLoad(s, s.nodes, 400, 0)
		s.runFor(loadTime)
		slices.Sort(reads.latencies)
		assert.Zero(t, reads.failureCount)
		assert.Less(t, reads.latencies[len(reads.latencies)*99/100], maxStall)
	})
}

// TestVaryingPacketDelayLimitsNoWrite delays each node's packets by up to 100 ms for half of the time, as the tunnel of a machine with steal does.
func TestVaryingPacketDelayLimitsNoWrite(t *testing.T) {
	t.Parallel()
	const loadTime = 12 * time.Second
	runOnTopology(t, "world8", func(s *simulation) {
		for _, n := range s.nodes {
			s.stealCPUTimeInBursts(n, 0.1, 20*time.Millisecond, loadTime)
			for start := s.drawDuration(0, time.Second); start < loadTime; {
				duration := s.drawDuration(300*time.Millisecond, 1500*time.Millisecond)
				fault := linkFault{delay: s.drawDuration(0, 100*time.Millisecond), isAffected: func(from, to *node, _ transport.Channel) bool { return from == n || to == n }}
				s.schedule(start, func() { s.addLinkFault(duration, fault) })
				start += duration + s.drawDuration(0, 2*duration)
			}
		}
		writes := startOpenLoad(s, s.nodes, 3000, 2048)
		s.runFor(loadTime / 2)
		writes.rate *= 2
		s.runFor(loadTime / 2)
		assert.Zero(t, writes.failureCount, "writes %v", writes)
	})
}

// TestOverloadOfStarvedVotersDelaysFewReads doubles the writes beyond what the network stacks of most voters carry.
func TestOverloadOfStarvedVotersDelaysFewReads(t *testing.T) {
	t.Parallel()
	const settlingTime, loadTime, maxStall = 5 * time.Second, 14 * time.Second, 300 * time.Millisecond
	runOnTopology(t, "world8", func(s *simulation) {
		for index, share := range []float64{0.64, 0.63, 0.1, 0.62, 0.05} {
			n := s.nodes[index]
			n.uplink.bytesPerSecond, n.downlink.bytesPerSecond = int(24e6*(1-share)), int(18e6*(1-share))
			s.stealCPUTimeInBursts(n, share, maxStall, 2*settlingTime+loadTime)
			s.stallPackets(n, share, maxStall, 2*settlingTime+loadTime)
		}
		writes, reads := startOpenLoad(s, s.nodes, 3000, 2048), startOpenLoad(s, s.nodes[s.voterSiteCount:], 400, 0)
		s.runFor(settlingTime)
		writes.rate *= 2
		s.runFor(settlingTime)
		measureLoads(s, loadTime, writes, reads)
		slices.Sort(reads.latencies)
		slowRead := reads.latencies[len(reads.latencies)*99/100]
		t.Logf("writes %v, reads %v, read p99 %v", writes, reads, slowRead)
		assert.Zero(t, reads.failureCount)
		assert.Less(t, slowRead, 250*time.Millisecond)
	})
}
