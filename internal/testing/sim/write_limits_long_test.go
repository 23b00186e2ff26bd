//go:build long

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestWritesResumeWithinALeasePeriodBesideACrashedAndAStarvedVoter(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		writes := startOpenLoad(s, s.nodes[s.voterSiteCount:], 200, 100)
		s.runFor(5 * time.Second)
		s.crashNode(s.getNode(2))
		s.runFor(s.leasePeriod / 5)
		s.getNode(1).cpuCosts = cpuCosts{perCall: 1600 * time.Microsecond}
		s.runFor(answerTimeout)
		assert.LessOrEqual(t, writes.maxLatency, promisedWriteTime)
	})
}

func TestBulkLoadGetsNoOtherWriteRefused(t *testing.T) {
	t.Parallel()
	reserveLargeHeap(t)
	runOnTopology(t, "world8", func(s *simulation) {
		assert.Zero(t, countFailuresBesideBulkLoad(s))
	})
}

func TestBulkLoadLeavesNoVoterBehind(t *testing.T) {
	t.Parallel()
	reserveLargeHeap(t)
	runSeedOnTopology(t, 5, "world8", func(s *simulation) {
		assert.Zero(t, countFailuresBesideBulkLoad(s))
	})
}

func countFailuresBesideBulkLoad(s *simulation) int {
	for _, n := range s.nodes {
		n.cpuCosts = cpuCosts{perCall: 20 * time.Microsecond, perKiB: 100 * time.Microsecond}
	}
	writes := startOpenLoad(s, s.nodes, 200, 100)
	writes.priority, startOpenLoad(s, s.nodes, 600, 64<<10).priority = command.PipelinedPriority, command.BulkPriority
	s.runFor(8 * time.Second)
	return writes.failureCount
}

func TestWritesBeyondASlowUplinkAreRefused(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		for _, n := range s.nodes {
			n.uplink.bytesPerSecond = 3e6
		}
		writes := startOpenLoad(s, s.nodes, 400, 16<<10)
		s.runFor(15 * time.Second)
		uncertainCount := sumCounter(s, func(c status.Counters) uint64 { return c.UncertainWriteCount })
		require.LessOrEqual(t, int(uncertainCount), (writes.successCount+writes.failureCount)/100)
		assert.Zero(knownissue.ExpectIntermittentFailure(t, "write-overload-of-slow-links"), uncertainCount)
	})
}

// Each load is several times what the links carry, which is 60 to 120 of these writes a second.
func TestWriteOverloadOfSlowUplinksDoesNotCollapse(t *testing.T) {
	t.Parallel()
	for name, selectNodes := range map[string]func(*simulation) []*node{
		"every node": func(s *simulation) []*node { return s.nodes },
		"one origin": func(s *simulation) []*node { return s.nodes[s.voterSiteCount:][:1] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnTopology(t, "world8", func(s *simulation) {
				for _, n := range selectNodes(s) {
					n.uplink.bytesPerSecond = chooseValue[int](name == "one origin", 1e6, 3e6)
				}
				writes, reads := startOpenLoad(s, selectNodes(s), 400, 16<<10), startOpenLoad(s, s.nodes, 200, 0)
				s.runFor(15 * time.Second)
				uncertainCount := sumCounter(s, func(c status.Counters) uint64 { return c.UncertainWriteCount })
				assert.Less(t, int(uncertainCount), writes.failureCount/10)
				assert.Greater(t, writes.successCount, 15*40)
				assert.Less(t, reads.failureCount, reads.successCount/100)
				writes.rate = 20
				s.runFor(2 * answerTimeout)
				measureLoads(s, answerTimeout, writes, reads)
				assert.Zero(t, writes.failureCount+reads.failureCount, "after the overload")
			})
		})
	}
}

func TestWritesBeyondTheDownlinkOfHoldersExcludeThem(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		voters, holders := s.nodes[:s.voterSiteCount], s.nodes[s.voterSiteCount:]
		for _, n := range holders {
			n.downlink.bytesPerSecond = 2e6
		}
		writes, reads, holderReads := startOpenLoad(s, voters, 400, 16<<10), startOpenLoad(s, voters, 125, 0), startOpenLoad(s, holders, 75, 0)
		s.runFor(3 * time.Second)
		assert.Zero(t, holderReads.failureCount)
		for range 70 {
			for _, n := range holders {
				require.False(t, n.process.engine.GetStatus().IsReady, "node %d at %v", n.id, s.now)
			}
			s.runFor(100 * time.Millisecond)
		}
		assert.Zero(t, writes.failureCount+reads.failureCount)
	})
}

// The clients use a voter while their own node is not ready. A read counts even if it fails after that node's exclusion.
func TestWritesBeyondTheDownlinkOfHoldersFailNoReadAtAReadyNode(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		for _, n := range s.nodes[s.voterSiteCount:] {
			n.downlink.bytesPerSecond = 2e6
		}
		origins := slices.Clone(s.nodes)
		writes, reads := startOpenLoad(s, origins, 400, 16<<10), startOpenLoad(s, origins, 200, 0)
		for range 100 {
			for index, n := range s.nodes {
				origins[index] = chooseValue(n.process.engine.GetStatus().IsReady, n, s.nodes[index%s.voterSiteCount])
			}
			s.runFor(100 * time.Millisecond)
		}
		t.Logf("writes %v, reads %v", writes, reads)
		assert.Zero(t, reads.failureCount)
	})
}

// TestHotSlotFailsNoUrgentWriteAtALaggingHolder writes to one hash tag at twice the rate that a holder can receive.
func TestHotSlotFailsNoUrgentWriteAtALaggingHolder(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		holders := s.nodes[len(s.nodes)-1:]
		holders[0].downlink.bytesPerSecond = 2e6
		flood, freezes := startOpenLoad(s, s.nodes[:1], 250, 16<<10), startOpenLoad(s, holders, 20, 1)
		flood.keyPrefix, freezes.keyPrefix, freezes.priority, freezes.isUrgent = "{hot}", "{hot}urgent", command.UnpipelinedPriority, true
		s.runFor(10 * time.Second)
		assert.Zero(t, flood.failureCount)
		require.EqualValues(t, holders[0].process.engine.GetStatus().UncertainWriteCount, freezes.failureCount, "every failure must be UNCERTAIN")
		require.Less(t, freezes.failureCount, 10*freezes.rate/2)
		assert.Zero(knownissue.ExpectIntermittentFailure(t, "overload-delays-urgent-writes"), freezes.failureCount)
	})
}
