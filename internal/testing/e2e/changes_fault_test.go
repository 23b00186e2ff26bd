package e2e

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/config"
)

const chainCount = 4

// chainChecker writes chains of keys, each after the reply to its predecessor, which is usually in another range.
// A consistent cut therefore has a prefix of each chain.
type chainChecker struct {
	*testing.T
	client        *changestream.Client
	writtenCounts [chainCount]atomic.Int64

	mutex sync.Mutex
	// firstTimes has the time of each key's first change. A write may be repeated.
	firstTimes   map[string]changestream.Time
	completeTime changestream.Time
	readErr      error
}

func formatChainKey(chain int, index int64) string { return fmt.Sprintf("chain:%d:%d", chain, index) }

func startChainChecker(t *testing.T, options changestream.Options, writer redis.Cmdable) *chainChecker {
	client, err := changestream.Connect(t.Context(), options)
	require.NoError(t, err)
	cursor, err := client.GetCurrentCursor(t.Context())
	require.NoError(t, err)
	c := &chainChecker{T: t, client: client, firstTimes: map[string]changestream.Time{}}
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	goroutines.Go(func() { c.readChanges(t.Context(), cursor) })
	for chain := range chainCount {
		goroutines.Go(func() {
			for count := &c.writtenCounts[chain]; t.Context().Err() == nil; {
				if writer.Set(t.Context(), formatChainKey(chain, count.Load()), "", 0).Err() == nil {
					count.Add(1)
				} else {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	return c
}

func (c *chainChecker) readChanges(ctx context.Context, cursor *changestream.Cursor) {
	lastIndexes := make([]uint64, len(cursor.Ranges))
	err := c.client.Read(ctx, changestream.ReadOptions{Cursor: cursor, Match: "chain:*"}, changestream.Consumer{
		AddChanges: func(changes []changestream.Change) error {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for _, change := range changes {
				if change.Time <= c.completeTime || change.Index <= lastIndexes[change.Range] {
					return fmt.Errorf("change %+v follows the complete time %v and index %d", change, c.completeTime, lastIndexes[change.Range])
				}
				if lastIndexes[change.Range] = change.Index; c.firstTimes[string(change.Key)] == 0 {
					c.firstTimes[string(change.Key)] = change.Time
				}
			}
			return nil
		},
		Checkpoint: func(cursor *changestream.Cursor) error {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.completeTime = cursor.GetCompleteTime()
			return nil
		},
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readErr = err
}

// requireProgress waits for further writes, and checks the stream up to them and an export.
func (c *chainChecker) requireProgress() {
	c.Helper()
	var counts [chainCount]int64
	for chain := range counts {
		counts[chain] = c.writtenCounts[chain].Load() + 5
		require.Eventually(c, func() bool { return c.writtenCounts[chain].Load() >= counts[chain] }, time.Minute, time.Millisecond)
	}
	now := changestream.Time(time.Now().UnixMilli())
	exported := map[string]bool{}
	var exportedMutex sync.Mutex
	exportTime, err := c.client.Export(c.Context(), "chain:*", func(records []changestream.Record) error {
		exportedMutex.Lock()
		defer exportedMutex.Unlock()
		for _, record := range records {
			if exported[string(record.Key)] {
				return fmt.Errorf("key %s is exported twice", record.Key)
			}
			exported[string(record.Key)] = true
		}
		return nil
	})
	require.NoError(c, err)
	require.GreaterOrEqual(c, exportTime, now)
	require.Eventually(c, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.completeTime >= now || c.readErr != nil
	}, 2*time.Minute, 10*time.Millisecond)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.NoError(c, c.readErr)
	for chain, count := range counts {
		for index := range count {
			require.Greater(c, c.firstTimes[formatChainKey(chain, index)], c.firstTimes[formatChainKey(chain, index-1)], formatChainKey(chain, index))
		}
		var prefixLength int64
		for ; exported[formatChainKey(chain, prefixLength)]; prefixLength++ {
			delete(exported, formatChainKey(chain, prefixLength))
		}
		require.GreaterOrEqual(c, prefixLength, count)
	}
	require.Empty(c, exported, "keys whose predecessor is not in the export")
}

func TestChangeStreamContinuesThroughFaults(t *testing.T) {
	cluster, ctx := startFourSites(t), t.Context()
	configuration, err := config.Load(cluster.GetConfigPath())
	require.NoError(t, err)
	c := startChainChecker(t, changestream.Options{Config: configuration, Site: "a"}, connectToNode(t, cluster, "d-0"))
	c.requireProgress()
	require.NoError(t, cluster.KillNode(ctx, "a-0"))
	c.requireProgress()
	require.NoError(t, cluster.StartNode(ctx, "a-0"))
	require.NoError(t, cluster.WaitUntilReady(ctx))
	c.requireProgress()
	require.NoError(t, cluster.PartitionSites(ctx, "a"))
	c.requireProgress()
}
