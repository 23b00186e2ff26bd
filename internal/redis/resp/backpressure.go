package resp

import (
	"bytes"
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// reserveFactor is how many times its own usage a connection must leave free. Connections that hold much memory
	// therefore stop first, and cannot take the share of those that hold little.
	reserveFactor = 8
	// connectionAllowance is the memory that a connection may hold whatever the others do.
	connectionAllowance = 16 << 10
	// maxQueuedWriteSize is the size of the writes that may wait for admission before the connections that have more than
	// an equal share of it pause. It keeps the Backend busy, and the wait far below the Backend's timeout.
	maxQueuedWriteSize = 512 << 10
	// maxWaitingReadCount is the same for the number of reads in the Backend, whose replies have an unknown size. Each
	// connection may have minWaitingReadCount, so that a few keys being written do not delay its other reads.
	maxWaitingReadCount = 1024
	minWaitingReadCount = 16
	// maxBlockedReplySize is the same for the replies that are queued behind waiting reads. Executing further commands
	// would send none of them sooner, and costs a copy of each.
	maxBlockedReplySize = 8 << 20
	minBlockedReplySize = 32 << 10
	// A connection is a bulk load if it has minBulkSize bytes of unanswered requests, or minBulkDepth of them after it
	// sent that many in one burstPeriod. It gets backpressure, and its refused writes are submitted again: redis-cli --pipe
	// cannot resend. Any other client gets its refusals in time, because it would take a pause for a failure of the node.
	minBulkDepth = 64
	minBulkSize  = 2 << 20
	burstPeriod  = 100 * time.Millisecond
	// A connection has BulkPriority at minBulkSize, and for batchMemory after it sent minBulkDepth requests in one batchPeriod.
	batchPeriod = 5 * time.Millisecond
	batchMemory = time.Second
	// retryPeriod bounds the time for which a bulk load's write is submitted again.
	retryPeriod = 10 * time.Second
	// retryDelay is the pause before a refused write is submitted again, and between two checks of the memory budget.
	retryDelay = 50 * time.Millisecond
)

// memoryBudget counts the bytes that connections hold beyond their pooled buffers.
type memoryBudget struct {
	limit int
	used  atomic.Int64
}

func (b *memoryBudget) addUsage(size int) { b.used.Add(int64(size)) }

func (b *memoryBudget) isScarce() bool { return int(b.used.Load()) > b.limit/2 }

// getReserve returns the memory that a connection must leave free if it holds ownSize bytes.
func (b *memoryBudget) getReserve(ownSize int) int { return min(reserveFactor*ownSize, b.limit/4) }

// checkRoom returns an error unless a connection that holds ownSize bytes may take size more.
func (b *memoryBudget) checkRoom(size, ownSize int) error {
	if total, limit := int(b.used.Load())+size, b.limit-b.getReserve(ownSize+size); total > limit && ownSize+size > connectionAllowance {
		return fmt.Errorf("total client memory %d exceeds the limit of %d for a connection that holds %d", total, limit, ownSize+size)
	}
	return nil
}

// checkAdmission is checkRoom for a command that has had no effect, and that may fit later.
func (b *memoryBudget) checkAdmission(size, ownSize int) error {
	if err := b.checkRoom(size, ownSize); err != nil {
		return fmt.Errorf("TRYAGAIN the command was not executed (%w)", err)
	}
	return nil
}

// queueUsage is a connection's part of a queue that all connections share.
type queueUsage struct {
	size int
	// userCount counts the connections whose size is not zero.
	userCount *atomic.Int32
}

func (u *queueUsage) addSize(delta int) {
	wasEmpty := u.size == 0
	if u.size += delta; wasEmpty || u.size == 0 {
		u.userCount.Add(int32(cmp.Compare(delta, 0)))
	}
}

func (u *queueUsage) hasReachedShare(limit int) bool { return u.size*int(u.userCount.Load()) >= limit }

// waitForCapacity applies backpressure. An idle pipeline always has capacity.
func (p *pipeline) waitForCapacity() time.Duration {
	if !p.isBusy.Load() {
		return 0
	}
	return p.waitBeforeInput(p.hasCapacity)
}

// burstDetector distinguishes a pipeline that is deep because its client sends without waiting from one that is deep
// because replies are slow.
type burstDetector struct {
	periodStartedAt time.Time
	requestCount    int
}

func (d *burstDetector) hasDetectedBurst() bool { return d.requestCount >= minBulkDepth }

func (d *burstDetector) addRequests(count int, receivedAt time.Time) {
	if !d.hasDetectedBurst() && receivedAt.Sub(d.periodStartedAt) > burstPeriod {
		*d = burstDetector{periodStartedAt: receivedAt}
	}
	d.requestCount += count
}

func (p *pipeline) isBulk() bool {
	return p.isLowPriority || p.depth >= minBulkDepth && p.burst.hasDetectedBurst() || p.memorySize >= minBulkSize
}

// getPriority returns the priority of the next request to slot.
func (p *pipeline) getPriority(slot topology.Slot) command.Priority {
	switch {
	case p.isLowPriority:
		return command.LowPriority
	case p.batches.isActive() || p.memorySize >= minBulkSize || p.bulkRequestCounts[slot] > 0:
		return command.BulkPriority
	case p.submittedCount == 0:
		return command.UnpipelinedPriority
	default:
		return command.PipelinedPriority
	}
}

// batchDetector distinguishes a client that sends prepared batches from one that multiplexes many callers, whose
// requests arrive one by one however deep its pipeline is.
type batchDetector struct {
	periodStartedAt, lastBatchAt time.Time
	requestCount                 int
}

func (d *batchDetector) addRequests(count int, receivedAt time.Time) {
	if receivedAt.Sub(d.periodStartedAt) > batchPeriod {
		d.periodStartedAt, d.requestCount = receivedAt, 0
	}
	if d.requestCount += count; d.requestCount >= minBulkDepth {
		d.lastBatchAt = receivedAt
	}
}

func (d *batchDetector) isActive() bool {
	return !d.lastBatchAt.IsZero() && d.periodStartedAt.Sub(d.lastBatchAt) < batchMemory
}

// setLowPriority first waits for the requests in progress, because writes of different priorities keep no order.
func (p *pipeline) setLowPriority(isLowPriority bool) {
	if isLowPriority != p.isLowPriority { // Only the caller's goroutine changes the field.
		p.waitUntilIdle()
		p.applyChange(func() { p.isLowPriority = isLowPriority })
	}
}

func (p *pipeline) hasCapacity() bool {
	options, memory := &p.server.options, p.server.memory
	if p.depth == 0 {
		return true
	}
	// Without isBulk, a delayed write is the rest of a bulk load.
	mayPause := p.mayExtendWrite(p.clientDeadline)
	if p.depth >= options.MaxPipelineDepth || p.memorySize >= options.MaxConnectionMemory ||
		p.delayedWriteCount > 0 && (mayPause || !p.isBulk()) || mayPause && p.queuedWrites.hasReachedShare(maxQueuedWriteSize) ||
		p.waitingReads.size >= minWaitingReadCount && p.waitingReads.hasReachedShare(maxWaitingReadCount) ||
		p.waitingReads.size > 0 && p.memorySize >= max(minBlockedReplySize, maxBlockedReplySize/int(p.waitingReads.userCount.Load())) {
		return false
	}
	// Reading stops at twice the reserve, which leaves room for the replies to the commands in progress. A client
	// that has not taken its replies gains nothing from more, so it has the largest reserve.
	reserve := 2 * memory.getReserve(p.memorySize)
	if p.isFlushing {
		reserve = 2 * memory.getReserve(memory.limit)
	}
	if int(memory.used.Load())+reserve <= memory.limit {
		return true
	}
	// Other connections free memory without a signal.
	if p.memoryTimer == nil {
		p.memoryTimer = time.AfterFunc(retryDelay, func() { p.applyChange(func() {}) })
	}
	p.memoryTimer.Reset(retryDelay)
	return false
}

// AddQueuedWrites implements command.QueueObserver.
func (p *pipeline) AddQueuedWrites(delta, requestSize int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queuedWrites.addSize(delta * (requestSize + partOverhead))
	p.progress.Signal()
}

// retryBulkWrite reports whether t will be submitted again, instead of being answered with reply.
func (p *pipeline) retryBulkWrite(t *task, reply []byte) bool {
	pending := t.parts[0].pending
	if pending.retryDeadline.IsZero() && p.mayExtendWrite(pending.clientDeadline) { // The first commands of a bulk load precede its detection.
		pending.retryDeadline = pending.receivedAt.Add(retryPeriod)
	}
	if t.isReadOnly() || pending.unfinishedCount == 0 || !bytes.HasPrefix(reply, []byte("-TRYAGAIN ")) {
		return false
	}
	retryDeadline, isExtended := pending.retryDeadline, !pending.retryDeadline.IsZero()
	if !isExtended && p.isBulk() {
		retryDeadline = pending.receivedAt.Add(p.server.options.AnswerTimeout/2 - pending.inputDelay)
	}
	// During a stall of the process, the client may have timed out and written the key elsewhere.
	now := time.Now()
	if !now.Before(retryDeadline) || p.server.stalls.getResumeTime(now).After(pending.receivedAt) ||
		p.isClientDeadlineNear(pending) || p.isInputStopped.Load() || !p.order.requeueWrite(t) {
		return false
	}
	if t.firstReceivedAt.IsZero() {
		t.firstReceivedAt = pending.receivedAt
	}
	// The write counts as read again. With only the rest of its time, it would often end as UNCERTAIN.
	if isExtended {
		pending.receivedAt, pending.inputDelay = now, 0
	}
	t.isDelayed = true
	p.delayedWriteCount++
	time.AfterFunc(retryDelay, func() {
		p.applyChange(func() {
			t.isDelayed, p.delayedWriteCount = false, p.delayedWriteCount-1
			p.order.markChanged(t.requests[0].Slot)
		})
	})
	return true
}

// limitReply bounds the memory that backpressure cannot: the size of a reply is unknown at submission.
func (p *pipeline) limitReply(isReadOnly bool, reply []byte) []byte {
	p.inputDelay.RecordReply(len(reply))
	err := p.server.memory.checkRoom(len(reply), p.memorySize)
	if size, limit := p.memorySize+len(reply), 2*p.server.options.MaxConnectionMemory; size > limit {
		err = protocol.NewLimitError("connection memory", size, limit)
	}
	if err == nil {
		return reply
	}
	return encodeDiscardedReply(isReadOnly, err)
}

func encodeDiscardedReply(isReadOnly bool, cause error) []byte {
	reason := fmt.Sprintf("the reply was discarded (%v)", cause)
	if isReadOnly {
		return command.EncodeTryAgain(reason)
	}
	return command.EncodeUncertain(reason)
}
