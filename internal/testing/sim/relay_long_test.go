//go:build long

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

const relayedValueSize = 8 << 10

// runTwoCopies runs script on a topology whose sites have two nodes with a copy each, under writes.
func runTwoCopies(t *testing.T, name string, rate int, script func(s *simulation, writes *openLoad)) {
	t.Helper()
	network, err := wan.LoadTopology(name)
	require.NoError(t, err)
	chosen := getTimingSettings(network)
	getSiteLatency := chosen.getLatency
	chosen.copiesPerSite, chosen.siteNodeCounts = 2, slices.Repeat([]int{2}, len(chosen.siteNodeCounts))
	chosen.getLatency = func(from, to int) time.Duration { return getSiteLatency(from/2, to/2) }
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		writes := startOpenLoad(s, s.nodes[:2*s.voterSiteCount], rate, relayedValueSize)
		s.runFor(4 * s.leasePeriod)
		script(s, writes)
	})
	require.Nil(t, result.Violation)
}

// measureWANCopies returns, for each site, the bytes that it receives from and sends to other sites, in copies of the written values.
func measureWANCopies(s *simulation, duration time.Duration, writes *openLoad) (received, sent map[string]float64) {
	for _, l := range s.links {
		l.sentBytes = 0
	}
	measureLoads(s, duration, writes)
	received, sent = map[string]float64{}, map[string]float64{}
	for id, l := range s.links {
		if from, to := s.getNode(id.from).site, s.getNode(id.to).site; from != to {
			copyCount := float64(l.sentBytes) / float64(writes.successCount*relayedValueSize)
			received[to], sent[from] = received[to]+copyCount, sent[from]+copyCount
		}
	}
	return received, sent
}

func TestValueEntersEachSiteOnce(t *testing.T) {
	t.Parallel()
	runTwoCopies(t, *timingTopology, 500, func(s *simulation, writes *openLoad) {
		received, sent := measureWANCopies(s, 2*s.leasePeriod, writes)
		t.Logf("write p50 %v; suspensions %d\nreceived %v\nsent %v", writes.getMedianLatency(), sumCounter(s, func(c status.Counters) uint64 { return c.RelaySuspensionCount }), received, sent)
		for index, n := range s.nodes {
			// A voter site also gets the proposals for the ranges that it leads.
			require.Less(t, received[n.site], chooseValue(index < 2*s.voterSiteCount, 1.4, 1.2), n.site)
		}
	})
}

// The first node of each non-voter site is slow. It relays half of the ranges.
func TestSlowRelayDelaysNoRead(t *testing.T) {
	const duration = 8 * time.Second
	for name, injectFault := range map[string]func(*simulation, *node){
		"short pauses": func(s *simulation, n *node) { s.repeatPauses(n, 10*time.Millisecond, 52*time.Millisecond, duration) },
		"long pauses":  func(s *simulation, n *node) { s.repeatPauses(n, 160*time.Millisecond, 840*time.Millisecond, duration) },
		"slow link":    func(_ *simulation, n *node) { n.downlink.bytesPerSecond = 100 * relayedValueSize },
		"late feed":    func(s *simulation, n *node) { s.delayFeed(n, 400*time.Millisecond, duration) },
		"crash":        func(s *simulation, n *node) { s.crashNode(n) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTwoCopies(t, "world8", 300, func(s *simulation, writes *openLoad) {
				slow, follower := s.nodes[2*s.voterSiteCount], s.nodes[2*s.voterSiteCount+1]
				require.True(t, s.isRelayed(follower.id))
				reads := startOpenLoad(s, []*node{follower}, 2000, 0)
				injectFault(s, slow)
				measureLoads(s, duration, writes, reads)
				slices.Sort(reads.latencies)
				t.Logf("read p99.9 %v, slowest %v; write p50 %v", reads.latencies[len(reads.latencies)*999/1000], reads.maxLatency, writes.getMedianLatency())
				require.Zero(t, reads.failureCount+writes.failureCount)
				require.Less(t, reads.maxLatency, 60*time.Millisecond)
				require.Less(t, reads.latencies[len(reads.latencies)*999/1000], 5*time.Millisecond)
			})
		})
	}
}
