package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/rangelog"
)

func TestExpirationHistoryDropsTimesOfClocksThatWereAhead(t *testing.T) {
	const now, key = int64(1_800_000_000_000), "key"
	for _, test := range []struct{ recordedAt, expectedStart, expectedExpiration int64 }{
		{now + 1250, now + 1250, now + 1250}, // A seal, and the rounding of the stored bound.
		{now + time.Hour.Milliseconds(), now, 0},
	} {
		r := &replica{engine: &Engine{}}
		e, history := r.engine, &r.engine.maintenance.expiry.history
		e.options.MemoryBytes, e.clock.expiryTime.Latest, r.expiry.unrecordedUntil = 1<<30, now*int64(time.Millisecond), test.recordedAt
		history.recordExpiration(e, rangelog.HashKey([]byte(key)), replacedExpiration{expiresAt: test.recordedAt})
		require.Equal(t, test.expectedStart, r.updateHistoryStart())
		require.Equal(t, test.expectedExpiration, history.findExpirationSince([]byte(key), now).expiresAt)

		e.clock.expiryTime.Latest += int64(5 * time.Second)
		history.recordExpiration(e, rangelog.HashKey([]byte(key)), replacedExpiration{expiresAt: now + 4000})
		require.Equal(t, test.expectedStart, r.updateHistoryStart())
		require.Equal(t, now+4000, history.findExpirationSince([]byte(key), now).expiresAt)
	}
}
