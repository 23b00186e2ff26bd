package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
)

// TestLeasesThroughConsecutiveFaults starts each episode as soon as every node is ready, so that the state which one
// fault leaves in the lease policy meets the next.
func TestLeasesThroughConsecutiveFaults(t *testing.T) {
	t.Parallel()
	const episodeCount = 12
	network, err := wan.LoadTopology(*timingTopology)
	require.NoError(t, err)
	// A rollback and a flap outlast their durations, so they would add a third faulted voter to the next episode.
	kinds := slices.DeleteFunc(slices.Clone(failoverFaults), func(kind faultKind) bool { return kind.name == "rollback" || kind.name == "flap" })
	kinds = append(kinds, faultKind{"few", cutFromNearestVoters(1, 3)})
	runSeeds(t, max(*failoverSeedCount/4, 1), func(seed uint64) {
		result := runScript(seed, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
			f := startTimingRun(s, 20*time.Millisecond)
			previous := ""
			for range episodeCount {
				e := f.runEpisode(episodeMix{func(random *rand.Rand) int { return random.IntN(3) }, time.Second}, kinds)
				f.runFor(f.leasePeriod / 2)
				f.waitUntilServing()
				if e.unleasedTime > 0 {
					t.Errorf("seed %d,%s after%s: untouched nodes lack a lease for %v (first %s)", seed, e.name, previous, e.unleasedTime, e.firstUnleasedDetail)
				}
				previous = e.name
			}
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	})
}
