package node

import (
	"sync"
	"time"

	"leasekv/internal/replica"
)

// maxConcurrentReads bounds the goroutines that wait for the store on behalf of the engine.
const maxConcurrentReads = 32

// driver serializes the calls into the engine, and runs its timer and its blocking work. A caller enters the
// engine on its own goroutine, which saves a hand-off for each message.
type driver struct {
	mutex     sync.Mutex
	engine    *replica.Engine
	timer     *time.Timer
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
	d.timer = time.AfterFunc(0, func() {
		d.callEngine(func() { d.wakeAt = time.Time{} })
	})
	return nil
}

// callEngine runs call with exclusive access to the engine. It reports false, without running it, after stop.
func (d *driver) callEngine(call func()) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isStopped {
		call()
		d.advance()
	}
	return !d.isStopped
}

func (d *driver) advance() {
	delay := d.engine.Advance()
	if wakeAt := time.Now().Add(delay); d.wakeAt.IsZero() || d.wakeAt.Sub(wakeAt) > 100*time.Microsecond {
		d.wakeAt = wakeAt
		d.timer.Reset(delay)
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
			next.done()
			d.advance()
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
	if d.engine != nil {
		d.timer.Stop()
		d.engine.Close()
	}
}
