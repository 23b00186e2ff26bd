package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// requireChangeTime follows the write of runWrite at a node, in the last range. An inexact time need only precede the reply.
func (s *simulation) requireChangeTime(t *testing.T, id topology.NodeID, isInexactExpected bool, runWrite func() *operation) {
	follower := newChangeFollower(s.getNode(id).process, changestream.Progress{Range: topology.RangeID(s.rangeCount - 1)})
	s.runFor(s.leasePeriod)
	s.readUntilProof(follower, 1)
	write := runWrite()
	s.runFor(s.leasePeriod / 2)
	_, changes := s.readProvingRound(follower)
	require.Len(t, changes, 1)
	require.Equal(t, isInexactExpected, changes[0].IsTimeInexact)
	stampedAt := convertToSimulationTime(changes[0].Time)
	require.LessOrEqual(t, stampedAt, write.returnedAt)
	if !isInexactExpected {
		require.GreaterOrEqual(t, stampedAt, write.calledAt)
	}
}

func TestChangeTimeWithWideClockBound(t *testing.T) {
	requireNoViolation(t, func(chosen *settings) { chosen.clockBound, chosen.hasExactSources = 400*time.Millisecond, true }, func(s *simulation) {
		s.requireChangeTime(t, 5, false, func() *operation { return s.runTemplate(1, "SET key id") })
	})
}

func TestChangeTimeAtSoleNode(t *testing.T) {
	requireNoViolation(t, func(chosen *settings) { useSites(1, 0)(chosen); chosen.clockBound = 20 * time.Millisecond }, func(s *simulation) {
		s.requireChangeTime(t, 1, false, func() *operation { return s.runTemplate(1, "SET key id") })
	})
}

// The write arrives within a round trip of the resume, which has voided the leader's quorum estimate.
func TestChangeTimeAfterSuspendOfLeader(t *testing.T) {
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		s.requireChangeTime(t, 5, false, func() *operation {
			s.suspendProcess(s.getNode(1).process, 80*time.Millisecond, 0)
			s.runFor(83 * time.Millisecond)
			return s.runTemplate(1, "SET key id")
		})
	})
}

// The quorum estimate consists of the configured voters, so a leader has none while its successor is unreachable.
func TestChangeTimeAtLeaderWithoutQuorumEstimate(t *testing.T) {
	requireNoViolation(t, func(chosen *settings) {
		useSites(1, 0)(chosen)
		chosen.rangeCount, chosen.slotCount, chosen.shardCount = 2, 2, 2
	}, func(s *simulation) {
		s.requireChangeTime(t, 1, true, func() *operation {
			s.dropMessages(nodeIDs{1}, allNodes[1:])
			s.applyConfiguration(s.cluster.Sites, append(slices.Clone(s.cluster.Nodes), s.createNode("site-1")))
			s.runFor(s.leasePeriod / 10)
			require.Equal(t, nodeIDs{2}, s.cluster.GetVoters(1))
			write := s.startWrite(1, 0)
			s.requireReply(write, command.ReplyOK)
			return write
		})
	})
}

// Two clocks differ by 4.5 s, and the third is down. A wait for the later one would exceed the write's timeout.
func TestChangeTimeBetweenContradictingClocks(t *testing.T) {
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		s.crashNodes(3)
		s.restartWithSourceError(1, 0)
		s.runUntil(func() bool { return isLeader(s.getNode(1)) })
		s.requireChangeTime(t, 5, true, func() *operation {
			s.getNode(2).sourceError = sourceError{offset: -4500 * time.Millisecond}
			s.runFor(s.leasePeriod / 10)
			return s.runTemplate(1, "SET key id")
		})
	})
}
