package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/settings"
)

func TestRecordReadEndsWithPauseOrLapse(t *testing.T) {
	for gap, isConfirmed := range map[time.Duration]bool{settings.SpreadTimeout: true, time.Millisecond: false} {
		var read recordRead
		now := clock.Instant(time.Hour)
		read.markValid(now)
		for range 10 {
			now = now.Add(time.Second)
			require.True(t, read.extendValidity(now, true))
		}
		now = now.Add(gap)
		require.False(t, read.extendValidity(now, isConfirmed))
		require.False(t, read.extendValidity(now, true))
	}
}
