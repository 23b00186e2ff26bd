package keyscan

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

type blockingKeyScanner struct {
	resp.KeyScanner
	intervalCount atomic.Int64
	released      chan struct{}
}

func (k *blockingKeyScanner) CountKeys(_ context.Context, intervals []resp.RangeInterval) (int64, error) {
	k.intervalCount.Add(int64(len(intervals)))
	<-k.released
	return 0, nil
}

func TestConcurrentKeyCountsOpenFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocking := &blockingKeyScanner{released: make(chan struct{})}
		limited := NewLimitedScanner(blocking, 25)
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

func (k *blockingKeyScanner) ScanKeys(context.Context, uint64, topology.RangeID, int) ([][]byte, uint64, error) {
	<-k.released
	return nil, 0, nil
}

func TestKeyScanQueryOfBlockedStoreEndsWithinAnswerTime(t *testing.T) {
	for name, runQuery := range map[string]func(context.Context, resp.KeyScanner) error{
		"count": func(ctx context.Context, k resp.KeyScanner) error { _, err := k.CountKeys(ctx, nil); return err },
		"scan":  func(ctx context.Context, k resp.KeyScanner) error { _, _, err := k.ScanKeys(ctx, 0, 1, 1); return err },
	} {
		synctest.Test(t, func(t *testing.T) {
			blocking, startedAt := &blockingKeyScanner{released: make(chan struct{})}, time.Now()
			time.AfterFunc(time.Minute, func() { close(blocking.released) })
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			assert.ErrorIs(t, runQuery(ctx, NewLimitedScanner(blocking, 25)), context.DeadlineExceeded, name)
			assert.Less(t, time.Since(startedAt), 4*time.Second, name)
			<-blocking.released
		})
	}
}
