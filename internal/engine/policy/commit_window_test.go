package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestOnlyRecurringQueuesEndTheAllowanceForJitter(t *testing.T) {
	window, now := commitWindow{baseDelay: 200 * time.Millisecond, jitter: 400 * time.Millisecond}, clock.Instant(time.Hour)
	measureAllowedDelayAfterQueue := func() float64 {
		var offset DeliveryOffset
		for range 1000 {
			offset = window.AddWrite(now, unitSize)
		}
		for range 2 {
			now = now.Add(1100 * time.Millisecond)
			require.False(t, window.hasCapacity(now, 1))
		}
		window.ConfirmWrites(now, offset)
		require.True(t, window.hasCapacity(now, 1))
		return window.getAllowedSize() / window.bytesPerSecond
	}
	require.InDelta(t, 1, measureAllowedDelayAfterQueue(), 0.01)
	require.InDelta(t, 0.4, measureAllowedDelayAfterQueue(), 0.01)
	now = now.Add(commitQueueHistoryDuration)
	require.InDelta(t, 1, measureAllowedDelayAfterQueue(), 0.01)
}

func TestWritesThatWaitedForAnOutageAreNoQueue(t *testing.T) {
	var admission Admission[int]
	window, now := &admission.commits[OrdinaryClass], clock.Instant(time.Hour)
	for range 1000 {
		window.AddWrite(now, unitSize)
	}
	hasQueueAfter := func(delay time.Duration) bool {
		now = now.Add(delay)
		window.hasCapacity(now, 1)
		return window.hasRecentQueue()
	}
	require.True(t, hasQueueAfter(2*time.Second))
	admission.RecordOutage(now)
	require.False(t, hasQueueAfter(window.getMaxDelay()))
	require.True(t, hasQueueAfter(time.Millisecond))
}
