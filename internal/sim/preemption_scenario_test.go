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
	{"read-during-grant-with-intent", 3, 1, func(chosen *settings) {
		chosen.visibility.Mode, chosen.leasePeriod = replica.ScheduleAll, 2*time.Second
		chosen.getLatency = func(from, to int) time.Duration {
			return chooseValue(from+to == 5, time.Millisecond, 2*time.Millisecond)
		}
	}, func(s *simulation) {
		// Voter 3 grants without the entries. Voter 2 keeps the intent for its next reply, which it sends once the stalled
		// requests arrive: after the release, and early enough to grant. The holder then logs that voter 2 is live again.
		for writeDelay := 250 * time.Millisecond; writeDelay < 280*time.Millisecond; writeDelay += 4 * time.Millisecond {
			s.dropMessages(nodeIDs{1}, nodeIDs{4})
			s.dropMessages(nodeIDs{1, 2}, nodeIDs{3}, transport.RaftChannel)
			s.runFor(time.Second)
			sentCount := s.getNode(4).sentMessageCount
			s.runUntil(func() bool { return s.getNode(4).sentMessageCount > sentCount })
			s.addLinkFault(297*time.Millisecond, linkFault{isStalled: true, isAffected: func(from, to *node, _ transport.Channel) bool {
				return from.id == 4 && to.id == 2
			}})
			s.runFor(writeDelay)
			s.runTemplate(1, "SET key id")
			s.runFor(100 * time.Millisecond)
			s.healLinks()
			s.runFor(time.Second)
		}
	}},
}
