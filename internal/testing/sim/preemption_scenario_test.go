package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/network/transport"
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
}
