package sim

import (
	"testing"
	"time"

	"leasekv/internal/transport"
)

// TestRestartOfSaturatedVoters lets each voter handle two records per range and second from each other voter.
func TestRestartOfSaturatedVoters(t *testing.T) {
	t.Parallel()
	const rangeCount = 128
	chosen := getScenarioSettings(5, 1)
	chosen.rangeCount, chosen.maxBatchBytes = rangeCount, 1
	for seed := uint64(1); seed <= 3; seed++ {
		result := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			s.waitUntilServing()
			s.addLinkFault(time.Hour, linkFault{messageInterval: time.Second / rangeCount / 2, isAffected: func(_, _ *node, channel transport.Channel) bool {
				return channel == transport.RaftChannel
			}})
			for _, n := range s.nodes {
				n.schedulingDelay = 10 * time.Millisecond
				s.restartNode(n, 0)
			}
			s.waitUntilServing()
		})
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
}
