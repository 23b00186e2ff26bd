package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// A fault can delay a renewal until its key is sealed. The reply must then wait for the deadline (rule R10).
func TestDelayedRenewalFindsNoKeyOnlyAfterTheDeadline(t *testing.T) {
	t.Parallel()
	const faultDuration = 1200 * time.Millisecond
	for name, test := range map[string]struct {
		origin      topology.NodeID
		injectFault func(*simulation)
	}{
		"election is delayed": {4, func(s *simulation) { s.delayElection(faultDuration) }},
		"request is stalled":  {4, func(s *simulation) { s.stallMessages(faultDuration, nodeIDs{4}, allNodes, transport.RequestChannel) }},
	} {
		replyCounts := map[string]int{}
		for margin := 1100 * time.Millisecond; margin < 2400*time.Millisecond; margin += 100 * time.Millisecond {
			requireNoViolation(t, useScheduledWrites, func(s *simulation) {
				deadline := s.setExpiringKey()
				s.runFor(deadline - s.now - margin)
				test.injectFault(s)
				renewal := s.startTemplate(test.origin, "PERSIST key")
				s.runUntil(func() bool { return renewal.outcome != pending })
				if replyCounts[renewal.reply]++; renewal.reply == formatInteger(0) && renewal.returnedAt < deadline {
					s.failf("early-expiry", "%v precedes the deadline %v", renewal, deadline)
				}
			})
		}
		require.Positive(t, replyCounts[formatInteger(0)], name)
		require.Positive(t, replyCounts[formatInteger(1)], name)
	}
}

func (s *simulation) cutOffLeader(duration time.Duration) {
	s.addLinkFault(duration, linkFault{lossChance: 1, isAffected: func(from, to *node, _ transport.Channel) bool { return from.id == 1 || to.id == 1 }})
}

// delayElection crashes the leader, and pauses another of the three voters for duration.
func (s *simulation) delayElection(duration time.Duration) {
	s.crashNode(s.getNode(1))
	s.pauseProcess(s.getNode(2).process, duration)
}

// Depending on the margin, the next leader finds the key unexpired, sealed, expired, or already deleted or replaced.
func TestRenewalAtFailedLeaderFindsItsKeyOrIsRefused(t *testing.T) {
	t.Parallel()
	cutOffLeader := func(s *simulation) { s.cutOffLeader(1200 * time.Millisecond) }
	for name, test := range map[string]struct {
		template, expectedReply string
		injectFault             func(*simulation)
		isKeyReplaced           bool
	}{
		"leader is cut off": {"PERSIST key", formatInteger(1), cutOffLeader, false},
		"leader pauses":     {"PERSIST key", formatInteger(1), func(s *simulation) { s.pauseProcess(s.getNode(1).process, 1500*time.Millisecond) }, false},
		"key is replaced":   {"ONCE id-key 86400 SET key id IFEQ comparand", "+OK\r\n", cutOffLeader, true},
	} {
		outcomeCounts := map[outcome]int{}
		for margin := 1100 * time.Millisecond; margin < 2400*time.Millisecond; margin += 100 * time.Millisecond {
			requireNoViolation(t, useScheduledWrites, func(s *simulation) {
				deadline := s.setExpiringKey()
				s.runTemplate(1, "GET key") // Sets the comparand.
				s.runFor(deadline - s.now - margin)
				if test.injectFault(s); test.isKeyReplaced {
					s.schedule(margin, func() { s.startTemplate(2, "SET key id NX") })
				}
				renewal := s.startTemplate(1, test.template)
				s.runUntil(func() bool { return renewal.outcome != pending })
				if outcomeCounts[renewal.outcome]++; renewal.outcome != refused {
					assert.Equal(t, test.expectedReply, renewal.reply, "%s, margin %v", name, margin)
				}
			})
		}
		assert.Positive(t, outcomeCounts[refused], name)
		assert.Positive(t, outcomeCounts[succeeded], name)
	}
}

func TestWriteThatIsRefusedForAnExpiryHasNoEffect(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		s.runFor(s.setExpiringKey() - s.now - 1100*time.Millisecond)
		s.cutOffLeader(1200 * time.Millisecond)
		write := s.startTemplate(1, "SET key id NX")
		s.runUntil(func() bool { return write.outcome != pending })
		assert.Equal(t, command.ExpiryRefusal, write.reply)
		assert.Equal(t, formatInteger(-2), s.runTemplate(4, "TTL key").reply)
	})
}

// A former leader is an ordinary origin, so a delay in transit causes no refusal.
func TestRenewalThatStartsAtAFormerLeaderIsNotRefused(t *testing.T) {
	t.Parallel()
	for name, replaceLeader := range map[string]func(s *simulation, deadline time.Duration){
		"election": func(s *simulation, deadline time.Duration) {
			s.cutOffLeader(time.Second)
			s.runFor(deadline - s.now - 1100*time.Millisecond)
		},
		"transfer in progress": func(s *simulation, deadline time.Duration) {
			s.runFor(deadline - s.now - 1300*time.Millisecond)
			s.drainNode(s.getNode(1), time.Second)
			s.runUntil(func() bool { return !isLeader(s.getNode(1)) })
		},
	} {
		requireNoViolation(t, useScheduledWrites, func(s *simulation) {
			deadline := s.setExpiringKey()
			replaceLeader(s, deadline)
			assert.False(t, isLeader(s.getNode(1)), name)
			assert.Greater(t, deadline-s.now, 1050*time.Millisecond, name)
			// Unlike a stalled copy, a resent one has the write's full age.
			s.addLinkFault(1200*time.Millisecond, linkFault{lossChance: 1, isAffected: func(from, _ *node, channel transport.Channel) bool {
				return from.id == 1 && channel == transport.RequestChannel
			}})
			assert.Equal(t, formatInteger(0), s.runTemplate(1, "PERSIST key").reply, name)
		})
	}
}

func TestRenewalFromAnotherNodeAtFailedLeaderFindsItsKey(t *testing.T) {
	t.Parallel()
	var renewal *operation
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		s.runFor(s.setExpiringKey() - s.now - 1100*time.Millisecond)
		s.dropMessages(nodeIDs{1}, nodeIDs{2, 3}, transport.RaftChannel)
		renewal = s.startTemplate(4, "PERSIST key")
		s.runFor(s.maxLatency + 20*time.Millisecond)
		s.delayElection(1200 * time.Millisecond)
		s.runUntil(func() bool { return renewal.outcome != pending })
	})
	require.Equal(t, succeeded, renewal.outcome, "no fault touches the origin")
	assert.NotEqual(knownissue.ExpectFailure(t, "renewal-at-failed-leader"), formatInteger(0), renewal.reply)
}
