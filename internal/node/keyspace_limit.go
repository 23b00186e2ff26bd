package node

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"leasekv/internal/resp"
	"leasekv/internal/topology"
)

// limitedKeyspace bounds the connections that clients' commands open to other nodes, about one for each interval.
type limitedKeyspace struct {
	keyspace        resp.Keyspace
	connectionLimit int
	connections     *semaphore.Weighted
}

func newLimitedKeyspace(keyspace resp.Keyspace, connectionLimit int) limitedKeyspace {
	return limitedKeyspace{keyspace, connectionLimit, semaphore.NewWeighted(int64(connectionLimit))}
}

func (k limitedKeyspace) acquireConnections(ctx context.Context, count int) (release func(), _ error) {
	weight := int64(min(count, k.connectionLimit))
	if err := k.connections.Acquire(ctx, weight); err != nil {
		return nil, fmt.Errorf("wait for earlier commands: %w", err)
	}
	return func() { k.connections.Release(weight) }, nil
}

// CountKeys implements resp.Keyspace.
func (k limitedKeyspace) CountKeys(ctx context.Context, intervals []resp.RangeInterval) (int64, error) {
	release, err := k.acquireConnections(ctx, len(intervals))
	if err != nil {
		return 0, err
	}
	defer release()
	return k.keyspace.CountKeys(ctx, intervals)
}

// ScanKeys implements resp.Keyspace.
func (k limitedKeyspace) ScanKeys(ctx context.Context, position uint64, end topology.RangeID, limit int) ([][]byte, uint64, error) {
	release, err := k.acquireConnections(ctx, 1)
	if err != nil {
		return nil, 0, err
	}
	defer release()
	return k.keyspace.ScanKeys(ctx, position, end, limit)
}
