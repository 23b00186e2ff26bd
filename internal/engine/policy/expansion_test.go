package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestExpansionWaitsForCreditAndForItsCommit(t *testing.T) {
	const size = 1 << 20
	admission := Admission[int]{rates: rateController{limit: minRate}}
	now := clock.Instant(time.Minute)
	var offsets CommitOffsets
	require.True(t, admission.HasCapacityForExpansion(now, size, PipelinedExpansion))
	admission.AdmitExpansion(now, OrdinaryClass, size, &offsets)
	require.False(t, admission.HasCapacityForExpansion(now, size, PipelinedExpansion), "the window is full")
	require.True(t, admission.HasCapacityForExpansion(now, maxUnchargedExpansion, PipelinedExpansion))
	require.True(t, admission.HasWaitingExpansion(now))
	require.True(t, admission.HasCapacityForExpansion(now, maxSmallExpansion, PipelinedExpansion), "a small expansion has its own limits")
	require.True(t, admission.hasCredit(now, OrdinaryClass), "requests have their own limits")

	admittedCount := 1
	for admission.RecordCommit(now, offsets); admission.HasCapacityForExpansion(now, size, PipelinedExpansion); admittedCount++ {
		admission.AdmitExpansion(now, OrdinaryClass, size, &offsets)
		admission.RecordCommit(now, offsets)
	}
	require.Equal(t, 17, admittedCount, "the credit is 16 MiB")
	require.True(t, admission.HasCapacityForExpansion(now, size, UnpipelinedExpansion))
}

func TestFullExpansionWindowsOutlastTheQueueDelayAndPassUnchargedEntries(t *testing.T) {
	for _, size := range []int{maxSmallExpansion, 1 << 20} {
		admission := Admission[int]{rates: rateController{limit: minRate}}
		now := clock.Instant(time.Minute)
		require.True(t, admission.HasCapacityForExpansion(now, size, PipelinedExpansion))
		for range 1 << 20 / size {
			admission.AdmitExpansion(now, OrdinaryClass, size, new(CommitOffsets))
		}
		now = now.Add(MaxQueueDelay)
		require.False(t, admission.HasCapacityForExpansion(now, size, PipelinedExpansion), "size %d", size)
		require.True(t, admission.HasCapacityForExpansion(now, maxUnchargedExpansion, PipelinedExpansion), "size %d", size)
	}
}

func TestExpansionEstimateFollowsRecentWrites(t *testing.T) {
	var estimate ExpansionEstimate
	now := clock.Instant(time.Minute)
	estimate.AddSample(now, maxUnchargedExpansion)
	require.Zero(t, estimate.GetMean(now))
	for range 32 {
		estimate.AddSample(now, 2000)
	}
	require.InEpsilon(t, 2000, estimate.GetMean(now), 0.05)
	require.Zero(t, estimate.GetMean(now.Add(2*deliveryTimeout)))
}

func TestOnlySmallRepliesPassAFullExpansionWindow(t *testing.T) {
	const isPipelined, hasWrites = true, false
	for size, isExpectedToPass := range map[int]bool{maxSmallExpansion: true, 2 * maxSmallExpansion: false} {
		admission := Admission[int]{rates: rateController{limit: minRate}}
		now := clock.Instant(time.Minute)
		for admission.HasCapacityForExpansion(now, size, PipelinedExpansion) {
			admission.AdmitExpansion(now, OrdinaryClass, size, new(CommitOffsets))
		}
		require.Equal(t, isExpectedToPass, admission.HasCapacityForExpansion(now, size, GetExpansionPriority(size, hasWrites, isPipelined)), "size %d", size)
	}
}
