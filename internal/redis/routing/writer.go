package routing

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// BulkAttemptLifetime is the time for which a node keeps a write of a connection with Identity.IsLowPriority in progress.
const BulkAttemptLifetime = 5 * protocol.AnswerTimeout

// WriterOptions configure a Writer.
type WriterOptions struct {
	// AttemptLifetime is the time from the sending of an attempt to its deadline. The default is protocol.AnswerTimeout.
	AttemptLifetime time.Duration
	// UsesAllSites divides the slots among the Router's sites, because each node's memory limits its writes in flight.
	UsesAllSites bool
	// AttemptLimiter, if not nil, paces the attempts.
	AttemptLimiter *rate.Limiter
}

// Writer runs writes. Each attempt has a CLIENT DEADLINE. One that had no effect is repeated, at another node or site if
// necessary. It is safe for concurrent use.
type Writer struct {
	router           *Router
	options          WriterOptions
	ctx              context.Context
	cancel           context.CancelFunc
	goroutines       sync.WaitGroup
	unfinishedWrites sync.WaitGroup

	// slotLoads maps a Slot to its *slotLoad. Only a holder of mutex changes it.
	slotLoads sync.Map

	// mutex also guards the state of each Write and writeLink. releaseMutex unlocks it.
	mutex           sync.Mutex
	isClosed        bool
	links           map[writeLinkKey][]*writeLink
	reservedPools   map[writeLinkKey]*reservedPool
	retryBudgets    map[topology.KeyspaceID]*retryBudget
	writes          map[*Write]struct{}
	slotWriteCounts map[Slot]int    // Of writes.
	finishedWrites  []finishedWrite // For releaseMutex.
}

type finishedWrite struct {
	operation Operation
	err       error
}

// NewWriter returns a Writer, which the caller must close.
func NewWriter(router *Router, options WriterOptions) *Writer {
	options.AttemptLifetime = cmp.Or(options.AttemptLifetime, protocol.AnswerTimeout)
	options.AttemptLimiter = cmp.Or(options.AttemptLimiter, rate.NewLimiter(rate.Inf, 0))
	w := &Writer{router: router, options: options, links: make(map[writeLinkKey][]*writeLink), writes: make(map[*Write]struct{})}
	w.reservedPools, w.retryBudgets = make(map[writeLinkKey]*reservedPool), make(map[topology.KeyspaceID]*retryBudget)
	w.slotWriteCounts = make(map[Slot]int)
	w.ctx, w.cancel = context.WithCancel(router.ctx)
	w.goroutines.Go(w.maintainLinks)
	return w
}

// StartWrite takes a new Write. It makes one call of Operation.Finish, possibly before it returns.
func (w *Writer) StartWrite(write *Write) {
	if !w.acquireMutexForNewWrite(write) {
		write.state = writeFinished
		write.Operation.Finish(ErrWriteBacklog)
		return
	}
	if w.isClosed {
		write.state = writeFinished
		w.mutex.Unlock()
		write.Operation.Finish(describeOutcome(ErrRefused, ErrClosed, nil))
		return
	}
	defer w.releaseMutex()
	w.unfinishedWrites.Add(1)
	w.writes[write] = struct{}{}
	write.startedAt = readClock()
	w.addSlotWrites(write.Slot, 1, write.startedAt)
	w.advanceWrite(write, write.startedAt)
}

// StopWrite prevents further attempts. One that was sent is still awaited, until its deadline.
func (w *Writer) StopWrite(write *Write, cause error) {
	w.acquireMutexFor(write)
	defer w.releaseMutex()
	write.stopAttempts(cause)
	w.advanceWrite(write, readClock())
}

// FindFailure returns the last failure of any unfinished write, or nil.
func (w *Writer) FindFailure() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for write := range w.writes {
		if write.lastFailure != nil {
			return write.lastFailure
		}
	}
	return nil
}

// Close stops every write, and returns after the last Operation.Finish.
func (w *Writer) Close() {
	w.mutex.Lock()
	w.isClosed = true
	for write := range w.writes {
		write.stopAttempts(ErrClosed)
		w.advanceWrite(write, readClock())
	}
	w.releaseMutex()
	w.unfinishedWrites.Wait()
	w.cancel()
	w.goroutines.Wait()
}

// releaseMutex does the work that must not hold the mutex.
func (w *Writer) releaseMutex() {
	finished := w.finishedWrites
	w.finishedWrites = nil
	w.mutex.Unlock()
	for _, write := range finished {
		write.operation.Finish(write.err)
		w.unfinishedWrites.Done()
	}
}
