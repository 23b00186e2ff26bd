package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestShardsTickAndFlushAtTheSameTimes(t *testing.T) {
	const tickInterval, flushInterval = 50 * time.Millisecond, 10 * time.Millisecond
	listFlushTimes := func(index int, lateness time.Duration) (times []clock.Instant) {
		e := &Engine{options: Options{NodeID: 7, Shard: topology.Shard{Index: index, Count: 2}}, flushInterval: flushInterval}
		for e.clock.now = clock.Instant(time.Hour + lateness); len(times) < 100; e.clock.now = e.nextFlushAt.Add(lateness) {
			if e.clock.now >= e.nextTickAt {
				e.nextTickAt = e.getNextTickTime(tickInterval)
				require.LessOrEqual(t, e.nextTickAt.Sub(e.clock.now), tickInterval)
			}
			e.nextFlushAt = min(e.getNextFlushTime(), e.nextTickAt)
			require.Positive(t, e.nextFlushAt.Sub(e.clock.now))
			require.LessOrEqual(t, e.nextFlushAt.Sub(e.clock.now), flushInterval)
			times = append(times, e.nextFlushAt)
		}
		return times
	}
	require.Subset(t, listFlushTimes(0, 0), listFlushTimes(1, 3*time.Millisecond)[:90])
}
