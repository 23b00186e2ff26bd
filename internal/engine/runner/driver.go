// Package runner runs engines in a real process: it serializes the calls into each engine, runs its timer, and
// executes its blocking work on other goroutines. The simulator does the same in virtual time.
package runner

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/engine/callqueue"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/engine/replica"
)

// Above minBatchingUtilization, the batches of a shard are up to its utilization times Engine.GetMaxCallDelay apart.
const minBatchingUtilization = 0.15

// Driver serializes the calls into one engine, and runs its timer. Calls into a busy engine are queued, and their
// callers do not wait.
type Driver struct {
	engine         *replica.Engine
	timer          *timer.Timer
	maxQueuedBytes int // Of each priority.
	// isOnlyShard lets every caller enter an idle engine on its own goroutine, which saves a hand-off. With several
	// shards, that would delay the caller's work for the others.
	isOnlyShard bool
	// isMostlyIdle means that a call and the flush after it are short.
	isMostlyIdle   atomic.Bool
	isWakingPoller atomic.Bool
	tasks          sync.WaitGroup // The engine's blocking work.

	// These fields belong to the goroutine that has set isBusy.
	wakeAt      time.Duration // Zero while the timer is not set.
	drainedAt   time.Duration // When a batch last emptied the queue.
	utilization utilizationMeter

	mutex     sync.Mutex
	isBusy    bool
	isStopped atomic.Bool
	calls     callqueue.Queue
	// hasProgress is signalled when the queue shrinks or the engine becomes idle.
	hasProgress sync.Cond
	// handOff passes a busy engine to runQueuedCalls.
	handOff chan struct{}
	halted  chan struct{}
}

// NewDriver returns a driver that queues its calls until Start, since a new engine may already queue work.
func NewDriver(options *replica.Options) *Driver {
	d := &Driver{
		maxQueuedBytes: int(options.MemoryBytes / 64), isOnlyShard: options.Shard.Count == 1,
		isBusy: true, handOff: make(chan struct{}, 1), halted: make(chan struct{}),
	}
	d.hasProgress.L = &d.mutex
	return d
}

// AttachEngine must precede Start.
func (d *Driver) AttachEngine(engine *replica.Engine) (err error) {
	d.engine = engine
	d.timer, err = timer.New()
	return err
}

// GetEngine is for the methods of the engine that are safe for concurrent use.
func (d *Driver) GetEngine() *replica.Engine { return d.engine }

// IsStopped reports whether Halt or AbortStart has been called.
func (d *Driver) IsStopped() bool { return d.isStopped.Load() }

// Start runs the timer and the queued calls.
func (d *Driver) Start() {
	go d.timer.RunUntilStopped(d.handleTimer)
	go d.runQueuedCalls()
	d.finishCall(getTime())
}

// AbortStart replaces Start and Stop after an error.
func (d *Driver) AbortStart() {
	d.isStopped.Store(true)
	d.tasks.Wait()
	if d.timer != nil {
		d.timer.Stop()
	}
}

var processStartTime = time.Now()

func getTime() time.Duration { return time.Since(processStartTime) }

func (d *Driver) handleTimer() {
	expiredAt := getTime()
	d.submitCall(callqueue.Call{Priority: callqueue.LeasePriority, Run: func() {
		if d.wakeAt == 0 || expiredAt < d.wakeAt {
			d.wakeAt = 0
			return
		}
		now := getTime()
		d.mutex.Lock()
		queueDelay := max(d.calls.GetDelay(now), now-expiredAt)
		d.mutex.Unlock()
		utilization := d.utilization.getUtilization(now)
		d.isMostlyIdle.Store(utilization < maxIdleUtilization)
		d.engine.RecordLoad(policy.LoadSample{SchedulingDelay: expiredAt - d.wakeAt, QueueDelay: queueDelay, Utilization: utilization, ProcessUtilization: d.utilization.processUtilization, StealShare: machineSteal.getShare(now)})
		d.wakeAt = 0
	}}, true)
}

// Within these bounds a message costs less than a hand-off does.
const (
	maxIdleUtilization    = 0.1
	maxInlineMessageBytes = 4 << 10
)

// submitCall enters an idle engine on the caller's goroutine if allowsInline is set.
func (d *Driver) submitCall(call callqueue.Call, allowsInline bool) bool {
	call.QueuedAt = getTime()
	d.mutex.Lock()
	if d.isStopped.Load() {
		d.mutex.Unlock()
		return false
	}
	wasIdle := !d.isBusy
	if d.isBusy = true; !wasIdle || !allowsInline {
		d.calls.PushCall(call)
	}
	d.mutex.Unlock()
	if wasIdle && allowsInline {
		d.wakePoller()
		call.Run()
		d.finishCall(call.QueuedAt)
	} else if wasIdle {
		d.handOff <- struct{}{}
	}
	return true
}

// minPollerUtilization is the utilization from which a call is long enough to be worth a thread's wake-up.
const minPollerUtilization = 0.1

// wakePoller makes an idle thread poll the network. The thread that returns from a blocking poll with one goroutine
// wakes no other, so clients' reads would go unnoticed until this call ends.
//
// While no thread is idle, further goroutines would overflow the processor's run queue, and delay those behind them for a second.
func (d *Driver) wakePoller() {
	if d.utilization.utilization > minPollerUtilization && !d.isWakingPoller.Swap(true) {
		go d.isWakingPoller.Store(false)
	}
}

// finishCall releases the engine after a call on the caller's goroutine, which does no work for others.
func (d *Driver) finishCall(startedAt time.Duration) {
	d.mutex.Lock()
	isLast := d.calls.IsEmpty()
	d.mutex.Unlock()
	if !isLast {
		d.utilization.engineTime += getTime() - startedAt
	}
	if !isLast || !d.advanceEngine(startedAt) {
		d.handOff <- struct{}{}
	}
}

func (d *Driver) runQueuedCalls() {
	for {
		select {
		case <-d.handOff:
			for isReleased := false; !isReleased; {
				d.waitForBatch()
				isReleased = d.advanceEngine(d.runBatch())
			}
		case <-d.halted:
			return
		}
	}
}

// waitForBatch lets calls accumulate in a loaded shard whose queue has just been empty. Each of several shards would
// otherwise send as many packets, and wake as often, as a whole node.
func (d *Driver) waitForBatch() {
	if utilization := d.utilization.utilization; !d.isOnlyShard && utilization > minBatchingUtilization {
		time.Sleep(d.drainedAt + time.Duration(utilization*float64(d.engine.GetMaxCallDelay())) - getTime())
	}
}

func (d *Driver) runBatch() (startedAt time.Duration) {
	startedAt = getTime()
	d.mutex.Lock()
	for now := startedAt; !d.calls.IsBatchComplete(now - startedAt); d.mutex.Lock() {
		next := d.calls.PopCall(now)
		d.mutex.Unlock()
		d.hasProgress.Broadcast()
		next.Run()
		now = getTime()
	}
	if d.calls.IsEmpty() {
		d.drainedAt = getTime()
	}
	d.mutex.Unlock()
	return startedAt
}

// advanceEngine ends a batch of calls, and releases the engine unless more are queued.
func (d *Driver) advanceEngine(startedAt time.Duration) (isReleased bool) {
	delay := d.engine.Advance()
	now := getTime()
	d.utilization.engineTime += now - startedAt
	if wakeAt := now + delay; d.wakeAt == 0 || d.wakeAt-wakeAt > 100*time.Microsecond {
		d.wakeAt = wakeAt
		d.timer.SetDelay(delay)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isBusy = !d.calls.IsEmpty()
	d.hasProgress.Broadcast()
	return !d.isBusy
}

// Halt refuses further calls into the engine, and finishes the queued ones. It does not wait for the disk.
func (d *Driver) Halt() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	wasStopped := d.isStopped.Swap(true)
	for d.isBusy {
		d.hasProgress.Wait()
	}
	if !wasStopped {
		close(d.halted)
	}
}

// Stop waits for the work that a halted engine has started.
func (d *Driver) Stop() {
	d.tasks.Wait()
	d.timer.Stop()
	d.engine.Close()
}
