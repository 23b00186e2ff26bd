//go:build long

package client_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/history"
)

var roundCount = flag.Int("fault-rounds", 1, "how often TestHistoryUnderFaults injects each fault")

const (
	sharedKeyCount = 16
	// A node's pause of longPause outlasts the deadline of the attempts that wait in its sockets.
	longPause  = 5500 * time.Millisecond
	shortPause = 1500 * time.Millisecond
)

// faultRun records the calls of all clients.
type faultRun struct {
	t                                         *testing.T
	startTime                                 time.Time
	recorder                                  history.Recorder
	lastValue                                 atomic.Uint64
	failedReadCount, writeCount, refusedCount atomic.Int64
	uncertainCount, uncertainOnceCount        atomic.Int64
}

func parseNumber(value []byte, absent uint64) uint64 {
	if value == nil {
		return absent
	}
	return getValue(strconv.ParseUint(string(value), 10, 64))
}

func formatNumber(number uint64) []byte { return fmt.Append(nil, number) }

func (r *faultRun) classifyWrite(err error) history.Outcome {
	switch r.writeCount.Add(1); {
	case err == nil:
		return history.Succeeded
	case errors.Is(err, client.ErrUncertain):
		r.uncertainCount.Add(1)
		return history.Indeterminate
	default:
		r.refusedCount.Add(1)
		assert.ErrorIs(r.t, err, client.ErrRefused)
		return history.Refused
	}
}

// readSharedKey reads a register if key is even, and otherwise a counter.
func (r *faultRun) readSharedKey(c *client.Client, key uint64) uint64 {
	operation := history.Operation{Key: key, Kind: history.Read, Value: history.InitialBit, Start: time.Since(r.startTime)}
	if key%2 == 1 {
		operation.Kind, operation.Value = history.ReadCounter, 0
	}
	values, err := c.GetMany(r.t.Context(), fmt.Sprint("shared:", key))
	if err != nil {
		r.failedReadCount.Add(1)
		return history.InitialBit
	}
	operation.Value, operation.End = parseNumber(values[0], operation.Value), time.Since(r.startTime)
	r.recorder.Record(operation)
	return operation.Value
}

func (r *faultRun) writeSharedKey(c *client.Client, random *rand.Rand) {
	operation := history.Operation{Key: random.Uint64N(sharedKeyCount), Kind: history.Write, Value: r.lastValue.Add(1)}
	ctx, key, expected, isSet := r.t.Context(), fmt.Sprint("shared:", operation.Key), r.readSharedKey(c, operation.Key), true
	var err error
	switch operation.Start = time.Since(r.startTime); {
	case operation.Key%2 == 1:
		var total int64
		total, err = c.Increment(ctx, key, 1)
		operation.Kind, operation.Value = history.Increment, uint64(total)
	case expected != history.InitialBit && random.IntN(2) == 0:
		operation.Kind, operation.Expected = history.CompareAndSet, expected
		isSet, err = c.CompareAndSet(ctx, key, formatNumber(expected), formatNumber(operation.Value), 0)
	default:
		err = c.Set(ctx, key, formatNumber(operation.Value), 0)
	}
	if operation.End, operation.Outcome = time.Since(r.startTime), r.classifyWrite(err); err == nil && !isSet {
		operation.Outcome = history.Mismatched
	} else if operation.Outcome == history.Indeterminate && operation.Kind != history.Write {
		r.uncertainOnceCount.Add(1)
	}
	r.recorder.Record(operation)
}

// writeInOrder writes rising numbers to a key of its own, often with a timeout that abandons them. It returns each outcome.
func (r *faultRun) writeInOrder(running context.Context, c *client.Client, key string, random *rand.Rand) (outcomes []history.Outcome) {
	for running.Err() == nil {
		ctx, cancel := context.WithTimeout(r.t.Context(), []time.Duration{5 * time.Millisecond, 300 * time.Millisecond, 10 * time.Second}[random.IntN(3)])
		var commands []client.Command
		for range 1 + random.IntN(2) {
			// GET makes the client use ONCE.
			arguments := []string{key, fmt.Sprint(len(outcomes) + len(commands)), "GET"}
			commands = append(commands, client.NewCommand("SET", arguments[:2+random.IntN(2)]...))
		}
		results, _ := c.RunPipeline(ctx, commands...)
		cancel()
		for index, result := range results {
			if outcomes = append(outcomes, r.classifyWrite(result.Err)); index < len(results)-1 {
				outcomes[len(outcomes)-1] = history.Indeterminate // The change stream has the last value of a transaction.
			}
		}
	}
	return outcomes
}

// checkOrder compares the outcomes of writeInOrder with the change stream. It is stricter than linearizability, under which
// an uncertain write may take effect at any later time.
func checkOrder(t *testing.T, key string, outcomes []history.Outcome, applied []uint64) {
	require.IsIncreasing(t, applied, key)
	for number, outcome := range outcomes {
		if _, isApplied := slices.BinarySearch(applied, uint64(number)); outcome != history.Indeterminate {
			require.Equal(t, outcome == history.Succeeded, isApplied, "write %d of %s", number, key)
		}
	}
}

// collectChanges returns the values of each key of writeInOrder, up to the deletion of keyCount of them.
func collectChanges(ctx context.Context, c *client.Client, cursor client.Cursor, keyCount int) (map[string][]uint64, error) {
	valuesByKey, errComplete := make(map[string][]uint64), errors.New("complete")
	err := c.FollowChanges(ctx, cursor, client.ChangeConsumer{Pattern: "ordered:*", HandleChanges: func(changes []client.Change) error {
		for _, change := range changes {
			if change.Value != nil {
				valuesByKey[change.Key] = append(valuesByKey[change.Key], parseNumber(change.Value, 0))
			} else if keyCount--; keyCount == 0 {
				return errComplete
			}
		}
		return nil
	}})
	if errors.Is(err, errComplete) {
		err = nil
	}
	return valuesByKey, err
}

func injectFaults(t *testing.T, cluster *devcluster.Cluster) {
	ctx := t.Context()
	partition := func(ctx context.Context, site string) error { return cluster.PartitionSites(ctx, site) }
	heal := func(ctx context.Context, _ string) error { return cluster.HealNetwork(ctx) }
	for _, fault := range []struct {
		begin, end func(context.Context, string) error
		duration   time.Duration
		targets    []string
	}{
		{cluster.PauseNode, cluster.ResumeNode, shortPause, []string{"edge-0"}},
		{cluster.KillNode, cluster.StartNode, shortPause, []string{"edge-1"}},
		{partition, heal, 2 * shortPause, []string{"edge"}},
		{cluster.PauseNode, cluster.ResumeNode, longPause, []string{"edge-0", "edge-1", "a-0"}},
		{cluster.KillNode, cluster.StartNode, shortPause, []string{"a-0", "a-1"}},
		{cluster.PauseNode, cluster.ResumeNode, shortPause, []string{"b-0"}},
		{partition, heal, 2 * shortPause, []string{"b"}},
	} {
		for _, target := range fault.targets {
			require.NoError(t, fault.begin(ctx, target))
		}
		time.Sleep(fault.duration)
		for _, target := range fault.targets {
			require.NoError(t, fault.end(ctx, target))
		}
		time.Sleep(shortPause)
	}
}

// With NODE_BINARY, each restarted node is upgraded to this source tree.
func TestHistoryUnderFaults(t *testing.T) {
	const writersPerSite = 8
	cluster := getValue(startCluster(filepath.Join(t.TempDir(), "cluster")))
	t.Cleanup(func() { require.NoError(t, cluster.Remove()) })
	require.NoError(t, cluster.SetExecutable(executable))
	observer, sites := connectClient(t, client.Options{ConfigPath: cluster.GetConfigPath(), Site: "c"}), []string{"edge", "a", "b"}
	cursor := getValue(observer.GetCursor(t.Context()))

	run, outcomes := &faultRun{t: t, startTime: time.Now()}, make([][]history.Outcome, len(sites)*writersPerSite)
	running, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	var clients []*client.Client
	for _, site := range sites {
		clients = append(clients, connectClient(t, client.Options{ConfigPath: cluster.GetConfigPath(), Site: site}))
	}
	for index := range outcomes {
		c := clients[index%len(clients)]
		newRandom := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(uint64(index), stream)) }
		workers.Go(func() { outcomes[index] = run.writeInOrder(running, c, fmt.Sprint("ordered:", index), newRandom(0)) })
		workers.Go(func() {
			for random := newRandom(1); running.Err() == nil; {
				run.writeSharedKey(c, random)
			}
		})
		workers.Go(func() {
			for random := newRandom(2); running.Err() == nil; time.Sleep(3 * time.Millisecond) {
				run.readSharedKey(c, random.Uint64N(sharedKeyCount))
			}
		})
	}
	for range *roundCount {
		injectFaults(t, cluster)
	}
	stop()
	workers.Wait()

	for key := range uint64(sharedKeyCount) {
		run.readSharedKey(observer, key)
	}
	for index, c := range clients {
		t.Logf("site %s: %+v", sites[index], c.GetStatistics())
		require.Positive(t, c.GetStatistics().FallbackCount)
	}
	t.Logf("%d failed reads; %d writes, of which %d refused and %d uncertain; %d uncertain increments and compare-and-sets",
		run.failedReadCount.Load(), run.writeCount.Load(), run.refusedCount.Load(), run.uncertainCount.Load(), run.uncertainOnceCount.Load())
	require.Empty(t, history.Check(run.recorder.GetOperations(), history.Options{}))
	for index := range outcomes {
		require.Equal(t, 1, getValue(observer.Delete(t.Context(), fmt.Sprint("ordered:", index))))
	}
	applied := getValue(collectChanges(t.Context(), observer, cursor, len(outcomes)))
	for index := range outcomes {
		checkOrder(t, fmt.Sprint("ordered:", index), outcomes[index], applied[fmt.Sprint("ordered:", index)])
	}
	require.Zero(t, run.failedReadCount.Load())
	require.Positive(t, run.uncertainCount.Load())
	require.Greater(t, run.writeCount.Load()-run.uncertainCount.Load()-run.refusedCount.Load(), int64(1000))
}
