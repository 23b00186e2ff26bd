//go:build long

package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

const relayedValueSize = 4 << 10

// getCopySettings returns the settings of a topology whose sites have copyCount nodes with a copy each.
func getCopySettings(t *testing.T, name string, copyCount int) settings {
	t.Helper()
	network, err := wan.LoadTopology(name)
	require.NoError(t, err)
	chosen := getTimingSettings(network)
	getSiteLatency := chosen.getLatency
	chosen.copiesPerSite, chosen.siteNodeCounts = copyCount, slices.Repeat([]int{copyCount}, len(chosen.siteNodeCounts))
	chosen.getLatency = func(from, to int) time.Duration { return getSiteLatency(from/copyCount, to/copyCount) }
	return chosen
}

func runUnderWrites(t *testing.T, chosen settings, script func(s *simulation, writes *openLoad)) {
	t.Helper()
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		writes := startOpenLoad(s, s.nodes[:s.copiesPerSite*s.voterSiteCount], 300, relayedValueSize)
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
	runUnderWrites(t, getCopySettings(t, "world8", 2), func(s *simulation, writes *openLoad) {
		received, _ := measureWANCopies(s, 10*s.leasePeriod, writes) // The farthest site suspends its relay now and then.
		t.Logf("copies into each site: %.2f; %d suspensions", slices.Sorted(maps.Values(received)), sumCounter(s, func(c status.Counters) uint64 { return c.RelaySuspensionCount }))
		for index, n := range s.nodes {
			// A voter site also gets the proposals for the ranges that it leads.
			require.Less(t, received[n.site], chooseValue(index < 2*s.voterSiteCount, 1.4, 1.2), n.site)
		}
	})
}

const relayFaultDuration = 8 * time.Second

var relayFaults = map[string]func(*simulation, *node){
	"short pauses": func(s *simulation, n *node) {
		s.repeatPauses(n, 10*time.Millisecond, 52*time.Millisecond, relayFaultDuration)
	},
	"long pauses": func(s *simulation, n *node) {
		s.repeatPauses(n, 160*time.Millisecond, 840*time.Millisecond, relayFaultDuration)
	},
	"slow link": func(_ *simulation, n *node) { n.downlink.bytesPerSecond = 100 * relayedValueSize },
	"late feed": func(s *simulation, n *node) { s.delayFeed(n, 400*time.Millisecond, relayFaultDuration) },
	"crash":     func(s *simulation, n *node) { s.crashNode(n) },
}

// requireNoDelay applies the limits for a fault of a non-voter to the reads at readers, and to the writes.
func requireNoDelay(t *testing.T, s *simulation, writes *openLoad, readers []*node, injectFault func()) {
	t.Helper()
	measureLoads(s, s.leasePeriod, writes)
	usualMedian, reads := writes.getMedianLatency(), startOpenLoad(s, readers, 2000, 0)
	injectFault()
	measureLoads(s, relayFaultDuration, writes, reads)
	slices.Sort(reads.latencies)
	readTail := reads.latencies[len(reads.latencies)*999/1000]
	t.Logf("read p99.9 %v, slowest %v; write p50 %v, before the fault %v", readTail, reads.maxLatency, writes.getMedianLatency(), usualMedian)
	require.Zero(t, reads.failureCount+writes.failureCount)
	require.Less(t, reads.maxLatency, 60*time.Millisecond)
	require.Less(t, readTail, 5*time.Millisecond)
	require.Less(t, writes.getMedianLatency(), usualMedian*11/10)
}

// The slow node relays half of the ranges at the site that is farthest from the voters.
func TestSlowRelayDelaysNoRead(t *testing.T) {
	for name, injectFault := range relayFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runUnderWrites(t, getCopySettings(t, "world8", 2), func(s *simulation, writes *openLoad) {
				slow, follower := s.nodes[2*s.voterSiteCount], s.nodes[2*s.voterSiteCount+1]
				require.True(t, s.isRelayed(follower.id))
				requireNoDelay(t, s, writes, []*node{follower}, func() { injectFault(s, slow) })
			})
		})
	}
}

func TestRegionalRelaysBoundTheBusiestSite(t *testing.T) {
	t.Parallel()
	chosen := getCopySettings(t, "world40", 1)
	chosen.usesRegionalRelays, chosen.rangeCount = true, 256
	runUnderWrites(t, chosen, func(s *simulation, writes *openLoad) {
		_, sent := measureWANCopies(s, 2*s.leasePeriod, writes)
		t.Logf("copies out of each site: %.2f", slices.Sorted(maps.Values(sent)))
		require.Less(t, slices.Max(slices.Collect(maps.Values(sent))), 4.0)
		readers := slices.SortedStableFunc(slices.Values(s.nodes[s.voterSiteCount:]), func(left, right *node) int { return cmp.Compare(sent[right.site], sent[left.site]) })
		requireNoDelay(t, s, writes, readers[1:], func() { relayFaults["late feed"](s, readers[0]) })
	})
}
