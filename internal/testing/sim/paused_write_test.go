package sim

import (
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/model"
)

// pausedWriteScenarios stop the clocks of a write's origin until its deadline has passed everywhere else (rule R5).
var pausedWriteScenarios = []scenario{
	{"paused-write-is-not-resent", 3, 1, useScheduledWrites, func(s *simulation) { s.runPausedWrite(4, 5*time.Second) }},
	{"paused-write-outlasts-lease-streams", 3, 1, useScheduledWrites, func(s *simulation) { s.runPausedWrite(4, 15*time.Second) }},
	{"paused-write-at-leader", 3, 1, useScheduledWrites, func(s *simulation) { s.runPausedWrite(1, 15*time.Second) }},
	{"paused-write-outlasts-voters", 3, 1, useScheduledWrites, func(s *simulation) {
		s.schedule(time.Millisecond, func() {
			s.crashNodes(1, 2, 3)
			s.startNodes(1, 2, 3)
		})
		s.runPausedWrite(4, 15*time.Second)
	}},
	{"paused-write-waits-at-voter", 3, 1, useScheduledWrites, func(s *simulation) {
		s.keepFirstLeader()
		s.stallRecordLoads(s.now + 6500*time.Millisecond)
		write := s.startTemplate(4, "SET key id XX")
		s.runFor(2 * s.maxLatency)
		s.pauseLeaderWithWrite(write)
	}},
	{"paused-write-waits-behind-other-slot", 3, 1, useTwoScheduledSlots, func(s *simulation) {
		s.keepFirstLeader()
		s.startLoadingWrite(4)
		write := s.startTemplate(4, "SET key id")
		s.runFor(2 * s.maxLatency)
		s.pauseLeaderWithWrite(write)
	}},
	{"paused-write-waits-for-admission", 3, 1, useScheduledWrites, func(s *simulation) {
		s.keepFirstLeader()
		s.fillWindows(2, 5*time.Second+10*s.maxLatency)
		s.submitValue(4, "earlier", command.PipelinedPriority)
		s.runFor(2 * s.maxLatency)
		s.pauseMachine(1, 5*time.Second, func() {})
		s.waitUntilPauseDetected()
		s.requireLaterValue(s.submitValue(1, "later", command.UnpipelinedPriority))
	}},
	{"paused-write-waits-at-bulk-origin", 3, 1, useScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true
		s.fillWindows(4, 200*time.Millisecond)
		s.submitValue(4, "earlier", command.LowPriority)
		var reply *string
		s.pauseMachine(4, 30*time.Second, func() {
			s.runFor(25 * time.Second)
			reply = s.submitValue(2, "later", command.PipelinedPriority)
		})
		s.requireLaterValue(reply)
	}},
	{"paused-leader-gets-overdue-write", 3, 1, useScheduledWrites, writeInTransit{laterOrigin: 1}.runScript},
	{"paused-leader-gets-remote-write", 3, 1, useScheduledWrites, writeInTransit{laterOrigin: 2}.runScript},
	{"paused-leader-queues-overdue-write", 3, 1, useTwoScheduledSlots, writeInTransit{laterOrigin: 1, isQueued: true}.runScript},
	{"paused-leader-outlasts-peers", 3, 1, useTwoScheduledSlots, writeInTransit{laterOrigin: 1, isQueued: true, restartedNodes: nodeIDs{2, 4}}.runScript},
	{"paused-sole-voter-gets-overdue-write", 1, 2, useScheduledWrites, writeInTransit{laterOrigin: 1}.runScript},
	{"pause-check-after-start-refuses-no-write", 3, 1, func(chosen *settings) {
		useTwoScheduledSlots(chosen)
		chosen.siteNodeCounts[2], chosen.rangeCount = 2, 2
	}, func(s *simulation) {
		// The voter samples another site's clock before the writes arrive, and the leader's afterwards.
		voter := s.cluster.GetHolders("site-3", s.slots[0].id.GetRange(s.rangeCount))[0]
		neighbor := chooseValue[topology.NodeID](voter == 3, 4, 3)
		s.crashNodes(voter)
		s.addLinkFault(4*s.maxLatency, linkFault{lossChance: 1, isAffected: func(from, to *node, _ transport.Channel) bool { return from.id == voter && isLeader(to) }})
		s.startNodes(voter)
		s.runFor(2 * s.maxLatency)
		var writes []*operation
		for range 8 {
			writes = append(writes, s.startTemplate(neighbor, "SET key id"))
			s.runFor(s.maxLatency)
		}
		s.requireSuccess(writes...)
	}},
	{"pause-check-ignores-samples-before-resume", 1, 1, useLongGrants, func(s *simulation) {
		s.isolateNode(2)
		s.suspendProcess(s.getNode(1).process, 10*time.Millisecond, time.Second)
		s.runFor(100 * time.Millisecond)
		write := s.startWrite(1, 0)
		s.runFor(200 * time.Millisecond)
		s.healLinks()
		s.requireSuccess(write)
	}},
	{"paused-write-is-not-forwarded", 3, 1, useNeighborsAndScheduledWrites, pausedForward{silenceDuration: 100 * time.Millisecond}.runScript},
	{"paused-write-reaches-only-holder", 3, 1, useNeighborsAndScheduledWrites, pausedForward{silenceDuration: time.Second, requestDelay: 5 * time.Second}.runScript},
	{"paused-write-meets-late-clock", 3, 1, useNeighborsAndScheduledWrites, pausedForward{silenceDuration: 100 * time.Millisecond, holderOffset: -6 * time.Second}.runScript},
	{"paused-write-first-samples-late-clock", 3, 1, useNeighborsAndScheduledWrites,
		pausedForward{silenceDuration: 100 * time.Millisecond, requestDelay: 5 * time.Second, holderOffset: -6 * time.Second}.runScript},
	{"paused-write-first-samples-stepped-clock", 3, 1, useNeighborsAndScheduledWrites,
		pausedForward{silenceDuration: 100 * time.Millisecond, requestDelay: 5 * time.Second, holderStep: -6 * time.Second}.runScript},
	{"paused-origin-has-paused-neighbors", 3, 1, useNeighborsAndScheduledWrites,
		pausedForward{silenceDuration: 150 * time.Millisecond, requestDelay: 5 * time.Second, pausesNeighbors: true}.runScript},
	{"paused-leader-has-paused-neighbor", 1, 2, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.siteNodeCounts[0], chosen.rangeCount = 2, 2
	}, func(s *simulation) {
		s.runUntil(func() bool { return isLeader(s.getNode(1)) })
		s.runFor(3 * time.Second)
		s.hasWrongClocks = true
		s.runTemplate(2, "SET key id")
		s.pauseWithWriteInTransit(200*time.Millisecond, func() { s.startMachinePause(2, transitPauseDuration-time.Millisecond) })
		s.requireNoOverwrite(s.startTemplate(1, "SET key id"))
		s.runFor(answerTimeout)
	}},
	{"paused-origin-outlasts-paused-leader", 1, 2, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.siteNodeCounts[0], chosen.rangeCount, chosen.copiesPerSite = 2, 2, 2
	}, func(s *simulation) {
		const origin, duration = 2, 5 * time.Second
		s.runUntil(func() bool { return isLeader(s.getNode(1)) })
		s.runFor(3 * time.Second)
		s.hasWrongClocks = true
		s.runTemplate(origin, "SET key id")
		// Only the leader learns of the pause.
		s.addLinkFault(duration+answerTimeout, linkFault{isStalled: true, isAffected: func(from, to *node, _ transport.Channel) bool {
			return to.id == origin && from.site != to.site
		}})
		s.addLinkFault(duration+time.Second, linkFault{lossChance: 1, isAffected: func(from, to *node, channel transport.Channel) bool {
			return from.id == origin && channel == transport.RequestChannel
		}})
		s.startTemplate(origin, "SET key id")
		s.runFor(10 * time.Millisecond)
		s.startMachinePause(origin, duration)
		s.pauseMachine(1, duration, func() {})
		s.runFor(800 * time.Millisecond)
		later := s.startTemplate(1, "SET key id")
		s.requireSuccess(later)
		s.requireNoOverwrite(later)
	}},
}

func useTwoScheduledSlots(chosen *settings) {
	useScheduledWrites(chosen)
	chosen.slotCount = 2
}

// startLoadingWrite keeps the origin's next writes in the leader's queue until after a pause of 5 s. It is no renewal, which would delay all origins.
func (s *simulation) startLoadingWrite(origin topology.NodeID) {
	s.stallRecordLoads(s.now + 6500*time.Millisecond)
	prefix := s.slots[1].keys[0].name
	request, err := command.Parse(2, [][]byte{[]byte("DEL"), fmt.Appendf(nil, "%s:1", prefix), fmt.Appendf(nil, "%s:2", prefix)})
	s.requireNoError(err)
	s.submitRequest(origin, request, command.PipelinedPriority)
}

// runPausedWrite requires that a write whose first copy is lost does not overwrite one that starts after its timeout.
func (s *simulation) runPausedWrite(origin topology.NodeID, duration time.Duration) {
	s.hasWrongClocks = true
	var later *operation
	s.addLinkFault(answerTimeout, linkFault{lossChance: 1, isAffected: func(from, to *node, channel transport.Channel) bool {
		return from.id == origin && to.id <= 3 && (channel == transport.RequestChannel || channel == transport.RaftChannel)
	}})
	s.startTemplate(origin, "SET key id")
	s.pauseMachine(origin, duration, func() {
		s.runFor(answerTimeout)
		later = s.runTemplate(2, "SET key id")
	})
	s.runFor(answerTimeout)
	s.requireReply(s.startTemplate(2, "GET key"), model.FormatValue(model.Record{Exists: true, Value: later.id}))
}

// pausedForward pauses a node that does not hold the key of its write.
type pausedForward struct {
	silenceDuration time.Duration // For how long after the resume only the holder reaches the forwarder.
	requestDelay    time.Duration // Of the forwarder's first request for the holder's clock.
	holderOffset    time.Duration // The error of the holder's wall clock.
	holderStep      time.Duration // Like holderOffset, but without a restart, after which the holder would suspect a pause.
	pausesNeighbors bool          // The site's other nodes, except the holder, are paused too, and reach the forwarder.
}

func (c pausedForward) runScript(s *simulation) {
	holder, forwarder := s.findHolderAndForwarder()
	if c.holderOffset != 0 {
		s.hasWrongClocks = true
		s.restartWithSourceError(holder, c.holderOffset)
		s.waitUntilServing()
	}
	if c.holderStep != 0 {
		s.hasWrongClocks = true
		s.getNode(holder).sourceError.offset += c.holderStep
	}
	s.restartWithSourceError(forwarder, 0) // It then has no sample of the holder's clock.
	s.runFor(s.leasePeriod)
	s.addLinkFault(5*time.Second+c.silenceDuration, linkFault{isStalled: true, isAffected: func(from, to *node, _ transport.Channel) bool {
		return to.id == forwarder && from.id != holder && (!c.pausesNeighbors || from.site != to.site)
	}})
	if c.requestDelay != 0 {
		s.stallMessages(c.requestDelay, nodeIDs{forwarder}, nodeIDs{holder}, transport.LeaseChannel)
	}
	for _, id := range s.cluster.GetSiteNodes(s.getNode(holder).site) {
		if c.pausesNeighbors && id != holder && id != forwarder {
			s.startMachinePause(id, 5*time.Second)
		}
	}
	s.runPausedWrite(forwarder, 5*time.Second)
}

// pauseLeaderWithWrite pauses node 1 until write has ended, and requires that it does not overwrite a later one of node 1.
func (s *simulation) pauseLeaderWithWrite(write *operation) {
	s.pauseMachine(1, 5*time.Second, func() { s.runUntil(func() bool { return write.outcome != pending }) })
	s.waitUntilPauseDetected()
	s.requireNoOverwrite(s.startTemplate(1, "SET key id")) // It needs no record, so it could overtake the other.
}

func (s *simulation) waitUntilPauseDetected() {
	s.runUntil(func() bool { return s.getNode(1).process.engine.GetStatus().ClockPauseCount > 0 })
	s.runFor(time.Millisecond)
}

func (s *simulation) requireNoOverwrite(later *operation) {
	s.runFor(answerTimeout)
	if read := s.runTemplate(2, "GET key"); later.outcome == succeeded {
		s.requireCurrentValue(read, later)
	}
}

// submitValue sets a key that is outside the history.
func (s *simulation) submitValue(origin topology.NodeID, value string, priority command.Priority) (reply *string) {
	request := s.parseSlotCommand("SET", []byte(value))
	request.IsUrgent = priority == command.UnpipelinedPriority
	return s.submitRequest(origin, request, priority)
}

// requireLaterValue requires that the submitValue of "later", which returned reply, succeeds and is not overwritten.
func (s *simulation) requireLaterValue(reply *string) {
	s.runFor(2 * answerTimeout)
	read, err := command.Parse(2, [][]byte{[]byte("GET"), s.parseSlotCommand("SET", nil).Keys[0]})
	s.requireNoError(err)
	current := s.submitRequest(2, read, command.PipelinedPriority)
	s.runFor(answerTimeout)
	if *reply != "+OK\r\n" {
		s.failf("precondition", "the reply to the later write is %q, expected OK", *reply)
	}
	if expected := "$5\r\nlater\r\n"; *current != expected {
		s.failf("wrong-reply", "the value is %q, expected %q", *current, expected)
	}
}

// writeInTransit reaches node 1 just after its pause, and after a write that began later.
type writeInTransit struct {
	laterOrigin    topology.NodeID
	restartedNodes nodeIDs // During the pause.
	isQueued       bool    // The write cannot overtake the later one.
}

func (c writeInTransit) runScript(s *simulation) {
	const pauseDuration = 5 * time.Second
	origin := s.nodes[len(s.nodes)-1].id
	if s.hasWrongClocks = true; len(s.cluster.GetVoters(0)) > 1 {
		s.keepFirstLeader()
	}
	s.stallMessages(pauseDuration+2*s.maxLatency, nodeIDs{origin}, allNodes, transport.RequestChannel)
	s.delayPauseDetection()
	if c.isQueued {
		s.startLoadingWrite(origin)
	}
	write := s.startTemplate(origin, "SET key id")
	s.pauseMachine(1, pauseDuration, func() {
		s.runUntil(func() bool { return write.outcome != pending })
		s.crashNodes(c.restartedNodes...)
		s.startNodes(c.restartedNodes...)
	})
	s.runFor(s.maxLatency * 3 / 2) // The other nodes then count node 1 as live.
	s.requireNoOverwrite(s.startTemplate(c.laterOrigin, "SET key id"))
}

// delayPauseDetection keeps the lease replies from node 1 until a pause of 5 s has ended.
func (s *simulation) delayPauseDetection() {
	s.stallMessages(5*time.Second+3*s.maxLatency, allNodes, nodeIDs{1}, transport.LeaseChannel)
}

// keepFirstLeader leaves no majority that could replace node 1 during its pause.
func (s *simulation) keepFirstLeader() {
	s.hasWrongClocks = true
	s.crashNode(s.getNode(3))
	s.runTemplate(4, "SET key id")
}
