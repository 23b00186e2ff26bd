package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestCoarseGridHalvesTheWaitsWhileAHolderAsksForIt(t *testing.T) {
	t.Parallel()
	network, err := wan.LoadTopology("world8")
	require.NoError(t, err)
	var declinedCounts [3]int
	var writeLatencies [3]time.Duration
	result := runScript(1, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
		run := startTimingRun(s, 2*time.Millisecond)
		run.runFor(4 * run.leasePeriod)
		holder := s.nodes[s.voterSiteCount].process.engine
		for phase, isFrequent := range []bool{false, true, false} {
			holder.SetFrequentClockWaits(isFrequent)
			run.runFor(time.Second)
			for index := range 5000 {
				s.runFor(310 * time.Microsecond)
				key := run.rangeKeys[index%run.rangeCount]
				_, isServed := holder.ReadLocal(topology.HashSlot(key), [][]byte{key}, make([]storage.Record, 1), new([]byte))
				declinedCounts[phase] += chooseValue(isServed, 0, 1)
			}
			writeLatencies[phase] = run.measureMedianWrite()
		}
	})
	require.Nil(t, result.Violation)
	t.Logf("declined reads %v, median writes %v", declinedCounts, writeLatencies)
	for _, finePhase := range []int{0, 2} {
		require.Less(t, declinedCounts[1], declinedCounts[finePhase]*3/4)
		require.Less(t, writeLatencies[1], writeLatencies[finePhase]+policy.MaxVisibilityGrid)
	}
}
