package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayOfWriteBatch(t *testing.T) {
	const now, latency = time.Hour, latencyPerBatchInterval * time.Millisecond
	for name, test := range map[string]struct {
		purpose                              linkPurpose
		replyLatency, lastBatchAge, expected time.Duration
	}{
		"after a pause":       {ordinaryLink, latency, time.Millisecond, 0},
		"frequent writes":     {ordinaryLink, latency, time.Millisecond / 4, 3 * time.Millisecond / 4},
		"several batches":     {ordinaryLink, latency, -time.Second, time.Millisecond},
		"slow replies":        {ordinaryLink, time.Minute, 0, maxBatchInterval},
		"fast replies":        {ordinaryLink, time.Millisecond, 0, 0},
		"urgent writes":       {urgentLink, latency, 0, 0},
		"watched transaction": {reservedLink, latency, 0, 0},
	} {
		key := writeLinkKey{purpose: test.purpose}
		l, previous := &writeLink{writeLinkKey: key, replyLatency: test.replyLatency}, &writeLink{lastBatchDueAt: now - test.lastBatchAge}
		(&Writer{links: map[writeLinkKey][]*writeLink{key: {previous, l}}}).scheduleBatch(l, now)
		require.Equal(t, test.expected, max(l.batchDueAt-now, 0), name)
	}
}

func TestWriteBatchStaysBelowBulkThreshold(t *testing.T) {
	const now = time.Hour
	busy := &writeLink{inFlight: make([]*writeAttempt, 1000)}
	collecting := &writeLink{queue: make([]*writeAttempt, 1), batchDueAt: now}
	links := []*writeLink{busy, collecting}
	for range maxBurstCount {
		selected, isCollectingBatch := selectSharedLink(links, now)
		require.Same(t, collecting, selected)
		require.True(t, isCollectingBatch)
		selected.countAttempt(now)
	}
	selected, _ := selectSharedLink(links, now)
	require.Same(t, busy, selected)
	selected, isCollectingBatch := selectSharedLink(links, now+2*burstPeriod)
	require.Same(t, collecting, selected)
	require.False(t, isCollectingBatch, "its sender is blocked")
}
