package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// requireWrites fails unless every write of the next duration, at the nodes that are not touched, succeeds.
func (f *timingRun) requireWrites(duration time.Duration, touched ...*node) {
	measured := &episode{touched: map[*node]bool{}}
	for _, n := range touched {
		measured.touched[n] = true
	}
	f.current = measured
	f.runFor(duration + answerTimeout)
	if measured.failureCount > 0 || len(measured.writeLatencies) == 0 {
		f.failf("unavailable", "%d of %d writes failed", measured.failureCount, len(measured.writeLatencies))
	}
}

func sumCounter(s *simulation, getCounter func(status.Counters) uint64) (total uint64) {
	for _, p := range s.listProcesses() {
		total += getCounter(p.engine.GetStatus().Counters)
	}
	return total
}

func countElections(s *simulation) uint64 {
	return sumCounter(s, func(c status.Counters) uint64 { return c.ElectionCount })
}

// Without jitter, a cycle of elections that is possible on some topology repeats for ever.
func TestElectionsEndOnRandomTopologies(t *testing.T) {
	t.Parallel()
	runSeeds(t, 20*defaultFailoverSeedCount, func(seed uint64) {
		chosen := getScenarioSettings(5, 1)
		chosen.minLatency, chosen.maxLatency = 10*time.Millisecond, 140*time.Millisecond
		result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			run := startTimingRun(s, 100*time.Millisecond)
			order := s.random.Perm(5)
			first, second := s.nodes[order[0]], s.nodes[order[1]]
			cutMask := s.random.Uint64() & s.random.Uint64()
			s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(from, to *node, _ transport.Channel) bool {
				return (from == first || from == second || to == first || to == second) && cutMask>>(8*from.id+to.id)&1 != 0
			}})
			run.requireWrites(2*s.leasePeriod, first, second)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	})
}

// delayLogSyncs makes every later sync of the Raft log of n take syncTime.
func (s *simulation) delayLogSyncs(n *node, syncTime time.Duration) {
	n.diskStalledUntil[replica.LogQueue] = s.now + syncTime
	s.schedule(5*time.Millisecond, func() { s.delayLogSyncs(n, syncTime) })
}

// Node 4 needs the answers of all three running voters, and node 1 syncs its log before each answer.
func TestRebootedVoterRecoversBesideSlowSyncs(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{600 * time.Millisecond, time.Second, 2 * time.Second} {
		result := runScript(1, getTraceOutput(), getScenarioSettings(5, 1), func(s *simulation) {
			s.waitUntilServing()
			s.crashNodes(5)
			s.delayLogSyncs(s.getNode(1), syncTime)
			s.cutPower(s.getNode(4), s.leasePeriod)
			s.runFor(15 * s.leasePeriod)
			rebooted := s.getNode(4).process.engine.GetStatus()
			assert.Empty(t, rebooted.Blockages, "syncs of %v", syncTime)
			assert.Zero(t, rebooted.RecoveringRangeCount, "syncs of %v", syncTime)
		})
		assert.Nil(t, result.Violation)
	}
}

func TestElectionWaitsForSlowSyncs(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 450 * time.Millisecond} {
		result := runScript(1, getTraceOutput(), getScenarioSettings(3, 1), func(s *simulation) {
			run := startTimingRun(s, 100*time.Millisecond)
			s.runFor(5 * s.leasePeriod)
			s.delayLogSyncs(s.getNode(2), syncTime)
			s.crashNode(s.getNode(1))
			s.runFor(2 * s.leasePeriod)
			run.requireWrites(s.leasePeriod)
		})
		if result.Violation != nil {
			t.Errorf("syncs of %v: %v", syncTime, result.Violation)
		}
	}
}

// A vote would take longer than a candidacy, so a transfer to the preferred voter would leave the range without a leader.
func TestNoRebalancingWhileRaftMessagesQueue(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, useSites(3, 0), func(s *simulation) {
		startTimingRun(s, 100*time.Millisecond)
		s.restartNode(s.getNode(1), s.leasePeriod)
		s.runFor(2 * s.leasePeriod)
		s.addLinkFault(8*s.leasePeriod, linkFault{delay: s.leasePeriod * 2 / 5, isAffected: func(_, _ *node, channel transport.Channel) bool { return channel == transport.RaftChannel }})
		electionCount := countElections(s)
		s.runFor(7 * s.leasePeriod)
		assert.Equal(t, electionCount, countElections(s))
		s.runUntil(func() bool { return isLeader(s.getNode(1)) })
	})
}
