package resp

import (
	"leasekv/internal/command"
	"leasekv/internal/topology"
)

// task is one unfinished request.
type task struct {
	request   *command.Request
	pending   *pendingReply
	partIndex int
	// blockerCount is the number of generations and unsubmitted writes that the task waits for.
	blockerCount int
	// nextWrite is the next write to the slot, if it arrived before this write was submitted.
	nextWrite *task
}

// generation is a run of consecutive reads, or of consecutive writes, of one key. They execute concurrently.
type generation struct {
	isReadOnly      bool
	unfinishedCount int
	// waiters are the tasks of the generation, until it becomes the first of its key.
	waiters []*task
}

// keyOrder decides when the requests of one connection may be submitted: a read after the earlier writes of its
// keys have finished, and a write after the earlier reads of its keys have finished and the earlier writes to its
// slot have been submitted. Tasks only wait for earlier tasks, so there is no cycle.
type keyOrder struct {
	// generations holds the unfinished generations of each key. Only tasks of the first one are submitted.
	generations map[string][]generation
	// lastDeferredWrites holds the last write of each slot that had to wait and is not yet submitted.
	lastDeferredWrites map[topology.Slot]*task
	// ready holds the tasks that waited and may now be submitted.
	ready []*task
}

func (o *keyOrder) hasKey(key []byte) bool { return len(o.generations[string(key)]) > 0 }

// addTask reports whether t may be submitted at once. The caller then does so before it adds another task.
// Otherwise t appears in ready later.
func (o *keyOrder) addTask(t *task) (isReady bool) {
	if o.generations == nil {
		o.generations = make(map[string][]generation)
	}
	request := t.request
	for _, key := range request.Keys {
		generations := o.generations[string(key)]
		if len(generations) == 0 || generations[len(generations)-1].isReadOnly != request.IsReadOnly {
			generations = append(generations, generation{isReadOnly: request.IsReadOnly})
			o.generations[string(key)] = generations
		}
		last := &generations[len(generations)-1]
		last.unfinishedCount++
		if len(generations) > 1 {
			last.waiters = append(last.waiters, t)
			t.blockerCount++
		}
	}
	if !request.IsReadOnly {
		o.orderWrite(t)
	}
	return t.blockerCount == 0
}

func (o *keyOrder) orderWrite(t *task) {
	if previous := o.lastDeferredWrites[t.request.Slot]; previous != nil {
		previous.nextWrite = t
		t.blockerCount++
	}
	if t.blockerCount > 0 {
		if o.lastDeferredWrites == nil {
			o.lastDeferredWrites = make(map[topology.Slot]*task)
		}
		o.lastDeferredWrites[t.request.Slot] = t
	}
}

// markSubmitted records that Submit has returned for a task from ready.
func (o *keyOrder) markSubmitted(t *task) {
	if t.nextWrite != nil {
		o.removeBlocker(t.nextWrite)
	} else if !t.request.IsReadOnly {
		if delete(o.lastDeferredWrites, t.request.Slot); len(o.lastDeferredWrites) == 0 {
			o.lastDeferredWrites = nil
		}
	}
}

// removeTask records that t has finished.
func (o *keyOrder) removeTask(t *task) {
	for _, key := range t.request.Keys {
		generations := o.generations[string(key)]
		if generations[0].unfinishedCount--; generations[0].unfinishedCount > 0 {
			continue
		}
		if generations = generations[1:]; len(generations) == 0 {
			delete(o.generations, string(key))
			continue
		}
		o.generations[string(key)] = generations
		for _, waiter := range generations[0].waiters {
			o.removeBlocker(waiter)
		}
		generations[0].waiters = nil
	}
}

func (o *keyOrder) removeBlocker(t *task) {
	if t.blockerCount--; t.blockerCount == 0 {
		o.ready = append(o.ready, t)
	}
}
