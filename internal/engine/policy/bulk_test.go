package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// The model's reads are delayed above a write rate that congests no node.
func TestOnlyBulkWritesYieldToDelayedReads(t *testing.T) {
	const ticksPerSecond, harmlessRate = 20, 4000
	var admission Admission[int]
	now, lastRate := clock.Instant(time.Hour), 0
	feedback := Feedback{Utilization: 0.3, Delay: 300 * time.Millisecond, HasDelayedReads: func() bool { return lastRate > harmlessRate }}
	runSeconds := func(seconds, ordinaryRate, bulkRate int) (admittedBulkRate, refusedCount int) {
		for range seconds * ticksPerSecond {
			now = now.Add(time.Second / ticksPerSecond)
			admission.Update(now, feedback)
			admitted, refused := offerWrites(&admission, now, queueCounts{0, ordinaryRate / ticksPerSecond, bulkRate / ticksPerSecond})
			lastRate, admittedBulkRate, refusedCount = (admitted[1]+admitted[2])*ticksPerSecond, admittedBulkRate+admitted[2], refusedCount+refused[1]
		}
		return admittedBulkRate / seconds, refusedCount
	}
	runSeconds(10, 1000, 20000)
	bulkRate, refusedCount := runSeconds(20, 1000, 20000)
	require.InDelta(t, 2700, bulkRate, 300)
	require.Zero(t, refusedCount)

	runSeconds(3, 2*harmlessRate, 20000)
	_, refusedCount = runSeconds(10, 2*harmlessRate, 20000)
	require.Zero(t, refusedCount)

	feedback.HasDelayedReads = func() bool { return false }
	runSeconds(35, 0, 20000)
	bulkRate, _ = runSeconds(5, 0, 20000)
	require.InDelta(t, 20000, bulkRate, 2000)
}
