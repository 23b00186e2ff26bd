package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// A renewal assumes that its origin runs and reaches the voters. Otherwise its key may be sealed first, and the reply
// must then wait for the deadline (rule R10).
func TestDelayedRenewalFindsNoKeyOnlyAfterTheDeadline(t *testing.T) {
	t.Parallel()
	const faultDuration = 1200 * time.Millisecond
	for name, test := range map[string]struct {
		origin      topology.NodeID
		injectFault func(*simulation)
	}{
		"origin is cut off":  {1, func(s *simulation) { s.cutOffLeader(faultDuration) }},
		"origin pauses":      {1, func(s *simulation) { s.pauseProcess(s.getNode(1).process, faultDuration) }},
		"request is stalled": {4, func(s *simulation) { s.stallMessages(faultDuration, nodeIDs{4}, allNodes, transport.RequestChannel) }},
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
			s.addLinkFault(1200*time.Millisecond, linkFault{lossChance: 1, isAffected: func(from, _ *node, channel transport.Channel) bool {
				return from.id == 1 && channel == transport.RequestChannel
			}})
			assert.Equal(t, formatInteger(0), s.runTemplate(1, "PERSIST key").reply, name)
		})
	}
}

func TestRenewalFromAnotherNodeAtFailedLeaderFindsItsKey(t *testing.T) {
	t.Parallel()
	for _, electionDelay := range []time.Duration{1, 600 * time.Millisecond, 1200 * time.Millisecond, 2400 * time.Millisecond} {
		for margin := 1100 * time.Millisecond; margin < 2400*time.Millisecond; margin += 300 * time.Millisecond {
			requireNoViolation(t, useScheduledWrites, func(s *simulation) {
				s.runFor(s.setExpiringKey() - s.now - margin)
				s.dropMessages(nodeIDs{1}, nodeIDs{2, 3}, transport.RaftChannel)
				renewal := s.startTemplate(4, "PERSIST key")
				s.runFor(s.maxLatency + 20*time.Millisecond)
				s.delayElection(electionDelay)
				s.requireReply(renewal, formatInteger(1))
			})
		}
	}
}

func TestRenewalFiveSecondsEarlyFindsItsKeyOrFails(t *testing.T) {
	t.Parallel()
	for _, injectFault := range []func(*simulation, time.Duration){
		(*simulation).cutOffLeader,
		func(s *simulation, duration time.Duration) { s.pauseProcess(s.getNode(1).process, duration) },
	} {
		successCount, durations := 0, []time.Duration{time.Second, 3 * time.Second, 4500 * time.Millisecond, 6 * time.Second}
		for _, duration := range durations {
			requireNoViolation(t, useScheduledWrites, func(s *simulation) {
				s.submitCommands(s.getNode(1), command.PipelinedPriority, 1, "SET renewed 1 PX 6100")
				s.runFor(time.Second)
				request, err := command.Parse(2, bytes.Fields([]byte("PERSIST renewed")))
				s.requireNoError(err)
				origin, reply := s.getNode(1).process, ""
				origin.callEngine(localSource, func() { origin.engine.Submit(request, func(encoded []byte, _ bool) { reply = string(encoded) }) })
				injectFault(s, duration)
				s.runUntil(func() bool { return reply != "" })
				if assert.Regexp(t, "^(:1|-)", reply, "fault of %v", duration); reply[0] != '-' {
					successCount++
				}
			})
		}
		assert.Positive(t, successCount)
		assert.Less(t, successCount, len(durations))
	}
}

func TestLateRenewalIsRefusedAfterItsKeyIsCreatedAgain(t *testing.T) {
	t.Parallel()
	var reply *string
	requireNoViolation(t, useScheduledWrites, func(s *simulation) {
		s.runUntilLockMargin(3 * time.Second)
		startedAt := s.getNode(4).process.ReadFast().Elapsed
		s.runFor(4 * time.Second)
		s.requireRawReplies([]*string{s.submitLine(1, command.UnpipelinedPriority, "SET lock next NX PX 60000")}, "+OK\r\n")
		s.runFor(10 * time.Second)
		reply = s.submitAttempt("late", 1, startedAt, "PEXPIRE lock 60000")
		s.runFor(answerTimeout)
	})
	assert.Equal(t, protocol.ReplyLateRenewal, *reply)
}
