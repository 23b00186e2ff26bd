package node

import (
	"sync"
	"time"

	"leasekv/internal/callqueue"
	"leasekv/internal/policy"
	"leasekv/internal/replica"
	"leasekv/internal/timer"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
)

// driver serializes the calls into the engine, and runs its timer and its blocking work. A caller enters an idle
// engine on its own goroutine, which saves a hand-off. Other calls are queued, and their callers do not wait.
type driver struct {
	engine         *replica.Engine
	timer          *timer.Timer
	startTime      time.Time
	maxQueuedBytes int // Of each priority.
	workers        sync.WaitGroup

	// These fields belong to the goroutine that has set isBusy.
	wakeAt      time.Duration // Zero while the timer is not set.
	utilization utilizationMeter

	mutex             sync.Mutex
	isBusy, isStopped bool
	calls             callqueue.Queue
	workQueues        [replica.QueueCount]workQueue
	// hasProgress is signalled when the queue shrinks or the engine becomes idle.
	hasProgress sync.Cond
	// handOff passes a busy engine to runQueuedCalls.
	handOff chan struct{}
	halted  chan struct{}
}

// start creates the engine, which may already queue work.
func (d *driver) start(options replica.Options) (err error) {
	d.startTime, d.maxQueuedBytes, d.hasProgress.L = time.Now(), int(options.MemoryBytes/64), &d.mutex
	d.isBusy, d.handOff, d.halted = true, make(chan struct{}, 1), make(chan struct{})
	if d.engine, err = replica.NewEngine(options); err == nil {
		d.timer, err = timer.New()
	}
	if err != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.isBusy, d.isStopped = false, true
		close(d.halted)
		return err
	}
	go d.timer.RunUntilStopped(d.handleTimer)
	go d.runQueuedCalls()
	d.finishCall(0)
	return nil
}

func (d *driver) getTime() time.Duration { return time.Since(d.startTime) }

func (d *driver) handleTimer() {
	expiredAt := d.getTime()
	d.postCall(callqueue.LeasePriority, 0, func() {
		if d.wakeAt == 0 || expiredAt < d.wakeAt {
			d.wakeAt = 0
			return
		}
		now := d.getTime()
		d.mutex.Lock()
		queueDelay := max(d.calls.GetDelay(now), now-expiredAt)
		d.mutex.Unlock()
		d.engine.RecordLoad(policy.LoadSample{SchedulingDelay: expiredAt - d.wakeAt, QueueDelay: queueDelay, Utilization: d.utilization.getUtilization(now)})
		d.wakeAt = 0
	})
}

// receiveMessage implements transport.Handler. It waits only while the queue is full.
func (d *driver) receiveMessage(from topology.NodeID, channel transport.Channel, payload []byte) {
	priority := callqueue.GetChannelPriority(channel)
	d.mutex.Lock()
	for d.calls.GetSize(priority) > d.maxQueuedBytes && !d.isStopped {
		d.hasProgress.Wait()
	}
	d.mutex.Unlock()
	d.postCall(priority, len(payload), func() { d.engine.Receive(from, channel, payload) })
}

// hasRoomForCommand leaves commands more room than messages, which wait instead of being refused.
func (d *driver) hasRoomForCommand() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.calls.GetSize(callqueue.ClientPriority) < 4*d.maxQueuedBytes
}

// postCall runs call with exclusive access to the engine, now or later. It reports false after halt.
func (d *driver) postCall(priority callqueue.Priority, size int, call func()) bool {
	now := d.getTime()
	d.mutex.Lock()
	isStopped, isIdle := d.isStopped, !d.isBusy && !d.isStopped
	if isIdle {
		d.isBusy = true
	} else if !isStopped {
		d.calls.PushCall(callqueue.Call{Run: call, Priority: priority, Size: size, QueuedAt: now})
	}
	d.mutex.Unlock()
	if isIdle {
		call()
		d.finishCall(now)
	}
	return !isStopped
}

// callEngine runs call with exclusive access to the engine. It reports false, without running it, after halt.
func (d *driver) callEngine(call func()) bool { return d.awaitCall(callqueue.LeasePriority, call) }

func (d *driver) awaitCall(priority callqueue.Priority, call func()) bool {
	var completion sync.WaitGroup
	completion.Add(1)
	isPosted := d.postCall(priority, 0, func() {
		call()
		completion.Done()
	})
	if isPosted {
		completion.Wait()
	}
	return isPosted
}

// finishCall releases the engine after a call on the caller's goroutine, which does no work for others.
func (d *driver) finishCall(startedAt time.Duration) {
	d.mutex.Lock()
	isLast := d.calls.IsEmpty()
	d.mutex.Unlock()
	if !isLast {
		d.utilization.engineTime += d.getTime() - startedAt
	}
	if !isLast || !d.advanceEngine(startedAt) {
		d.handOff <- struct{}{}
	}
}

func (d *driver) runQueuedCalls() {
	for {
		select {
		case <-d.handOff:
			for !d.advanceEngine(d.runBatch()) {
			}
		case <-d.halted:
			return
		}
	}
}

func (d *driver) runBatch() (startedAt time.Duration) {
	startedAt = d.getTime()
	d.mutex.Lock()
	for now := startedAt; !d.calls.IsBatchComplete(now - startedAt); d.mutex.Lock() {
		next := d.calls.PopCall()
		d.mutex.Unlock()
		d.hasProgress.Broadcast()
		next.Run()
		now = d.getTime()
	}
	d.mutex.Unlock()
	return startedAt
}

// advanceEngine ends a batch of calls, and releases the engine unless more are queued.
func (d *driver) advanceEngine(startedAt time.Duration) (isReleased bool) {
	delay := d.engine.Advance()
	now := d.getTime()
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

// halt refuses further calls into the engine, and finishes the queued ones. It does not wait for the disk.
func (d *driver) halt() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	wasStopped := d.isStopped
	for d.isStopped = true; d.isBusy; {
		d.hasProgress.Wait()
	}
	if !wasStopped {
		close(d.halted)
	}
}

// stop halts the engine and waits for the work that is running.
func (d *driver) stop() {
	d.halt()
	d.workers.Wait()
	if d.timer != nil {
		d.timer.Stop()
		d.engine.Close()
	}
}
