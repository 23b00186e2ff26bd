// Command storebench measures a store in steady state. docs/benchmarks-components.md gives the commands and the results.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/leasekv/leasekv/internal/storage/capacity"
	"github.com/leasekv/leasekv/internal/storage/logstore"
)

type options struct {
	directory                        string
	keyCount, valueBytes, rangeCount int
	memoryBytes                      int64
	overwriteCount                   int
	isZipf, shouldEvict              bool
	pacedDuration, pauseDuration     time.Duration
	writeRate, checkRate             int
}

func main() {
	var parsed options
	flag.StringVar(&parsed.directory, "directory", os.TempDir(), "parent of the temporary store")
	flag.IntVar(&parsed.keyCount, "keys", 1_000_000, "number of keys")
	flag.IntVar(&parsed.valueBytes, "value-bytes", 2048, "size of a value, at least 16")
	flag.IntVar(&parsed.rangeCount, "ranges", 164, "number of ranges")
	memoryMiB := flag.Int64("memory-mib", 2048, "memory_limit, which is divided as a node divides it")
	flag.IntVar(&parsed.overwriteCount, "overwrites", 2, "random writes per key after the load")
	flag.BoolVar(&parsed.isZipf, "zipf", false, "choose written and checked keys by Zipf 1.01 instead of uniformly")
	flag.BoolVar(&parsed.shouldEvict, "evict", false, "evict the files from the page cache every second of the paced load")
	flag.DurationVar(&parsed.pacedDuration, "paced", 20*time.Second, "duration of the load at write-rate and check-rate")
	flag.IntVar(&parsed.writeRate, "write-rate", 2400, "writes/s of the paced load, at least 100; every Apply takes a hundredth of it")
	flag.IntVar(&parsed.checkRate, "check-rate", 1000, "checks/s of the paced load; a check reads three keys")
	flag.DurationVar(&parsed.pauseDuration, "pause", 0, "pause of the writes in the middle of the paced load, after which they catch up at twice write-rate")
	flag.Parse()
	parsed.memoryBytes = *memoryMiB << 20
	if err := runBenchmark(parsed); err != nil {
		fmt.Fprintln(os.Stderr, "storebench:", err)
		os.Exit(1)
	}
}

func (o options) openStore() (*logstore.Store, error) {
	return logstore.Open(o.directory, logstore.NewOptions(o.memoryBytes))
}

func runBenchmark(parsed options) (err error) {
	if parsed.keyCount < 1 || parsed.rangeCount < 1 || parsed.valueBytes < 16 {
		return fmt.Errorf("keys is %d, ranges %d and value-bytes %d, expected at least 1, 1 and 16", parsed.keyCount, parsed.rangeCount, parsed.valueBytes)
	}
	if parsed.writeRate < batchesPerSecond || parsed.checkRate < 1 {
		return fmt.Errorf("write-rate is %d and check-rate %d, expected at least %d and 1", parsed.writeRate, parsed.checkRate, batchesPerSecond)
	}
	debug.SetMemoryLimit(capacity.Limits{MemoryBytes: parsed.memoryBytes}.GetHeapBytes())
	if parsed.directory, err = os.MkdirTemp(parsed.directory, "storebench-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(parsed.directory)) }()
	b := newBenchmark(parsed)
	if b.store, err = parsed.openStore(); err != nil {
		return err
	}
	for _, runPhase := range []func() error{b.loadKeys, b.overwriteKeys, b.runPacedLoad, b.measureReads, b.measureCursors, b.measureRestart, b.measureCursors, b.measureScan} {
		if err := runPhase(); err != nil {
			return err
		}
	}
	return b.store.Close()
}
