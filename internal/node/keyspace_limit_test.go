package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"leasekv/internal/resp"
)

type blockingKeyspace struct {
	resp.Keyspace
	intervalCount atomic.Int64
	released      chan struct{}
}

func (k *blockingKeyspace) CountKeys(_ context.Context, intervals []resp.RangeInterval) (int64, error) {
	k.intervalCount.Add(int64(len(intervals)))
	<-k.released
	return 0, nil
}

func TestConcurrentKeyCountsOpenFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocking := &blockingKeyspace{released: make(chan struct{})}
		limited := newLimitedKeyspace(blocking, 25)
		for range 100 {
			go func() {
				_, err := limited.CountKeys(t.Context(), make([]resp.RangeInterval, 6))
				assert.NoError(t, err)
			}()
		}
		synctest.Wait()
		assert.EqualValues(t, 24, blocking.intervalCount.Load())
		close(blocking.released)
		synctest.Wait()
		assert.EqualValues(t, 600, blocking.intervalCount.Load())
	})
}
