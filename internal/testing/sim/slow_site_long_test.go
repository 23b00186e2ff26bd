//go:build long

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// TestSlowSitesDelayNoOtherSite slows 11 of the 35 non-voter sites of world40, while the load triples.
func TestSlowSitesDelayNoOtherSite(t *testing.T) {
	t.Parallel()
	const writeRate, valueSize, duration = 300, 1024, 15 * time.Second
	for name, test := range map[string]struct {
		expectedCause string
		inject        func(*simulation, *node)
	}{
		"CPU": {"cpu", func(s *simulation, n *node) {
			n.cpuCosts.perKiB = time.Second / (writeRate * 2)
			s.schedule(duration, func() { n.cpuCosts = cpuCosts{} })
		}},
		"bandwidth": {"network", func(s *simulation, n *node) {
			n.downlink.bytesPerSecond = writeRate * valueSize * 2
			s.schedule(duration, func() { n.downlink = bottleneck{} })
		}},
		"disk":     {"disk", func(s *simulation, n *node) { n.diskStalledUntil[replica.StateQueue] = s.now + duration }},
		"distance": {"round_trip", func(s *simulation, n *node) { s.addSiteRoundTrip(n.site, 400*time.Millisecond, duration) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, err := wan.LoadTopology("world40")
			require.NoError(t, err)
			chosen := getTimingSettings(network)
			chosen.memoryBytes = 64 << 20
			result := runScript(*firstSeed, getTraceOutput(), chosen, func(s *simulation) {
				slowNodes := s.selectNodes(func(n *node) bool { return int(n.id) > s.voterSiteCount && n.id%3 == 2 })
				otherNodes := s.selectNodes(func(n *node) bool { return !slices.Contains(slowNodes, n) })
				f := startTimingRun(s, 20*time.Millisecond)
				writes := startOpenLoad(s, otherNodes, writeRate, valueSize)
				slowSiteReads, slowSiteWrites := startOpenLoad(s, slowNodes, 200, 0), startOpenLoad(s, slowNodes, 50, 1)
				s.runFor(4 * time.Second)
				before := f.measureInterval(2*time.Second, slowNodes)
				f.measureInterval(time.Second, slowNodes)
				for _, n := range slowNodes {
					test.inject(s, n)
				}
				writes.rate *= 3
				onset := f.measureInterval(3*time.Second, slowNodes)
				measureLoads(s, 0, slowSiteReads, slowSiteWrites)
				during := f.measureInterval(duration-3*time.Second, slowNodes)
				for _, n := range slowNodes {
					assert.Equal(t, test.expectedCause, n.process.engine.GetStatus().ExclusionCause, "node %d", n.id)
				}
				t.Logf("at the slow sites: reads %+v, writes %+v", slowSiteReads.loadCounts, slowSiteWrites.loadCounts)
				writes.rate = writeRate
				f.measureInterval(duration, slowNodes)
				t.Logf("before: %s\nonset:  %s\nduring: %s", before.formatLatencies(), onset.formatLatencies(), during.formatLatencies())
				assertUnaffected(t, before, during)
				assert.Zero(t, writes.failureCount+onset.failureCount+onset.failedReadCount)
				for _, n := range s.nodes {
					status := n.process.engine.GetStatus()
					assert.True(t, status.IsReady, "node %d", n.id)
					assert.EqualValues(t, chooseValue(slices.Contains(slowNodes, n), 1, 0), status.ExclusionCount, "node %d", n.id)
				}
			})
			require.Nil(t, result.Violation)
		})
	}
}

// TestExcludedNodeServesClientsThatStay gives a holder half of the bandwidth or the CPU time that the writes need. Its reads are all of
// written keys, so none is local.
func TestExcludedNodeServesClientsThatStay(t *testing.T) {
	t.Parallel()
	const writeRate, valueSize = 1000, 2048
	for cause, limitNode := range map[string]func(*node){
		"network": func(n *node) { n.downlink.bytesPerSecond = writeRate * valueSize * 55 / 100 },
		"cpu":     func(n *node) { n.cpuCosts.perKiB = time.Second / writeRate * 10 / 11 },
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			runOnTopology(t, "world8", func(s *simulation) {
				slow := s.nodes[s.voterSiteCount+1]
				writes := startOpenLoad(s, s.nodes[:s.voterSiteCount], writeRate, valueSize)
				reads, ownWrites := startOpenLoad(s, []*node{slow}, 50, 0), startOpenLoad(s, []*node{slow}, 20, 1)
				s.runFor(3 * time.Second)
				limitNode(slow)
				s.runFor(8 * time.Second)
				measureLoads(s, 10*time.Second, ownWrites)
				t.Logf("reads %v, own writes %v", reads, ownWrites)
				require.Equal(t, cause, slow.process.engine.GetStatus().ExclusionCause)
				assert.Zero(t, writes.failureCount+ownWrites.failureCount)
				assert.Greater(t, reads.successCount, 50*17)
				assert.Zero(t, reads.failureCount)
				slow.downlink, slow.cpuCosts = bottleneck{}, cpuCosts{}
				s.runFor(3 * s.leasePeriod)
				assert.True(t, slow.process.engine.GetStatus().IsReady)
			})
		})
	}
}

// The link carries three times the writes, or the replies to about half of the reads, which are local again once the node has caught up.
func TestExcludedNodeCatchesUpBesideForwardedReads(t *testing.T) {
	t.Parallel()
	assert.Less(t, measureCatchUpTime(t, 3, 700), maxCatchUpTime)
}

func TestExcludedNodeCatchesUpOnLinkWithLittleSpareBandwidth(t *testing.T) {
	t.Parallel()
	require.Less(t, measureCatchUpTime(t, 1.6, 1), maxCatchUpTime)
	assert.Less(knownissue.ExpectFailure(t, "forwarded-reads-keep-node-excluded"), measureCatchUpTime(t, 1.6, 700), maxCatchUpTime)
}

const maxCatchUpTime = 30 * time.Second

// measureCatchUpTime stalls the feed of a holder whose link carries linkFactor times the writes. It returns the time from
// the end of that stall until the holder is ready, or maxCatchUpTime.
func measureCatchUpTime(t *testing.T, linkFactor float64, readRate int) (elapsed time.Duration) {
	runOnTopology(t, "world8", func(s *simulation) {
		const writeRate, valueSize = 120, 4096
		slow := s.nodes[s.voterSiteCount+1]
		slow.downlink.bytesPerSecond = int(linkFactor * writeRate * valueSize)
		writes := startOpenLoad(s, s.nodes[:s.voterSiteCount], writeRate, valueSize)
		reads := startOpenLoad(s, []*node{slow}, readRate, 0)
		s.runFor(3 * time.Second)
		s.stallMessages(4*time.Second, allNodes, nodeIDs{slow.id}, transport.FeedChannel)
		s.runFor(4 * time.Second)
		require.True(t, slow.process.engine.GetStatus().IsExcluded)
		for ; !slow.process.engine.GetStatus().IsReady && elapsed < maxCatchUpTime; elapsed += 100 * time.Millisecond {
			s.runFor(100 * time.Millisecond)
		}
		t.Logf("ready after %v; reads %v", elapsed, reads)
		require.Zero(t, writes.failureCount)
		if elapsed >= maxCatchUpTime {
			require.Equal(t, "network", slow.process.engine.GetStatus().ExclusionCause)
		}
	})
	return elapsed
}

// A holder that fell behind would need snapshots, and so return long after its cause has ended.
func TestExcludedNodeWithSpareBandwidthKeepsUp(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		distant, stalled := s.nodes[s.voterSiteCount+1], s.nodes[s.voterSiteCount+2]
		startOpenLoad(s, s.nodes[:s.voterSiteCount], 500, 8<<10)
		s.runFor(2 * time.Second)
		s.addSiteRoundTrip(distant.site, 400*time.Millisecond, time.Minute)
		s.stealCPUTimeInBursts(stalled, 0.6, 300*time.Millisecond, time.Minute)
		s.runFor(10 * time.Second)
		for _, n := range []*node{distant, stalled} {
			status := n.process.engine.GetStatus()
			assert.True(t, status.IsExcluded, "node %d", n.id)
			assert.Less(t, status.FeedLagMs, 1000.0, "node %d", n.id)
		}
	})
}

// TestStarvedVotersFailOnlyExcessWrites leaves all voters of world40 60% of their CPU time, most of which goes to lease messages.
func TestStarvedVotersFailOnlyExcessWrites(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world40", func(s *simulation) {
		const writeRate, seconds = 600, 8
		voters, nonVoters := s.nodes[:s.voterSiteCount], s.nodes[s.voterSiteCount:]
		for _, n := range voters {
			n.cpuCosts = cpuCosts{perCall: 100 * time.Microsecond, perKiB: 5 * time.Microsecond}
		}
		writes, reads := startOpenLoad(s, nonVoters, writeRate, 2048), startOpenLoad(s, nonVoters, 400, 0)
		s.runFor(4 * time.Second)
		electionCount := countElections(s)
		for _, n := range voters {
			newStarvation(0.6)(s, n, seconds*time.Second)
		}
		measureLoads(s, seconds*time.Second, writes, reads)
		t.Logf("writes %v, reads %v", writes, reads)
		assert.Zero(t, reads.failureCount)
		assert.Less(t, reads.maxLatency, time.Second)
		assert.Greater(t, writes.successCount, seconds*writeRate*6/10)
		assert.Less(t, countElections(s)-electionCount, uint64(timingRangeCount))
	})
}

func TestSlowHalfOfSitesAddsNoMarginToLead(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		const writeRate, valueSize = 1000, 2048
		healthyCount := len(s.nodes)/2 - 1
		writes := startOpenLoad(s, s.nodes[:healthyCount], writeRate, valueSize)
		s.runFor(6 * time.Second)
		leader := s.nodes[0].process.engine
		usualLeadMs := leader.GetStatus().LeadMs
		for _, n := range s.nodes[healthyCount:] {
			n.downlink.bytesPerSecond = writeRate * valueSize
		}
		s.runFor(4 * time.Second)
		assert.Less(t, leader.GetStatus().LeadMs, usualLeadMs+200)
		assert.Zero(t, writes.failureCount)
	})
}

func TestLargeWritesGetFewSmallWritesRefused(t *testing.T) {
	t.Parallel()
	reserveLargeHeap(t)
	runOnTopology(t, "world8", func(s *simulation) {
		for _, n := range s.nodes {
			n.cpuCosts = cpuCosts{perCall: 20 * time.Microsecond, perKiB: 10 * time.Microsecond}
		}
		origins := s.nodes[len(s.nodes)-1:]
		small, large := startOpenLoad(s, origins, 200, 100), startOpenLoad(s, origins, 100, 1_000_000)
		small.priority, large.priority, large.keyPrefix = command.UnpipelinedPriority, command.UnpipelinedPriority, "large"
		s.runFor(6 * time.Second)
		t.Logf("small %v, large %v", small, large)
		assert.Greater(t, large.failureCount, large.successCount)
		assert.Less(t, small.failureCount, small.successCount/50)
	})
}
