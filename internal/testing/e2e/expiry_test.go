package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// The keys share a range, so most are still stored when the first read finds one expired.
func TestListingOmitsExpiredKeys(t *testing.T) {
	const transactionCount, keysPerTransaction = 20, 1000
	cluster, keys := startScannedCluster(t, 1)
	ctx, client, deadline := t.Context(), connectToNode(t, cluster, "b-0"), time.Now().Add(4*time.Second)
	for transactionIndex := range transactionCount {
		waitUntil(t, func() error {
			transaction := client.TxPipeline()
			for index := range keysPerTransaction {
				transaction.Do(ctx, "SET", fmt.Sprintf("{limit}:%d:%d", transactionIndex, index), 1, "PXAT", deadline.UnixMilli())
			}
			_, err := transaction.Exec(ctx)
			return err
		})
	}
	time.Sleep(time.Until(deadline))
	waitUntil(t, func() error {
		if count, err := client.DBSize(ctx).Result(); err != nil || int(count) != len(keys) {
			return fmt.Errorf("DBSIZE is %d with error %w, expected %d", count, err, len(keys))
		}
		return nil
	})
	require.ElementsMatch(t, keys, finishScan(t, client, 0))
	require.ErrorIs(t, client.Get(ctx, "{limit}:0:0").Err(), redis.Nil)
	t.Log(time.Since(deadline), client.Info(ctx, "keyspace").Val())
}
