package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// clientTimeout keeps every answer within the 4 s of the client interface.
	clientTimeout = protocol.AnswerTimeout - 200*time.Millisecond
	// hopMargin is the part of the timeout that a forwarded command leaves for its reply.
	hopMargin = 300 * time.Millisecond
	// writeTimeout bounds the time for which a voter keeps a proposal.
	writeTimeout = 3 * time.Second
)

// operation is a request that could not be answered by ReadLocal.
type operation struct {
	replica   *replica
	request   *command.Request
	hop       message.Hop
	sender    *peer // Of a forward.
	arrivedAt clock.Instant
	deadline  clock.Instant
	done      func(reply []byte, result message.Outcome) // Nil once called.

	// arrival is arrivedAt in wall time, or for a read the time at which it needed an entry.
	arrival message.Arrival
	// waitTime precedes arrivedAt. See message.Submission.
	waitTime time.Duration
	// queueDelay is the wait of a client's command for the engine, which precedes arrivedAt too.
	queueDelay time.Duration

	// readTime is that of a forwarded read, or zero. By this node's clocks, it has certainly passed at readTimeEndsAt.
	readTime       clock.Interval
	readTimeEndsAt clock.Instant

	// scriptExpansion is the result of predictScriptExpansion at the arrival.
	scriptExpansion int

	// needsEntry is set for a write, and for a read of a key that may have expired.
	needsEntry bool

	// The operation is answered when the visible prefix reaches target, with reply if it has an entry.
	target     storage.Position
	reply      []byte
	startedAt  lease.ReadTime // When rule R4 chose the target of a read.
	waitCause  waitCause
	lacksLease bool // When the read was last routed.
	// scheduledAt is the later of the arrival of a proposal's committed entry and its visible_at, or zero before that arrival.
	scheduledAt clock.Instant

	waiterIndex, timeoutIndex heapIndex

	sequence    uint64 // Of the proposal, or of the forward.
	sentAt      clock.Instant
	isResent    bool
	isExtended  bool // By the request's ExtraTimeout.
	firstSentAt clock.Instant
	firstTarget *peer
	offset      policy.DeliveryOffset      // In proposalWindow.
	window      *writeWindow               // In which the write is counted.
	ticket      *policy.Ticket[*operation] // Nil unless it has waited for that window.
	isUrgent    bool                       // Cleared if it exceeds the reserved rate.
	stream      *writeStream               // Of ticket.
	windowIndex uint64                     // It increases in the order of arrival at a window.
	// followsLowerPriorities is set if the write follows those of every priority in its streams. See iterateFollowedStreams.
	followsLowerPriorities bool
	// isUnpipelined is set if the write follows no other, even if its size has lowered its priority.
	isUnpipelined bool
	// isLoadingRecords is set while checkQueuedRenewal does not know whether its key expires soon.
	isLoadingRecords bool

	// acceptDeadline bounds the deadlines of the write's copies, and is zero if they have none. copiesExpireAt is the
	// running time of the latest.
	acceptDeadline, copiesExpireAt clock.Instant
	timeoutStart                   timeoutStart
	// uncertainReply is set once the write is abandoned, and waits for copiesExpireAt.
	uncertainReply []byte

	path             *peer // The last node that it was sent to, or this one for a proposal.
	isPinned         bool  // path was pinned when the operation entered it.
	forwardedTo      *peer
	forwardedAt      clock.Instant
	streamToken      uint64             // Of the lease stream to forwardedTo, when the operation was sent.
	targetProcess    rangelog.ProcessID // Of forwardedTo at that time.
	isInterrupted    bool               // A request connection with forwardedTo was replaced since then.
	isQueuedRemotely bool               // forwardedTo has not admitted it yet.
	refusal          []byte             // Of the last forward, while the write waits for another path.
	triedPeers       []*peer
}

// originState is the node-level state of client operations.
type originState struct {
	lastSequence           uint64
	operationBytes         int64
	hasFreedWindowCapacity bool
	proposalWindow         policy.ProposalWindow
	recentExpansion        policy.ExpansionEstimate
	lastProposalDelay      proposalDelay // At any leader.
	// timeouts has the operations that wait for this node's log or store.
	timeouts operationHeap[deadlineOrder]
	// pendingLoads start at the end of the current call.
	pendingLoads []pendingLoad
	// largeLoads has the batches whose first load waits for LargeReadQueue, which has one task if isLoadingLarge is set.
	largeLoads     [][]pendingLoad
	isLoadingLarge bool
	forwards       map[uint64]*operation
	forwardList    []*operation
	// receivedForwards has the writes in progress whose deadline their sender may renew.
	receivedForwards map[rangelog.RequestID]*operation
	uncertainWrites  map[orderScope]uncertainWrite
	// remotelyQueuedCounts counts the operations with isQueuedRemotely.
	remotelyQueuedCounts map[streamID]int
	forwardRefusals      recentMap[forwardPath, forwardRefusal]
	// refusedIndexes has the lowest Index that was refused, by the ID of a command.SequencePosition.
	refusedIndexes recentMap[uint64, uint64]
	// scriptExpansions is indexed by command.Request.HashScripts.
	scriptExpansions recentMap[uint64, scriptExpansion]

	payloadBuffer []byte // The reused array of encodePayload.
}

// Submit executes a request and calls done once, within 4 s, as a part of this or a later call into the engine.
func (e *Engine) Submit(request *command.Request, done func(reply []byte, isLocal bool)) {
	e.SubmitQueued(request, 0, done)
}

// SubmitQueued is Submit for a request that has already used queueDelay of its time.
func (e *Engine) SubmitQueued(request *command.Request, queueDelay time.Duration, done func(reply []byte, isLocal bool)) {
	if err := e.checkResidency(request); err != nil {
		done(command.AppendError(nil, err), false)
		return
	}
	e.readClock()
	op := e.newOperation(request, message.FromClient, clientTimeout-queueDelay, func(reply []byte, result message.Outcome) {
		e.countOutcome(request.IsReadOnly, result)
		done(reply, result <= message.AnsweredInSite)
	})
	op.queueDelay = queueDelay
	e.admitOperation(op)
	e.publishChanges()
}

func (e *Engine) countOutcome(isRead bool, result message.Outcome) {
	c := &e.counters
	counters := [...]*uint64{&c.WriteCount, &c.WriteCount, &c.WriteCount, &c.RefusedWriteCount, &c.UncertainWriteCount}
	if isRead {
		counters = [...]*uint64{&c.WaitedReadCount, &c.SiteReadCount, &c.RemoteReadCount, &c.RefusedReadCount, &c.RefusedReadCount}
	}
	*counters[result]++
}

func (e *Engine) startOperation(request *command.Request, source message.Hop, timeout time.Duration, done func([]byte, message.Outcome)) {
	e.admitOperation(e.newOperation(request, source, timeout, done))
}

func (e *Engine) newOperation(request *command.Request, source message.Hop, timeout time.Duration, done func([]byte, message.Outcome)) *operation {
	op := &operation{
		replica: e.getReplica(e.locateRequest(request)), request: request, hop: source,
		arrivedAt: e.clock.now, done: done, needsEntry: !request.IsReadOnly, timeoutStart: e.getTimeoutStart(request),
	}
	if op.arrival = op.replica.getCurrentArrival(); request.ArrivedAt != 0 {
		op.waitTime = max(e.clock.now.Sub(request.ArrivedAt), 0)
	}
	if op.isUrgent = request.IsUrgent; source == message.FromClient { // The sender of a forward has decided.
		op.isUrgent, op.followsLowerPriorities = e.isUrgentWrite(request), request.QueueObserver != nil
	}
	op.isUnpipelined = request.Priority == command.UnpipelinedPriority
	op.scriptExpansion = e.origin.predictScriptExpansion(request)
	op.lowerLargeWritePriority()
	op.setDeadline(e.clock.now.Add(timeout))
	return op
}

func (op *operation) setDeadline(deadline clock.Instant) {
	op.deadline = min(deadline, cmp.Or(op.request.Deadline, clock.Never))
}

func (e *Engine) admitOperation(op *operation) {
	request := op.request
	// Reads have a higher limit, so that a flood of writes does not get them refused.
	limit := e.getWriteMemoryLimit(request.Priority, op.isUrgent)
	if request.IsReadOnly {
		limit = e.getCommandMemoryLimit(8)
	}
	isOverloaded := e.origin.operationBytes > limit
	e.origin.operationBytes += op.getMemorySize()
	if isOverloaded {
		op.finish(command.EncodeTryAgain("too many commands are in progress at this node"), message.Refused)
	} else if e.hasDeadlinePassed(request.Deadline) {
		op.finish(replyDeadlinePassed, message.Refused)
	} else if op.needsEntry {
		op.enterWindow()
	} else {
		op.route()
	}
}

func (op *operation) getMemorySize() int64 {
	return 2*int64(op.getExpandedSize()) + rangelog.EntryOverhead
}

// encodePayload returns a buffer that the next call overwrites. A copy would add half to the memory of a queued write.
func (op *operation) encodePayload() (payload []byte) {
	origin := &op.replica.engine.origin
	if op.needsEntry {
		payload = op.request.AppendWithUser(origin.payloadBuffer)
	} else {
		payload = op.request.Append(origin.payloadBuffer)
	}
	origin.payloadBuffer = recycleBuffer(payload)
	return payload
}

func (op *operation) finish(reply []byte, result message.Outcome) {
	e := op.replica.engine
	e.origin.timeouts.removeOperation(op)
	op.replica.waiters.removeOperation(op)
	if done := op.done; done != nil {
		op.done = nil
		e.origin.operationBytes -= op.getMemorySize()
		op.leaveWindow()
		e.recordReply(op.request, reply)
		op.recordReleaseWait()
		if op.request.IsReadOnly {
			if e.recordReadTime(op); e.hasForeignKey(op.request) { // It may have waited for the configuration.
				reply, result = slices.Clone(replyKeyspaceChanged), message.Refused
			}
		}
		done(reply, result)
	}
}

// fail ends an operation that was started and has no result.
func (op *operation) fail(reason string) {
	if op.request.IsReadOnly {
		op.finish(command.EncodeTryAgain(reason), message.Refused)
	} else {
		op.abandonWrite(command.EncodeUncertain(reason))
	}
}

// abandonWrite answers with an UNCERTAIN reply once no leader accepts the write any more.
func (op *operation) abandonWrite(reply []byte) {
	if op.uncertainReply == nil && op.done != nil {
		op.uncertainReply = reply
		op.recordForwardEffect()
		op.recordUncertainWrite()
		op.leaveWindow()
	}
	if e, lifetime := op.replica.engine, op.getCopyLifetime(); lifetime > 0 {
		e.origin.timeouts.removeOperation(op)
		op.deadline = e.clock.now.Add(lifetime)
		e.origin.timeouts.addOperation(op)
	} else {
		op.finish(op.uncertainReply, message.Uncertain)
	}
}

// expireOperations ends the operations of e.origin.timeouts whose deadline has passed.
func (e *Engine) expireOperations() {
	for len(e.origin.timeouts) > 0 && e.clock.now > e.origin.timeouts[0].deadline {
		if op := e.origin.timeouts[0]; !op.extendTimeout() {
			op.fail("timeout while waiting for the voters of the key's range")
		}
	}
}
