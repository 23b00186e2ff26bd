// Package bulk sends large numbers of idempotent writes through the client ports of a cluster, at low priority.
package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// maxPendingSize bounds the memory of unfinished operations. It carries 100,000 writes of 2 KB a second at a latency of
	// 500 ms. The nodes set the actual rate: they stop reading from a connection whose writes queue.
	maxPendingSize = 128 << 20
	// maxUnsentSize bounds the operations that are not in flight.
	maxUnsentSize = 16 << 20
	// operationOverhead estimates the memory of an operation beyond its key and value.
	operationOverhead = 512
	// linksPerNode multiplies the limit of 16,384 unanswered commands of a connection.
	linksPerNode        = 2
	retryDelay          = 100 * time.Millisecond
	defaultStallTimeout = time.Minute
)

// Operation is a write of one key that is safe to repeat. Its methods are called one at a time, concurrently with those of
// other operations.
type Operation interface {
	// AppendCommand appends the command of the next attempt. mayHaveRun is set if an earlier one has an unknown outcome.
	AppendCommand(buffer []byte, mayHaveRun bool) []byte
	// HandleReply receives each reply that concerns the operation itself, and not the state of the cluster or the user.
	// Unless it returns true, another attempt follows.
	HandleReply(reply *protocol.Reply, mayHaveRun bool) (isFinished bool)
}

// Submitter is the interface of Writer.
type Submitter interface {
	Submit(changestream.Record, Operation) error
	Flush() error
	Close()
}

type pendingWrite struct {
	operation  Operation
	keyHash    uint64
	slot       topology.Slot
	size       int
	mayHaveRun bool
	successor  *pendingWrite // The next write with the same keyHash.
	// These describe the last attempt. followsDeadline is set while the CLIENT DEADLINE ahead of it is unanswered.
	sentAt                       time.Time
	hasDeadline, followsDeadline bool
	// abandonedUntil is the deadline of the last attempt that got no reply.
	abandonedUntil time.Time
}

// Writer runs operations concurrently, and those of one key in the order of submission. It repeats them after refusals and
// failures, at another node or site if necessary. It is safe for concurrent use.
type Writer struct {
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	options    changestream.Options
	// limiter paces the operations, and attemptLimiter their attempts, which accumulate during an outage.
	limiter, attemptLimiter *rate.Limiter
	routeRefresh            chan struct{}
	writeLifetime           time.Duration

	mutex                   sync.Mutex
	changed                 sync.Cond
	routes                  []*routeTable
	links                   map[linkID]*link
	lastWrites              map[uint64]*pendingWrite // By keyHash.
	retries                 []*pendingWrite
	pendingSize, unsentSize int
	finishedCount           int64
	lastFailure             error
	failureTimes            map[string]time.Time // By address.
	// unexpiredWrites have finished, but an abandoned attempt could still overwrite a later write of their key.
	unexpiredWrites []*pendingWrite
	abandonedUntil  time.Time // The latest of any write.
	// unboundedAddress is a node that may have an abandoned write without a deadline, or empty.
	unboundedAddress string
}

// Connect returns a Writer that stops when ctx ends, or when no operation has finished for options.UnavailableTimeout.
// maxRate limits the operations per second, unless it is zero. The caller must close the Writer.
func Connect(ctx context.Context, options changestream.Options, maxRate uint) (*Writer, error) {
	options.UnavailableTimeout = cmp.Or(options.UnavailableTimeout, defaultStallTimeout)
	if options.Site != "" && options.Config.Cluster.FindSite(options.Site) == nil {
		return nil, fmt.Errorf("site %q is not in the configuration", options.Site)
	}
	routes, err := findRoutes(ctx, options)
	if err != nil {
		return nil, err
	}
	newLimiter := func(burstsPerSecond uint) *rate.Limiter {
		return rate.NewLimiter(cmp.Or(rate.Limit(maxRate), rate.Inf), int(1+maxRate/burstsPerSecond))
	}
	w := &Writer{
		options: options, limiter: newLimiter(100), attemptLimiter: newLimiter(20), routeRefresh: make(chan struct{}, 1), routes: routes,
		links: make(map[linkID]*link), lastWrites: make(map[uint64]*pendingWrite), lastFailure: errors.New("no reply"), writeLifetime: writeLifetime,
		failureTimes: make(map[string]time.Time),
	}
	w.changed.L = &w.mutex
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.goroutines.Go(w.resubmitWrites)
	w.goroutines.Go(w.maintainRoutes)
	return w, nil
}

// Submit starts operation, which writes record. It blocks while the window is full, and fails once the Writer has stopped.
func (w *Writer) Submit(record changestream.Record, operation Operation) error {
	if err := w.limiter.Wait(w.ctx); err != nil {
		return cmp.Or(context.Cause(w.ctx), err)
	}
	write := &pendingWrite{
		operation: operation, keyHash: xxh3.Hash(record.Key), slot: topology.HashSlot(record.Key),
		size: len(record.Key) + len(record.Value) + operationOverhead,
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.waitUntil(func() bool { return w.pendingSize < maxPendingSize && w.unsentSize < maxUnsentSize }); err != nil {
		return err
	}
	w.pendingSize += write.size
	w.unsentSize += write.size
	if previous := w.lastWrites[write.keyHash]; previous != nil {
		previous.successor = write
	} else {
		w.dispatchWrite(write)
	}
	w.lastWrites[write.keyHash] = write
	return nil
}

// Flush waits until every operation has finished, and the deadline of every abandoned attempt has passed.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.waitUntil(func() bool { return w.pendingSize == 0 })
}

// CheckAbandonedWrites returns an error if an attempt without a deadline was abandoned, which Flush cannot wait out.
func (w *Writer) CheckAbandonedWrites() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unboundedAddress == "" {
		return nil
	}
	return fmt.Errorf("node %s may still execute repeated writes, which have no deadline before cluster version 8: "+
		"restart that node and any that is paused or cut off, before the keys are written again", w.unboundedAddress)
}

// Close abandons the unfinished operations, and waits until each attempt with a deadline is answered or past it.
// No method of an operation is called after it returns.
func (w *Writer) Close() {
	w.cancel(nil)
	w.goroutines.Wait()
	time.Sleep(time.Until(w.abandonedUntil))
}

// waitUntil requires the mutex.
func (w *Writer) waitUntil(isReady func() bool) error {
	for w.ctx.Err() == nil {
		if isReady() {
			return nil
		}
		w.changed.Wait()
	}
	return context.Cause(w.ctx)
}

// dispatchWrite requires the mutex.
func (w *Writer) dispatchWrite(write *pendingWrite) {
	id := w.selectLink(write.slot)
	target := w.links[id]
	if target == nil {
		target = &link{writer: w, id: id, wakeup: make(chan struct{}, 1)}
		w.links[id] = target
		w.goroutines.Go(target.serveQueue)
	}
	target.queue = append(target.queue, write)
	sendSignal(target.wakeup)
}

// finishWrite requires the mutex.
func (w *Writer) finishWrite(write *pendingWrite) {
	if w.finishedCount++; write.abandonedUntil.IsZero() {
		w.releaseKey(write)
	} else {
		w.unexpiredWrites = append(w.unexpiredWrites, write)
	}
}

// releaseExpiredWrites requires the mutex.
func (w *Writer) releaseExpiredWrites(now time.Time) {
	w.unexpiredWrites = slices.DeleteFunc(w.unexpiredWrites, func(write *pendingWrite) bool {
		isExpired := now.After(write.abandonedUntil)
		if isExpired {
			w.releaseKey(write)
		}
		return isExpired
	})
}

// releaseKey requires the mutex.
func (w *Writer) releaseKey(write *pendingWrite) {
	if write.successor != nil {
		w.dispatchWrite(write.successor)
	} else {
		delete(w.lastWrites, write.keyHash)
	}
	if w.pendingSize >= maxPendingSize || w.pendingSize == write.size {
		w.changed.Broadcast()
	}
	w.pendingSize -= write.size
}

// scheduleRetry takes a write that was in flight. It requires the mutex.
func (w *Writer) scheduleRetry(write *pendingWrite, mayHaveRun bool) {
	write.mayHaveRun = write.mayHaveRun || mayHaveRun
	w.unsentSize += write.size
	w.retries = append(w.retries, write)
}

// resubmitWrites also detects a stall, and wakes the waiting callers when the Writer stops.
func (w *Writer) resubmitWrites() {
	progressTime, finishedCount := time.Now(), int64(0)
	for isRunning := true; isRunning; {
		select {
		case <-w.ctx.Done():
			isRunning = false
		case <-time.After(retryDelay):
		}
		w.mutex.Lock()
		if w.pendingSize == 0 || len(w.unexpiredWrites) > 0 || w.finishedCount != finishedCount {
			progressTime, finishedCount = time.Now(), w.finishedCount
		} else if time.Since(progressTime) > w.options.UnavailableTimeout {
			w.cancel(fmt.Errorf("the cluster has accepted no write for %v: %w", w.options.UnavailableTimeout, w.lastFailure))
		}
		w.releaseExpiredWrites(time.Now())
		for _, write := range w.retries {
			w.dispatchWrite(write)
		}
		w.retries = nil
		w.changed.Broadcast()
		w.mutex.Unlock()
	}
}

func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
