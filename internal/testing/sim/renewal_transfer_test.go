package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// transferCase drains a leader that is a round trip of 400 ms from every other node.
type transferCase struct {
	origin       topology.NodeID
	otherLatency time.Duration // Between the other nodes.
	loadDelay    time.Duration // For how long after the start of the drain the successor's record loads wait.
}

// runRenewal sends a renewal that reaches the drained node delay after the start of the drain, and 1.03 s before the deadline.
func (c transferCase) runRenewal(t *testing.T, delay time.Duration) (renewal *operation, hasReachedLeader bool) {
	const leaderLatency = 200 * time.Millisecond
	useDistantLeader := func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.minLatency, chosen.maxLatency = c.otherLatency, leaderLatency
		chosen.getLatency = func(from, to int) time.Duration {
			return chooseValue(from == 0 || to == 0, leaderLatency, c.otherLatency)
		}
	}
	requireNoViolation(t, useDistantLeader, func(s *simulation) {
		arrivalDelay := s.setExpiringKey() - s.now - 1030*time.Millisecond
		s.schedule(arrivalDelay-delay, func() {
			s.drainNode(s.getNode(1), time.Second)
			for _, id := range (nodeIDs{2, 3}) {
				s.getNode(id).diskStalledUntil[replica.ReadQueue] = s.now + c.loadDelay
			}
		})
		s.schedule(arrivalDelay, func() { hasReachedLeader = isLeader(s.getNode(1)) })
		s.runFor(arrivalDelay - chooseValue(c.origin == 1, 0, leaderLatency))
		renewal = s.startTemplate(c.origin, "PERSIST key")
		s.runUntil(func() bool { return renewal.outcome != pending })
	})
	return renewal, hasReachedLeader
}

func TestRenewalDuringLeadershipTransferFindsItsKey(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]transferCase{
		"own client":            {1, 100 * time.Millisecond, 0},
		"own client, late vote": {1, 200 * time.Millisecond, 0},
		"other node":            {4, 100 * time.Millisecond, 0},
		"other node, slow load": {4, 100 * time.Millisecond, 850 * time.Millisecond},
	} {
		arrivalCounts := map[bool]int{}
		for delay := time.Duration(0); delay < 700*time.Millisecond; delay += 80 * time.Millisecond {
			renewal, hasReachedLeader := test.runRenewal(t, delay)
			assert.Equal(t, succeeded, renewal.outcome, "%s, delay %v", name, delay)
			if arrivalCounts[hasReachedLeader]++; hasReachedLeader {
				assert.Equal(t, formatInteger(1), renewal.reply, "%s, delay %v", name, delay)
			}
		}
		assert.Len(t, arrivalCounts, 2, "%s: the delays must span the end of the leadership", name)
	}
}

// The successor has the same state as if the renewal had not been sent, so it lets the key expire.
func TestRenewalThatATransferDeliversLateFindsNoKeyOnlyAfterTheDeadline(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		deadline := s.setExpiringKey()
		s.runFor(deadline - s.now - 1100*time.Millisecond)
		s.stallMessages(1200*time.Millisecond, allNodes, nodeIDs{2, 3}, transport.RequestChannel)
		s.drainNode(s.getNode(1), time.Second)
		renewal := s.startTemplate(4, "PERSIST key")
		s.runFor(s.maxLatency + 20*time.Millisecond)
		assert.True(t, isLeader(s.getNode(1)), "the renewal must reach a leader")
		s.requireReply(renewal, formatInteger(0))
		assert.GreaterOrEqual(t, renewal.returnedAt, deadline)
	})
}
