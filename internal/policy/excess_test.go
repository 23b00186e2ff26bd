package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/clock"
)

func TestExcessWaitsForCreditAndForItsCommit(t *testing.T) {
	const size = 1 << 20
	var admission Admission[int]
	now := clock.Instant(time.Minute)
	require.True(t, admission.HasRoomForExcess(now, size, true))
	offset := admission.AdmitExcess(now, size)
	require.True(t, admission.HasRoomForExcess(now, maxUnchargedExcess, true))
	require.True(t, admission.hasCredit(now), "requests have their own credit and window")

	now = now.Add(MaxQueueDelay)
	require.False(t, admission.HasRoomForExcess(now, size, true), "the window is full")
	require.True(t, admission.HasWaitingExcess(now))
	admission.RecordCommit(now, CommitOffsets{Excess: offset})
	require.True(t, admission.HasRoomForExcess(now, size, true))

	admission.RecordCommit(now, CommitOffsets{Excess: admission.AdmitExcess(now, size)})
	require.False(t, admission.HasRoomForExcess(now, size, true), "the credit is negative")
	require.True(t, admission.HasRoomForExcess(now, size, false))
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
