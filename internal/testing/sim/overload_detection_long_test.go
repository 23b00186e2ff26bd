//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// measureFailoverOnContendedCPUs isolates voter 2 for partitionDuration, crashes voter 1 two lease periods later, and
// returns the longest latency of the writes at the other two.
func measureFailoverOnContendedCPUs(t *testing.T, partitionDuration time.Duration) (maxLatency time.Duration) {
	scenarioSettings := getScenarioSettings(3, 0)
	scenarioSettings.rangeCount, scenarioSettings.slotCount = 16, 16
	result := runScript(*firstSeed, getTraceOutput(), scenarioSettings, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		s.runFor(5 * s.leasePeriod)
		for _, n := range s.nodes {
			n.schedulingDelay = 50 * time.Millisecond
		}
		s.runFor(s.leasePeriod)
		s.isolateNode(2)
		s.runFor(partitionDuration)
		s.healLinks()
		s.runFor(2 * s.leasePeriod)
		writes := startOpenLoad(s, s.nodes[1:], 50, 100)
		s.crashNodes(1)
		s.runFor(2 * answerTimeout)
		maxLatency = writes.maxLatency
	})
	require.Nil(t, result.Violation)
	t.Logf("after a partition of %v, the slowest write took %v", partitionDuration, maxLatency)
	return maxLatency
}

func TestEarlierPartitionDelaysNoFailoverOnContendedCPUs(t *testing.T) {
	t.Parallel()
	assert.LessOrEqual(t, measureFailoverOnContendedCPUs(t, 0), promisedWriteTime)
	assert.LessOrEqual(t, measureFailoverOnContendedCPUs(t, 3500*time.Millisecond), promisedWriteTime)
}
