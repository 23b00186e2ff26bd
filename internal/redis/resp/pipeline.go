package resp

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// partOverhead approximates the bytes of bookkeeping for one request or queued reply.
	partOverhead = 1024
	// largeReplySize is the size above which a reply is replaced by an error when memory is exhausted.
	largeReplySize = 4 << 10
)

// pendingReply is the reply to one command, or to a batch of commands that were answered at once.
type pendingReply struct {
	next *pendingReply
	// parts has one element per request. It is immutable once unfinishedCount is zero.
	parts           []part
	receivedAt      time.Time
	deadline        commandDeadline
	unfinishedCount int
	// merge combines the parts. If it is nil, the only part is the reply.
	merge       func(parts [][]byte) []byte
	isLocalRead bool
	// These belong to resendGuard.
	isGuarded, forbidsResend bool
	memorySize               int
	windowTicket             WindowTicket
	// These are set when lastPart finishes the command.
	lastPart  *part
	duration  time.Duration
	waitCause string
}

// pipeline holds the commands of one connection that could not be answered at once. It submits their requests
// in per-key order, and sends replies in command order. It starts goroutines only while it has work for them.
type pipeline struct {
	server      *Server
	socket      *socket
	abandonment *AbandonmentDetector
	// isBusy is set while any reply is unsent or any task unfinished. Only the connection's goroutine sets it, so when that goroutine
	// finds it clear, no request is unfinished and no other goroutine writes to the socket.
	isBusy         atomic.Bool
	isInputStopped atomic.Bool
	localReadCount atomic.Uint64
	identity       atomic.Pointer[clientIdentity]

	// mutex is taken under the Backend's locks, so it is never held during I/O or a call of the Backend.
	mutex      sync.Mutex
	progress   sync.Cond
	head, tail *pendingReply
	depth      int
	memorySize int
	isFlushing bool
	order      keyOrder
	resends    resendGuard
	// redirection is nil once its reply is decided.
	redirection *queuedRedirection
	// isSubmitting is set while a goroutine drains the queues of order.
	isSubmitting bool
	// timeoutTimer calls answerOverdueCommands at timeoutDueAt, unless that is zero.
	timeoutTimer *time.Timer
	timeoutDueAt time.Time
	// queuedWrites is the size of the writes that wait for admission in the Backend, and waitingReads the number of its reads.
	queuedWrites, waitingReads queueUsage
	submittedCount             int // Of requests that the Backend has not answered.
	delayedWriteCount          int
	memoryTimer                *time.Timer
	batches                    batchDetector
	bulkWindow                 BulkWindow
	pipelinedRefusalAt         time.Time // Of the last one by checkAdmission.
	hasClientDeadline          bool      // At the last request.
	// isBulkMode changes only while no request is unfinished, and only in the connection's goroutine.
	isBulkMode bool

	// hasWriteFailed belongs to the goroutine that flushes, or to that of the connection while isBusy is clear.
	hasWriteFailed bool
	// batch is the open batch of bulk mode, or nil. It belongs to the connection's goroutine.
	batch *task
	// clockBound is the clock.Instant of CLIENT CLOCK, or zero if the clock had reached it.
	clockBound atomic.Int64
	// These are set by CLIENT DEADLINE and CLIENT START, or zero. They belong to the connection's goroutine.
	clientDeadline, clientStart clock.Instant
	// firstDeadlineSample is the clock.Instant in the first reply to CLIENT DEADLINE, or zero.
	firstDeadlineSample atomic.Int64
}

// stopInput makes the connection's goroutine stop reading.
func (p *pipeline) stopInput() {
	p.isInputStopped.Store(true)
	_ = p.socket.SetReadDeadline(time.Now()) // It fails only if the socket is closed already.
}

func (p *pipeline) waitUntilIdle() { p.waitUntil(func() bool { return !p.isBusy.Load() }) }

// waitUntil evaluates condition under the mutex. Only the connection's goroutine calls it.
func (p *pipeline) waitUntil(condition func() bool) (hasWaited bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; !condition(); hasWaited = true {
		if p.socket.LeaveLoop(); p.batch != nil {
			p.submitBatchUnlocked()
		} else {
			p.progress.Wait()
		}
	}
	return hasWaited
}

// hasUnfinishedRequest reports whether an unfinished request uses any of keys.
func (p *pipeline) hasUnfinishedRequest(keys [][]byte) bool {
	if !p.isBusy.Load() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(keys, p.order.hasKey)
}

// enqueueReply queues encoded replies, which it retains, and accounts for memorySize bytes until they are sent.
func (p *pipeline) enqueueReply(reply []byte, memorySize int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pending := &pendingReply{parts: []part{{reply: reply}}}
	p.appendPending(pending)
	p.chargeMemory(pending, memorySize)
	p.reportProgress()
}

// enqueueRequests queues the reply to a command that consists of requests, and submits those that need not wait.
// arguments are those of the command that has just been read.
func (p *pipeline) enqueueRequests(pending *pendingReply, requests []*command.Request, arguments [][]byte, mayResend bool) {
	pending.parts, pending.unfinishedCount, pending.isLocalRead = make([]part, len(requests)), len(requests), true
	for index := range pending.parts {
		pending.parts[index] = part{pending: pending, request: requests[index]}
	}
	isLate := !requests[0].IsReadOnly && !pending.deadline.canStartWrite()
	if isLate {
		p.socket.arrivals.RecordExpiry()
	}
	refusesSuccessors := p.isBulkMode && p.server.backend.GetCluster().SupportsWriteSequences()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.order.refusesSuccessors = refusesSuccessors; mayResend {
		p.resends.addReply(pending, !requests[0].IsReadOnly)
	}
	p.hasClientDeadline = p.clientDeadline != 0
	isMultiplexed := p.submittedCount > 0 && pending.receivedAt.Sub(p.socket.arrivals.GetArrivalTime()) < sampleInterval
	p.batches.addRequests(len(requests), requests[0].GetSize(), pending.receivedAt, isMultiplexed)
	p.appendPending(pending)
	p.enterBulkWindow(pending, requests[0], arguments)
	if isLate {
		for index := range pending.parts {
			p.answerPart(&pending.parts[index], EncodeLateWrite(p.isBulkMode), false)
		}
	} else {
		p.scheduleTimeout(pending)
	}
	if !isLate && len(requests) == 1 && p.extendBatch(requests[0], &pending.parts[0]) {
		p.chargeMemory(pending, requests[0].GetSize())
		p.reportProgress()
		return
	}
	p.submitBatchUnlocked()
	// A timeout may answer the command while the mutex is released.
	for index := 0; index < len(requests) && pending.unfinishedCount > 0; index++ {
		request, added := requests[index], &pending.parts[index]
		p.chargeMemory(pending, request.GetSize())
		if !p.order.addRequest(request, added, p.isBulkMode) {
			continue
		}
		if p.joinSequence(added.task); len(requests) > 1 || !p.openBatch(added.task) {
			p.mutex.Unlock()
			if len(requests) > 1 {
				p.startTask(added.task) // Most slots of a split read can be read locally.
			} else {
				p.submitTask(added.task, request)
			}
			p.mutex.Lock()
		}
	}
	p.reportProgress()
}

func (p *pipeline) appendPending(pending *pendingReply) {
	if p.head == nil {
		p.head = pending
	} else {
		p.tail.next = pending
	}
	p.tail = pending
	p.depth += len(pending.parts)
	p.chargeMemory(pending, partOverhead*len(pending.parts))
	p.isBusy.Store(true)
}

func (p *pipeline) chargeMemory(pending *pendingReply, size int) {
	pending.memorySize += size
	p.memorySize += size
	p.server.memory.addUsage(size)
}

func (p *pipeline) isHeadFinished() bool {
	return p.head != nil && p.head.unfinishedCount == 0 && !p.resends.isDelaying(p.head) && !p.isRedirectionNext()
}

// applyChange calls change under the mutex, and then continues whatever it has made possible.
func (p *pipeline) applyChange(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.reportProgress()
}

// reportProgress starts the tasks and sends the replies that are due, and wakes the connection's goroutine.
func (p *pipeline) reportProgress() {
	if len(p.order.changedQueues) > 0 && !p.isSubmitting {
		p.isSubmitting = true
		go p.applyChange(func() { p.order.drainQueues(p.startQueuedTask); p.isSubmitting = false })
	}
	switch {
	case p.isFlushing:
	case p.isRedirectionNext():
		p.scheduleRedirectionTimeout()
	case p.isHeadFinished():
		p.isFlushing = true
		go p.flushReplies()
	case p.head == nil && len(p.order.usages) == 0:
		p.tail, p.order.usages, p.order.sequences = nil, nil, nil
		p.isBusy.Store(false)
	}
	p.progress.Signal()
}

// flushReplies sends finished replies until it reaches an unfinished one.
func (p *pipeline) flushReplies() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var batch []*pendingReply
	for p.isHeadFinished() {
		depth, memorySize := 0, 0
		for batch = batch[:0]; p.isHeadFinished() && memorySize < maxRetainedSize; {
			// keyOrder may keep a finished task, which must not keep every later reply.
			first := p.head
			p.resends.removeReply(first)
			p.head, first.next, batch = first.next, nil, append(batch, first)
			depth, memorySize = depth+len(first.parts), memorySize+first.memorySize
		}
		p.mutex.Unlock()
		p.writeReplies(batch)
		p.mutex.Lock()
		p.depth, p.memorySize = p.depth-depth, p.memorySize-memorySize
		p.server.memory.addUsage(-memorySize)
		p.progress.Signal()
	}
	p.isFlushing = false
	p.reportProgress()
}

func (p *pipeline) writeReplies(batch []*pendingReply) {
	if p.hasWriteFailed {
		return
	}
	replies := make(net.Buffers, len(batch))
	for index, pending := range batch {
		p.recordIfSlow(pending)
		if replies[index] = pending.parts[0].reply; pending.merge != nil {
			partReplies := make([][]byte, len(pending.parts))
			for partIndex := range partReplies {
				partReplies[partIndex] = pending.parts[partIndex].reply
			}
			replies[index] = pending.merge(partReplies)
		}
		if pending.forbidsResend {
			replies[index] = protocol.ForbidResend(replies[index])
		}
	}
	if p.socket.sendAll(replies) != nil {
		// The stream now lacks replies, so nothing more may be sent on it.
		p.hasWriteFailed = true
		p.stopInput()
	}
	p.abandonment.RecordReply()
}
