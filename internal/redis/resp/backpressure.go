package resp

import (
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
	// reservedConnectionBytes is the memory that a connection may hold whatever the others do.
	reservedConnectionBytes = 16 << 10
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
	// A connection has BulkPriority with minBatchSize bytes of unanswered requests, and for bulkPriorityDuration after it
	// sent minBatchCount requests in one batchPeriod. That changes no deadline.
	minBatchCount        = 64
	minBatchSize         = 2 << 20
	batchPeriod          = 5 * time.Millisecond
	bulkPriorityDuration = time.Second
	// A connection is a multiplexer for multiplexerDuration after minMultiplexedCount periods in a row, in each of which it has
	// added under maxMultiplexedSize bytes to unanswered requests.
	minMultiplexedCount = 32
	maxMultiplexedSize  = 64 << 10
	multiplexerDuration = 30 * time.Second
	// retryDelay is the pause before a refused write is submitted again, and between two checks of the memory budget.
	retryDelay = 50 * time.Millisecond
)

// memoryBudget counts the bytes that connections hold beyond their pooled buffers.
type memoryBudget struct {
	limit int
	used  atomic.Int64
}

func (b *memoryBudget) addUsage(size int) { b.used.Add(int64(size)) }

func (b *memoryBudget) isAboveHalfLimit() bool { return int(b.used.Load()) > b.limit/2 }

// getReserve returns the memory that a connection must leave free if it holds ownSize bytes.
func (b *memoryBudget) getReserve(ownSize int) int { return min(reserveFactor*ownSize, b.limit/4) }

// checkMemoryLimit returns an error unless a connection that holds ownSize bytes may take size more.
func (b *memoryBudget) checkMemoryLimit(size, ownSize int) error {
	if total, limit := int(b.used.Load())+size, b.limit-b.getReserve(ownSize+size); total > limit && ownSize+size > reservedConnectionBytes {
		return fmt.Errorf("total client memory %d exceeds the limit of %d for a connection that holds %d", total, limit, ownSize+size)
	}
	return nil
}

// checkAdmission is checkMemoryLimit for a command that has had no effect, and that may fit later.
func (b *memoryBudget) checkAdmission(size, ownSize int) error {
	if err := b.checkMemoryLimit(size, ownSize); err != nil {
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
func (p *pipeline) waitForCapacity() (hasWaited bool) {
	return p.isBusy.Load() && p.waitUntil(p.hasCapacity)
}

// isSendingBatches is false for a multiplexer, which includes any client that states deadlines. Its callers' requests also arrive at once
// after a stall. A lower priority would make them fail, and their resends would look like the next batch.
func (p *pipeline) isSendingBatches() bool {
	return !p.hasClientDeadline && !p.batches.isMultiplexer() && (p.batches.isActive() || p.memorySize >= minBatchSize)
}

// getPriority returns the priority of the next request to slot.
func (p *pipeline) getPriority(slot topology.Slot) command.Priority {
	switch {
	case p.isBulkMode:
		return command.LowPriority
	case p.isSendingBatches() || p.order.sequences[slot] != nil: // A sequence needs every later write of its slot.
		return command.BulkPriority
	default:
		return p.getOrdinaryPriority()
	}
}

func (p *pipeline) getOrdinaryPriority() command.Priority {
	if p.submittedCount == 0 && (p.pipelinedRefusalAt.IsZero() || time.Since(p.pipelinedRefusalAt) > refusedWriteDuration) {
		return command.UnpipelinedPriority
	}
	return command.PipelinedPriority
}

// getSubmissionPriority keeps the class that a write had when it started.
func (p *pipeline) getSubmissionPriority(t *task) command.Priority {
	if t.writeSequence == nil && (t.isWrite || t.isLogged) {
		return p.getOrdinaryPriority()
	}
	return p.getPriority(t.requests[0].Slot)
}

// batchDetector distinguishes a client that sends prepared batches from one that multiplexes many callers, whose
// requests arrive one by one however deep its pipeline is.
type batchDetector struct {
	periodStartedAt, lastBatchAt time.Time
	requestCount, requestSize    int // In the current period.
	// multiplexedCount counts the periods since the last one that does not fit a multiplexer.
	multiplexedCount  int
	lastMultiplexedAt time.Time
}

// addRequests takes isMultiplexed if the requests follow unanswered ones, and no backpressure has paced them.
func (d *batchDetector) addRequests(count, size int, receivedAt time.Time, isMultiplexed bool) {
	if receivedAt.Sub(d.periodStartedAt) > batchPeriod {
		d.periodStartedAt, d.requestCount, d.requestSize = receivedAt, 0, 0
		if d.multiplexedCount++; isMultiplexed && d.multiplexedCount > minMultiplexedCount {
			d.lastMultiplexedAt = receivedAt
		}
	}
	d.requestCount, d.requestSize = d.requestCount+count, d.requestSize+size
	if d.requestCount >= minBatchCount && !d.isMultiplexer() {
		d.lastBatchAt = receivedAt
	}
	if !isMultiplexed || d.requestCount >= minBatchCount || d.requestSize >= maxMultiplexedSize {
		d.multiplexedCount = 0
	}
}

func (d *batchDetector) isMultiplexer() bool {
	return !d.lastMultiplexedAt.IsZero() && d.periodStartedAt.Sub(d.lastMultiplexedAt) < multiplexerDuration
}

func (d *batchDetector) isActive() bool {
	return !d.lastBatchAt.IsZero() && d.periodStartedAt.Sub(d.lastBatchAt) < bulkPriorityDuration
}

func (p *pipeline) hasCapacity() bool {
	options, memory := &p.server.options, p.server.memory
	if p.depth == 0 {
		return true
	}
	// A connection that multiplexes single writes gets refusals instead of a pause, which would delay all its callers.
	mayPause := p.isBulkMode || p.isSendingBatches()
	if p.depth >= options.MaxPipelineDepth || p.memorySize >= options.MaxConnectionMemory ||
		p.delayedWriteCount > 0 || !p.bulkWindow.HasCapacity() || p.order.hasFullQueue() || mayPause && p.queuedWrites.hasReachedShare(maxQueuedWriteSize) ||
		p.waitingReads.size >= minWaitingReadCount && p.waitingReads.hasReachedShare(maxWaitingReadCount) ||
		p.waitingReads.size > 0 && p.memorySize >= max(minBlockedReplySize, maxBlockedReplySize/int(p.waitingReads.userCount.Load())) {
		return false
	}
	// Reading stops at twice the reserve, which leaves memory for the replies to the commands in progress. A client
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

// enterBulkWindow omits the writes of a client that states deadlines, which would keep running during a pause. It also omits
// those whose size shows their work, since the Backend's queue reports a backlog of them sooner.
func (p *pipeline) enterBulkWindow(pending *pendingReply, request *command.Request, arguments [][]byte) {
	if !p.isBulkMode || p.hasClientDeadline || request.IsReadOnly {
		return
	}
	if kind := GetWorkKind(arguments); kind != proportionalWork {
		pending.windowTicket = p.bulkWindow.AddWrite(time.Now(), kind, request.GetExpandedSize())
	}
}

// AddQueuedWrites implements command.QueueObserver.
func (p *pipeline) AddQueuedWrites(delta, requestSize int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queuedWrites.addSize(delta * (requestSize + partOverhead))
	p.progress.Signal()
}

// limitReply bounds the memory that backpressure cannot: the size of a reply is unknown at submission.
func (p *pipeline) limitReply(isReadOnly bool, reply []byte) []byte {
	err := p.server.memory.checkMemoryLimit(len(reply), p.memorySize)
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
