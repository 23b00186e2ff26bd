package routing

import (
	"cmp"
	"container/heap"
	"context"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/base/eventloop"
	"github.com/leasekv/leasekv/internal/base/timer"
)

// Reader runs reads. It is safe for concurrent use.
type Reader struct {
	router     *Router
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// timer replaces time.Timer, which an idle runtime rounds up to a millisecond.
	timer *timer.Timer
	// poller is nil if each link has a goroutine in the runtime's poller.
	poller         *eventloop.Poller
	intake         readIntake
	slotReadCounts slotReadCounts

	// mutex also guards the state of each Read, readPool and readLink. releaseMutex unlocks it.
	mutex      sync.Mutex
	isClosed   bool
	pools      map[poolKey]*readPool
	budget     hedgeBudget
	statistics ReadStatistics
	reads      readHeap // The unfinished ones.
	timerDueAt instant  // Zero while the timer is not set.
	// While isStartingBurst is set, attempts that may join a batch only enter the queues of burstPools.
	isStartingBurst bool
	burstPools      []*readPool
	// releaseMutex writes the output of unflushedLinks, and calls the handlers of finishedReads.
	unflushedLinks []*readLink
	finishedReads  []*Read
}

// ReadStatistics count from the creation of a Reader.
type ReadStatistics struct {
	ReadCount int64
	// HedgeCount is the number of times that an unanswered read was also sent to another node.
	HedgeCount int64
	// FallbackCount is the number of reads that another site than the home site has answered.
	FallbackCount int64
}

// NewReader returns a Reader, which the caller must close.
func NewReader(router *Router) (*Reader, error) { return NewReaderOnLoops(router, nil) }

// NewReaderOnLoops returns a Reader that receives replies on the loops of poller, for reads with a Relay. The caller
// must close it before poller.
func NewReaderOnLoops(router *Router, poller *eventloop.Poller) (*Reader, error) {
	expiryTimer, err := timer.New()
	if err != nil {
		return nil, err
	}
	r := &Reader{router: router, timer: expiryTimer, poller: poller, pools: make(map[poolKey]*readPool)}
	r.ctx, r.cancel = context.WithCancel(router.ctx)
	r.goroutines.Go(func() { r.timer.RunUntilStopped(r.checkDueReads) })
	r.goroutines.Go(r.maintainPools)
	return r, nil
}

// OpenConnections connects to each node of the home site, so that the first reads do not compete with handshakes. It
// continues in the background once ctx has ended.
func (r *Reader) OpenConnections(ctx context.Context, identity Identity) {
	for isDialing := true; isDialing && ctx.Err() == nil; time.Sleep(handshakeCPUTime) {
		isDialing = false
		r.mutex.Lock()
		for _, n := range r.router.getSites()[0].table.Load().nodes {
			p := r.getPool(poolKey{identity, n})
			p.dialIfNeeded(readClock())
			isDialing = isDialing || p.dialCount > 0
		}
		r.releaseMutex()
	}
}

// StartReads is StartRead with one system call for the reads that share a link. It refuses none, so the caller must bound its reads.
func (r *Reader) StartReads(reads []*Read) {
	now := readClock()
	r.mutex.Lock()
	defer r.releaseMutex()
	r.startReads(reads, now)
}

func (r *Reader) startReads(reads []*Read, now instant) {
	r.isStartingBurst = len(reads) >= readBatchSize
	for _, read := range reads {
		read.readState = readState{
			sequence: read.sequence + 1, isActive: true, hash: read.Group, startedAt: cmp.Or(read.deferredAt, now),
			triedNodes: read.triedNodes[:0], replies: read.replies[:0],
		}
		read.deferredAt, read.previousDeferred = 0, nil
		if read.Group == 0 {
			read.hash = xxh3.Hash(read.Commands)
		}
		r.slotReadCounts.addReads(read.Slot, 1)
		if heap.Push(&r.reads, read); r.isClosed {
			r.failRead(read, ErrClosed)
			continue
		}
		r.statistics.ReadCount++
		r.budget.recordRead()
		r.advanceRead(read, now)
	}
	for _, p := range r.burstPools {
		p.sendWaitingAttempts(now)
		p.dialIfNeeded(now)
	}
	clear(r.burstPools)
	r.isStartingBurst, r.burstPools = false, r.burstPools[:0]
}

// GetStatistics returns the current counts.
func (r *Reader) GetStatistics() ReadStatistics {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.statistics
}

// Close makes the unfinished reads fail with ErrClosed.
func (r *Reader) Close() {
	r.mutex.Lock()
	wasClosed := r.isClosed
	r.isClosed = true
	for r.startDeferredReads(); len(r.reads) > 0; {
		r.failRead(r.reads[0], ErrClosed)
	}
	r.releaseMutex()
	if r.cancel(); !wasClosed {
		r.timer.Stop()
	}
	r.goroutines.Wait()
}

func (r *Reader) checkDueReads() {
	r.mutex.Lock()
	defer r.releaseMutex()
	r.timerDueAt = 0
	for now := readClock(); len(r.reads) > 0 && r.reads[0].checkAt <= now; {
		r.advanceRead(r.reads[0], now)
	}
}

// timerSlack is how early the timer may be. Postponing it costs a system call, which is far less than a wake-up.
const timerSlack = minHedgeDelay / 3

// releaseMutex does the work that must not hold the mutex.
func (r *Reader) releaseMutex() { r.releaseMutexOnLoop(func() {}) }

func (r *Reader) releaseMutexOnLoop(leaveLoop func()) {
	if len(r.reads) > 0 {
		if dueAt := r.reads[0].checkAt; dueAt < r.timerDueAt || dueAt > r.timerDueAt+timerSlack {
			r.timerDueAt = dueAt
			r.timer.SetDelay(dueAt - readClock())
		}
	}
	links, reads := append(make([]*readLink, 0, 4), r.unflushedLinks...), append(make([]*Read, 0, 4), r.finishedReads...)
	clear(r.unflushedLinks)
	clear(r.finishedReads)
	r.unflushedLinks, r.finishedReads = r.unflushedLinks[:0], r.finishedReads[:0]
	r.mutex.Unlock()
	for _, l := range links {
		l.flushOutput(false)
	}
	for _, read := range reads {
		read.deliverResult(leaveLoop)
	}
}

// readHeap is ordered by checkAt.
type readHeap []*Read

func (h readHeap) Len() int           { return len(h) }
func (h readHeap) Less(i, j int) bool { return h[i].checkAt < h[j].checkAt }

func (h readHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *readHeap) Push(read any) {
	read.(*Read).heapIndex = len(*h)
	*h = append(*h, read.(*Read))
}

func (h *readHeap) Pop() any {
	lastIndex := len(*h) - 1
	read := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return read
}
