package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// useScheduledWrites schedules every write, on paths that are much longer than the clock bound.
func useScheduledWrites(chosen *settings) {
	chosen.visibility.Mode, chosen.clockBound = replica.ScheduleAll, time.Millisecond
	chosen.minLatency, chosen.maxLatency, chosen.hasExactSources = 40*time.Millisecond, 50*time.Millisecond, true
}

// restartWithSourceError gives the node a source that is wrong from the start of its process.
func (s *simulation) restartWithSourceError(id topology.NodeID, offset time.Duration) {
	n := s.getNode(id)
	s.crashNode(n)
	n.sourceError = sourceError{offset: offset}
	s.startNode(n)
}

// runTemplate runs the command of commandForms that has template, and requires that it succeeds.
func (s *simulation) runTemplate(id topology.NodeID, template string) *operation {
	op := s.startCommand(s.getNode(id).process, s.slots[0], step{kind: findStepKind(template)})
	s.runUntil(func() bool { return op.outcome != pending })
	if op.outcome != succeeded {
		s.failf("unavailable", "%v did not succeed", op)
	}
	return op
}

// requireClockOffset requires that the node reports the expected offset, and a dispute unless that is zero.
func (s *simulation) requireClockOffset(id topology.NodeID, expected time.Duration) {
	status := s.getNode(id).process.engine.GetStatus()
	if offset := time.Duration(status.ClockOffsetMs * 1e6); (offset-expected).Abs() > time.Millisecond || status.IsClockDisputed != (expected != 0) {
		s.failf("clock-status", "node %d reports the offset %v and is_clock_disputed %v, expected %v", id, offset, status.IsClockDisputed, expected)
	}
}

// requireWriteLatency requires that a write through the node takes at most limit.
func (s *simulation) requireWriteLatency(id topology.NodeID, limit time.Duration) {
	op := s.runTemplate(id, "SET key id")
	if op.returnedAt-op.calledAt > limit {
		s.failf("slow-write", "%v took more than %v", op, limit)
	}
}

func (s *simulation) delayMessagesFrom(id topology.NodeID, delay, duration time.Duration) {
	s.addLinkFault(duration, linkFault{delay: delay, isAffected: func(from, _ *node, _ transport.Channel) bool { return from.id == id }})
}

var clockScenarios = []scenario{
	{"cut-without-majority-of-clocks", 3, 0, useScheduledWrites, func(s *simulation) {
		s.retireNode(3)
		s.restartWithSourceError(1, 0)
		s.restartWithSourceError(2, -time.Hour)
		s.checkWrites()
		for _, p := range s.listProcesses() {
			if wall := p.engine.ReadWallTime(0); wall.IsBounded() || wall.Earliest > wallEpoch {
				s.failf("clock-status", "node %d has the interval %+v, expected one that contains both sources", p.node.id, wall)
			}
		}
		s.startChangeReaders()
		s.runFor(s.leasePeriod)
		s.waitForChangeReaders()
		s.getNode(3).isRetired = false
	}},
	{"voter-sets-disagree-on-time", 3, 1, func(chosen *settings) { chosen.siteNodeCounts[0], chosen.rangeCount = 2, 4 }, func(s *simulation) {
		// Nodes 1 and 2 share a site, so the wrong clocks are a majority of only one of the two voter sets.
		s.getNode(2).wallOffset, s.getNode(3).wallOffset = 3*time.Second, 3*time.Second
		s.hasWrongClocks = true
		s.runFor(5 * s.leasePeriod)
		for range 100 {
			s.runFor(s.leasePeriod / 10)
			for _, p := range s.listProcesses() {
				if status := p.engine.GetStatus(); status.RangeCount == s.rangeCount && status.ClockBoundMs >= 0 {
					s.failf("clock-status", "node %d trusts one of two voter sets that contradict each other", p.node.id)
				}
			}
		}
	}},
	{"source-wrong-from-start", 3, 2, useScheduledWrites, func(s *simulation) {
		const offset = 35 * time.Millisecond // Less than any one-way delay.
		s.restartWithSourceError(4, offset)
		s.restartWithSourceError(5, -offset)
		s.repeatWrites(1, 3*time.Second)
		s.repeatWrites(4, time.Second)
		for index, expected := range []time.Duration{0, 0, 0, offset, -offset} {
			s.requireClockOffset(topology.NodeID(index+1), expected)
		}
	}},
	{"source-wrong-beside-one-voter", 1, 1, useScheduledWrites, func(s *simulation) {
		s.getNode(2).sourceError = sourceError{startedAt: s.now, rate: -0.01}
		s.repeatWrites(1, 3*time.Second)
	}},
	{"leader-source-an-hour-fast", 3, 1, useScheduledWrites, func(s *simulation) {
		s.getNode(1).sourceError.offset = time.Hour
		s.requireWriteLatency(4, time.Second)
		s.runTemplate(1, "SET key id EX seconds")
		s.runFor(10 * time.Second)
		s.requireClockOffset(1, time.Hour)
		if op := s.runTemplate(4, "GET key"); op.reply != nullReply || isLeader(s.getNode(1)) {
			s.failf("late-expiry", "%v follows the deadline, or node 1 still leads", op)
		}
	}},
	{"two-wrong-voters-start-first", 5, 1, useScheduledWrites, func(s *simulation) {
		for _, n := range s.nodes[:5] {
			s.crashNode(n)
		}
		for index, offset := range []time.Duration{time.Hour, time.Hour, 0, 0, 0} {
			s.restartWithSourceError(topology.NodeID(index+1), offset)
			s.runFor(3 * time.Second)
		}
		s.repeatWrites(6, time.Second)
		s.requireClockOffset(2, time.Hour)
		s.requireClockOffset(3, 0)
	}},
	{"wrong-site-has-most-nodes", 3, 0, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.siteNodeCounts, chosen.rangeCount, chosen.slotCount = []int{1, 1, 4}, 4, 3
	}, func(s *simulation) {
		for _, n := range s.nodes[2:] {
			n.sourceError.offset = 30 * time.Millisecond
		}
		s.repeatWrites(1, 2*time.Second)
		s.requireClockOffset(1, 0)
	}},
	{"wrong-site-stops-voting", 1, 2, useScheduledWrites, func(s *simulation) {
		s.dropMessages(nodeIDs{3}, allNodes, transport.SnapshotChannel) // Node 3 keeps the first configuration.
		sites := slices.Clone(s.cluster.Sites)
		sites[0].IsVoter, sites[1].IsVoter = false, true
		s.configureCluster(sites, s.cluster.Nodes)
		s.giveConfiguration(s.getNode(1).process)
		s.runFor(10 * time.Second)
		s.getNode(1).sourceError.offset = time.Hour
		s.repeatWrites(2, time.Second)
		s.requireClockOffset(1, time.Hour)
	}},
	{"wrong-source-starts-behind-a-queue", 3, 1, useScheduledWrites, func(s *simulation) {
		s.delayMessagesFrom(4, 60*time.Millisecond, 200*time.Millisecond)
		s.restartWithSourceError(4, 30*time.Millisecond)
		s.repeatWrites(1, 2*time.Second)
	}},
	{"wrong-source-and-lasting-queue", 3, 1, useScheduledWrites, func(s *simulation) {
		s.delayMessagesFrom(4, 60*time.Millisecond, time.Hour)
		s.getNode(4).sourceError.offset = 30 * time.Millisecond
		s.repeatWrites(1, 20*time.Second)
	}},
	{"wrong-source-in-partition", 3, 1, useScheduledWrites, func(s *simulation) {
		s.crashNode(s.getNode(4))
		s.getNode(4).drift = maxSymmetricDrift
		s.restartWithSourceError(4, 30*time.Millisecond)
		s.runFor(2 * time.Second)
		s.isolateNode(4)
		s.fastReadError = 5 * time.Millisecond
		s.runFor(5 * time.Second)
	}},
	{"asymmetric-paths", 3, 1, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.maxAsymmetry = 30 * time.Millisecond
	}, func(s *simulation) {
		s.repeatWrites(1, 2*time.Second)
		s.requireClockOffset(4, 15*time.Millisecond)
	}},
	{"disputed-source-and-asymmetric-paths", 3, 1, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.maxAsymmetry = 30 * time.Millisecond
	}, func(s *simulation) {
		s.restartWithSourceError(4, -25*time.Millisecond) // Its symmetric quorum estimate is 15 ms behind too.
		s.repeatWrites(1, 3*time.Second)
		s.requireClockOffset(4, -10*time.Millisecond)
	}},
	{"wrong-source-and-stated-asymmetry", 3, 1, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.statedAsymmetries = map[string]time.Duration{"site-4": 30 * time.Millisecond, "site-2": -20 * time.Millisecond}
	}, func(s *simulation) {
		s.requireClockOffset(2, 0)
		s.requireClockOffset(4, 0)
		s.getNode(4).sourceError.offset = 15 * time.Millisecond
		s.repeatWrites(1, 2*time.Second)
	}},
	{"expiry-without-sources", 3, 1, useScheduledWrites, func(s *simulation) {
		for index, offset := range []time.Duration{time.Hour, 0, 0, -time.Hour} {
			s.nodes[index].unboundedUntil = never
			s.restartWithSourceError(s.nodes[index].id, offset)
		}
		s.waitUntilServing()
		for _, template := range []string{"SET key id EX seconds", "SET key id PXAT unix-milliseconds"} {
			written := s.runTemplate(4, template)
			s.runTemplate(4, "PTTL key")
			last := written.getLastCommand()
			s.runFor(max(last.timeToLive, last.absoluteDeadline-s.now) + 2*s.maxLatency)
			if op := s.runTemplate(4, "GET key"); op.reply != nullReply {
				s.failf("late-expiry", "%v follows the deadline of %v", op, written)
			}
		}
	}},
	{"voter-overestimates-suspend", 1, 2, useLongGrants, func(s *simulation) {
		s.isolateNode(2)
		s.startWrite(3, 0) // Node 3 lets the writes pass the pause check.
		s.runFor(10 * time.Millisecond)
		s.suspendProcess(s.getNode(1).process, 10*time.Millisecond, 2*time.Second)
		s.runFor(200 * time.Millisecond)
		s.repeatWrites(1, time.Second) // These have the age of the grant in their acknowledgements.
	}},
	{"holder-overestimates-suspend", 1, 1, func(chosen *settings) {
		useScheduledWrites(chosen)
		chosen.visibility.LeadCoversExpiry = true
	}, func(s *simulation) {
		s.startWrite(1, 0)
		s.runFor(250 * time.Millisecond) // The entry is released, and waits for its visibility time.
		s.suspendProcess(s.getNode(2).process, time.Millisecond, 2*time.Second)
		s.runFor(time.Second)
	}},
}
