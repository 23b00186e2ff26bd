//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// runOnThreeVoters uses the sites of the matrix of scripts/overload.
func runOnThreeVoters(t *testing.T, rangeCount int, script func(*simulation)) {
	t.Helper()
	network, err := wan.LoadTopology("../../../scripts/overload/world3.json")
	require.NoError(t, err)
	chosen := getTimingSettingsWithVoters(network, 3)
	chosen.rangeCount = rangeCount
	result := runScript(*firstSeed, getTraceOutput(), chosen, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		s.runFor(4 * s.leasePeriod) // The preferred voters lead.
		script(s)
	})
	require.Nil(t, result.Violation)
}

// The writes that wait for paused voters must not count as a queue once those have resumed.
func TestWritesAreAcceptedAfterPauseOfMajority(t *testing.T) {
	t.Parallel()
	const pauseDuration, recoveryTime = 3 * time.Second, 1500 * time.Millisecond
	for name, firstPausedIndex := range map[string]int{"other voters": 1, "all voters": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnThreeVoters(t, 32, func(s *simulation) {
				writes := startOpenLoad(s, s.nodes[:1], 5000, 2048)
				writes.priority = command.PipelinedPriority
				s.runFor(3 * time.Second)
				for _, n := range s.nodes[firstPausedIndex:] {
					s.pauseProcess(n.process, pauseDuration)
				}
				s.runFor(pauseDuration + recoveryTime)
				measureLoads(s, 5*time.Second, writes)
				assert.Zero(t, writes.failureCount, "writes %v", writes)
			})
		})
	}
}
