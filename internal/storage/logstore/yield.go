package logstore

import (
	"io"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/timer"
)

// With one processor, no request is read from the network while the store works, or until the runtime notices that a
// system call blocks. So there the store works in short steps, and waits for the disk on a timer. The measurements
// are in journal/multi-machine.md.
const (
	// yieldBytes is the most that is read or written between two pauses.
	yieldBytes    = 64 << 10
	pauseDuration = 300 * time.Microsecond
	// A yielder waits for at most 1/pauseShareDivisor of the time, apart from a burst of maxPauseBudget.
	// That bounds the loss of throughput when the processor is saturated, and each pause lasts as long as all other work.
	pauseShareDivisor = 3
	maxPauseBudget    = 50 * time.Millisecond
	// A read polls the page cache up to maxPollCount times, and then blocks.
	pollInterval = 250 * time.Microsecond
	maxPollCount = 8
)

// readPolling is ReadAt, which also reports whether a range of at most yieldBytes had to come from the disk.
func readPolling(file disk.File, buffer []byte, offset int64, shouldYield bool) (byteCount int, isMiss bool, err error) {
	result := disk.NotRead
	if len(buffer) <= yieldBytes {
		result = file.ReadCached(buffer, offset)
	}
	if isMiss = result == disk.Pending; isMiss && shouldYield {
		file.Advise(disk.Prefetch, offset, int64(len(buffer)))
	}
	for pollCount := 0; shouldYield && result == disk.Pending && pollCount < maxPollCount; pollCount++ {
		timer.Sleep(pollInterval)
		result = file.ReadCached(buffer, offset)
	}
	if result == disk.Filled {
		return len(buffer), isMiss, nil
	}
	byteCount, err = file.ReadAt(buffer, offset)
	return byteCount, isMiss, err
}

// yielder inserts pauses into one sequence of work. One goroutine uses it at a time.
type yielder struct {
	isEnabled      bool
	workBytes      int // Since the last pause.
	budget         time.Duration
	replenishedAt  time.Time
	interleaveWork func()
}

func (s *Store) newYielder() yielder {
	return yielder{isEnabled: s.options.ShouldYield, interleaveWork: s.options.interleaveWork}
}

// runWithinBudget calls wait and charges its duration, unless the budget is used up.
func (y *yielder) runWithinBudget(wait func()) (hasRun bool) {
	if !y.isEnabled {
		return false
	}
	now := time.Now()
	y.budget = min(y.budget+now.Sub(y.replenishedAt)/pauseShareDivisor, maxPauseBudget)
	if y.replenishedAt = now; y.budget <= 0 {
		return false
	}
	wait()
	y.budget -= time.Since(now)
	return true
}

// addWork pauses after every yieldBytes.
func (y *yielder) addWork(byteCount int) {
	if y.interleaveWork != nil {
		y.interleaveWork()
	}
	if y.workBytes += byteCount; y.workBytes >= yieldBytes {
		y.workBytes = 0
		y.runWithinBudget(func() { timer.Sleep(pauseDuration) })
	}
}

// writeAt is WriteAt in steps.
func (y *yielder) writeAt(file io.WriterAt, data []byte, offset int64) (err error) {
	if !y.isEnabled {
		_, err = file.WriteAt(data, offset)
		return err
	}
	for len(data) > 0 && err == nil {
		byteCount := min(len(data), yieldBytes)
		_, err = file.WriteAt(data[:byteCount], offset)
		data, offset = data[byteCount:], offset+int64(byteCount)
		y.addWork(byteCount)
	}
	return err
}

// yieldingReader reads a file in steps while its yielder has budget.
type yieldingReader struct {
	file    disk.File
	yielder *yielder
}

func (r yieldingReader) ReadAt(buffer []byte, offset int64) (readBytes int, err error) {
	for readBytes < len(buffer) && err == nil {
		var byteCount int
		unread, unreadOffset := buffer[readBytes:], offset+int64(readBytes)
		if !r.yielder.runWithinBudget(func() {
			byteCount, _, err = readPolling(r.file, unread[:min(len(unread), yieldBytes)], unreadOffset, true)
		}) {
			byteCount, err = r.file.ReadAt(unread, unreadOffset)
		}
		readBytes += byteCount
		r.yielder.addWork(byteCount)
	}
	return readBytes, err
}
