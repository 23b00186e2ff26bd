package routing

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The goroutine of a link takes the Reader's mutex for each reply, and a contended sync.Mutex is fair. If any number of callers
// could wait for it, each reply would wait for all of them, and a backlog of callers would stop the replies.

const (
	// maxDirectStartCount callers of StartRead may wait for the mutex. Further reads start as one burst.
	maxDirectStartCount = 8
	// maxStarvedDeferredCount bounds that burst while the client lacks the CPU time to start its reads.
	maxStarvedDeferredCount = maxUnmeasuredLength / overloadLengthDivisor
)

// readIntake bounds the callers that compete with the links for the mutex of the Reader.
type readIntake struct {
	directStartCount atomic.Int32
	// lastDeferred heads a list through Read.previousDeferred. Only a holder of the Reader's mutex empties it.
	lastDeferred  atomic.Pointer[Read]
	deferredCount atomic.Int64
	// backlogStartedAt is when deferredCount last rose to maxStarvedDeferredCount.
	backlogStartedAt atomic.Int64
	// The index of starvedUntil is the bit length of a timeout.
	starvedUntil [64]atomic.Int64
	// cancelMutex guards cancellations, which is nil unless a caller of CancelRead waits for the mutex of the Reader.
	cancelMutex   sync.Mutex
	cancellations *cancellationBatch
}

// cancellationBatch has the cancellations that share one acquisition of the Reader's mutex. Their callers wait for done,
// because they reuse their reads.
type cancellationBatch struct {
	reads  []*Read
	causes []error
	done   chan struct{}
}

func (i *readIntake) countDeferredRead(now instant) {
	if i.deferredCount.Load() < maxStarvedDeferredCount {
		i.backlogStartedAt.Store(int64(now))
	}
	i.deferredCount.Add(1)
}

// isStarved reports whether a new read is to be refused because callers keep the mutex from the deferred reads. The nodes'
// queues do not show that, and the nodes may seem to be down. The state lasts for a timeout, or until the node's queue has drained.
func (i *readIntake) isStarved(timeout time.Duration, now instant) bool {
	count, starvedUntil := i.deferredCount.Load(), &i.starvedUntil[bits.Len64(uint64(timeout))]
	if count > maxUnmeasuredLength && now-instant(i.backlogStartedAt.Load()) > timeout/4 {
		starvedUntil.Store(int64(now + timeout))
	}
	return count >= maxStarvedDeferredCount && now < instant(starvedUntil.Load())
}

// StartRead makes one call of read.HandleResult, possibly before it returns. It refuses the excess of an overload.
func (r *Reader) StartRead(read *Read) {
	now := readClock()
	if r.isExcessRead(read, now) {
		read.HandleResult(nil, ErrReadBacklog)
		return
	}
	if r.intake.directStartCount.Add(1) > maxDirectStartCount && read.Group == 0 { // A Group keeps the order of its starts.
		r.intake.directStartCount.Add(-1)
		r.deferRead(read, now)
		return
	}
	r.mutex.Lock()
	defer r.releaseMutex()
	r.intake.directStartCount.Add(-1)
	r.startReads([]*Read{read}, now)
}

func (r *Reader) deferRead(read *Read, now instant) {
	r.intake.countDeferredRead(now)
	read.deferredAt = now
	var previous *Read
	for isListed := false; !isListed; isListed = r.intake.lastDeferred.CompareAndSwap(previous, read) {
		previous = r.intake.lastDeferred.Load()
		read.previousDeferred = previous
	}
	if previous == nil {
		go func() {
			r.mutex.Lock()
			defer r.releaseMutex()
			r.startDeferredReads()
		}()
	}
}

func (r *Reader) startDeferredReads() {
	var reads []*Read
	for read := r.intake.lastDeferred.Swap(nil); read != nil; read = read.previousDeferred {
		reads = append(reads, read)
	}
	slices.Reverse(reads)
	r.startReads(reads, readClock())
	r.intake.deferredCount.Add(-int64(len(reads)))
}

// CancelRead makes read fail with cause, unless it has finished.
func (r *Reader) CancelRead(read *Read, cause error) {
	i := &r.intake
	i.cancelMutex.Lock()
	if i.cancellations == nil {
		i.cancellations = &cancellationBatch{done: make(chan struct{})}
	}
	batch := i.cancellations
	batch.reads, batch.causes = append(batch.reads, read), append(batch.causes, cause)
	isFirst := len(batch.reads) == 1
	i.cancelMutex.Unlock()
	if !isFirst {
		<-batch.done
		return
	}
	defer close(batch.done)
	r.mutex.Lock()
	defer r.releaseMutex()
	i.cancelMutex.Lock()
	i.cancellations = nil
	i.cancelMutex.Unlock()
	r.startDeferredReads()
	for index, canceled := range batch.reads {
		if canceled.isActive {
			r.failRead(canceled, batch.causes[index])
		}
	}
}
