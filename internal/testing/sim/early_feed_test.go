package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// runDistantVoters runs script on five voters and the reader, node 6, which are 100 ms apart. Only node 1, which leads and
// feeds the reader, is nearer to the reader and to nodes 2 and 3.
func runDistantVoters(t *testing.T, script func(*simulation)) {
	t.Parallel()
	chosen := getScenarioSettings(5, 1)
	chosen.visibility.Mode = replica.ScheduleAll
	chosen.getLatency = func(from, to int) time.Duration {
		if min(from, to) == 0 && max(from, to) == 5 {
			return time.Millisecond
		}
		return chooseValue(max(from, to) <= 2, 5*time.Millisecond, 100*time.Millisecond)
	}
	for seed := uint64(1); seed <= 3; seed++ {
		result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			s.waitUntilServing()
			s.runUntil(func() bool { return isLeader(s.getNode(1)) })
			s.repeatWrites(1, 6*s.leasePeriod)
			script(s)
			s.healLinks()
			s.startNode(s.getNode(1))
			s.waitUntilServing()
			s.checkWrites()
		})
		require.Nil(t, result.Violation, "seed %d", seed)
	}
}

// requireReadsWithin reads key 0 at a node for a lease period, and fails if one read takes longer than maxWait.
func (s *simulation) requireReadsWithin(id topology.NodeID, maxWait time.Duration) {
	for end := s.now + s.leasePeriod; s.now < end; s.runFor(5 * time.Millisecond) {
		read := s.startCommand(s.getNode(id).process, s.slots[0], step{kind: getStep})
		s.runUntil(func() bool { return read.outcome != pending })
		if wait := read.returnedAt - read.calledAt; wait > maxWait {
			s.failf("slow-read", "%v has waited %v, expected at most %v", read, wait, maxWait)
		}
	}
}

func TestSourceCrashesBeforeCommit(t *testing.T) {
	isSetIfAbsent := func(form commandForm) bool { return strings.HasPrefix(form.Template, "SETNX") }
	runDistantVoters(t, func(s *simulation) {
		s.stallMessages(time.Second, allNodes, nodeIDs{1}, transport.RaftChannel)
		s.startCommand(s.getNode(1).process, s.slots[0], step{kind: stepKind(slices.IndexFunc(commandForms[:], isSetIfAbsent))}) // It writes nothing, and so is not scheduled.
		s.startWrite(1, 0)
		s.runFor(195 * time.Millisecond)
		s.crashNode(s.getNode(1))
		s.stallMessages(time.Second, allNodes, nodeIDs{6}, transport.FeedChannel)
		s.requireReadsWithin(6, 60*time.Millisecond)
	})
}

// crashLeaderDuringWrite also loses the leader's messages in flight.
func (s *simulation) crashLeaderDuringWrite() {
	s.startWrite(1, 0)
	s.runFor(95 * time.Millisecond)
	s.crashNode(s.getNode(1))
	s.getNode(1).messagesLostUntil = s.now
}

// The reader alone gets the intent and the entry, which the next leader replaces.
func TestLeaderCrashesWithEntryInFlight(t *testing.T) {
	runDistantVoters(t, func(s *simulation) {
		s.stallMessages(time.Second, nodeIDs{1}, nodeIDs{2, 3}, transport.LeaseChannel)
		s.stallMessages(time.Second, nodeIDs{1}, nodeIDs{2, 3}, transport.RaftChannel)
		s.crashLeaderDuringWrite()
		s.requireReadsWithin(6, 60*time.Millisecond)
	})
}

// Two followers could commit and release the entry. Their promises would allow neither to show nor to skip it.
func TestLeaderCrashesAfterReachingTwoFollowers(t *testing.T) {
	runDistantVoters(t, func(s *simulation) {
		s.crashLeaderDuringWrite()
		s.requireReadsWithin(6, 150*time.Millisecond)
	})
}
