package runner

import (
	"runtime"
	"sync"

	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
)

// maxConcurrentReads bounds the goroutines that wait for the store on behalf of the engines.
const maxConcurrentReads = 32

// WorkQueues runs the blocking work of all shards, so a serial queue is serial in the whole node.
type WorkQueues struct {
	// Log is committed after each batch of LogQueue. It changes only while that queue is idle.
	Log *storage.GroupLog
	// Fail reports an error after which the node must stop.
	Fail    func(error)
	workers sync.WaitGroup
	queues  [replica.QueueCount]workQueue
}

// workQueue has no limit: the engines bound what they queue.
type workQueue struct {
	mutex       sync.Mutex
	tasks       []task
	workerCount int
}

// task is blocking work. finish follows on the same goroutine, with isDone false if the log has failed.
type task struct {
	work   func()
	finish func(isDone bool)
}

func (w *WorkQueues) queueTask(queue replica.Queue, next task) {
	q := &w.queues[queue]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks = append(q.tasks, next)
	if q.workerCount == 0 || q.workerCount < getMaxWorkerCount(queue) {
		q.workerCount++
		w.workers.Go(func() { w.runTasks(queue) })
	}
}

func getMaxWorkerCount(queue replica.Queue) int {
	switch queue {
	case replica.ReadQueue:
		return maxConcurrentReads
	case replica.CompressionQueue:
		return (runtime.GOMAXPROCS(0) + 1) / 2
	default:
		return 1
	}
}

// QueueSync runs work, which belongs to no shard, on SyncQueue.
func (w *WorkQueues) QueueSync(work func() error) {
	w.queueTask(replica.SyncQueue, task{finish: func(bool) {}, work: func() {
		if err := work(); err != nil {
			w.Fail(err)
		}
	}})
}

// AwaitWorkers returns once every queued task has finished.
func (w *WorkQueues) AwaitWorkers() { w.workers.Wait() }

// takeTasks moves the next task, or all of them, to batch. The worker must end if there is none.
func (q *workQueue) takeTasks(batch []task, takesAll bool) []task {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := len(q.tasks)
	if count == 0 {
		q.workerCount--
	} else if !takesAll {
		count = 1
	}
	batch = append(batch, q.tasks[:count]...)
	clear(q.tasks[:count])
	q.tasks = q.tasks[count:]
	return batch
}

func (w *WorkQueues) runTasks(queue replica.Queue) {
	q, isLog := &w.queues[queue], queue == replica.LogQueue
	for batch := q.takeTasks(nil, isLog); len(batch) > 0; batch = q.takeTasks(batch[:0], isLog) {
		for _, next := range batch {
			next.work()
		}
		var err error
		if isLog {
			err = w.Log.Commit()
		}
		if err != nil {
			w.Fail(err)
		}
		for _, next := range batch {
			next.finish(err == nil)
		}
		clear(batch)
	}
}
