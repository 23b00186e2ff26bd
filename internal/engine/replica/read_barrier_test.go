package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// The expiry interval of a node without a clock source follows the voters' system clocks, which have no error bound.
func TestStoreBarrierWithoutClockSourceIncludesScheduledWrite(t *testing.T) {
	c := newTestCluster(t)
	holder := c.nodes[testVoterCount]
	r := holder.getReplica()
	holder.submitWrite(func([]byte, bool) {})
	c.runUntil("an intent", func() bool { return !r.state.Intents.IsEmpty() })

	const systemTime = int64(1.8e18)
	r.state.Intents.GetFirst().VisibleAt, r.state.Intents.GetFirst().MaxWait = systemTime+int64(time.Second), time.Minute
	holder.engine.clock.quorum.SetEstimate(clock.Estimate{At: c.now, Causal: clock.Interval{Earliest: systemTime, Latest: systemTime}, Symmetric: clock.Unbounded})
	require.Equal(t, r.state.Intents.GetFirst().Index, holder.engine.CreateStoreBarrier(0).index)
}
