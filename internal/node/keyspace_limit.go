package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

// limitedKeyspace bounds the connections that clients' commands open to other nodes, about one for each interval.
type limitedKeyspace struct {
	keyspace        resp.KeyScanner
	connectionLimit int
	connections     *semaphore.Weighted
}

func newLimitedKeyspace(keyspace resp.KeyScanner, connectionLimit int) limitedKeyspace {
	return limitedKeyspace{keyspace, connectionLimit, semaphore.NewWeighted(int64(connectionLimit))}
}

// runQuery stops waiting for query shortly after ctx has ended, because a read of the store that waits for repairs ignores ctx.
// The query keeps its connections until it returns. After an error, the caller must not read what query writes.
func (k limitedKeyspace) runQuery(ctx context.Context, connectionCount int, query func() error) error {
	const cancellationTimeout = 500 * time.Millisecond // The query's own error names the cause.
	weight := int64(min(connectionCount, k.connectionLimit))
	if err := k.connections.Acquire(ctx, weight); err != nil {
		return fmt.Errorf("wait for earlier commands: %w", err)
	}
	result := make(chan error, 2)
	stop := context.AfterFunc(ctx, func() {
		time.AfterFunc(cancellationTimeout, func() { result <- fmt.Errorf("read the store: %w", ctx.Err()) })
	})
	defer stop()
	go func() {
		defer k.connections.Release(weight)
		result <- query()
	}()
	return <-result
}

// CountKeys implements resp.Keyspace.
func (k limitedKeyspace) CountKeys(ctx context.Context, intervals []resp.RangeInterval) (int64, error) {
	var keyCount int64
	if err := k.runQuery(ctx, len(intervals), func() (err error) {
		keyCount, err = k.keyspace.CountKeys(ctx, intervals)
		return err
	}); err != nil {
		return 0, err
	}
	return keyCount, nil
}

// ScanKeys implements resp.Keyspace.
func (k limitedKeyspace) ScanKeys(ctx context.Context, position uint64, end topology.RangeID, limit int) ([][]byte, uint64, error) {
	var page scanPage
	if err := k.runQuery(ctx, 1, func() (err error) {
		page.Keys, page.Next, err = k.keyspace.ScanKeys(ctx, position, end, limit)
		return err
	}); err != nil {
		return nil, 0, err
	}
	return page.Keys, page.Next, nil
}
