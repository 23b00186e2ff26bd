package policy

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestTransitIgnoresBatchingAndReportsQueue(t *testing.T) {
	const batchInterval = 32 * time.Millisecond
	var transit Transit
	random, now := rand.New(rand.NewPCG(1, 2)), clock.Instant(time.Hour)
	addBatch := func(queueDelay time.Duration) time.Duration {
		now = now.Add(batchInterval)
		transit.AddSample(now, int64(now), int64(now.Add(200*time.Millisecond+queueDelay))+random.Int64N(int64(80*time.Millisecond)))
		return transit.GetQueueDelay(now)
	}
	for range 2000 {
		require.Less(t, addBatch(0), 50*time.Millisecond)
	}
	for range 6 {
		addBatch(100 * time.Millisecond)
	}
	require.Greater(t, transit.GetQueueDelay(now), 60*time.Millisecond)
	require.Zero(t, transit.GetQueueDelay(now.Add(time.Second)))
}

func TestTransitIgnoresPause(t *testing.T) {
	const batchInterval, pathDelay = 48 * time.Millisecond, 100 * time.Millisecond
	var transit Transit
	proposedAt := clock.Instant(time.Hour)
	addBatch := func(resumedAt clock.Instant) time.Duration {
		proposedAt = proposedAt.Add(batchInterval)
		arrivedAt := max(proposedAt.Add(pathDelay), resumedAt)
		transit.AddSample(arrivedAt, int64(proposedAt), int64(arrivedAt))
		return transit.GetQueueDelay(arrivedAt)
	}
	for range 100 {
		addBatch(0)
	}
	resumedAt := proposedAt.Add(pathDelay + 260*time.Millisecond)
	for range 4 {
		addBatch(resumedAt)
	}
	require.Less(t, addBatch(resumedAt), 10*time.Millisecond, "after the last batch that has waited")
}
