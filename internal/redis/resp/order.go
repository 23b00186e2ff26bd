package resp

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// keyUsage describes the unfinished tasks of one key.
type keyUsage struct {
	taskCount, startedWriteCount int
	hasStartedRead               bool
	lastAdded                    *task // It may have finished.
}

// slotQueue holds the tasks of one slot that wait. They start in order.
type slotQueue struct {
	slot  topology.Slot
	tasks []*task
	// writeCount includes a write that has left tasks, until Submit has returned for it.
	writeCount int
	isChanged  bool
}

// keyOrder decides when the tasks of one connection start. Writes run concurrently, because the Backend keeps their
// order. A read runs alone on its keys: concurrent reads could return versions out of order. Instead the reads that
// wait share one task, so a hot key costs at most two waits however many reads are pipelined.
//
// A read between two writes would make the second wait for the reply to the first. It becomes a logged read, which
// is a write of all its keys.
//
// In bulk mode every task is exclusive: it runs alone on its keys. The commands that wait behind it share one task, as a
// transaction. Only the parts of a rejected transaction are not exclusive. See writeSequence for the order of writes that are submitted again.
type keyOrder struct {
	usages map[string]*keyUsage
	queues map[topology.Slot]*slotQueue
	// changedQueues holds the queues whose first task may be able to start.
	changedQueues []*slotQueue
	lastSequence  uint64
	// lastExclusiveQueue is the queue that the last exclusive task had to enter, or nil.
	lastExclusiveQueue *slotQueue
	sequences          map[topology.Slot]*writeSequence
	// refusesSuccessors is set if the Backend refuses the rest of a sequence with one of its writes. Otherwise an exclusive write
	// runs alone in its slot, since it could not be submitted again once it is overtaken.
	refusesSuccessors bool
}

// maxExclusiveQueueLength bounds the exclusive tasks that wait in one slot, because each takes a write latency.
const maxExclusiveQueueLength = 3

func (o *keyOrder) hasFullQueue() bool {
	return o.lastExclusiveQueue != nil && len(o.lastExclusiveQueue.tasks) >= maxExclusiveQueueLength
}

func (o *keyOrder) hasKey(key []byte) bool { return o.usages[string(key)] != nil }

// addRequest sets added.task, and reports whether that task starts at once. The caller then submits it before it
// adds another request.
func (o *keyOrder) addRequest(request *command.Request, added *part, isExclusive bool) (isStarted bool) {
	if shared := o.joinWaitingTask(request, added); shared != nil {
		o.addKeys(shared, request)
		return false
	}
	o.lastSequence++
	t := &task{
		sequence: o.lastSequence, requests: []*command.Request{request}, parts: []*part{added}, keys: slices.Clip(request.Keys),
		isWrite: !request.IsReadOnly, isExclusive: isExclusive, size: request.GetSize(),
	}
	queue := o.queues[request.Slot]
	added.task, isStarted = t, (!t.isWrite || queue == nil || queue.writeCount == 0) && !o.awaitsSequence(t)
	for _, key := range request.Keys {
		usage := o.addUsage(t, key)
		isStarted = isStarted && (usage.taskCount == 1 || t.isWrite && !isExclusive && usage.taskCount == usage.startedWriteCount+1)
	}
	if isStarted {
		t.setStarted(true)
		return true
	}
	queue = o.reserveQueue(t)
	if queue.tasks = append(queue.tasks, t); isExclusive {
		o.lastExclusiveQueue = queue
	}
	return false
}

// addKeys follows the addition of request to t.
func (o *keyOrder) addKeys(t *task, request *command.Request) {
	for _, key := range request.Keys {
		if usage := o.usages[string(key)]; usage == nil || usage.lastAdded != t {
			t.keys = append(t.keys, key)
			o.addUsage(t, key)
		}
	}
}

// joinWaitingTask returns the waiting task that has taken request, or nil.
func (o *keyOrder) joinWaitingTask(request *command.Request, added *part) *task {
	if reader := o.findWaitingReader(request); reader != nil && reader.addRead(request, added) {
		return reader
	}
	queue := o.queues[request.Slot]
	if queue == nil || len(queue.tasks) == 0 || request.IsReadOnly && !slices.ContainsFunc(request.Keys, o.hasKey) {
		return nil
	}
	// Later tasks of its sequence may yet be queued behind a refused one.
	if last := queue.tasks[len(queue.tasks)-1]; last.writeSequence == nil && last.addBulkRequest(request, added) {
		return last
	}
	return nil
}

// findWaitingReader returns the latest task on the keys of a read, if that is a read which waits.
func (o *keyOrder) findWaitingReader(request *command.Request) (latest *task) {
	if !request.IsReadOnly {
		return nil
	}
	for _, key := range request.Keys {
		if usage := o.usages[string(key)]; usage != nil && (latest == nil || usage.lastAdded.sequence > latest.sequence) {
			latest = usage.lastAdded
		}
	}
	if latest == nil || latest.isWrite || latest.isStarted || latest.isFinished {
		return nil
	}
	return latest
}

func (o *keyOrder) addUsage(t *task, key []byte) *keyUsage {
	usage := o.usages[string(key)]
	if usage == nil {
		if o.usages == nil {
			o.usages = make(map[string]*keyUsage)
		}
		usage = new(keyUsage)
		o.usages[string(key)] = usage
	}
	usage.taskCount, usage.lastAdded, t.usages = usage.taskCount+1, t, append(t.usages, usage)
	return usage
}

// reserveQueue returns the queue into which the caller inserts t.
func (o *keyOrder) reserveQueue(t *task) *slotQueue {
	slot := t.requests[0].Slot
	if o.queues == nil {
		o.queues = make(map[topology.Slot]*slotQueue)
	}
	if o.queues[slot] == nil {
		o.queues[slot] = &slotQueue{slot: slot}
	}
	if t.isWrite {
		o.queues[slot].writeCount++
		o.markChanged(slot)
	}
	return o.queues[slot]
}

func (o *keyOrder) markChanged(slot topology.Slot) {
	if queue := o.queues[slot]; queue != nil && !queue.isChanged {
		queue.isChanged, o.changedQueues = true, append(o.changedQueues, queue)
	}
}

func (t *task) setStarted(isStarted bool) {
	t.isStarted = isStarted
	for _, usage := range t.usages {
		switch {
		case !t.isWrite && !t.isLogged:
			usage.hasStartedRead = isStarted
		case isStarted:
			usage.startedWriteCount++
		default:
			usage.startedWriteCount--
		}
	}
}

// drainQueues passes each task that may start to startTask, which starts or removes it, and may release the mutex.
func (o *keyOrder) drainQueues(startTask func(*task)) {
	for len(o.changedQueues) > 0 {
		queues := o.changedQueues
		o.changedQueues = nil
		for _, queue := range queues {
			for t := o.takeFirstTask(queue); t != nil; t = o.takeFirstTask(queue) {
				if startTask(t); t.isWrite {
					queue.writeCount--
				}
			}
			if queue.isChanged = false; len(queue.tasks) == 0 {
				delete(o.queues, queue.slot)
			}
		}
	}
	if len(o.queues) == 0 {
		o.queues = nil
	}
}

// takeFirstTask returns nil unless that task may start.
func (o *keyOrder) takeFirstTask(q *slotQueue) *task {
	if len(q.tasks) == 0 {
		return nil
	}
	first := q.tasks[0]
	followsWrite := slices.ContainsFunc(first.usages, func(usage *keyUsage) bool { return usage.startedWriteCount > 0 })
	if first.isDelayed || o.awaitsSequence(first) || followsWrite && (first.isExclusive || q.writeCount == 0) ||
		slices.ContainsFunc(first.usages, func(usage *keyUsage) bool { return usage.hasStartedRead }) {
		return nil
	}
	if !first.isWrite {
		first.isLogged = followsWrite
	}
	q.tasks[0], q.tasks = nil, q.tasks[1:]
	return first
}

// removeTask records that t, which is in no queue, has finished.
func (o *keyOrder) removeTask(t *task) {
	if t.isFinished = true; t.isStarted {
		t.setStarted(false)
	}
	for index, usage := range t.usages {
		if usage.taskCount--; usage.taskCount == 0 {
			delete(o.usages, string(t.keys[index]))
		}
	}
	o.markChanged(t.requests[0].Slot)
}
