package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestExcessWaitsForCreditAndForItsCommit(t *testing.T) {
	const size = 1 << 20
	var admission Admission[int]
	now := clock.Instant(time.Minute)
	var offsets CommitOffsets
	require.True(t, admission.HasRoomForExcess(now, size, PipelinedExcess))
	admission.AdmitExcess(now, size, &offsets)
	require.False(t, admission.HasRoomForExcess(now, size, PipelinedExcess), "the window is full")
	require.True(t, admission.HasRoomForExcess(now, maxUnchargedExcess, PipelinedExcess))
	require.True(t, admission.HasWaitingExcess(now))
	require.True(t, admission.HasRoomForExcess(now, maxSmallExcess, PipelinedExcess), "a small excess has its own limits")
	require.True(t, admission.hasCredit(now), "requests have their own limits")

	admittedCount := 1
	for admission.RecordCommit(now, offsets); admission.HasRoomForExcess(now, size, PipelinedExcess); admittedCount++ {
		admission.AdmitExcess(now, size, &offsets)
		admission.RecordCommit(now, offsets)
	}
	require.Equal(t, 17, admittedCount, "the credit is 16 MiB")
	require.True(t, admission.HasRoomForExcess(now, size, UnpipelinedExcess))
}

func TestFullExcessWindowsOutlastTheQueueDelayAndPassUnchargedEntries(t *testing.T) {
	for _, size := range []int{maxSmallExcess, 1 << 20} {
		var admission Admission[int]
		now := clock.Instant(time.Minute)
		require.True(t, admission.HasRoomForExcess(now, size, PipelinedExcess))
		for range 1 << 20 / size {
			admission.AdmitExcess(now, size, new(CommitOffsets))
		}
		now = now.Add(MaxQueueDelay)
		require.False(t, admission.HasRoomForExcess(now, size, PipelinedExcess), "size %d", size)
		require.True(t, admission.HasRoomForExcess(now, maxUnchargedExcess, PipelinedExcess), "size %d", size)
	}
}

func TestExcessEstimateFollowsRecentWrites(t *testing.T) {
	var estimate ExcessEstimate
	now := clock.Instant(time.Minute)
	estimate.AddSample(now, maxUnchargedExcess)
	require.Zero(t, estimate.GetMean(now))
	for range 32 {
		estimate.AddSample(now, 2000)
	}
	require.InEpsilon(t, 2000, estimate.GetMean(now), 0.05)
	require.Zero(t, estimate.GetMean(now.Add(2*deliveryTimeout)))
}

func TestOnlySmallRepliesPassAFullExcessWindow(t *testing.T) {
	const isPipelined, hasWrites = true, false
	for size, isExpectedToPass := range map[int]bool{maxSmallExcess: true, 2 * maxSmallExcess: false} {
		var admission Admission[int]
		now := clock.Instant(time.Minute)
		for admission.HasRoomForExcess(now, size, PipelinedExcess) {
			admission.AdmitExcess(now, size, new(CommitOffsets))
		}
		require.Equal(t, isExpectedToPass, admission.HasRoomForExcess(now, size, GetExcessPriority(size, hasWrites, isPipelined)), "size %d", size)
	}
}
