package keyscan

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

// LimitedScanner bounds the connections that clients' commands open to other nodes, about one for each interval.
type LimitedScanner struct {
	scanner         resp.KeyScanner
	connectionLimit int
	connections     *semaphore.Weighted
}

// NewLimitedScanner wraps scanner, whose queries then use at most connectionLimit connections together.
func NewLimitedScanner(scanner resp.KeyScanner, connectionLimit int) LimitedScanner {
	return LimitedScanner{scanner, connectionLimit, semaphore.NewWeighted(int64(connectionLimit))}
}

// runQuery stops waiting for query shortly after ctx has ended, because a read of the store that waits for repairs ignores ctx.
// The query keeps its connections until it returns. After an error, the caller must not read what query writes.
func (s LimitedScanner) runQuery(ctx context.Context, connectionCount int, query func() error) error {
	const cancellationTimeout = 500 * time.Millisecond // The query's own error names the cause.
	weight := int64(min(connectionCount, s.connectionLimit))
	if err := s.connections.Acquire(ctx, weight); err != nil {
		return fmt.Errorf("wait for earlier commands: %w", err)
	}
	result := make(chan error, 2)
	stop := context.AfterFunc(ctx, func() {
		time.AfterFunc(cancellationTimeout, func() { result <- fmt.Errorf("read the store: %w", ctx.Err()) })
	})
	defer stop()
	go func() {
		defer s.connections.Release(weight)
		result <- query()
	}()
	return <-result
}

// CountKeys implements resp.KeyScanner.
func (s LimitedScanner) CountKeys(ctx context.Context, intervals []resp.RangeInterval) (int64, error) {
	var keyCount int64
	if err := s.runQuery(ctx, len(intervals), func() (err error) {
		keyCount, err = s.scanner.CountKeys(ctx, intervals)
		return err
	}); err != nil {
		return 0, err
	}
	return keyCount, nil
}

// ScanKeys implements resp.KeyScanner.
func (s LimitedScanner) ScanKeys(ctx context.Context, position uint64, end topology.RangeID, limit int) ([][]byte, uint64, error) {
	var page scanPage
	if err := s.runQuery(ctx, 1, func() (err error) {
		page.Keys, page.Next, err = s.scanner.ScanKeys(ctx, position, end, limit)
		return err
	}); err != nil {
		return nil, 0, err
	}
	return page.Keys, page.Next, nil
}
