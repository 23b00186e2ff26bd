package resp

import (
	"leasekv/internal/command"
	"leasekv/internal/topology"
)

// generation is a run of consecutive writes of one key, which execute concurrently, or one task that reads it.
type generation struct {
	// reader is nil for writes.
	reader          *task
	unfinishedCount int
	// waiters are the tasks of the generation, until it becomes the first of its key.
	waiters []*task
}

// keyOrder decides when the tasks of one connection may start: a read after the earlier tasks on its keys have
// finished, and a write after the earlier reads of its keys have finished and the earlier writes to its slot have
// been submitted. Tasks only wait for earlier tasks, so there is no cycle.
//
// Concurrent reads of a key could return its versions out of order, so they do not exist. Instead the reads that
// wait for the same task share one task, and a hot key costs at most two waits however many reads are pipelined.
type keyOrder struct {
	// generations holds the unfinished generations of each key. Only tasks of the first one have started.
	generations map[string][]generation
	// lastDeferredWrites holds the last write of each slot that had to wait and is not yet submitted.
	lastDeferredWrites map[topology.Slot]*task
	// ready holds the tasks that waited and may now start.
	ready []*task
}

func (o *keyOrder) hasKey(key []byte) bool { return len(o.generations[string(key)]) > 0 }

// addRequest sets added.task, and reports whether that task starts at once. The caller then submits it before it
// adds another request. Otherwise the task is in ready now or later.
func (o *keyOrder) addRequest(request *command.Request, added *part) (isStarted bool) {
	if o.generations == nil {
		o.generations = make(map[string][]generation)
	}
	if reader := o.findWaitingReader(request); reader != nil && reader.addRead(request, added) {
		for _, key := range request.Keys {
			if !o.hasKey(key) {
				reader.keys = append(reader.keys[:len(reader.keys):len(reader.keys)], key)
				o.addGeneration(reader, key)
			}
		}
		return false
	}
	t := &task{requests: []*command.Request{request}, parts: []*part{added}, keys: request.Keys}
	for _, key := range request.Keys {
		o.addGeneration(t, key)
	}
	if !request.IsReadOnly {
		o.orderWrite(t)
	}
	added.task, t.isStarted = t, t.blockerCount == 0
	return t.isStarted
}

// findWaitingReader returns the task that has not started and is the last on every key of a read that has any.
func (o *keyOrder) findWaitingReader(request *command.Request) (reader *task) {
	if !request.IsReadOnly {
		return nil
	}
	for _, key := range request.Keys {
		if generations := o.generations[string(key)]; len(generations) > 0 {
			last := generations[len(generations)-1].reader
			if last == nil || last.isStarted || reader != nil && reader != last {
				return nil
			}
			reader = last
		}
	}
	return reader
}

func (o *keyOrder) addGeneration(t *task, key []byte) {
	generations := o.generations[string(key)]
	if t.isReadOnly() {
		generations = append(generations, generation{reader: t})
		o.generations[string(key)] = generations
	} else if len(generations) == 0 || generations[len(generations)-1].reader != nil {
		generations = append(generations, generation{})
		o.generations[string(key)] = generations
	}
	last := &generations[len(generations)-1]
	last.unfinishedCount++
	if len(generations) > 1 {
		last.waiters = append(last.waiters, t)
		t.blockerCount++
	}
}

func (o *keyOrder) orderWrite(t *task) {
	slot := t.requests[0].Slot
	if previous := o.lastDeferredWrites[slot]; previous != nil {
		previous.nextWrite = t
		t.blockerCount++
	}
	if t.blockerCount > 0 {
		if o.lastDeferredWrites == nil {
			o.lastDeferredWrites = make(map[topology.Slot]*task)
		}
		o.lastDeferredWrites[slot] = t
	}
}

// markSubmitted records that a task from ready was refused, or that Submit has returned for it.
func (o *keyOrder) markSubmitted(t *task) {
	if t.nextWrite != nil {
		o.removeBlocker(t.nextWrite)
	} else if !t.isReadOnly() {
		if delete(o.lastDeferredWrites, t.requests[0].Slot); len(o.lastDeferredWrites) == 0 {
			o.lastDeferredWrites = nil
		}
	}
}

// removeTask records that t has finished.
func (o *keyOrder) removeTask(t *task) {
	for _, key := range t.keys {
		generations := o.generations[string(key)]
		if generations[0].unfinishedCount--; generations[0].unfinishedCount > 0 {
			continue
		}
		if generations[0], generations = (generation{}), generations[1:]; len(generations) == 0 {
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
