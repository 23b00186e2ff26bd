package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing"
)

func TestRefusalDelayGrowsWithRefusedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay refusalDelay
		measureCalls := func(ctx context.Context, callCount int, err error) time.Duration {
			var calls sync.WaitGroup
			startedAt := time.Now()
			for range callCount {
				calls.Go(func() { delay.delayIfExcess(ctx, err) })
			}
			calls.Wait()
			return time.Since(startedAt)
		}
		require.Zero(t, measureCalls(t.Context(), 1, nil))
		require.Zero(t, measureCalls(t.Context(), 1, ErrRefused))
		require.Equal(t, 100*delayPerRefusedCall, measureCalls(t.Context(), 100, routing.ErrReadBacklog))
		require.Equal(t, delayPerRefusedCall, measureCalls(t.Context(), 1, routing.ErrWriteBacklog))
		delay.waitingCount.Store(1 << 20)
		require.Equal(t, maxRefusalDelay, measureCalls(t.Context(), 1, routing.ErrReadBacklog))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.Equal(t, time.Millisecond, measureCalls(ctx, 1, routing.ErrReadBacklog))
	})
}
