//go:build long

package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
	runUnderWriteRate(t, chosen, 300, relayedValueSize, script)
}

func runUnderWriteRate(t *testing.T, chosen settings, rate, valueSize int, script func(s *simulation, writes *openLoad)) {
	t.Helper()
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		writes := startOpenLoad(s, s.nodes[:s.copiesPerSite*s.voterSiteCount], rate, valueSize)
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
			copyCount := float64(l.sentBytes) / float64(writes.successCount*writes.valueSize)
			received[to], sent[from] = received[to]+copyCount, sent[from]+copyCount
		}
	}
	return received, sent
}

func TestValueEntersEachSiteOnce(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rate, valueSize int
		periodCount     time.Duration
	}{
		"high rate":     {500, 8 << 10, 2},
		"long interval": {300, relayedValueSize, 10}, // The farthest site suspends its relay now and then.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runUnderWriteRate(t, getCopySettings(t, *timingTopology, 2), test.rate, test.valueSize, func(s *simulation, writes *openLoad) {
				received, _ := measureWANCopies(s, test.periodCount*s.leasePeriod, writes)
				t.Logf("copies into each site: %.2f; %d suspensions", slices.Sorted(maps.Values(received)), sumCounter(s, func(c status.Counters) uint64 { return c.RelaySuspensionCount }))
				for index, n := range s.nodes {
					// A voter site also gets the proposals for the ranges that it leads.
					require.Less(t, received[n.site], chooseValue(index < 2*s.voterSiteCount, 1.4, 1.2), n.site)
				}
			})
		})
	}
}

// addSteal stalls the node's process and its packets, each for share of the time and for up to 150 ms at once.
func (s *simulation) addSteal(n *node, share float64) {
	s.stealCPUTime(n, share, time.Minute)
	s.stallPackets(n, share, 150*time.Millisecond, time.Minute)
}

// Each node relays half of the ranges to the other of its site.
func TestStealAtHoldersDuplicatesFewEntries(t *testing.T) {
	t.Parallel()
	runUnderWrites(t, getCopySettings(t, "world8", 2), func(s *simulation, writes *openLoad) {
		holders := s.nodes[2*s.voterSiteCount:]
		for _, n := range holders {
			s.addSteal(n, 0.2)
		}
		s.runFor(4 * s.leasePeriod)
		var before []status.Counters
		for _, n := range holders {
			before = append(before, n.process.engine.GetStatus().Counters)
		}
		measureLoads(s, 8*s.leasePeriod, writes)
		require.Zero(t, writes.failureCount)
		for index, n := range holders {
			duplicateCount := n.process.engine.GetStatus().DuplicateEntryCount - before[index].DuplicateEntryCount
			t.Logf("node %d has %d duplicates of %d entries", n.id, duplicateCount, writes.successCount)
			assert.Less(t, int(duplicateCount), writes.successCount/6, "node %d", n.id)
		}
	})
}

func TestHoldersWithStealDelayNoOtherSite(t *testing.T) {
	t.Parallel()
	runUnderWrites(t, getCopySettings(t, "world8", 2), func(s *simulation, writes *openLoad) {
		holders := s.nodes[2*s.voterSiteCount:]
		starved := []*node{holders[0], holders[len(holders)-1]}
		measureLoads(s, s.leasePeriod, writes)
		usualMedian := writes.getMedianLatency()
		for _, n := range starved {
			s.addSteal(n, 0.5)
		}
		reads := startOpenLoad(s, starved, 200, 0)
		s.runFor(5 * s.leasePeriod)
		measureLoads(s, 3*s.leasePeriod, writes)
		t.Logf("writes %v, p50 before the fault %v; reads at the starved nodes %v", writes, usualMedian, reads)
		assert.Zero(t, writes.failureCount+reads.failureCount)
		assert.Less(t, writes.getMedianLatency(), usualMedian*11/10)
		for _, n := range s.nodes {
			assert.EqualValues(t, chooseValue(slices.Contains(starved, n), 1, 0), n.process.engine.GetStatus().ExclusionCount, "node %d", n.id)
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
