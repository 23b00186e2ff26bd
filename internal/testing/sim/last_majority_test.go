package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
)

// TestPausesWithinLastMajority crashes two voters, and pauses two of the others in turn during the elections, as the CPU
// cost of thousands of elections does. The pauses must not abort the elections.
func TestPausesWithinLastMajority(t *testing.T) {
	t.Parallel()
	const pauseDuration = 220 * time.Millisecond
	network, err := wan.LoadTopology("world8")
	require.NoError(t, err)
	for _, pauseDelay := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond, 700 * time.Millisecond} {
		measured := &episode{touched: map[*node]bool{}}
		result := runScript(1, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
			run := startTimingRun(s, 4*time.Millisecond)
			run.runFor(5 * run.leasePeriod)
			run.current = measured
			for _, crashed := range s.nodes[:2] {
				measured.touched[crashed] = true
				s.restartNode(crashed, 3*run.leasePeriod)
			}
			run.runFor(pauseDelay)
			for _, paused := range s.nodes[2:4] {
				s.pauseProcess(paused.process, pauseDuration)
				run.runFor(200 * time.Millisecond)
			}
			run.runFor(2 * run.leasePeriod)
		})
		require.Nil(t, result.Violation)
		if maxLatency := writeTargets[1] + 2*pauseDuration; measured.slowestWrite > maxLatency || measured.failureCount > 0 {
			t.Errorf("pauseDelay %v: %d failed writes and one of %v, expected none above %v",
				pauseDelay, measured.failureCount, measured.slowestWrite, maxLatency)
		}
	}
}
