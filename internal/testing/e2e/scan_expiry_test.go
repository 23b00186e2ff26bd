package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// Without a clock source, the far site is certain of a deadline about 100 ms after the voters.
func TestKeyCountOmitsKeyThatReadHasFoundExpired(t *testing.T) {
	t.Parallel()
	cluster, ctx := startClockCluster(t, "clock.source=none"), t.Context()
	voter, farSite := connectToNode(t, cluster, "a-0"), connectToNode(t, cluster, "d-0")
	waitUntil(t, func() error { return voter.Set(ctx, "token", "value", 4*time.Second).Err() })
	require.Eventually(t, func() bool { return errors.Is(voter.Get(ctx, "token").Err(), redis.Nil) }, time.Minute, time.Millisecond)
	var keyCount int64
	waitUntil(t, func() (err error) {
		keyCount, err = farSite.DBSize(ctx).Result()
		return err
	})
	require.Zero(t, keyCount)
}
