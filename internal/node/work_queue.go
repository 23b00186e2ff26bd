package node

import (
	"leasekv/internal/callqueue"
	"leasekv/internal/replica"
)

// maxConcurrentReads bounds the goroutines that wait for the store on behalf of the engine.
const maxConcurrentReads = 32

// workQueue is guarded by driver.mutex. The engine bounds what it queues.
type workQueue struct {
	tasks       []task
	workerCount int
}

type task struct{ work, done func() }

// Run implements replica.Host.
func (d *driver) Run(queue replica.Queue, work, done func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	q := &d.workQueues[queue]
	q.tasks = append(q.tasks, task{work, done})
	if q.workerCount == 0 || queue == replica.ReadQueue && q.workerCount < maxConcurrentReads {
		q.workerCount++
		d.workers.Go(func() { d.runTasks(queue) })
	}
}

func (d *driver) runTasks(queue replica.Queue) {
	q := &d.workQueues[queue]
	for d.mutex.Lock(); len(q.tasks) > 0 && !d.isStopped; d.mutex.Lock() {
		next := q.tasks[0]
		q.tasks[0], q.tasks = task{}, q.tasks[1:]
		d.mutex.Unlock()
		next.work()
		if priority := queue.GetPriority(); priority == callqueue.ClientPriority {
			d.awaitCall(priority, next.done) // The wait bounds the values that are loaded.
		} else {
			d.postCall(priority, 0, next.done)
		}
	}
	q.workerCount--
	d.mutex.Unlock()
}
