package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const (
	connectionCount = 10
	// A case sends at most these operations, on at most these bytes of values.
	maxWriteCount, maxWriteBytes = 100, 40 << 20
	maxReadCount, maxReadBytes   = 10_000, 400 << 20
	bulkPipelineDepth            = 100
	operationTimeout             = 2 * time.Minute
)

type runner struct {
	cluster *devcluster.Cluster
	client  *redis.Client
	// tags holds hash tags by whether the node of client forwards their reads.
	tags         map[bool][]string
	caseCount    int
	refusalCount atomic.Int64
}

type measurement struct{ label, result string }

func newRunner(ctx context.Context, cluster *devcluster.Cluster) (*runner, error) {
	node, err := cluster.FindNode("madrid-0")
	if err != nil {
		return nil, err
	}
	r := &runner{cluster: cluster, tags: map[bool][]string{}, client: redis.NewClient(&redis.Options{
		Addr: node.ClientAddress, Protocol: 2, PoolSize: connectionCount, MaxRetries: -1, ReadTimeout: operationTimeout,
	})}
	nodeID, err := r.client.ClusterMyID(ctx).Result()
	if err != nil {
		return nil, err
	}
	intervals, err := r.client.ClusterSlots(ctx).Result() //nolint:staticcheck // Cluster clients route by this reply.
	for index := range 64 {
		tag := fmt.Sprintf("{%d}", index)
		for _, interval := range intervals {
			if slot := int(topology.HashSlot([]byte(tag))); interval.Start <= slot && slot <= interval.End {
				isForwarded := interval.Nodes[0].ID != nodeID
				r.tags[isForwarded] = append(r.tags[isForwarded], tag)
			}
		}
	}
	return r, err
}

// executePipeline resends the commands that were refused. Any other error ends the benchmark.
func (r *runner) executePipeline(ctx context.Context, commands [][]any) error {
	for deadline := time.Now().Add(operationTimeout); ; time.Sleep(20 * time.Millisecond) {
		pipeline := r.client.Pipeline()
		for _, arguments := range commands {
			pipeline.Do(ctx, arguments...)
		}
		replies, _ := pipeline.Exec(ctx) // Each reply has its own error.
		var refused [][]any
		for _, reply := range replies {
			if err := reply.Err(); redis.HasErrorPrefix(err, "TRYAGAIN") && time.Now().Before(deadline) {
				refused = append(refused, reply.Args())
			} else if err != nil && !errors.Is(err, redis.Nil) {
				return err
			}
		}
		if commands = refused; len(commands) == 0 {
			return nil
		}
		r.refusalCount.Add(int64(len(commands)))
	}
}

// executeAll runs pipelines on all connections, closed loop, and returns their sorted latencies.
func (r *runner) executeAll(ctx context.Context, count int, getPipeline func(index int) [][]any) ([]time.Duration, error) {
	latencies := make([]time.Duration, count)
	group, ctx := errgroup.WithContext(ctx)
	for first := range connectionCount {
		group.Go(func() (err error) {
			for index := first; index < count && err == nil; index += connectionCount {
				commands, start := getPipeline(index), time.Now()
				err = r.executePipeline(ctx, commands)
				latencies[index] = time.Since(start)
			}
			return err
		})
	}
	err := group.Wait()
	slices.Sort(latencies)
	return latencies, err
}

func (r *runner) getCPUSeconds(ctx context.Context) (total float64, err error) {
	for index := range r.cluster.Nodes {
		document, err := r.cluster.GetNodeStatus(ctx, &r.cluster.Nodes[index])
		if err != nil {
			return 0, err
		}
		total += document.CPUSeconds
	}
	return total, nil
}

// measurePipelines formats the median and p99 latency of a pipeline, and the CPU time of all nodes for one.
func (r *runner) measurePipelines(ctx context.Context, count int, getPipeline func(index int) [][]any) (string, error) {
	r.refusalCount.Store(0)
	firstSeconds, firstErr := r.getCPUSeconds(ctx)
	latencies, err := r.executeAll(ctx, count, getPipeline)
	lastSeconds, lastErr := r.getCPUSeconds(ctx)
	result := fmt.Sprintf("%.2f / %.2f ms, %.0f µs", latencies[count/2].Seconds()*1e3, latencies[count*99/100].Seconds()*1e3,
		(lastSeconds-firstSeconds)*1e6/float64(count))
	if refusalCount := r.refusalCount.Load(); refusalCount > 0 {
		result += fmt.Sprintf(", %d refused", refusalCount)
	}
	return result, errors.Join(firstErr, err, lastErr)
}

func createValue(size int) string {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	return string(value)
}

func (r *runner) measureCase(ctx context.Context, c benchmarkCase) (string, error) {
	r.caseCount++
	value, operationBytes := createValue(c.valueSize), max(c.valueSize*c.keyCount, 1)
	if c.isCounter {
		value = "1"
	}
	keySetCount := min(maxWriteCount, maxWriteBytes/operationBytes)
	expandFor := func(template string) func(int) [][]any {
		return func(index int) [][]any {
			tags, keys := r.tags[c.isForwarded], make([]string, c.keyCount)
			index %= keySetCount
			for keyIndex := range keys {
				keys[keyIndex] = fmt.Sprintf("%s:%d:%d:%d", tags[index%len(tags)], r.caseCount, index, keyIndex)
			}
			return expandTemplate(template, keys, value)
		}
	}
	if !c.isAbsent {
		// A value enters the record cache at its second read.
		if _, err := r.executeAll(ctx, keySetCount, expandFor("MSET PAIRS;MGET KEYS;MGET KEYS")); err != nil {
			return "", err
		}
	}
	operationCount := keySetCount
	if !c.isWrite && c.dimension != datasetDimension {
		operationCount = min(maxReadCount, maxReadBytes/operationBytes)
	}
	return r.measurePipelines(ctx, operationCount, expandFor(c.template))
}

func (r *runner) printCase(ctx context.Context, c benchmarkCase) error {
	usual, err := r.measureCase(ctx, c)
	var larger, multiplied string
	if err == nil && c.dimension != noDimension {
		if multiplied = "value"; c.dimension == keyDimension {
			multiplied = fmt.Sprintf("%d keys", c.keyCount)
		}
		larger, err = r.measureCase(ctx, c.multiplyByTen())
	}
	if err == nil {
		fmt.Println("|", strings.Join([]string{c.getLabel(), usual, larger, multiplied}, " | "), "|")
	}
	return err
}

// measureDataset loads keyCount keys into all slots, and times what depends on their number.
func (r *runner) measureDataset(ctx context.Context, keyCount int) (measurements []measurement, err error) {
	value, start := createValue(usualValueSize), time.Now()
	result, err := r.measurePipelines(ctx, max(keyCount/bulkPipelineDepth, 1), func(index int) (commands [][]any) {
		for offset := range bulkPipelineDepth {
			commands = append(commands, []any{"SET", index*bulkPipelineDepth + offset, value})
		}
		return commands
	})
	if err != nil {
		return nil, err
	}
	measurements = append(measurements, measurement{
		fmt.Sprintf("Bulk load, pipelines of %d", bulkPipelineDepth), fmt.Sprintf("%.0f keys/s; %s", float64(keyCount)/time.Since(start).Seconds(), result),
	})
	for _, c := range listCases() {
		if c.dimension == datasetDimension {
			if result, err = r.measureCase(ctx, c); err != nil {
				return nil, err
			}
			measurements = append(measurements, measurement{c.getLabel(), result})
		}
	}
	for _, restart := range []struct {
		label, nodeName string
		isEmptied       bool
	}{
		{"Restart of a killed non-voter", "madrid-1", false},
		{"Restart of a killed voter", "london-1", false},
		{"Catch-up of an empty non-voter", "madrid-1", true},
	} {
		duration, err := r.measureRestart(ctx, restart.nodeName, restart.isEmptied)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", restart.label, err)
		}
		measurements = append(measurements, measurement{restart.label, fmt.Sprintf("%.2f s", duration.Seconds())})
	}
	return measurements, nil
}

// measureRestart returns the time from the start of the process until the node is ready.
func (r *runner) measureRestart(ctx context.Context, nodeName string, isEmptied bool) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	node, err := r.cluster.FindNode(nodeName)
	if err != nil {
		return 0, err
	}
	if err = errors.Join(r.cluster.WaitUntilReady(ctx), r.cluster.KillNode(ctx, nodeName)); err == nil && isEmptied {
		err = os.RemoveAll(node.DataDirectory)
	}
	if err != nil {
		return 0, err
	}
	start := time.Now()
	err = errors.Join(r.cluster.StartNode(ctx, nodeName), r.cluster.WaitUntilReady(ctx, nodeName))
	return time.Since(start), err
}
