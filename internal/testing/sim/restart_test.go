package sim

import (
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/network/transport"
)

// restartSaturatedVoters lets each voter handle one record per range and recordInterval from each other voter.
func restartSaturatedVoters(seed uint64, recordInterval time.Duration) Result {
	const rangeCount = 128
	chosen := getScenarioSettings(5, 1)
	chosen.rangeCount, chosen.maxBatchBytes = rangeCount, 1
	return runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.addLinkFault(time.Hour, linkFault{messageInterval: recordInterval / rangeCount, isAffected: func(_, _ *node, channel transport.Channel) bool {
			return channel == transport.RaftChannel
		}})
		for _, n := range s.nodes {
			n.schedulingDelay = 10 * time.Millisecond
			s.restartNode(n, 0)
		}
		s.waitUntilServing()
	})
}

func TestRestartOfSaturatedVoters(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		if result := restartSaturatedVoters(seed, time.Second/2); result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
}
