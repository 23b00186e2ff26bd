package resp

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// maxDiskReadCount bounds the threads that wait for the disk. That many requests saturate a device.
	maxDiskReadCount = 256
	// minDiskReadTimeout applies while no read is overdue, so that a working disk also serves the end of a long pipeline.
	minDiskReadTimeout = 100 * time.Millisecond
	// diskWorkerIdleTimeout keeps a goroutine for further reads, because a new one has to grow its stack.
	diskWorkerIdleTimeout = 100 * time.Millisecond

	errDiskReadTimeout command.Error = "TRYAGAIN timeout while this node was reading from its disk"
)

// diskReader calls Backend.ReadLocal in other goroutines, because nothing interrupts a thread that waits for a device.
type diskReader struct {
	backend   Backend
	semaphore chan struct{}
	handOff   chan *diskRead // Unbuffered, to an idle worker.
	// overdueCount counts the calls that have outlasted their deadlines and not returned.
	overdueCount atomic.Int32
}

// diskRead shares no memory with its caller's next command, since it may outlast the current one.
type diskRead struct {
	slot     topology.Slot
	keys     [][]byte
	records  []storage.Record
	buffer   []byte
	now      clock.Interval
	isServed bool
	done     chan struct{}
}

func newDiskReader(backend Backend, maxReadCount int) *diskReader {
	return &diskReader{backend: backend, semaphore: make(chan struct{}, maxReadCount), handOff: make(chan *diskRead)}
}

func (r *diskReader) runWorker(read *diskRead) {
	for idleTimer := time.NewTimer(diskWorkerIdleTimeout); ; {
		read.now, read.isServed = r.backend.ReadLocal(read.slot, read.keys, read.records, &read.buffer)
		<-r.semaphore
		close(read.done)
		idleTimer.Reset(diskWorkerIdleTimeout)
		select {
		case read = <-r.handOff:
		case <-idleTimer.C:
			return
		}
	}
}

// readBefore is Backend.ReadLocal with a deadline. After errDiskReadTimeout, *buffer may be nil.
func (r *diskReader) readBefore(deadline time.Time, slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (now clock.Interval, isServed bool, _ error) {
	timeout := time.Until(deadline)
	if r.overdueCount.Load() == 0 {
		timeout = max(timeout, minDiskReadTimeout)
	} else if timeout <= 0 {
		return clock.Unbounded, false, errDiskReadTimeout
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case r.semaphore <- struct{}{}:
	default: // After a stall of the process, one select could choose the timer although a thread is available.
		select {
		case r.semaphore <- struct{}{}:
		case <-timer.C:
			return clock.Unbounded, false, errDiskReadTimeout
		}
	}
	read := &diskRead{slot: slot, keys: make([][]byte, len(keys)), records: make([]storage.Record, len(keys)), buffer: *buffer, done: make(chan struct{})}
	for index, key := range keys {
		read.keys[index] = bytes.Clone(key)
	}
	select {
	case r.handOff <- read:
	default:
		go r.runWorker(read)
	}
	select {
	case <-read.done:
		*buffer = read.buffer
		copy(records, read.records)
		return read.now, read.isServed, nil
	case <-timer.C:
		*buffer = nil
		r.overdueCount.Add(1)
		go func() { <-read.done; r.overdueCount.Add(-1) }()
		return clock.Unbounded, false, errDiskReadTimeout
	}
}
