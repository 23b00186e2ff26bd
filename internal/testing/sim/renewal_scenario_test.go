package sim

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// renewalMargin is how long before its key's deadline a renewal arrives.
const renewalMargin = 1030 * time.Millisecond

// renewalScenarios have three voters. Node 4 renews key 0, and node 5 sends the commands that compete with it (rule R10).
var renewalScenarios = []scenario{
	{"seal-waits-for-earlier-renewal", 3, 2, useScheduledWrites, func(s *simulation) {
		s.stallRecordLoads(s.runUntilRenewalTime() - 50*time.Millisecond)
		s.requireReply(s.startTemplate(4, "PERSIST key"), formatInteger(1))
	}},
	{"seal-waits-for-renewal-in-own-outbox", 3, 0, useDistantVoters, func(s *simulation) { s.runRenewalsAfterBurstAtLeader(1350 * time.Millisecond) }},
	{"seal-waits-for-renewal-in-own-window", 3, 0, useDistantVoters, func(s *simulation) { s.runRenewalsAfterBurstAtLeader(1150 * time.Millisecond) }},
	{"renewal-passes-window-of-other-node", 3, 1, useDistantVoters, func(s *simulation) {
		s.fillWindowBeforeDeadline(2)
		s.requireRawReplies([]*string{s.submitLine(2, command.UnpipelinedPriority, "PEXPIRE lock 60000")}, ":1\r\n")
	}},
	{"renewal-passes-window-after-its-predecessor", 3, 1, useDistantVoters, func(s *simulation) {
		s.fillWindowBeforeDeadline(4)
		s.requireRawReplies([]*string{
			s.submitLine(4, command.PipelinedPriority, "SET lock next"),
			s.submitLine(4, command.PipelinedPriority, "SET lock next IFEQ next PX 60000"),
		}, "+OK\r\n", "+OK\r\n")
	}},
	{"renewal-beyond-reserved-rate-is-refused", 3, 1, useDistantVoters, func(s *simulation) {
		s.fillWindowBeforeDeadline(4)
		s.submitCommands(s.getNode(4), command.PipelinedPriority, 400, "SET {lock}:%d "+strings.Repeat("x", 2000))
		reply := s.submitLine(4, command.PipelinedPriority, "PEXPIRE lock 60000")
		if s.runFor(100 * time.Millisecond); !strings.HasPrefix(*reply, "-TRYAGAIN") {
			s.failf("wrong-reply", "the reply to a renewal behind 400 writes of its connection is %q after 100 ms, expected TRYAGAIN", *reply)
		}
	}},
	{"renewal-passes-window-while-its-disk-stalls", 3, 1, useDistantVoters, func(s *simulation) {
		s.submitBurstBeforeDeadline(4, 1450*time.Millisecond)
		s.runFor(50 * time.Millisecond)
		s.getNode(4).diskStalledUntil[replica.ReadQueue] = s.now + time.Second
		s.requireRawReplies([]*string{s.submitLine(4, command.UnpipelinedPriority, "PEXPIRE lock 60000")}, ":1\r\n")
	}},
	{"renewal-that-waits-for-its-disk-is-refused", 3, 1, useDistantVoters, func(s *simulation) {
		// The writes before it exceed the reserved rate, so it stays in the window.
		s.fillWindowBeforeDeadline(4)
		s.getNode(4).diskStalledUntil[replica.ReadQueue] = s.now + 2*time.Second
		s.submitCommands(s.getNode(4), command.PipelinedPriority, 300, "SET {lock}:%d "+strings.Repeat("x", 2000))
		s.requireRawReplies([]*string{s.submitLine(4, command.PipelinedPriority, "PEXPIRE lock 60000")}, protocol.ReplyLateRenewal)
	}},
	{"renewal-in-batch-passes-window", 3, 1, useDistantVoters, func(s *simulation) { s.runRenewalInBatch(4) }},
	{"seal-waits-for-renewal-in-own-batch", 3, 0, useDistantVoters, func(s *simulation) { s.runRenewalInBatch(1) }},
	{"renewal-of-sealed-key-is-refused", 3, 1, useDistantVoters, func(s *simulation) { s.runRenewalAfterWait(4, 1100*time.Millisecond) }},
	{"renewal-of-deleted-key-is-refused", 3, 1, useDistantVoters, func(s *simulation) { s.runRenewalAfterWait(4, 2900*time.Millisecond) }},
	{"forwarded-renewal-of-sealed-key-is-refused", 3, 1, func(chosen *settings) {
		useDistantVoters(chosen)
		addNeighbor(chosen)
	}, func(s *simulation) {
		for _, origin := range (nodeIDs{4, 5}) { // One of them has no copy.
			s.runRenewalAfterWait(origin, 1100*time.Millisecond)
		}
	}},
	{"renewal-queued-past-deadline", 3, 2, useScheduledWrites, (*simulation).runRenewalQueuedPastDeadline},
	{"late-renewal-blocks-other-slot", 3, 2, func(chosen *settings) {
		// Every waiting proposal blocks its own slot, but only a late renewal blocks the other slots of its range.
		useScheduledWrites(chosen)
		chosen.rangeCount, chosen.slotCount = 1, 2
	}, (*simulation).runRenewalQueuedPastDeadline},
	{"renewal-survives-slow-election", 3, 2, useScheduledWrites, func(s *simulation) {
		s.runUntilRenewalTime()
		s.crashNode(s.getNode(1))
		s.stallMessages(1500*time.Millisecond, allNodes, allNodes, transport.RaftChannel)
		// The next leader gets the competing write first.
		s.stallMessages(1200*time.Millisecond, nodeIDs{4}, allNodes, transport.RequestChannel)
		renewal := s.startTemplate(4, "ONCE id-key 86400 SET key id IFEQ comparand")
		s.runFor(renewalMargin + 20*time.Millisecond)
		s.requireReply(s.startTemplate(5, "SET key id NX"), nullReply)
		s.requireReply(renewal, "+OK\r\n")
	}},
	{"overtaken-renewal-is-refused", 3, 2, useScheduledWrites, func(s *simulation) { s.runOvertakenRenewal("SET {lock}:other 1") }},
	{"renewal-overtaken-on-its-key-is-refused", 3, 2, useScheduledWrites, func(s *simulation) { s.runOvertakenRenewal("SET lock next NX") }},
	{"pipeline-of-renewals-survives-slow-election", 3, 1, useScheduledWrites, func(s *simulation) {
		s.runUntilLockMargin(3 * time.Second)
		s.submitLine(1, command.UnpipelinedPriority, "SET {lock}:owner 1 PX 60000")
		s.runFor(3*time.Second - renewalMargin)
		s.crashNode(s.getNode(1))
		s.stallMessages(1500*time.Millisecond, allNodes, allNodes, transport.RaftChannel)
		call := &command.Call{RecordKey: keyvalue.NewDeduplicationKey("", []byte("session")), Sequence: 1, IsPipeline: true}
		request, err := command.ParseCall(2, call, nil, [][][]byte{bytes.Fields([]byte("PERSIST lock")), bytes.Fields([]byte("PERSIST {lock}:owner"))})
		s.requireNoError(err)
		s.requireRawReplies([]*string{s.submitRequest(4, request, command.PipelinedPriority)}, "*2\r\n:1\r\n:1\r\n")
	}},
	{"new-leader-refuses-resent-renewal-of-deleted-key", 3, 1, useScheduledWrites, func(s *simulation) {
		s.runUntilLockMargin(3 * time.Second)
		startedAt := s.getNode(4).process.ReadFast().Elapsed
		submitAttempt := func(sessionID, line string) *string { return s.submitAttempt(sessionID, 1, startedAt, line) }
		submitAttempt("recorded", "EXPIRE lock 1000 LT")
		s.runFor(5 * time.Second)
		s.crashNode(s.getNode(1))
		s.runFor(s.leasePeriod)
		s.requireRawReplies([]*string{
			submitAttempt("late", "PERSIST lock"), submitAttempt("absent", "INCR {lock}:count"), submitAttempt("recorded", "EXPIRE lock 1000 LT"),
		}, protocol.ReplyLateRenewal, "*1\r\n:1\r\n", "*1\r\n:0\r\n")
	}},
	{"late-attempt-under-once-gets-stored-reply", 3, 1, useScheduledWrites, func(s *simulation) {
		const line = "ONCE {lock}:id 60 EXPIRE lock 1000 LT"
		s.runUntilLockMargin(3 * time.Second)
		request, err := command.Parse(2, bytes.Fields([]byte(line)))
		s.requireNoError(err)
		request.ArrivedAt = s.getNode(4).process.ReadFast().Elapsed
		s.requireRawReplies([]*string{s.submitLine(4, command.PipelinedPriority, line)}, "*1\r\n:0\r\n")
		s.requireRawReplies([]*string{s.submitRequest(4, request, command.PipelinedPriority)}, "*1\r\n:0\r\n")
	}},
	{"record-is-removed-during-resent-renewal", 3, 1, useScheduledWrites, func(s *simulation) { s.runRenewalAfterRecordRemoval(func() {}) }},
	{"record-is-removed-before-restart-of-voters", 3, 1, useScheduledWrites, func(s *simulation) { s.runRenewalAfterRecordRemoval(s.restartVotersWithStoredState) }},
	{"new-leader-waits-for-resent-renewal", 3, 2, useDistantOrigin, func(s *simulation) {
		s.runUntilRenewalTime()
		renewal := s.startTemplate(4, "PERSIST key")
		s.runFor(s.maxLatency - 10*time.Millisecond)
		s.crashNode(s.getNode(1))
		s.requireReply(renewal, formatInteger(1))
	}},
	{"new-leader-waits-while-resends-arrive", 3, 2, useDistantOrigin, func(s *simulation) {
		s.runUntilRenewalTime()
		renewal := s.startTemplate(4, "PERSIST key")
		s.runFor(s.maxLatency - 10*time.Millisecond)
		s.crashNode(s.getNode(1))
		// As behind a backlog, one resend takes most of the round trip for which the leader waits, and the renewal takes longer.
		for index, delay := range []time.Duration{300 * time.Millisecond, 400 * time.Millisecond} {
			s.addLinkFault(time.Hour, linkFault{delay: delay, isAffected: func(from, _ *node, channel transport.Channel) bool {
				return from.id == topology.NodeID(4+index) && channel == transport.RequestChannel
			}})
		}
		s.startWrite(5, 1)
		s.requireReply(renewal, formatInteger(1))
	}},
	{"held-renewal-finds-key-or-is-refused", 3, 1, func(chosen *settings) {
		useDistantVoters(chosen)
		addNeighbor(chosen)
	}, func(s *simulation) {
		s.runUntilLockMargin(renewalMargin + s.maxLatency) // A voter becomes its origin.
		holder := s.cluster.GetHolders(s.getNode(4).site, s.cluster.LocateKey([]byte("lock")))[0]
		origin := chooseValue[topology.NodeID](holder == 4, 5, 4)
		s.stallMessages(time.Second, nodeIDs{holder}, nodeIDs{origin}, transport.LeaseChannel) // The origin waits for an echo.
		reply := s.submitLine(origin, command.UnpipelinedPriority, "PEXPIRE lock 60000")
		if s.runUntil(func() bool { return *reply != "" }); *reply != formatInteger(1) {
			s.requireRawReplies([]*string{reply}, protocol.ReplyLateRenewal)
		}
	}},
	{"renewal-held-by-restarted-node-is-refused", 3, 1, useScheduledWrites, func(s *simulation) {
		s.runUntilLockMargin(renewalMargin + s.maxLatency + 20*time.Millisecond)
		s.crashNode(s.getNode(4))
		s.stallMessages(900*time.Millisecond, allNodes, nodeIDs{4}, transport.LeaseChannel)
		s.startNode(s.getNode(4))
		s.runFor(20 * time.Millisecond) // It has no time for the arrival yet.
		s.requireRawReplies([]*string{s.submitLine(4, command.UnpipelinedPriority, "PERSIST lock")}, protocol.ReplyLateRenewal)
	}},
	{"renewal-waits-in-socket-of-paused-leader", 3, 2, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.minLatency, chosen.maxLatency = 10*time.Millisecond, 20*time.Millisecond
	}, func(s *simulation) {
		const duration = 1500 * time.Millisecond
		s.runUntilRenewalTime()
		s.pauseProcess(s.getNode(1).process, duration)
		s.crashNode(s.getNode(2))                                                                     // Node 1 stays the leader.
		s.stallMessages(duration+60*time.Millisecond, allNodes, nodeIDs{1}, transport.RequestChannel) // Its tick precedes its input.
		s.scheduleAfterDeadline(func() { s.startWrite(1, 1) })
		s.requireReply(s.startTemplate(4, "PERSIST key"), formatInteger(1))
	}},
	{"renewal-reaches-returning-voter", 3, 2, useScheduledWrites, func(s *simulation) {
		deadline := s.setExpiringKey()
		s.runFor(deadline - s.now - renewalMargin - 150*time.Millisecond)
		s.dropMessages(nodeIDs{1}, nodeIDs{3})
		s.startWrite(1, 1) // Only node 2 gets this entry, so it must win the election.
		s.runFor(150 * time.Millisecond)
		s.crashNode(s.getNode(1))
		s.addLinkFault(1300*time.Millisecond, linkFault{lossChance: 1, isAffected: func(from, to *node, _ transport.Channel) bool { return from.id == 2 || to.id == 2 }})
		s.stallMessages(1800*time.Millisecond, nodeIDs{3}, allNodes, transport.RaftChannel)
		s.stallMessages(2900*time.Millisecond, nodeIDs{4}, nodeIDs{2}, transport.RequestChannel)
		s.schedule(1700*time.Millisecond, func() { s.startWrite(3, 1) })
		s.requireReply(s.startTemplate(4, "PERSIST key"), formatInteger(1))
	}},
	{"renewal-after-deadline-finds-no-key", 3, 2, useNoSeals, func(s *simulation) {
		s.stallRecordLoads(s.runUntilRenewalTime() + 300*time.Millisecond)
		s.runFor(renewalMargin)
		s.requireReply(s.startTemplate(4, "PERSIST key"), formatInteger(0))
	}},
	{"delayed-transaction-finds-no-key", 3, 2, useNoSeals, func(s *simulation) {
		s.stallRecordLoads(s.runUntilRenewalTime() + 300*time.Millisecond)
		transaction := s.startCommand(s.getNode(4).process, s.slots[0], step{getStep, 0}, step{setStep, 1})
		s.requireReply(transaction, "*2\r\n"+nullReply+"+OK\r\n")
	}},
	{"renewal-behind-later-write", 3, 2, useNoSeals, func(s *simulation) { s.runRenewalBehindLaterWrite(false) }},
	{"renewal-behind-write-of-previous-leader", 3, 2, useNoSeals, func(s *simulation) { s.runRenewalBehindLaterWrite(true) }},
	{"renewal-behind-compacted-write", 3, 2, func(chosen *settings) {
		useNoSeals(chosen)
		chosen.checkpointInterval = 50 * time.Millisecond
	}, func(s *simulation) { s.runRenewalBehindLaterWrite(true) }},
}

func useNoSeals(chosen *settings) {
	useScheduledWrites(chosen)
	chosen.visibility.Mode, chosen.clockBound = replica.ScheduleNone, 5*time.Millisecond
}

// useDistantOrigin makes node 4 learn of a failed leader long after the voters.
func useDistantOrigin(chosen *settings) {
	const originLatency, voterLatency = 200 * time.Millisecond, 5 * time.Millisecond
	useScheduledWrites(chosen)
	chosen.minLatency, chosen.maxLatency = voterLatency, originLatency
	chosen.getLatency = func(from, to int) time.Duration {
		return chooseValue(from == 3 || to == 3, originLatency, voterLatency)
	}
}

func useDistantVoters(chosen *settings) {
	useScheduledWrites(chosen)
	chosen.minLatency, chosen.maxLatency = 150*time.Millisecond, 150*time.Millisecond
}

// runUntilLockMargin sets the key lock, and returns margin before its deadline.
func (s *simulation) runUntilLockMargin(margin time.Duration) {
	s.runFor(8 * time.Second)
	deadline := s.now + 5*time.Second
	s.submitLine(1, command.UnpipelinedPriority, fmt.Sprint("SET lock owner PXAT ", (wallEpoch+int64(deadline))/int64(time.Millisecond)))
	s.runFor(deadline - margin - s.now)
}

// runOvertakenRenewal loses a renewal until the election of a leader that has laterWrite, which begins after the deadline.
func (s *simulation) runOvertakenRenewal(laterWrite string) {
	s.runUntilLockMargin(renewalMargin)
	s.crashNode(s.getNode(1))
	s.stallMessages(1500*time.Millisecond, allNodes, allNodes, transport.RaftChannel)
	s.dropMessages(nodeIDs{4}, allNodes, transport.RequestChannel)
	renewal := s.submitLine(4, command.UnpipelinedPriority, "SET lock owner IFEQ owner PX 60000")
	s.runFor(renewalMargin + 100*time.Millisecond)
	later := s.submitLine(5, command.UnpipelinedPriority, laterWrite)
	s.runUntil(func() bool { return isLeader(s.getNode(2)) || isLeader(s.getNode(3)) })
	s.healLinks()
	s.requireRawReplies([]*string{later, renewal}, "+OK\r\n", protocol.ReplyLateRenewal)
}

// runRenewalAfterRecordRemoval resends a renewal whose session has lost its deduplication record since the start of the call.
func (s *simulation) runRenewalAfterRecordRemoval(injectFault func()) {
	for _, sessionID := range []string{"late", "absent"} {
		s.submitAttempt(sessionID, 1, s.getNode(4).process.ReadFast().Elapsed, "DEL lock")
	}
	s.runFor(55 * time.Second)
	s.runUntilLockMargin(3 * time.Second)
	startedAt := s.getNode(4).process.ReadFast().Elapsed
	s.runFor(30 * time.Second)
	injectFault()
	s.requireRawReplies([]*string{
		s.submitAttempt("late", 2, startedAt, "PERSIST lock"), s.submitAttempt("absent", 2, startedAt, "INCR {lock}:count"),
	}, protocol.ReplyLateRenewal, "*1\r\n:1\r\n")
}

// submitAttempt gives node 4 an attempt of a call that started at startedAt.
func (s *simulation) submitAttempt(sessionID string, sequence uint64, startedAt clock.Instant, line string) *string {
	call := &command.Call{RecordKey: keyvalue.NewDeduplicationKey("", []byte(sessionID)), Sequence: sequence}
	request, err := command.ParseCall(2, call, nil, [][][]byte{bytes.Fields([]byte(line))})
	s.requireNoError(err)
	request.ArrivedAt = startedAt
	return s.submitRequest(4, request, command.PipelinedPriority)
}

// runRenewalInBatch renews a lock behind a batch that takes longer than the lock has left. The leader's loads are stalled if it is origin.
func (s *simulation) runRenewalInBatch(origin topology.NodeID) {
	s.runUntilLockMargin(1250 * time.Millisecond)
	s.submitCommands(s.getNode(origin), command.BulkPriority, 1000, "SET {limit}:%d "+strings.Repeat("x", 2000))
	s.submitCommands(s.getNode(origin), command.BulkPriority, chooseValue(origin == 1, 250, 0), "SET {lock}:%d "+strings.Repeat("x", 2000))
	s.submitCommands(s.getNode(origin), command.BulkPriority, chooseValue(origin == 1, 0, 400), "SET {lock}:%d 1")
	if origin == 1 {
		s.stallRecordLoads(s.now + 1250*time.Millisecond)
	}
	s.requireRawReplies([]*string{s.submitLine(origin, command.BulkPriority, "PEXPIRE lock 60000")}, ":1\r\n")
}

// runRenewalAfterWait submits a renewal that arrived 1.3 s before the deadline, and has waited in its connection.
// One that arrives only at the end of that wait finds no key.
func (s *simulation) runRenewalAfterWait(origin topology.NodeID, waitTime time.Duration) {
	s.runUntilLockMargin(1300 * time.Millisecond)
	request, err := command.Parse(2, bytes.Fields([]byte("PEXPIRE lock 60000")))
	s.requireNoError(err)
	request.ArrivedAt = s.getNode(origin).process.ReadFast().Elapsed
	s.runFor(waitTime)
	s.requireRawReplies([]*string{
		s.submitRequest(origin, request, command.PipelinedPriority), s.submitLine(origin, command.PipelinedPriority, "PEXPIRE lock 60000"),
	}, protocol.ReplyLateRenewal, ":0\r\n")
}

// submitBurstBeforeDeadline fills the window of origin burstMargin before the deadline of the key lock.
func (s *simulation) submitBurstBeforeDeadline(origin topology.NodeID, burstMargin time.Duration) {
	s.runUntilLockMargin(burstMargin)
	s.submitCommands(s.getNode(origin), command.UnpipelinedPriority, 400, "SET {limit}:%d "+strings.Repeat("x", 2000))
}

// fillWindowBeforeDeadline returns when a renewal at origin is just early enough for the guarantee, with useDistantVoters.
func (s *simulation) fillWindowBeforeDeadline(origin topology.NodeID) {
	s.submitBurstBeforeDeadline(origin, 1300*time.Millisecond)
	s.runFor(50 * time.Millisecond)
}

// runRenewalsAfterBurstAtLeader fills the window of node 1 burstMargin before the deadline of a lock, which its clients then renew.
func (s *simulation) runRenewalsAfterBurstAtLeader(burstMargin time.Duration) {
	for margin := 1100 * time.Millisecond; margin < burstMargin; margin += 100 * time.Millisecond {
		s.submitBurstBeforeDeadline(1, burstMargin)
		s.runFor(burstMargin - margin)
		s.stallRecordLoads(s.now + margin) // The renewal would otherwise pass the window.
		s.requireRawReplies([]*string{s.submitLine(1, command.UnpipelinedPriority, "SET lock owner IFEQ owner PX 60000")}, "+OK\r\n")
	}
}

func (s *simulation) submitLine(origin topology.NodeID, priority command.Priority, line string) (reply *string) {
	request, err := command.Parse(2, bytes.Fields([]byte(line)))
	s.requireNoError(err)
	return s.submitRequest(origin, request, priority)
}

func (s *simulation) requireRawReplies(replies []*string, expected ...string) {
	s.runFor(answerTimeout)
	for index, reply := range replies {
		if *reply != expected[index] {
			s.failf("wrong-reply", "reply %d is %q, expected %q", index, *reply, expected[index])
		}
	}
}

// runUntilRenewalTime gives key 0 a deadline, and returns it renewalMargin before it passes.
func (s *simulation) runUntilRenewalTime() time.Duration {
	deadline := s.setExpiringKey()
	s.runFor(deadline - s.now - renewalMargin)
	return deadline
}

func (s *simulation) scheduleAfterDeadline(run func()) {
	s.schedule(renewalMargin+100*time.Millisecond, run)
}

// stallRecordLoads keeps node 1 from evaluating conditional writes, and from finding expired keys.
func (s *simulation) stallRecordLoads(until time.Duration) {
	s.getNode(1).diskStalledUntil[replica.ReadQueue] = until
}

// runRenewalQueuedPastDeadline requires that a renewal in the first slot succeeds, although a write to the last slot
// arrives after the deadline, while the renewal's record is still loading.
func (s *simulation) runRenewalQueuedPastDeadline() {
	s.stallRecordLoads(s.runUntilRenewalTime() + 300*time.Millisecond)
	s.scheduleAfterDeadline(func() { s.startWrite(5, 1) }) // It needs no record, so it could overtake the renewal.
	s.requireReply(s.startTemplate(4, "PERSIST key"), formatInteger(1))
}

// runRenewalBehindLaterWrite loses a renewal until the log has a write that began after the deadline. The renewal must
// then have no effect.
func (s *simulation) runRenewalBehindLaterWrite(isLeaderReplaced bool) {
	const lossDuration = 2500 * time.Millisecond
	s.runUntilRenewalTime()
	s.stallRecordLoads(s.now + lossDuration + 200*time.Millisecond)
	s.stallMessages(lossDuration, nodeIDs{4}, allNodes, transport.RequestChannel)
	s.scheduleAfterDeadline(func() { s.startWrite(5, 1) })
	if isLeaderReplaced {
		s.schedule(lossDuration-100*time.Millisecond, func() { s.crashNode(s.getNode(1)) })
	}
	s.requireReply(s.startTemplate(4, "SET key id XX"), protocol.ReplyLateRenewal)
}
