package resp

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

// timeoutResolution bounds how often a pipeline looks for overdue commands.
const timeoutResolution = 20 * time.Millisecond

var (
	replyTimeout         = command.EncodeTryAgain("timeout while the command was queued")
	replyCombinedFailure = command.EncodeTryAgain("the read was combined with other commands of this connection, which failed")
	replyWriteTimeout    = command.EncodeUncertain("timeout after waiting behind earlier commands of this connection")
)

// part is the share of one request in the reply to a command.
type part struct {
	pending *pendingReply
	request *command.Request
	task    *task
	// requestIndex is the index of the request in task.requests.
	requestIndex int
	// reply is nil until the request is answered.
	reply []byte
}

// task is one call of the Backend: a write, or reads that are answered from one state of their keys.
type task struct {
	// requests holds one write, or distinct reads of one slot. In an exclusive task any commands of the slot may follow
	// the write, each with one element of parts. They are fixed while the Backend has the task.
	requests []*command.Request
	parts    []*part
	sequence uint64
	// usages has the element of keyOrder for each of keys.
	keys   [][]byte
	usages []*keyUsage
	// isWrite is set if the task began with a write.
	isWrite bool
	// isStarted is set while the task is the open batch, or the Backend has it.
	isStarted, isFinished bool
	// isLogged marks reads that are submitted as a write, and so are never answered locally.
	isLogged bool
	// isDelayed marks a refused write until it may be submitted again.
	isDelayed bool
	// isExclusive marks a task of bulk mode, which runs alone on its keys. size is that of its requests.
	isExclusive bool
	size        int
	// writeSequence and writeIndex are those of the last start, if that had a bulk priority. refusal is the reply of a task that
	// was queued again, in case it is overtaken.
	writeSequence *writeSequence
	writeIndex    uint64
	refusal       []byte
	// queuedTime is the wait in keyOrder.
	queuedTime time.Duration
}

// addRead makes a task that has not started answer another read, if it can.
func (t *task) addRead(request *command.Request, added *part) bool {
	index := slices.IndexFunc(t.requests, request.IsEqual)
	if index < 0 {
		requests := append(t.requests, request)
		if !command.CanCombineReads(requests) {
			return false
		}
		index, t.requests = len(t.requests), requests
	}
	added.task, added.requestIndex, t.parts = t, index, append(t.parts, added)
	return true
}

// getDeadline returns the earliest deadline of a task with a write, and the latest of one with only reads.
func (t *task) getDeadline() commandDeadline {
	if !t.isWrite {
		return t.parts[len(t.parts)-1].pending.deadline
	}
	return t.parts[0].pending.deadline
}

func (t *task) buildRequest() (request *command.Request, err error) {
	if request = t.requests[0]; len(t.requests) > 1 {
		request, err = command.CombineRequests(t.requests)
	}
	if err == nil && t.isLogged {
		return command.NewLoggedRead(request)
	}
	return request, err
}

func (p *pipeline) submitTask(t *task, request *command.Request) {
	p.mutex.Lock()
	if request.QueueObserver != nil { // A request is immutable once submitted.
		request = new(*request)
	}
	if request.Priority, request.QueueObserver = p.getSubmissionPriority(t), p; request.Priority == command.LowPriority {
		request.ExtraTimeout = bulkExtraTimeout
	}
	if !request.IsReadOnly {
		request.Deadline = p.server.getAcceptDeadline(t.getDeadline())
	}
	if t.isWrite {
		if request.ArrivedAt, request.Position = t.getDeadline().arrivedAt, (command.SequencePosition{}); t.writeSequence != nil {
			request.Position = command.SequencePosition{ID: t.writeSequence.id, Index: t.writeIndex}
		}
	}
	if request.IsReadOnly {
		request.ClockBound = p.getUnreachedClockBound()
	}
	p.countSubmission(request, 1)
	p.mutex.Unlock()
	p.server.backend.Submit(request, func(reply []byte, isLocal bool) {
		// This runs under the Backend's locks, so it leaves I/O and submission to other goroutines.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.countSubmission(request, -1)
		p.handleReply(t, request.ConvertReply(reply), isLocal)
	})
}

// handleReply ends the start of t.
func (p *pipeline) handleReply(t *task, reply []byte, isLocal bool) {
	if p.order.leaveSequence(t, reply); t.isWrite {
		p.handleWriteReply(t, reply)
	} else {
		p.answerTask(t, reply, isLocal)
	}
}

func (p *pipeline) countSubmission(request *command.Request, delta int) {
	if p.submittedCount += delta; request.IsReadOnly {
		p.waitingReads.addSize(delta)
	}
}

// startTask reads locally if it can, and otherwise submits.
func (p *pipeline) startTask(t *task) {
	request, err := t.buildRequest()
	switch {
	case err != nil:
		p.finishTask(t, command.AppendError(nil, err), false)
		return
	case t.isWrite || t.isLogged:
		p.submitTask(t, request)
		return
	}
	// Every connection can run this at once, so cached records need a permit too.
	deadline := t.getDeadline().answerAt
	if size := p.server.getPermitSize(request.Keys); size > 0 {
		if err := p.server.acquirePermit(deadline, size); err != nil {
			p.finishTask(t, command.AppendError(nil, err), false)
			return
		}
		defer p.server.largeReadPermits.Release(size)
	}
	var values []byte
	records := make([]storage.Record, len(request.Keys))
	now, isServed, needsDisk := p.readCached(request.Slot, request.Keys, records, &values)
	if needsDisk {
		if now, isServed, err = p.server.diskReader.readBefore(deadline, request.Slot, request.Keys, records, &values); err != nil {
			p.finishTask(t, command.AppendError(nil, err), false)
			return
		}
	}
	if isServed && !request.WatchesExpiredKey(records) {
		if reply := request.EvaluateShortRead(records, now); reply != nil {
			p.finishTask(t, reply, true)
			return
		}
	}
	p.submitTask(t, request)
}

func (p *pipeline) startQueuedTask(t *task) {
	if !t.isWrite && t.parts[len(t.parts)-1].reply != nil {
		p.answerTask(t, replyTimeout, false)
		return
	}
	if t.isOvertaken() {
		p.answerTask(t, t.refusal, false)
		return
	}
	if t.isWrite && !t.getDeadline().canStartWrite() {
		p.answerTask(t, EncodeLateWrite(p.isBulkMode), false)
		return
	}
	t.setStarted(true)
	p.joinSequence(t)
	t.queuedTime = time.Since(t.parts[0].pending.receivedAt)
	p.mutex.Unlock()
	defer p.mutex.Lock()
	p.startTask(t)
}

func (p *pipeline) finishTask(t *task, reply []byte, isLocal bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handleReply(t, reply, isLocal)
}

func (p *pipeline) answerTask(t *task, reply []byte, isLocal bool) {
	p.answerParts(t.parts, len(t.requests) > 1, reply, isLocal)
	p.order.removeTask(t)
	p.reportProgress()
}

// answerParts distributes the reply to one submission. If isCombined is set, that was a transaction.
func (p *pipeline) answerParts(parts []*part, isCombined bool, reply []byte, isLocal bool) {
	var replies [][]byte
	if isCombined && !protocol.IsErrorReply(reply) {
		replies = protocol.SplitArrayReply(reply)
	}
	for _, answered := range parts {
		switch {
		case replies != nil:
			p.answerPart(answered, replies[answered.requestIndex], isLocal)
		case isCombined && answered.request.IsReadOnly && !protocol.ClassifyReply(reply).IsTransient():
			p.answerPart(answered, replyCombinedFailure, false)
		default:
			p.answerPart(answered, reply, isLocal)
		}
	}
}

// answerPart does nothing after a timeout has answered the part.
func (p *pipeline) answerPart(answered *part, reply []byte, isLocal bool) {
	if answered.reply != nil {
		return
	}
	pending, isReadOnly := answered.pending, answered.task != nil && answered.request.IsReadOnly
	if len(reply) > largeReplySize {
		reply = p.limitReply(isReadOnly, reply)
	}
	answered.reply = reply
	p.chargeMemory(pending, len(reply))
	pending.isLocalRead = pending.isLocalRead && isLocal && isReadOnly && !protocol.IsErrorReply(reply)
	if pending.unfinishedCount--; pending.unfinishedCount > 0 {
		return
	}
	if pending.windowTicket != 0 {
		p.bulkWindow.FinishWrite(time.Now(), pending.windowTicket, p.server.options.AnswerTimeout)
	}
	if pending.isLocalRead {
		p.localReadCount.Add(1)
	}
	if answered.task != nil {
		pending.lastPart, pending.duration = answered, time.Since(pending.receivedAt)
		pending.waitCause = answered.task.getWaitCause(pending.duration, isLocal)
	}
}

// scheduleTimeout makes answerOverdueCommands run when pending is overdue, unless it runs earlier.
func (p *pipeline) scheduleTimeout(pending *pendingReply) {
	if dueAt := pending.deadline.answerAt; p.timeoutDueAt.IsZero() || dueAt.Before(p.timeoutDueAt) {
		if p.timeoutTimer != nil {
			p.timeoutTimer.Stop()
		}
		p.timeoutDueAt, p.timeoutTimer = dueAt, time.AfterFunc(max(timeoutResolution, time.Until(dueAt)), p.answerOverdueCommands)
	}
}

// answerOverdueCommands leaves their tasks in the order, so later commands still wait for those that started.
func (p *pipeline) answerOverdueCommands() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timeoutDueAt = time.Time{}
	for pending := p.head; pending != nil; pending = pending.next {
		if pending.unfinishedCount > 0 && time.Until(pending.deadline.answerAt) > 0 {
			p.scheduleTimeout(pending)
			break
		}
		for index := range pending.parts {
			switch overdue := &pending.parts[index]; {
			case overdue.reply != nil:
			case overdue.task != nil && overdue.task.isStarted && !overdue.request.IsReadOnly:
				p.answerPart(overdue, replyWriteTimeout, false)
			default:
				p.answerPart(overdue, replyTimeout, false)
			}
		}
	}
	p.reportProgress()
}
