package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestLostWritesDoNotKeepADeliveryWindowFull(t *testing.T) {
	var window DeliveryWindow
	now := clock.Instant(time.Hour)
	window.AddWrite(now, 16<<20)
	require.Less(t, window.GetUsage(now, time.Second), 1.0, "one write")
	window.AddWrite(now, 16<<20)
	require.GreaterOrEqual(t, window.GetUsage(now, time.Second), 1.0)
	window.ConfirmWrites(now, window.AddWrite(now, 1))
	require.Zero(t, window.GetUsage(now, time.Second), "after the confirmation of a later write")
	window.AddWrite(now, 1)
	require.Zero(t, window.GetUsage(now.Add(deliveryTimeout+1), time.Second))
}

func TestAdmissionWaitsForCommits(t *testing.T) {
	var admission Admission[int]
	now := clock.Instant(time.Hour)
	var offsets CommitOffsets
	for range 2 * burstGain {
		require.True(t, admission.CanAdmitAtOnce(now, OrdinaryClass))
		offsets.AddRequest(OrdinaryClass, admission.AdmitWrite(now, OrdinaryClass, maxDeliveryCharge))
	}
	require.False(t, admission.CanAdmitAtOnce(now, OrdinaryClass))
	ticket := admission.Queue.AddWrite(now, 0, Flow{}, maxDeliveryCharge)
	require.Nil(t, admission.FindDueTicket(now))
	admission.RecordCommit(now, offsets)
	require.Same(t, ticket, admission.FindDueTicket(now))
}

func TestLateFeedShrinksOnlyACommitWindowThatHasAQueue(t *testing.T) {
	var admission Admission[int]
	now := clock.Instant(time.Hour)
	// fillWindow returns the bytes that pass, and commits them after delay. They then no longer count towards the rate.
	fillWindow := func(delay time.Duration) (byteCount int) {
		var offsets CommitOffsets
		for ; admission.commits[OrdinaryClass].hasCapacity(now, 1); byteCount += 1 << 10 {
			offsets.AddRequest(OrdinaryClass, admission.AdmitWrite(now, OrdinaryClass, 1<<10))
		}
		now = now.Add(delay)
		require.False(t, admission.CanAdmitAtOnce(now, OrdinaryClass))
		admission.RecordCommit(now, offsets)
		now = now.Add(3 * deliveryRatePeriod)
		return byteCount
	}
	admission.SetLateFeed(true)
	require.Equal(t, burstGain*MinDeliveryWindow, fillWindow(2*maxCommitQueueDelay))
	require.Equal(t, MinDeliveryWindow/lateFeedDivisor, fillWindow(0))
	admission.SetLateFeed(false)
	require.Equal(t, MinDeliveryWindow, fillWindow(0))
}
