package sim

import (
	"time"

	"leasekv/internal/replica"
	"leasekv/internal/transport"
)

// preemptionScenarios interleave a local read with the engine's handling of a grant.
var preemptionScenarios = []scenario{
	{"lease-returns-during-read", 1, 1, nil, func(s *simulation) {
		s.dropFeed(2)
		s.addLinkFault(time.Second, linkFault{isStalled: true, isAffected: func(_, _ *node, _ transport.Channel) bool { return true }})
		s.runTemplate(1, "SET key id")
		s.preemptions = []time.Duration{2 * time.Second} // Between the first view, which has no intent, and the lease check.
		s.runTemplate(2, "GET key")
	}},
	{"read-during-grant-with-intent", 3, 2, func(chosen *settings) {
		chosen.visibility.Mode = replica.ScheduleAll
		// The distance of node 5 makes the lead long.
		chosen.getLatency = func(from, to int) time.Duration {
			return chooseValue[time.Duration](max(from, to) == 4, 30, 2) * time.Millisecond
		}
	}, func(s *simulation) {
		// Voter 3 grants to node 4 without the entries. Voter 2 keeps the intent for its next reply, which it sends once
		// the stalled requests arrive: after the write is visible, and early enough to grant. Node 4 then logs that voter 2
		// is live again, which is the preemption point.
		s.dropMessages(nodeIDs{1}, nodeIDs{4})
		s.dropMessages(nodeIDs{1, 2}, nodeIDs{3}, transport.RaftChannel)
		// One of the delays puts the visibility time, which is on a grid, between the end of the lease and that of the stall.
		for writeDelay := 140 * time.Millisecond; writeDelay < 200*time.Millisecond; writeDelay += 8 * time.Millisecond {
			s.runFor(6 * s.leasePeriod) // A recent change of liveness makes the silence timeout longer than the stall.
			sentCount := s.getNode(4).sentMessageCount
			s.runUntil(func() bool { return s.getNode(4).sentMessageCount > sentCount })
			s.addLinkFault(297*time.Millisecond, linkFault{isStalled: true, isAffected: func(from, to *node, _ transport.Channel) bool {
				return from.id == 4 && to.id == 2
			}})
			s.runFor(writeDelay)
			s.startWrite(1, 0)
		}
		s.runFor(time.Second)
	}},
}
