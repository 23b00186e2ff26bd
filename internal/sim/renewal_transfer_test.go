package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"leasekv/internal/topology"
)

// renewDuringTransfer drains the leader, at round trips of 400 ms to it and 200 ms between other nodes. The renewal
// reaches that node delay after the start of the drain, and margin before the deadline.
func renewDuringTransfer(t *testing.T, origin topology.NodeID, delay, margin time.Duration) (renewal *operation, hasReachedLeader bool) {
	const leaderLatency = 200 * time.Millisecond
	useDistantLeader := func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.minLatency, chosen.maxLatency = leaderLatency/2, leaderLatency
		chosen.getLatency = func(from, to int) time.Duration {
			return chooseValue(from == 0 || to == 0, leaderLatency, leaderLatency/2)
		}
	}
	requireNoViolation(t, useDistantLeader, func(s *simulation) {
		arrivalDelay := s.setExpiringKey() - s.now - margin
		s.schedule(arrivalDelay-delay, func() { s.drainNode(s.getNode(1), time.Second) })
		s.schedule(arrivalDelay, func() { hasReachedLeader = isLeader(s.getNode(1)) })
		s.runFor(arrivalDelay - chooseValue(origin == 1, 0, leaderLatency))
		renewal = s.startTemplate(origin, "PERSIST key")
		s.runUntil(func() bool { return renewal.outcome != pending })
	})
	return renewal, hasReachedLeader
}

func TestRenewalDuringLeadershipTransferFindsItsKey(t *testing.T) {
	t.Parallel()
	for _, origin := range (nodeIDs{1, 4}) {
		arrivalCounts := map[bool]int{}
		for delay := time.Duration(0); delay < 800*time.Millisecond; delay += 60 * time.Millisecond {
			renewal, hasReachedLeader := renewDuringTransfer(t, origin, delay, 1030*time.Millisecond)
			assert.Equal(t, succeeded, renewal.outcome, "origin %d, delay %v", origin, delay)
			if arrivalCounts[hasReachedLeader]++; hasReachedLeader {
				assert.Equal(t, formatInteger(1), renewal.reply, "origin %d, delay %v", origin, delay)
			}
		}
		assert.Len(t, arrivalCounts, 2, "the delays must span the end of the leadership")
	}
}
