//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// Every commit needs one of the three voters with much steal. The clients are at sites without any.
func TestStarvedMajorityOfVotersDelaysNoOtherSite(t *testing.T) {
	t.Parallel()
	const settlingTime, loadTime, maxStall = 5 * time.Second, 9 * time.Second, 300 * time.Millisecond
	runOnTopology(t, "world8", func(s *simulation) {
		for index, share := range []float64{0.55, 0.05, 0.55, 0.33, 0.05} {
			n := s.nodes[index]
			n.cpuCosts = cpuCosts{perCall: 20 * time.Microsecond, perKiB: 22 * time.Microsecond}
			s.stealCPUTimeInBursts(n, share, maxStall, settlingTime+loadTime)
			s.stallPackets(n, share, maxStall, settlingTime+loadTime)
		}
		s.runFor(settlingTime)
		origins := s.nodes[s.voterSiteCount:]
		writes, reads := startOpenLoad(s, origins, 3500, 2048), startOpenLoad(s, origins, 400, 0)
		s.runFor(loadTime)
		t.Logf("writes %v, reads %v", writes, reads)
		require.Zero(t, reads.failureCount)
		require.Less(t, writes.failureCount, writes.successCount/3)
		require.Less(t, reads.maxLatency, 1500*time.Millisecond)
		marker := knownissue.ExpectFailure(t, "starved-majority-delays-other-sites")
		assert.Zero(marker, writes.failureCount)
		assert.LessOrEqual(marker, reads.maxLatency, 20*time.Millisecond)
	})
}

// A refusal costs one call of the origin's engine here.
func TestOverloadKeepsGoodput(t *testing.T) {
	t.Parallel()
	const carriedRate, loadSeconds = 1200, 10
	runOnThreeVoters(t, 1, func(s *simulation) {
		for _, n := range s.nodes {
			n.cpuCosts = cpuCosts{perCall: 140 * time.Microsecond, perKiB: 130 * time.Microsecond}
		}
		writes := startOpenLoad(s, s.nodes[:1], carriedRate, 2048)
		writes.priority = command.PipelinedPriority
		s.runFor(3 * time.Second)
		measureLoads(s, loadSeconds*time.Second, writes)
		require.Zero(t, writes.failureCount)
		writes.rate *= 3
		s.runFor(3 * time.Second)
		measureLoads(s, loadSeconds*time.Second, writes)
		goodputPercent := 100 * writes.successCount / (carriedRate * loadSeconds)
		t.Logf("goodput %d%%", goodputPercent)
		require.GreaterOrEqual(t, goodputPercent, 17)
		assert.GreaterOrEqual(knownissue.ExpectFailure(t, "refusals-lower-goodput"), goodputPercent, 80)
	})
}

// The new majority needs the most distant voter, which has missed 35 s of writes.
func TestWritesResumeIfVoterReturnsAsAnotherIsCutOff(t *testing.T) {
	t.Parallel()
	const partitionTime = 35 * time.Second
	runOnThreeVoters(t, 8, func(s *simulation) {
		isolateNode := func(n *node, duration time.Duration) {
			s.cutLinks(duration, func(from, to *node, _ transport.Channel) bool { return (from == n) != (to == n) })
		}
		writes, slowest := startOpenLoad(s, s.nodes[:1], 50, 16), time.Duration(0)
		for range 4 {
			isolateNode(s.nodes[2], partitionTime)
			s.runFor(partitionTime)
			isolateNode(s.nodes[1], 3*s.leasePeriod)
			measureLoads(s, 3*s.leasePeriod, writes)
			require.Zero(t, writes.failureCount)
			slowest = max(slowest, writes.maxLatency)
			s.runFor(6*s.leasePeriod + s.drawDuration(0, time.Second))
		}
		t.Logf("slowest write %v", slowest)
		require.Less(t, slowest, s.leasePeriod+700*time.Millisecond)
		assert.LessOrEqual(knownissue.ExpectFailure(t, "voter-returns-as-another-fails"), slowest, s.leasePeriod)
	})
}
