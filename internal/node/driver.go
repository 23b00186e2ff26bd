package node

import (
	"sync"
	"time"

	"leasekv/internal/replica"
	"leasekv/internal/timer"
)

// maxConcurrentReads bounds the goroutines that wait for the store on behalf of the engine.
const maxConcurrentReads = 32

// driver serializes the calls into the engine, and runs its timer and its blocking work. A caller enters the
// engine on its own goroutine, which saves a hand-off for each message.
type driver struct {
	mutex     sync.Mutex
	engine    *replica.Engine
	timer     *timer.Timer
	pressure  pressureMonitor
	wakeAt    time.Time
	isStopped bool
	queues    [replica.QueueCount]workQueue
	workers   sync.WaitGroup
}

// workQueue is guarded by driver.mutex. The engine bounds what it queues.
type workQueue struct {
	tasks       []task
	workerCount int
}

type task struct{ work, done func() }

// start creates the engine, which may already queue work.
func (d *driver) start(options replica.Options) (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.engine, err = replica.NewEngine(options); err != nil {
		d.isStopped = true
		return err
	}
	if d.timer, err = timer.New(); err != nil {
		d.isStopped = true
		return err
	}
	go d.timer.RunUntilStopped(func() { d.callEngine(d.handleTimer) })
	d.timer.SetDelay(0)
	return nil
}

func (d *driver) handleTimer() {
	if now := time.Now(); !d.wakeAt.IsZero() {
		if isShortOfCPU, isWindowEnd := d.pressure.recordTimer(now, now.Sub(d.wakeAt)); isWindowEnd {
			d.engine.SetCPUPressure(d.pressure.utilization, isShortOfCPU)
		}
	}
	d.wakeAt = time.Time{}
}

// callEngine runs call with exclusive access to the engine. It reports false, without running it, after stop.
func (d *driver) callEngine(call func()) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isStopped {
		d.runCall(call)
	}
	return !d.isStopped
}

func (d *driver) runCall(call func()) {
	startedAt := time.Now()
	call()
	delay := d.engine.Advance()
	duration := time.Since(startedAt)
	d.pressure.engineTime += duration
	if wakeAt := startedAt.Add(duration + delay); d.wakeAt.IsZero() || d.wakeAt.Sub(wakeAt) > 100*time.Microsecond {
		d.wakeAt = wakeAt
		d.timer.SetDelay(delay)
	}
}

// Run implements replica.Host.
func (d *driver) Run(queue replica.Queue, work, done func()) {
	q := &d.queues[queue]
	q.tasks = append(q.tasks, task{work, done})
	if q.workerCount == 0 || queue == replica.ReadQueue && q.workerCount < maxConcurrentReads {
		q.workerCount++
		d.workers.Go(func() { d.runTasks(q) })
	}
}

func (d *driver) runTasks(q *workQueue) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(q.tasks) > 0 && !d.isStopped {
		next := q.tasks[0]
		q.tasks[0], q.tasks = task{}, q.tasks[1:]
		d.mutex.Unlock()
		next.work()
		d.mutex.Lock()
		if !d.isStopped {
			d.runCall(next.done)
		}
	}
	q.workerCount--
}

// halt ends all calls into the engine. It does not wait, so it may be called while the disk hangs.
func (d *driver) halt() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isStopped = true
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
