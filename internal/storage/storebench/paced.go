package main

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	batchesPerSecond = 100
	batchInterval    = time.Second / batchesPerSecond
	keysPerCheck     = 3
	// minStartInterval bounds the wake-ups of the goroutine that starts checks. It adds to their latency.
	minStartInterval = 100 * time.Microsecond
	// evictionInterval is the time for which a segment may stay in the page cache with -evict.
	evictionInterval = time.Second
	// settlingDuration lets a virtual machine return the gigabytes of the first eviction to its host.
	settlingDuration = 4 * time.Second
)

// getQuantile sorts durations.
func getQuantile(durations []time.Duration, permille int) time.Duration {
	slices.Sort(durations)
	return durations[(len(durations)-1)*permille/1000].Round(10 * time.Microsecond)
}

func formatQuantiles(durations []time.Duration) string {
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v", getQuantile(durations, 500), getQuantile(durations, 990), getQuantile(durations, 999), getQuantile(durations, 1000))
}

// writePaced returns the duration of each Apply, and the longest time from its scheduled start to its end.
func (b *benchmark) writePaced(startedAt time.Time) (durations []time.Duration, lag time.Duration, err error) {
	pauseOffset := b.pacedDuration / 2
	for offset := time.Duration(0); offset < b.pacedDuration && err == nil; offset += batchInterval {
		dueOffset := offset
		if offset >= pauseOffset {
			dueOffset = max(offset, pauseOffset+b.pauseDuration+(offset-pauseOffset)/2)
		}
		time.Sleep(time.Until(startedAt.Add(dueOffset)))
		appliedAt := time.Now()
		err = b.applyBatch(b.chooseWrittenKey)
		durations, lag = append(durations, time.Since(appliedAt)), max(lag, time.Since(startedAt)-dueOffset)
	}
	return durations, lag, err
}

// check reads its keys as a node does for MGET.
type check struct {
	rangeIDs    [keysPerCheck]topology.RangeID
	keys, items [keysPerCheck][]byte
	buffers     readBuffers
}

func (b *benchmark) runCheck(c *check, keyIndexes [keysPerCheck]int) (err error) {
	for index, keyIndex := range keyIndexes {
		c.rangeIDs[index], c.keys[index] = b.getRangeID(keyIndex), appendKey(c.keys[index][:0], keyIndex)
	}
	b.store.PrefetchKeys(c.rangeIDs[:], c.keys[:], c.items[:])
	for _, keyIndex := range keyIndexes {
		err = errors.Join(err, b.readKey(keyIndex, &c.buffers))
	}
	return err
}

// startChecks is an open loop: each check has its own goroutine, and is timed from its scheduled start.
func (b *benchmark) startChecks(group *errgroup.Group, startedAt time.Time, latencies []time.Duration) {
	pool, chooseKey := sync.Pool{New: func() any { return &check{} }}, b.newKeyChooser(1)
	for index := range latencies {
		scheduledAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(b.checkRate))
		if delay := time.Until(scheduledAt); delay > 0 {
			timer.Sleep(max(delay, minStartInterval))
		}
		keyIndexes := [keysPerCheck]int{chooseKey(), chooseKey(), chooseKey()}
		group.Go(func() error {
			c := pool.Get().(*check)
			defer pool.Put(c)
			err := b.runCheck(c, keyIndexes)
			latencies[index] = time.Since(scheduledAt)
			return err
		})
	}
}

func (b *benchmark) runPacedLoad() error {
	latencies := make([]time.Duration, int(b.pacedDuration.Seconds()*float64(b.checkRate)))
	if len(latencies) == 0 {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(1024)
	if b.shouldEvict {
		evictSegments(b.directory, 0)
		time.Sleep(settlingDuration)
		group.Go(func() error {
			for end := time.Now().Add(b.pacedDuration); time.Now().Before(end); {
				evictSegments(b.directory, evictionInterval)
			}
			return nil
		})
	}
	var applyDurations []time.Duration
	var maxLag time.Duration
	start, startedAt := readUsage(), time.Now()
	group.Go(func() (err error) {
		applyDurations, maxLag, err = b.writePaced(startedAt)
		return err
	})
	b.startChecks(&group, startedAt, latencies)
	err, used := group.Wait(), readUsage().subtract(start)
	var secondQuantiles []time.Duration
	for second := range slices.Chunk(latencies, b.checkRate) {
		secondQuantiles = append(secondQuantiles, getQuantile(second, 990))
	}
	fmt.Println("paced: check p99 by second", secondQuantiles)
	fmt.Printf("paced: check p99 of a second: median %v, worst %v; %.0f MB/s read\n",
		getQuantile(secondQuantiles, 500), getQuantile(secondQuantiles, 1000), float64(used.readBytes)/1e6/used.wallTime.Seconds())
	fmt.Printf("paced: check %s; %.2f cores, disk/live %.2f\n", formatQuantiles(latencies), used.cpuTime.Seconds()/used.wallTime.Seconds(), b.getDiskRatio())
	fmt.Printf("paced: Apply %s; at most %v behind schedule, write amplification %.2f\n", formatQuantiles(applyDurations),
		maxLag.Round(time.Millisecond), float64(used.writtenBytes)/float64(len(applyDurations)*len(b.updates)*b.valueBytes))
	return err
}
