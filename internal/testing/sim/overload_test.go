//go:build long

package sim

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// runOnTopology calls script once every node serves.
func runOnTopology(t *testing.T, name string, script func(*simulation)) {
	t.Helper()
	runSeedOnTopology(t, *firstSeed, name, script)
}

func runSeedOnTopology(t *testing.T, seed uint64, name string, script func(*simulation)) {
	t.Helper()
	network, err := wan.LoadTopology(name)
	require.NoError(t, err)
	result := runScript(seed, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		script(s)
	})
	require.Nil(t, result.Violation)
}

var largeHeapMutex sync.Mutex

// reserveLargeHeap serializes the tests whose nodes together retain gigabytes of log entries.
func reserveLargeHeap(t *testing.T) {
	largeHeapMutex.Lock()
	t.Cleanup(largeHeapMutex.Unlock)
}

// openLoad sends one command at a fixed rate, and counts its outcomes.
type openLoad struct {
	rate, valueSize int
	priority        command.Priority
	isUrgent        bool
	keyPrefix       string
	loadCounts
}

type loadCounts struct {
	successCount, failureCount int
	maxLatency                 time.Duration
	latencies                  []time.Duration
}

func (c loadCounts) getMedianLatency() time.Duration {
	if slices.Sort(c.latencies); len(c.latencies) == 0 {
		return 0
	}
	return c.latencies[len(c.latencies)/2]
}

func (c loadCounts) String() string {
	return fmt.Sprintf("{%d succeeded, %d failed, p50 %d ms, max %d ms}", c.successCount, c.failureCount, c.getMedianLatency().Milliseconds(), c.maxLatency.Milliseconds())
}

// startOpenLoad sends a SET of valueSize bytes, or a GET if that is zero, to each of origins in turn. Both use 256 keys.
func startOpenLoad(s *simulation, origins []*node, rate, valueSize int) *openLoad {
	load, value := &openLoad{rate: rate, valueSize: valueSize}, make([]byte, valueSize)
	var sendCommand func()
	sendCommand = func() {
		s.schedule(time.Second/time.Duration(load.rate), sendCommand)
		key := fmt.Appendf(nil, "%sopen-%d", load.keyPrefix, s.random.IntN(256))
		request, err := command.Parse(2, chooseValue(valueSize == 0, [][]byte{[]byte("GET"), key}, [][]byte{[]byte("SET"), key, value}))
		s.requireNoError(err)
		request.Priority, request.IsUrgent = load.priority, load.isUrgent
		p, sentAt := drawElement(s.random, origins...).process, s.now
		recordReply := func(reply []byte, _ bool) {
			*chooseValue(bytes.HasPrefix(reply, []byte("-")), &load.failureCount, &load.successCount)++
			load.maxLatency, load.latencies = max(load.maxLatency, s.now-sentAt), append(load.latencies, s.now-sentAt)
		}
		if s.probeBuffer = s.probeBuffer[:0]; request.IsReadOnly && !p.isPaused {
			if _, isLocal := p.engine.ReadLocal(request.Slot, request.Keys, make([]storage.Record, 1), &s.probeBuffer); isLocal {
				recordReply(nil, true)
				return
			}
		}
		p.callEngine(localSource, func() { p.engine.Submit(request, recordReply) })
	}
	sendCommand()
	return load
}

// measureLoads resets the counts of loads, and runs for duration.
func measureLoads(s *simulation, duration time.Duration, loads ...*openLoad) {
	for _, load := range loads {
		load.loadCounts = loadCounts{}
	}
	s.runFor(duration)
}

func TestPausedHolderCatchesUpUnderLoad(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		holders := s.nodes[s.voterSiteCount:]
		for _, n := range holders {
			n.cpuCosts = cpuCosts{perCall: 100 * time.Microsecond, perKiB: 150 * time.Microsecond}
		}
		writes, reads := startOpenLoad(s, s.nodes[:s.voterSiteCount], 1000, 2048), startOpenLoad(s, holders, 9000, 0)
		s.runFor(8 * time.Second)
		for _, n := range holders {
			duplicateCount := n.process.engine.GetStatus().DuplicateEntryCount
			s.pauseProcess(n.process, 2*time.Second)
			for range 100 {
				s.runFor(70 * time.Millisecond)
				for _, peer := range n.process.engine.GetStatus().Peers[:s.voterSiteCount] {
					require.True(t, peer.IsLive, "node %d blames %s for its own pause", n.id, peer.Name)
				}
			}
			require.Zero(t, writes.failureCount)
			measureLoads(s, time.Second, reads)
			require.Zero(t, reads.failureCount)
			require.Less(t, reads.maxLatency, 50*time.Millisecond)
			require.Equal(t, duplicateCount, n.process.engine.GetStatus().DuplicateEntryCount, "node %d has changed its feed source", n.id)
		}
	})
}

func TestFeedWindowFollowsPath(t *testing.T) {
	t.Parallel()
	reserveLargeHeap(t)
	runOnTopology(t, "world8", func(s *simulation) {
		const valueSize = 256 << 10
		farthest := slices.MaxFunc(s.nodes[s.voterSiteCount:], func(a, b *node) int { return int(getNearestVoterLatency(s, a) - getNearestVoterLatency(s, b)) })
		startOpenLoad(s, s.nodes[:s.voterSiteCount], 60_000_000/valueSize, valueSize)
		s.runFor(5 * time.Second)
		applied := func(n *node) float64 { return float64(n.process.engine.GetStatus().AppliedEntryCount) }
		before := applied(farthest)
		s.runFor(time.Second)
		require.Greater(t, (applied(farthest)-before)*valueSize, 55e6)
		require.Zero(t, farthest.process.engine.GetStatus().FeedLagMs)
	})
}

func getNearestVoterLatency(s *simulation, holder *node) time.Duration {
	latency := time.Hour
	for _, voter := range s.nodes[:s.voterSiteCount] {
		latency = min(latency, s.getLink(voter, holder).latency)
	}
	return latency
}

func TestOnlyExcessWritesAreShed(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		for _, n := range s.nodes {
			n.cpuCosts = slowMachine
		}
		writes, reads := startOpenLoad(s, s.nodes, 2000, 2048), startOpenLoad(s, s.nodes, 1000, 0)
		s.runFor(8 * time.Second)
		require.Zero(t, writes.failureCount)
		electionCount := countElections(s)
		writes.rate = 8000
		measureLoads(s, 8*time.Second, writes, reads)
		t.Logf("in overload: writes %+v, reads %+v", writes.loadCounts, reads.loadCounts)
		require.Greater(t, writes.successCount, 8*2400)
		require.Positive(t, writes.failureCount)
		require.Zero(t, reads.failureCount)
		require.Equal(t, electionCount, countElections(s))
		writes.rate = 2000
		s.runFor(5 * time.Second)
		measureLoads(s, time.Second, writes)
		require.Zero(t, writes.failureCount)
	})
}

// TestNetworkOverloadDelaysNoRead doubles a load that takes about two thirds of a link, on CPUs that stay mostly idle.
func TestNetworkOverloadDelaysNoRead(t *testing.T) {
	t.Parallel()
	for name, limitLinks := range map[string]func(*simulation){
		"every voter": func(s *simulation) {
			for _, n := range s.nodes[:s.voterSiteCount] {
				n.uplink.bytesPerSecond = 32e6
			}
		},
		"most sites": func(s *simulation) {
			for _, n := range s.nodes[len(s.nodes)/2-1:] {
				n.downlink.bytesPerSecond = 18.5e6
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reserveLargeHeap(t)
			runOnTopology(t, "world8", func(s *simulation) {
				const steadyRate = 750
				for _, n := range s.nodes {
					n.cpuCosts = cpuCosts{perCall: 40 * time.Microsecond, perKiB: 7 * time.Microsecond}
				}
				limitLinks(s)
				writes, reads := startOpenLoad(s, s.nodes, steadyRate, 16<<10), startOpenLoad(s, s.nodes, 1000, 0)
				s.runFor(10 * time.Second)
				measureLoads(s, 15*time.Second, writes, reads)
				t.Logf("before: writes %+v, reads %+v", writes.loadCounts, reads.loadCounts)
				require.Zero(t, writes.failureCount)
				writes.rate *= 2
				measureLoads(s, 12*time.Second, writes, reads)
				t.Logf("in overload: writes %+v, reads %+v", writes.loadCounts, reads.loadCounts)
				require.Greater(t, writes.successCount, 12*steadyRate*11/10)
				require.Positive(t, writes.failureCount)
				writes.rate = steadyRate
				s.runFor(4 * time.Second)
				measureLoads(s, 4*time.Second, writes)
				require.Zero(t, writes.failureCount)
				require.Zero(t, reads.failureCount)
				require.Less(t, reads.maxLatency, 60*time.Millisecond)
			})
		})
	}
}

// TestOneSlowLinkSlowsOnlyBulkWrites raises the load to about four thirds of one holder's link.
func TestOneSlowLinkSlowsOnlyBulkWrites(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		priority          command.Priority
		steadyRate        int
		hasSpareBandwidth bool // For the lowest bulk rate.
	}{
		"ordinary":    {command.PipelinedPriority, 750, false},
		"bulk":        {command.LowPriority, 750, false},
		"mostly bulk": {command.LowPriority, 250, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reserveLargeHeap(t)
			runOnTopology(t, "world8", func(s *simulation) {
				const totalRate = 1500
				priority, steadyRate := test.priority, test.steadyRate
				for _, n := range s.nodes {
					n.cpuCosts = cpuCosts{perCall: 40 * time.Microsecond, perKiB: 7 * time.Microsecond}
				}
				slow := s.nodes[s.voterSiteCount]
				slow.downlink.bytesPerSecond = 18.5e6
				others := s.selectNodes(func(n *node) bool { return n != slow })
				writes, reads := startOpenLoad(s, others, steadyRate, 16<<10), startOpenLoad(s, others, 1000, 0)
				slowSiteReads := startOpenLoad(s, []*node{slow}, 100, 0)
				s.runFor(8 * time.Second)
				added := startOpenLoad(s, others, totalRate-steadyRate, 16<<10)
				added.priority = priority
				measureLoads(s, 12*time.Second, writes, reads, slowSiteReads)
				t.Logf("writes %+v, added %+v, reads %+v, at the slow site %+v", writes.loadCounts, added.loadCounts, reads.loadCounts, slowSiteReads.loadCounts)
				require.Zero(t, writes.failureCount+reads.failureCount)
				require.Less(t, reads.maxLatency, 60*time.Millisecond)
				require.Equal(t, priority.IsBulk(), added.failureCount > 0)
				if priority.IsBulk() {
					require.Greater(t, writes.successCount+added.successCount, 12*totalRate/2*11/10)
					require.Greater(t, added.successCount, 12*totalRate/4)
				}
				added.rate = 1
				s.runFor(4 * time.Second)
				measureLoads(s, 4*time.Second, added)
				require.Zero(t, writes.failureCount+added.failureCount+reads.failureCount+slowSiteReads.failureCount)
				require.Less(t, reads.maxLatency, 60*time.Millisecond)
				require.Less(t, slowSiteReads.maxLatency, 1600*time.Millisecond)
				if test.hasSpareBandwidth {
					assert.Less(knownissue.ExpectIntermittentFailure(t, "write-overload-of-slow-links"), slowSiteReads.maxLatency, 60*time.Millisecond)
				} else {
					assert.Less(knownissue.ExpectFailure(t, "write-overload-of-slow-links"), slowSiteReads.maxLatency, 60*time.Millisecond)
				}
			})
		})
	}
}

// TestWaitForCommitIsNoQueue adds failed comparisons. They are unscheduled, so their ranges are fed only after the commit.
func TestWaitForCommitIsNoQueue(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		startOpenLoad(s, s.nodes, 1500, 64)
		s.runFor(5 * time.Second)
		for range 100 {
			for _, p := range s.listProcesses()[:2] {
				request, err := command.Parse(2, [][]byte{[]byte("SET"), fmt.Appendf(nil, "open-%d", s.random.IntN(256)), nil, []byte("NX")})
				require.NoError(t, err)
				p.callEngine(localSource, func() { p.engine.Submit(request, func([]byte, bool) {}) })
			}
			s.runFor(50 * time.Millisecond)
			for _, p := range s.listProcesses() {
				require.Less(t, p.engine.GetStatus().TransitDelayMs, 50.0, "node %d", p.node.id)
			}
		}
	})
}

func TestTenfoldBurstIsAccepted(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		for _, n := range s.nodes {
			n.cpuCosts = cpuCosts{perCall: 20 * time.Microsecond, perKiB: 4 * time.Microsecond}
		}
		writes := startOpenLoad(s, s.nodes, 600, 2048)
		s.runFor(8 * time.Second)
		writes.rate *= 10
		measureLoads(s, 4*time.Second, writes)
		require.Zero(t, writes.failureCount)
		require.Less(t, writes.maxLatency, 1500*time.Millisecond)
	})
}

func TestFeedIsSpreadOverVoters(t *testing.T) {
	t.Parallel()
	reserveLargeHeap(t)
	runOnTopology(t, "world40", func(s *simulation) {
		startOpenLoad(s, s.nodes, 50, 32<<10)
		s.runFor(25 * time.Second)
		getDuplicateCount := func(c status.Counters) uint64 { return c.DuplicateEntryCount }
		duplicateCount := sumCounter(s, getDuplicateCount)
		for _, l := range s.links {
			l.sentBytes = 0
		}
		s.runFor(8 * time.Second)
		var total, highest int
		for _, n := range s.nodes[:s.voterSiteCount] {
			sentBytes := 0
			for _, to := range s.nodes {
				sentBytes += s.getLink(n, to).sentBytes
			}
			total, highest = total+sentBytes, max(highest, sentBytes)
		}
		require.LessOrEqual(t, float64(highest*s.voterSiteCount)/float64(total), 1.3)
		require.Equal(t, duplicateCount, sumCounter(s, getDuplicateCount), "sources still change")
	})
}

func TestHeavyFeedUsesSeveralSources(t *testing.T) {
	t.Parallel()
	reserveLargeHeap(t)
	runOnTopology(t, "world8", func(s *simulation) {
		const valueSize = 128 << 10
		startOpenLoad(s, s.nodes[:s.voterSiteCount], 20_000_000/valueSize, valueSize)
		s.runFor(10 * time.Second)
		for _, l := range s.links {
			l.sentBytes = 0
		}
		s.runFor(time.Second)
		for id, l := range s.links {
			require.Less(t, l.sentBytes, 12_000_000, "bytes from node %d to node %d", id.from, id.to)
		}
	})
}

// TestCopyDoesNotRaiseLead delays a holder's feed as much as its snapshots, as when they fill its link.
func TestCopyDoesNotRaiseLead(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		startOpenLoad(s, s.nodes[:s.voterSiteCount], 300, 64)
		s.runFor(8 * time.Second)
		leader, holder := s.nodes[0].process.engine, s.nodes[s.voterSiteCount]
		usualLeadMs := leader.GetStatus().LeadMs
		s.replaceDisk(holder, time.Second, func() disk { return newDisk(holder.disk.cluster) })
		for range 30 {
			holder.diskStalledUntil[replica.StateQueue] = s.now + 190*time.Millisecond
			for _, voter := range s.nodes[:s.voterSiteCount] {
				voter.diskStalledUntil[replica.ReadQueue] = s.now + 199*time.Millisecond
			}
			s.addLinkFault(200*time.Millisecond, linkFault{delay: 600 * time.Millisecond, isAffected: func(_, to *node, channel transport.Channel) bool {
				return to == holder && channel == transport.FeedChannel
			}})
			s.runFor(200 * time.Millisecond)
		}
		require.InDelta(t, usualLeadMs, leader.GetStatus().LeadMs, 25)
	})
}
