package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

// fixedClock returns one reading, with an ElapsedError of 4 ms from ReadFast.
type fixedClock clock.Reading

func (c fixedClock) Read() clock.Reading { return clock.Reading(c) }

func (c fixedClock) ReadFast() clock.Reading {
	c.Elapsed, c.ElapsedError = c.Elapsed.Add(2*time.Millisecond), 4*time.Millisecond
	return clock.Reading(c)
}

func TestErrorOfReadFastMakesNoReadWait(t *testing.T) {
	const trueTime, bound = int64(1.8e18), int64(time.Millisecond)
	c := newTestCluster(t)
	holder := c.nodes[testVoterCount]
	r, wall := holder.getReplica(), clock.Interval{Earliest: trueTime - bound, Latest: trueTime + bound}
	holder.submitWrite(func([]byte, bool) {})
	c.runUntil("an intent", func() bool { return !r.state.Intents.IsEmpty() })
	holder.engine.options.Clock = fixedClock{Elapsed: c.now, Wall: wall}
	holder.engine.clock.quorum.SetEstimate(clock.Estimate{At: c.now, Causal: wall, Symmetric: wall})

	for visibleAt, expected := range map[int64]bool{trueTime + 2*bound: true, trueTime + bound: false} {
		r.state.Intents.GetFirst().VisibleAt, r.state.Intents.GetFirst().MaxWait = visibleAt, time.Second
		_, isServed := holder.engine.ReadLocal(0, [][]byte{[]byte("counter")}, make([]storage.Record, 1), new([]byte))
		require.Equal(t, expected, isServed, "visibleAt is %v ahead", time.Duration(visibleAt-trueTime))
	}
}
