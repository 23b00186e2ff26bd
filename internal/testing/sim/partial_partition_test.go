package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
)

func TestElectionsEndInStaticPartialPartition(t *testing.T) {
	t.Parallel()
	checkStaticPartialPartition(t, max(*failoverSeedCount, 12), 0)
}

// A voter of wire version 9 does not report the voters that it fails to reach.
func TestElectionsEndInPartialPartitionDuringUpgrade(t *testing.T) {
	t.Parallel()
	for _, oldVoterCount := range []int{1, 4} {
		checkStaticPartialPartition(t, max(*failoverSeedCount/8, 4), oldVoterCount)
	}
}

// The preferred leader, node 1, reaches only two voters, which do not reach each other. It must lead again after the partition.
func checkStaticPartialPartition(t *testing.T, seedCount uint64, oldVoterCount int) {
	runSeeds(t, seedCount, func(seed uint64) {
		chosen := getScenarioSettings(5, 0)
		chosen.startsAtVersion9 = oldVoterCount > 0
		chosen.minLatency, chosen.maxLatency = 10*time.Millisecond, 140*time.Millisecond
		result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			for _, n := range s.nodes[:oldVoterCount] {
				n.omittedKind = message.SilentVotersKind
			}
			s.waitUntilServing()
			s.runUntil(func() bool { return isLeader(s.getNode(1)) })
			var followers nodeIDs
			for _, index := range s.random.Perm(4) {
				followers = append(followers, topology.NodeID(index+2))
			}
			s.dropMessages(nodeIDs{1}, followers[:2])
			s.dropMessages(followers[2:3], followers[3:])
			s.runFor(6 * s.leasePeriod)
			settledTerm := s.getStoredTerm(followers[2])
			for _, id := range followers {
				s.runFor(2 * s.leasePeriod)
				s.requireWriteWithin(id, s.leasePeriod)
			}
			if term := s.getStoredTerm(followers[2]); term != settledTerm {
				s.failf("unavailable", "the term rose from %d to %d without a new fault", settledTerm, term)
			}
			s.healLinks()
			s.runUntil(func() bool { return isLeader(s.getNode(1)) })
		})
		assert.Nil(t, result.Violation, "seed %d", seed)
	})
}

// Three voters reach each other, and each link of the other two may be cut. The elections must end, and the stop of one of
// those two must not delay the writes of the three.
func TestStopInRandomPartialPartition(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(*failoverSeedCount/8, 6), func(seed uint64) {
		chosen := getScenarioSettings(5, 0)
		chosen.rangeCount, chosen.minLatency, chosen.maxLatency = 8, 10*time.Millisecond, 140*time.Millisecond
		result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			run := startTimingRun(s, 100*time.Millisecond)
			s.runFor(4 * s.leasePeriod)
			order := s.random.Perm(5)
			stopped, other := s.nodes[order[0]], s.nodes[order[1]]
			for index := range 2 {
				for _, peerIndex := range order[index+1:] {
					if s.random.IntN(2) == 0 {
						s.dropMessages(nodeIDs{s.nodes[order[index]].id}, nodeIDs{s.nodes[peerIndex].id})
					}
				}
			}
			s.runFor(6 * s.leasePeriod)
			settledCount := countElections(s)
			if s.runFor(4 * s.leasePeriod); countElections(s) != settledCount {
				s.failf("unavailable", "%d elections without a new fault", countElections(s)-settledCount)
			}
			s.drainNode(stopped, time.Hour)
			run.requireWrites(2*s.leasePeriod, stopped, other)
			if slowest := slices.Max(run.current.writeLatencies); slowest > s.leasePeriod*5/8 {
				s.failf("slow-write", "a write took %v", slowest)
			}
		})
		assert.Nil(t, result.Violation, "seed %d", seed)
	})
}
