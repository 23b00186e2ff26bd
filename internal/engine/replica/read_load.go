package replica

import (
	"math"
	"slices"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// maxLoadAttempts bounds the retries of a read that races with the store.
	maxLoadAttempts = 8
	// maxConcurrentLoadSize is the size after which a task of ReadQueue loads no further value.
	maxConcurrentLoadSize = command.MaxValueSize / 2
	// maxLoadBatchLength is the number of reads that share a task when many stop waiting at once.
	maxLoadBatchLength = 32
)

// loadVisibleRecords reads the keys as of the visible prefix of the view that it returns. It may block, and is
// safe for concurrent use. The records are nil if there is no readable copy, or if they exceed maxSize.
func (r *replica) loadVisibleRecords(keys [][]byte, maxSize int, shouldAwaitRepair func() bool) (_ []storage.Record, _ *lease.View, isTooLarge bool) {
	records, hashes := make([]storage.Record, len(keys)), rangelog.AppendKeyHashes(nil, keys)
	for range maxLoadAttempts {
		v := r.view.Load()
		isLoaded := v.Generation != 0
		for index, size := 0, 0; isLoaded && index < len(keys); index++ {
			if size > maxSize {
				return nil, nil, true
			}
			records[index] = command.UnloadedRecord
			if size <= command.MaxReplySize || keyvalue.IsDeduplicationKey(keys[index]) {
				isLoaded = r.loadRecords(storage.Store.TryGet, v, v.VisibleIndex, keys[index:index+1], hashes[index:], records[index:], new([]byte), shouldAwaitRepair)
				size += len(records[index].Value)
			}
		}
		if isLoaded {
			return records, v, false
		}
	}
	return nil, &lease.View{}, false
}

// pendingLoad reads from the store. Loads share tasks, because a task costs more than a read from memory.
type pendingLoad interface {
	// readStore runs outside the engine.
	readStore(maxSize int, shouldAwaitRepair func() bool) (size int, isTooLarge bool)
	finishLoad()
	getKeys() (*replica, [][]byte)
}

// startLoadRepairs starts the repair of every damaged record of load, which would otherwise take one round trip each.
func (e *Engine) startLoadRepairs(load pendingLoad) {
	var buffer []byte
	r, keys := load.getKeys()
	entries, hashes := r.view.Load().Entries, rangelog.AppendKeyHashes(nil, keys)
	for index, key := range keys {
		if rangelog.FindRecord(entries, key, hashes[index]) == nil { // No other voter has a record that an entry has replaced.
			_, buffer, _ = e.options.Store.TryGet(r.id, key, buffer[:0]) // The load gets any other error too.
		}
	}
}

// recordLoad fetches the records of a write.
type recordLoad struct {
	replica *replica
	keys    [][]byte
	done    func(records []storage.Record, v *lease.View)
	records []storage.Record
	view    *lease.View
}

// startLoad passes the result of loadVisibleRecords to done.
func (r *replica) startLoad(keys [][]byte, done func(records []storage.Record, v *lease.View)) {
	r.engine.origin.pendingLoads = append(r.engine.origin.pendingLoads, &recordLoad{replica: r, keys: keys, done: done})
}

func (l *recordLoad) readStore(maxSize int, shouldAwaitRepair func() bool) (size int, isTooLarge bool) {
	l.records, l.view, isTooLarge = l.replica.loadVisibleRecords(l.keys, maxSize, shouldAwaitRepair)
	return command.GetValueSize(l.records), isTooLarge
}

func (l *recordLoad) finishLoad() { l.done(l.records, l.view) }

func (l *recordLoad) getKeys() (*replica, [][]byte) { return l.replica, l.keys }

// readLoad is a read that no longer waits for an entry. Its reply is built outside the engine.
type readLoad struct {
	op         *operation
	generation uint64
	// reply is nil if there is no readable copy, or if expiryWait or needsLongRun is set.
	reply      []byte
	expiryWait *expiryWait
	// needsLongRun marks a script that needs queueLongRead, which sets isLongRun instead.
	needsLongRun, isLongRun bool
}

// loadRead answers a read from the visible prefix. Entries that arrived after the read do not delay it.
func (r *replica) loadRead(op *operation) {
	r.engine.origin.timeouts.addOperation(op)
	r.engine.origin.pendingLoads = append(r.engine.origin.pendingLoads, &readLoad{op: op, generation: r.generation})
}

func (e *Engine) startPendingLoads() {
	for loads := range slices.Chunk(e.origin.pendingLoads, maxLoadBatchLength) {
		e.startLoads(ReadQueue, loads)
	}
	e.origin.pendingLoads = nil
}

// startLoads runs the loads in order, and continues in another task after a large value. Loads of several large values
// run one at a time, which bounds their memory. A load that meets a damaged record moves to RepairQueue, so that it delays no other.
func (e *Engine) startLoads(queue Queue, loads []pendingLoad) {
	loadedCount, nextQueue, maxSize := 0, ReadQueue, maxConcurrentLoadSize
	if queue != ReadQueue {
		maxSize = math.MaxInt
	}
	e.run(queue, func() error {
		shouldAwaitRepair := func() bool {
			if queue != RepairQueue {
				nextQueue = RepairQueue
			}
			return queue == RepairQueue
		}
		for size := 0; loadedCount < len(loads) && size <= maxConcurrentLoadSize; loadedCount++ {
			loadedSize, isTooLarge := loads[loadedCount].readStore(maxSize, shouldAwaitRepair)
			if nextQueue == RepairQueue {
				e.startLoadRepairs(loads[loadedCount])
				break
			}
			if isTooLarge {
				nextQueue = LargeReadQueue
				break
			}
			size += loadedSize
		}
		return nil
	}, func() {
		for index := range loadedCount {
			loads[index].finishLoad()
			loads[index] = nil // Later loads share the array.
		}
		if queue == LargeReadQueue {
			e.origin.isLoadingLarge = false
		}
		if nextQueue == RepairQueue {
			e.startLoads(RepairQueue, loads[loadedCount:loadedCount+1])
			loadedCount++
		}
		if nextQueue == LargeReadQueue {
			e.origin.largeLoads = append(e.origin.largeLoads, loads[loadedCount:])
		} else if loadedCount < len(loads) {
			e.startLoads(ReadQueue, loads[loadedCount:])
		}
		e.startLargeLoad()
	})
}

// startLargeLoad starts the next batch of largeLoads. It decides only now whether the result is still of use, since
// a reply that is built and then discarded costs as much memory as one that is sent.
func (e *Engine) startLargeLoad() {
	for !e.origin.isLoadingLarge && len(e.origin.largeLoads) > 0 {
		loads := e.origin.largeLoads[0]
		e.origin.largeLoads[0], e.origin.largeLoads = nil, e.origin.largeLoads[1:]
		read, isRead := loads[0].(*readLoad)
		if isRead && read.op.sender != nil && !e.hasCapacityForLargeReply(read.op.sender) {
			read.op.finish(replyTooManyLargeReplies, message.Refused)
		}
		if !isRead || read.op.done != nil {
			e.origin.isLoadingLarge = true
			e.startLoads(LargeReadQueue, loads)
		} else if len(loads) > 1 {
			e.startLoads(ReadQueue, loads[1:])
		}
	}
}

// readStore uses only the fields of the operation that no load changes.
func (l *readLoad) readStore(maxSize int, shouldAwaitRepair func() bool) (size int, isTooLarge bool) {
	records, v, isTooLarge := l.op.replica.loadVisibleRecords(l.op.request.Keys, maxSize, shouldAwaitRepair)
	if records != nil {
		// A reply can repeat a value many times.
		if l.op.request.GetReferencedValueSize(records)-command.MaxValueSize > maxSize {
			return 0, true
		}
		l.reply, l.expiryWait = l.op.evaluateRead(v, records, l.isLongRun)
		l.needsLongRun = l.reply == nil && l.expiryWait == nil
	}
	return len(l.reply), isTooLarge
}

func (l *readLoad) getKeys() (*replica, [][]byte) { return l.op.replica, l.op.request.Keys }

func (l *readLoad) finishLoad() {
	op, reply := l.op, l.reply
	op.replica.engine.origin.timeouts.removeOperation(op)
	switch {
	case op.done == nil:
	case l.needsLongRun:
		op.replica.engine.queueLongRead(l)
	case reply == nil && l.expiryWait == nil || op.replica.generation != l.generation:
		op.forwardOrRefuse()
	case l.expiryWait != nil:
		op.awaitExpiry(*l.expiryWait)
	default:
		op.replica.sampleRead(op.arrivedAt, op.request.Keys)
		op.finish(reply, message.AnsweredLocally)
	}
}
