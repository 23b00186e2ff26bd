package routing

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
)

// A suspension of the client's machine stops its monotonic clock, so the clocks of the nodes appear to step forward.
func TestWriteIsNotResentAfterSuspension(t *testing.T) {
	for _, rule := range []ResendRule{ResendOnce, ResendRecorded} {
		var attemptCount atomic.Int64
		writer := startWriter(t, routingtest.StartCluster(t, func(request routingtest.Request) string {
			if attemptCount.Add(1) > 1 {
				return "+OK\r\n"
			}
			request.Node.ClockLag.Store(int64(-time.Hour))
			return routingtest.CloseConnection
		}, "a-0"), testAttemptLifetime)
		err := <-startWrite(writer, rule, Write{}).done
		require.ErrorIs(t, err, ErrUncertain)
		require.ErrorIs(t, err, errSuspended)
		require.EqualValues(t, 1, attemptCount.Load())
		require.NoError(t, <-startWrite(writer, rule, Write{}).done, "a write that starts after the suspension")
	}
}
