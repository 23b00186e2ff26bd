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
