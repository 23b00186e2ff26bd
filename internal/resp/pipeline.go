package resp

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"leasekv/internal/command"
)

const (
	// partOverhead approximates the bytes of bookkeeping for one request or queued reply.
	partOverhead = 512
	// largeReplySize is the size above which a reply is replaced by an error when memory is exhausted.
	largeReplySize = 4 << 10
)

// pendingReply is the reply to one command, or to a batch of commands that were answered at once.
type pendingReply struct {
	next *pendingReply
	// parts holds one reply per request. It is immutable once unfinishedCount is zero.
	parts           [][]byte
	unfinishedCount int
	// merge combines the parts. If it is nil, the only part is the reply.
	merge       func(parts [][]byte) []byte
	isLocalRead bool
	memorySize  int
}

// pipeline holds the commands of one connection that could not be answered at once. It submits their requests
// in per-key order, and sends replies in command order. It starts goroutines only while it has work for them.
type pipeline struct {
	server *Server
	socket net.Conn
	// isBusy is set while any reply is unsent. Only the connection's goroutine sets it, so when that goroutine
	// finds it clear, no request is unfinished and no other goroutine writes to the socket.
	isBusy         atomic.Bool
	isInputStopped atomic.Bool
	localReadCount atomic.Uint64

	// mutex is taken under the Backend's locks, so it is never held during I/O or a call of the Backend.
	mutex      sync.Mutex
	progress   sync.Cond
	head, tail *pendingReply
	depth      int
	memorySize int
	isFlushing bool
	order      keyOrder
	// isSubmitting is set while a goroutine drains order.ready.
	isSubmitting bool

	// hasWriteFailed belongs to the goroutine that flushes, or to that of the connection while isBusy is clear.
	hasWriteFailed bool
}

// stopInput makes the connection's goroutine stop reading.
func (p *pipeline) stopInput() {
	p.isInputStopped.Store(true)
	_ = p.socket.SetReadDeadline(time.Now()) // It fails only if the socket is closed already.
}

// waitForCapacity applies backpressure. An idle pipeline always has capacity.
func (p *pipeline) waitForCapacity() {
	if p.isBusy.Load() {
		options := &p.server.options
		p.waitUntil(func() bool {
			return p.depth == 0 || p.depth < options.MaxPipelineDepth && p.memorySize < options.MaxConnectionMemory &&
				p.server.memory.checkRoom(0) == nil
		})
	}
}

func (p *pipeline) waitUntilIdle() { p.waitUntil(func() bool { return !p.isBusy.Load() }) }

// waitUntil evaluates condition under the mutex.
func (p *pipeline) waitUntil(condition func() bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !condition() {
		p.progress.Wait()
	}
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

// enqueueReply queues encoded replies, which it retains.
func (p *pipeline) enqueueReply(reply []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pending := &pendingReply{parts: [][]byte{reply}}
	p.appendPending(pending)
	p.chargeMemory(pending, len(reply))
	p.startFlush()
}

// enqueueRequests queues the reply to a command that consists of requests, and submits those that need not wait.
func (p *pipeline) enqueueRequests(requests []*command.Request, merge func([][]byte) []byte) *pendingReply {
	pending := &pendingReply{parts: make([][]byte, len(requests)), unfinishedCount: len(requests), merge: merge, isLocalRead: true}
	p.mutex.Lock()
	p.appendPending(pending)
	p.mutex.Unlock()
	for partIndex, request := range requests {
		t := &task{request: request, pending: pending, partIndex: partIndex}
		p.mutex.Lock()
		p.chargeMemory(pending, request.GetSize())
		isReady := p.order.addTask(t)
		p.mutex.Unlock()
		if isReady {
			p.submitTask(t)
		}
	}
	return pending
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

func (p *pipeline) submitTask(t *task) {
	p.server.backend.Submit(t.request, func(reply []byte, isLocal bool) { p.finishTask(t, reply, isLocal) })
}

// finishTask runs under the Backend's locks, so it leaves I/O and submission to other goroutines.
func (p *pipeline) finishTask(t *task, reply []byte, isLocal bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(reply) > largeReplySize {
		reply = p.limitReply(t.request, reply)
	}
	pending := t.pending
	pending.parts[t.partIndex] = reply
	p.chargeMemory(pending, len(reply))
	pending.isLocalRead = pending.isLocalRead && isLocal && t.request.IsReadOnly && !isErrorReply(reply)
	if pending.unfinishedCount--; pending.unfinishedCount == 0 && pending.isLocalRead {
		p.localReadCount.Add(1)
	}
	p.order.removeTask(t)
	if len(p.order.ready) > 0 && !p.isSubmitting {
		p.isSubmitting = true
		go p.submitReadyTasks()
	}
	p.startFlush()
	p.progress.Signal()
}

// limitReply bounds the memory that backpressure cannot: the size of a reply is unknown at submission.
func (p *pipeline) limitReply(request *command.Request, reply []byte) []byte {
	err := p.server.memory.checkRoom(len(reply))
	if size, limit := p.memorySize+len(reply), 2*p.server.options.MaxConnectionMemory; size > limit {
		err = command.NewLimitError("connection memory", size, limit)
	}
	if err == nil {
		return reply
	}
	return encodeDiscardedReply(request.IsReadOnly, err)
}

func encodeDiscardedReply(isReadOnly bool, cause error) []byte {
	reason := fmt.Sprintf("the reply was discarded (%v)", cause)
	if isReadOnly {
		return command.EncodeTryAgain(reason)
	}
	return command.EncodeUncertain(reason)
}

func (p *pipeline) submitReadyTasks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.order.ready) > 0 {
		tasks := p.order.ready
		p.order.ready = nil
		for _, t := range tasks {
			p.mutex.Unlock()
			p.submitTask(t)
			p.mutex.Lock()
			p.order.markSubmitted(t)
		}
	}
	p.isSubmitting = false
}

func (p *pipeline) isHeadFinished() bool { return p.head != nil && p.head.unfinishedCount == 0 }

func (p *pipeline) startFlush() {
	if !p.isFlushing && p.isHeadFinished() {
		p.isFlushing = true
		go p.flushReplies()
	}
}

// flushReplies sends finished replies until it reaches an unfinished one.
func (p *pipeline) flushReplies() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var batch []*pendingReply
	for p.isHeadFinished() {
		depth, memorySize := 0, 0
		for batch = batch[:0]; p.isHeadFinished() && memorySize < maxPooledSize; p.head = p.head.next {
			batch = append(batch, p.head)
			depth, memorySize = depth+len(p.head.parts), memorySize+p.head.memorySize
		}
		p.mutex.Unlock()
		p.writeReplies(batch)
		p.mutex.Lock()
		p.depth, p.memorySize = p.depth-depth, p.memorySize-memorySize
		p.server.memory.addUsage(-memorySize)
		p.progress.Signal()
	}
	p.isFlushing = false
	if p.head == nil {
		p.tail, p.order.generations = nil, nil
		p.isBusy.Store(false)
	}
}

func (p *pipeline) writeReplies(batch []*pendingReply) {
	if p.hasWriteFailed {
		return
	}
	replies := make(net.Buffers, len(batch))
	for index, pending := range batch {
		if replies[index] = pending.parts[0]; pending.merge != nil {
			replies[index] = pending.merge(pending.parts)
		}
	}
	err := p.socket.SetWriteDeadline(time.Now().Add(p.server.options.WriteTimeout))
	if err == nil {
		_, err = replies.WriteTo(p.socket)
	}
	if err != nil {
		// The stream now lacks replies, so nothing more may be sent on it.
		p.hasWriteFailed = true
		p.stopInput()
	}
}
