package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// A rate limiter sends 3,000 increments a second of keys that expire in 1.1 to 2.4 s. Other clients of its node write 800 KB at once.
func TestBurstRefusesNoIncrementOfExpiringCounter(t *testing.T) {
	t.Parallel()
	chosen := getScenarioSettings(3, 1)
	chosen.getLatency = func(_, _ int) time.Duration { return 125 * time.Millisecond }
	refusedCount := 0
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		s.runFor(6 * time.Second)
		origin := s.getNode(4)
		s.submitCommands(origin, command.PipelinedPriority, 10, "SET c%d 0 PX 5000")
		s.runFor(2600 * time.Millisecond)
		var replyCounts []map[string]int
		for round := range 130 {
			if round == 10 {
				s.submitCommands(origin, command.UnpipelinedPriority, 400, "SET {limit}:%d "+strings.Repeat("x", 2000))
			}
			for range 3 {
				replyCounts = append(replyCounts, s.submitCommands(origin, command.UnpipelinedPriority, 10, "INCR c%d"))
			}
			s.runFor(10 * time.Millisecond)
		}
		s.runFor(answerTimeout)
		for _, counts := range replyCounts {
			refusedCount += counts["TRYAGAIN"]
		}
	})
	require.Nil(t, result.Violation)
	assert.Zero(t, refusedCount, "refused increments")
}
