package runner

import (
	"runtime"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
)

// wakeResolution is the difference within which reads share a wake-up. Those that wait for one visibility time
// differ only by the error of their clock readings.
const wakeResolution = 50 * time.Microsecond

// wakeLatency is about how late a timer wakes an idle virtual CPU. A batch polls the clock for that long instead.
const wakeLatency = 200 * time.Microsecond

// ReadDelayer repeats reads that wait only for the clock. They are the slowest few percent of a healthy node's reads,
// so a wait for the engine would set the p99.
type ReadDelayer struct {
	mutex sync.Mutex
	last  *readBatch // Nil once it has started.
}

type readBatch struct {
	wakeAt time.Duration
	reads  []func()
}

// DelayRead calls read on another goroutine, after at least delay.
func (r *ReadDelayer) DelayRead(delay time.Duration, read func()) {
	now := getTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if wakeAt := now + delay; r.last == nil || wakeAt > r.last.wakeAt || wakeAt < r.last.wakeAt-2*wakeResolution {
		r.last = &readBatch{wakeAt: wakeAt + wakeResolution}
		go r.runBatch(r.last, time.Now().Add(delay+wakeResolution))
	}
	r.last.reads = append(r.last.reads, read)
}

func (r *ReadDelayer) runBatch(batch *readBatch, deadline time.Time) {
	if delay := time.Until(deadline) - wakeLatency; delay > 0 {
		timer.Sleep(delay)
	}
	for time.Until(deadline) > 0 {
		runtime.Gosched()
	}
	r.mutex.Lock()
	if r.last == batch {
		r.last = nil
	}
	r.mutex.Unlock()
	for index, read := range batch.reads {
		batch.reads[index] = nil // It refers to its reply, which may be large.
		read()
	}
}
