package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	batchesPerSecond     = 100
	batchInterval        = time.Second / batchesPerSecond
	checkGroupsPerSecond = 1000
	checkGroupInterval   = time.Second / checkGroupsPerSecond
)

func formatQuantiles(durations []time.Duration) string {
	slices.Sort(durations)
	getQuantile := func(permille int) time.Duration {
		return durations[(len(durations)-1)*permille/1000].Round(10 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v", getQuantile(500), getQuantile(990), getQuantile(999), getQuantile(1000))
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

// runPacedLoad is an open loop: the checks of each millisecond have their own goroutine, and are timed together from
// their scheduled start.
func (b *benchmark) runPacedLoad() error {
	latencies := make([]time.Duration, b.pacedDuration/checkGroupInterval)
	if len(latencies) == 0 {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(1024)
	var applyDurations []time.Duration
	var maxLag time.Duration
	start, startedAt := readUsage(), time.Now()
	group.Go(func() (err error) {
		applyDurations, maxLag, err = b.writePaced(startedAt)
		return err
	})
	pool := sync.Pool{New: func() any { return &readBuffers{} }}
	for index := range latencies {
		scheduledAt := startedAt.Add(time.Duration(index) * checkGroupInterval)
		time.Sleep(time.Until(scheduledAt))
		group.Go(func() (err error) {
			buffers := pool.Get().(*readBuffers)
			defer pool.Put(buffers)
			for range 3 * (b.checkRate / checkGroupsPerSecond) {
				err = errors.Join(err, b.readKey(rand.IntN(b.keyCount), buffers))
			}
			latencies[index] = time.Since(scheduledAt)
			return err
		})
	}
	err, used := group.Wait(), readUsage().subtract(start)
	fmt.Printf("paced: check %s; %.2f cores, disk/live %.2f\n", formatQuantiles(latencies), used.cpuTime.Seconds()/used.wallTime.Seconds(), b.getDiskRatio())
	fmt.Printf("paced: Apply %s; at most %v behind schedule, write amplification %.2f\n", formatQuantiles(applyDurations),
		maxLag.Round(time.Millisecond), float64(used.writtenBytes)/float64(len(applyDurations)*len(b.updates)*b.valueBytes))
	return err
}
