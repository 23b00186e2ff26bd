package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore"
)

// benchmark writes values that begin with their key's index and their version, and verifies every read.
type benchmark struct {
	options
	store             *logstore.Store
	random            *rand.Rand
	chooseWrittenKey  func() int
	updates           []storage.Update
	version           uint64
	slowestOpenCursor time.Duration
	// versions holds the last applied version of each key.
	versions []atomic.Uint32
}

func newBenchmark(parsed options) *benchmark {
	source := rand.NewChaCha8([32]byte{})
	b := &benchmark{options: parsed, random: rand.New(source), versions: make([]atomic.Uint32, parsed.keyCount)}
	b.chooseWrittenKey = b.newKeyChooser(0)
	for range parsed.writeRate / batchesPerSecond {
		value := make([]byte, parsed.valueBytes)
		_, _ = source.Read(value) // It never fails.
		b.updates = append(b.updates, storage.Update{Writes: []storage.Write{{Record: storage.Record{Value: value, Exists: true}}}})
	}
	return b
}

func appendKey(buffer []byte, keyIndex int) []byte {
	return append(strconv.AppendInt(append(buffer, "{card:"...), int64(keyIndex), 10), "}:freeze"...)
}

func (b *benchmark) getRangeID(keyIndex int) topology.RangeID {
	return topology.RangeID(keyIndex % b.rangeCount)
}

func (b *benchmark) newKeyChooser(seed uint64) func() int {
	random := rand.New(rand.NewPCG(seed, 0))
	if !b.isZipf {
		return func() int { return random.IntN(b.keyCount) }
	}
	zipf := rand.NewZipf(random, 1.01, 1, uint64(b.keyCount-1))
	// The multiplier is prime, so popular keys are spread over the order of the load.
	return func() int { return int(zipf.Uint64() * 2654435761 % uint64(b.keyCount)) }
}

func (b *benchmark) applyBatch(chooseKey func() int) error {
	for index := range b.updates {
		update, keyIndex := &b.updates[index], chooseKey()
		b.version++
		write := &update.Writes[0]
		update.Range, update.Applied = b.getRangeID(keyIndex), storage.Position{Term: 1, Index: b.version}
		write.Key, write.Version = appendKey(write.Key[:0], keyIndex), b.version
		binary.LittleEndian.PutUint64(write.Value, uint64(keyIndex))
		binary.LittleEndian.PutUint64(write.Value[8:], b.version)
	}
	err := b.store.Apply(b.updates)
	for index := range b.updates {
		write := &b.updates[index].Writes[0]
		b.versions[binary.LittleEndian.Uint64(write.Value)].Store(uint32(write.Version))
	}
	return err
}

type readBuffers struct{ key, value []byte }

func (b *benchmark) readKey(keyIndex int, buffers *readBuffers) (err error) {
	minVersion := uint64(b.versions[keyIndex].Load())
	buffers.key = appendKey(buffers.key[:0], keyIndex)
	var record storage.Record
	if record, buffers.value, err = b.store.Get(b.getRangeID(keyIndex), buffers.key, buffers.value[:0]); err != nil {
		return err
	}
	if len(record.Value) != b.valueBytes || record.Version < minVersion ||
		binary.LittleEndian.Uint64(record.Value) != uint64(keyIndex) || binary.LittleEndian.Uint64(record.Value[8:]) != record.Version {
		return fmt.Errorf("key %d has a wrong value of version %d, expected at least version %d", keyIndex, record.Version, minVersion)
	}
	return nil
}

// writeKeys applies writeCount writes as fast as possible.
func (b *benchmark) writeKeys(name string, writeCount int, chooseKey func() int) error {
	start, peakRatio, slowest := readUsage(), 0.0, time.Duration(0)
	for batchIndex := 0; batchIndex*len(b.updates) < writeCount; batchIndex++ {
		appliedAt := time.Now()
		if err := b.applyBatch(chooseKey); err != nil {
			return err
		}
		if slowest = max(slowest, time.Since(appliedAt)); batchIndex%(writeCount/len(b.updates)/50+1) == 0 {
			peakRatio = max(peakRatio, b.getDiskRatio())
		}
	}
	err, used := b.store.Sync(), readUsage().subtract(start)
	fmt.Printf("%s: %.0f writes/s, %.1f µs CPU/write, write amplification %.2f, disk/live %.2f (peak %.2f), slowest Apply %v\n",
		name, float64(writeCount)/used.wallTime.Seconds(), used.getMicroseconds(writeCount), float64(used.writtenBytes)/float64(writeCount*b.valueBytes),
		b.getDiskRatio(), peakRatio, slowest.Round(time.Millisecond))
	return err
}

func (b *benchmark) loadKeys() error {
	keyIndex := -1
	err := b.writeKeys("load", b.keyCount, func() int { keyIndex++; return keyIndex % b.keyCount })
	b.printMemory()
	return err
}

func (b *benchmark) overwriteKeys() (err error) {
	for pass := 1; pass <= b.overwriteCount && err == nil; pass++ {
		err = b.writeKeys(fmt.Sprint("overwrite ", pass), b.keyCount, b.chooseWrittenKey)
	}
	return err
}

func (b *benchmark) measureReads() error {
	var buffers readBuffers
	for _, keyCount := range slices.Compact([]int{min(1000, b.keyCount), min(100_000, b.keyCount), b.keyCount}) {
		var start usage
		var readCount int
		for range 2 { // The first round warms the caches.
			for start, readCount = readUsage(), 0; readCount%64 != 0 || getWallTime()-start.wallTime < 1500*time.Millisecond; readCount++ {
				if err := b.readKey(b.random.IntN(keyCount), &buffers); err != nil {
					return err
				}
			}
		}
		fmt.Printf("get among %d keys: %.2f µs CPU\n", keyCount, readUsage().subtract(start).getMicroseconds(readCount))
	}
	return nil
}

// readRange returns the number of writes after afterVersion.
func (b *benchmark) readRange(rangeID topology.RangeID, afterVersion uint64) (writeCount int, _ error) {
	openedAt := time.Now()
	cursor, err := b.store.OpenCursor(rangeID, afterVersion)
	b.slowestOpenCursor = max(b.slowestOpenCursor, time.Since(openedAt))
	if err != nil {
		return 0, err
	}
	defer cursor.Close()
	for ; ; writeCount++ {
		if _, isValid, err := cursor.Next(); !isValid {
			return writeCount, err
		}
	}
}

func (b *benchmark) measureCursors() error {
	for index, afterVersion := range []uint64{0, b.version - uint64(b.keyCount/100)} {
		start, rangeCount, writeCount := readUsage(), 0, 0
		for ; rangeCount < b.rangeCount && getWallTime()-start.wallTime < 2*time.Second; rangeCount++ {
			count, err := b.readRange(topology.RangeID((rangeCount+index*b.rangeCount/2)%b.rangeCount), afterVersion)
			if writeCount += count; err != nil {
				return err
			}
		}
		elapsed := readUsage().subtract(start).wallTime
		fmt.Printf("%s: %.0f MB/s, %v a range, slowest OpenCursor %v\n", []string{"snapshot", "delta of 1%"}[index],
			float64(writeCount*b.valueBytes)/1e6/elapsed.Seconds(), (elapsed / time.Duration(rangeCount)).Round(10*time.Microsecond),
			b.slowestOpenCursor.Round(10*time.Microsecond))
	}
	return nil
}

func (b *benchmark) measureScan() (err error) {
	const pageSize = 500
	if err := evictFiles(b.directory); err != nil {
		return err
	}
	start, keyCount := readUsage(), 0
	for rangeID, position := topology.RangeID(0), uint64(0); int(rangeID) < b.rangeCount && getWallTime()-start.wallTime < 2*time.Second; {
		var keys [][]byte
		if keys, position, err = b.store.ScanKeys(rangeID, position, pageSize); err != nil {
			return err
		}
		if keyCount += len(keys); position == 0 {
			rangeID++
		}
	}
	used := readUsage().subtract(start)
	fmt.Printf("scan with a cold page cache: %.0f keys/s, %.1f µs CPU/key\n", float64(keyCount)/used.wallTime.Seconds(), used.getMicroseconds(keyCount))
	return nil
}

func (b *benchmark) measureRestart() (err error) {
	peakBytes := readUsage().peakResidentBytes
	if err := errors.Join(b.store.Close(), evictFiles(b.directory)); err != nil {
		return err
	}
	b.store = nil
	runtime.GC()
	start := readUsage()
	if b.store, err = b.openStore(); err != nil {
		return err
	}
	used := readUsage().subtract(start)
	fmt.Printf("restart with a cold page cache: %v, %d MiB read; earlier peak resident memory %d MiB\n",
		used.wallTime.Round(time.Millisecond), used.readBytes>>20, peakBytes>>20)
	b.printMemory()
	var buffers readBuffers
	for count := 0; count < 1000 && err == nil; count++ {
		err = b.readKey(b.random.IntN(b.keyCount), &buffers)
	}
	return err
}

func (b *benchmark) printMemory() {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	storeBytes := float64(statistics.HeapAlloc) - 4*float64(len(b.versions))
	fmt.Printf("live heap: %.0f MiB, %.1f bytes/key\n", storeBytes/(1<<20), storeBytes/float64(b.keyCount))
}
