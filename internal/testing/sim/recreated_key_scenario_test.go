package sim

import (
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const recreateLockLine = "SET lock next NX PX 60000"

// In recreatedKeyScenarios, the key lock expires and is created again while its renewal waits for node 4 (rule R10).
var recreatedKeyScenarios = []scenario{
	{"leader-remembers-expiry-for-a-whole-call", 3, 1, useScheduledWrites, func(s *simulation) {
		startedAt := s.recreateLock(time.Second)
		s.runFor(40 * time.Second)
		s.requireOnlyLockRefused(startedAt)
	}},
	{"new-leader-knows-of-deleted-lock", 3, 1, useScheduledWrites, func(s *simulation) { s.runRenewalAtNewLeader(time.Second) }},
	{"new-leader-knows-of-overwritten-lock", 3, 1, useScheduledWrites, func(s *simulation) { s.runRenewalAtNewLeader(-50 * time.Millisecond) }},
	{"new-leader-knows-of-pending-expiry", 3, 1, useScheduledWrites, func(s *simulation) {
		s.runUntilLockMargin(50 * time.Millisecond)
		s.crashNode(s.getNode(4)) // Until its lease ends, no entry becomes visible.
		s.submitLine(1, command.UnpipelinedPriority, recreateLockLine)
		s.runFor(100 * time.Millisecond)
		s.crashNode(s.getNode(1))
		request := s.parseCommand("PEXPIRE", "lock", "60000")
		request.ArrivedAt = s.getNode(2).process.ReadFast().Elapsed.Add(-3050 * time.Millisecond)
		s.requireRawReplies([]*string{s.submitRequest(2, request, command.PipelinedPriority)}, protocol.ReplyLateRenewal)
	}},
	{"restarted-voters-suspect-sealed-expiry", 3, 1, useScheduledWrites, (*simulation).runRenewalAtRestartedVoters},
	{"restarted-voters-suspect-unsealed-expiry", 3, 1, useNoSeals, (*simulation).runRenewalAtRestartedVoters},
	{"full-history-suspects-expiry", 3, 1, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.memoryBytes = 1 << 20
	}, func(s *simulation) {
		startedAt := s.recreateLock(time.Second)
		for index := range 200 {
			s.awaitReply(1, "SET", fmt.Sprint("{lock}:", index), "1", "PX", "1")
		}
		s.runFor(time.Second)
		s.requireSuspectedExpiry(startedAt)
	}},
	{"renewal-in-transit-does-not-extend-recreated-key", 3, 1, useScheduledWrites, func(s *simulation) {
		s.runUntilLockMargin(1300 * time.Millisecond)
		s.stallMessages(2500*time.Millisecond, nodeIDs{4}, allNodes, transport.RequestChannel)
		replies := []*string{
			s.submitLine(4, command.PipelinedPriority, "PEXPIRE lock 90000"), s.submitLine(4, command.PipelinedPriority, "DEL lock"),
			s.submitLine(4, command.PipelinedPriority, "APPEND lock s"),
		}
		s.runFor(1400 * time.Millisecond)
		replies = append(replies, s.submitLine(1, command.UnpipelinedPriority, recreateLockLine))
		s.requireRawReplies(replies, protocol.ReplyLateRenewal, protocol.ReplyLateRenewal, ":5\r\n", "+OK\r\n")
	}},
}

// recreateLock returns the start of calls at node 4, 3 s before the deadline of lock. It creates lock again delay after that
// deadline, and then also changes keys that have not expired.
func (s *simulation) recreateLock(delay time.Duration) clock.Instant {
	s.submitLine(1, command.UnpipelinedPriority, "SET {lock}:idle 1 PX 600000")
	s.submitLine(1, command.UnpipelinedPriority, "SET {lock}:deleted 1 PX 600000")
	s.runUntilLockMargin(4 * time.Second)
	s.submitAttempt("recorded", 1, s.getNode(4).process.ReadFast().Elapsed, "SET {lock}:count 1 PX 600000")
	s.runFor(time.Second)
	startedAt := s.getNode(4).process.ReadFast().Elapsed
	s.runFor(3*time.Second + delay)
	s.requireRawReplies([]*string{
		s.submitLine(1, command.UnpipelinedPriority, recreateLockLine), s.submitLine(1, command.UnpipelinedPriority, "INCR {lock}:count"),
		s.submitLine(1, command.UnpipelinedPriority, "DEL {lock}:deleted"),
	}, "+OK\r\n", ":2\r\n", ":1\r\n")
	return startedAt
}

func (s *simulation) requireOnlyLockRefused(startedAt clock.Instant) {
	submitAttempt := func(line string) *string { return s.submitAttempt(line, 1, startedAt, line) }
	s.requireRawReplies([]*string{
		submitAttempt("PEXPIRE lock 60000"), submitAttempt("SET lock owner IFEQ owner PX 60000"), submitAttempt("DEL lock {lock}:other"),
		submitAttempt("PEXPIRE {lock}:count 60000"), submitAttempt("INCR {lock}:deleted"),
	}, protocol.ReplyLateRenewal, protocol.ReplyLateRenewal, protocol.ReplyLateRenewal, "*1\r\n:1\r\n", "*1\r\n:1\r\n")
}

func (s *simulation) runRenewalAtNewLeader(delay time.Duration) {
	startedAt := s.recreateLock(delay)
	s.crashNode(s.getNode(1))
	s.runFor(s.leasePeriod)
	s.requireOnlyLockRefused(startedAt)
}

// requireSuspectedExpiry expects a leader that lacks the expiry of lock to refuse only the keys that were written since the start of a call.
func (s *simulation) requireSuspectedExpiry(startedAt clock.Instant) {
	s.requireRawReplies([]*string{
		s.submitAttempt("late", 1, startedAt, "PEXPIRE lock 60000"), s.submitAttempt("recorded", 2, startedAt, "PEXPIRE {lock}:idle 60000"),
	}, protocol.ReplyLateRenewal, "*1\r\n:1\r\n")
}

func (s *simulation) runRenewalAtRestartedVoters() {
	startedAt := s.recreateLock(time.Second)
	outageStartedAt := s.getNode(4).process.ReadFast().Elapsed
	s.restartVotersWithStoredState()
	s.requireSuspectedExpiry(startedAt)
	s.requireRawReplies([]*string{s.submitAttempt("timely", 1, outageStartedAt, "INCR {lock}:count")}, "*1\r\n:3\r\n")
}

// restartVotersWithStoredState leaves the three voters no entry to apply again.
func (s *simulation) restartVotersWithStoredState() {
	for _, n := range s.nodes[:3] {
		s.requireNoError(n.disk.store.Sync())
		s.crashNode(n)
	}
	s.runFor(2 * time.Second)
	for _, n := range s.nodes[:3] {
		s.startNode(n)
	}
	s.runFor(2 * s.leasePeriod)
}
