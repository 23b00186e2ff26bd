//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestIdleClusterAcceptsABurstFromADistantOrigin(t *testing.T) {
	t.Parallel()
	chosen := getScenarioSettings(5, 1)
	chosen.rangeCount, chosen.getLatency = 64, func(_, _ int) time.Duration { return 125 * time.Millisecond }
	result := runScript(*firstSeed, getTraceOutput(), chosen, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		for _, burst := range []struct{ writeCount, valueSize int }{{2500, 2 << 10}, {2500, 2 << 10}, {100, 64 << 10}} {
			s.runFor(6 * time.Second)
			writes := startOpenLoad(s, s.nodes[s.voterSiteCount:], 50*burst.writeCount, burst.valueSize)
			writes.priority = chooseValue(burst.writeCount > 100, command.PipelinedPriority, command.UnpipelinedPriority)
			s.runFor(time.Second / 50)
			writes.rate = 1
			s.runFor(answerTimeout)
			assert.GreaterOrEqual(t, writes.successCount, burst.writeCount)
			assert.Zero(t, writes.failureCount)
		}
	})
	require.Nil(t, result.Violation)
}

func TestIdleClusterAcceptsABurstOf20Megabytes(t *testing.T) {
	t.Parallel()
	for originIndex := range 3 {
		runOnTopology(t, "world8", func(s *simulation) {
			s.runFor(6 * time.Second)
			writes := startOpenLoad(s, s.nodes[s.voterSiteCount+originIndex:][:1], 100_000, 2<<10)
			writes.priority = command.PipelinedPriority
			s.runFor(time.Second / 10)
			writes.rate = 1
			s.runFor(answerTimeout)
			assert.Positive(t, writes.successCount)
			assert.Zero(t, writes.failureCount, "origin %d", originIndex)
		})
	}
}
