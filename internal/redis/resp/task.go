package resp

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/storage"
)

// timeoutResolution bounds how often a pipeline looks for overdue commands.
const timeoutResolution = 20 * time.Millisecond

var (
	replyTimeout      = command.EncodeTryAgain("timeout while the command was queued")
	replyWriteTimeout = command.EncodeUncertain("timeout after waiting behind earlier commands of this connection")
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
	// requests holds one write, or distinct reads of one slot. They are fixed once isStarted is set.
	requests []*command.Request
	parts    []*part
	sequence uint64
	// usages has the element of keyOrder for each of keys.
	keys   [][]byte
	usages []*keyUsage
	// isStarted is set while the Backend has the task.
	isStarted, isFinished bool
	// isLogged marks reads that are submitted as a write, and so are never answered locally.
	isLogged bool
	// isDelayed marks a refused write until it may be submitted again.
	isDelayed bool
	// firstReceivedAt is zero until the write is resubmitted.
	firstReceivedAt time.Time
	// queuedTime is the wait in keyOrder.
	queuedTime time.Duration
}

func (t *task) isReadOnly() bool { return t.requests[0].IsReadOnly }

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

func (t *task) buildRequest() (request *command.Request, err error) {
	if request = t.requests[0]; len(t.requests) > 1 {
		request, err = command.CombineReads(t.requests)
	}
	if err == nil && t.isLogged {
		return command.NewLoggedRead(request)
	}
	return request, err
}

func (p *pipeline) submitTask(t *task, request *command.Request) {
	p.mutex.Lock()
	if request.QueueObserver == nil { // A request is immutable once submitted.
		request.Priority, request.QueueObserver = p.getPriority(request.Slot), p
		if request.Priority.IsBulk() && !t.parts[0].pending.retryDeadline.IsZero() {
			request.ExtraTimeout = retryPeriod // Unlike a refusal, UNCERTAIN allows no second attempt.
		}
	}
	if !request.IsReadOnly {
		request.Deadline = p.getWriteDeadline(t.parts[len(t.parts)-1].pending, request)
	}
	if !t.firstReceivedAt.IsZero() {
		request.Age = time.Since(t.firstReceivedAt)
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
		if p.countSubmission(request, -1); string(reply) == command.ExpiryRefusal || !p.retryBulkWrite(t, reply) {
			p.answerTask(t, request.ConvertReply(reply), isLocal)
		}
	})
}

func (p *pipeline) countSubmission(request *command.Request, delta int) {
	if p.submittedCount += delta; request.IsReadOnly {
		p.waitingReads.addSize(delta)
	} else if request.Priority == command.BulkPriority {
		if p.bulkRequestCounts == nil {
			p.bulkRequestCounts = make(map[topology.Slot]int)
		}
		if p.bulkRequestCounts[request.Slot] += delta; p.bulkRequestCounts[request.Slot] == 0 {
			delete(p.bulkRequestCounts, request.Slot)
		}
	}
}

// startTask reads locally if it can, and otherwise submits.
func (p *pipeline) startTask(t *task) {
	request, err := t.buildRequest()
	if err != nil {
		p.finishTask(t, command.AppendError(nil, err), false)
		return
	}
	if !request.IsReadOnly {
		p.submitTask(t, request)
		return
	}
	var values []byte
	records := make([]storage.Record, len(request.Keys))
	if now, isServed := p.readLocal(request.Slot, request.Keys, records, &values); isServed && !request.WatchesExpiredKey(records) {
		p.finishTask(t, request.Evaluate(records, now).Reply, true)
		return
	}
	p.submitTask(t, request)
}

// hasTimeToStart is false for a write that has used most of its time, because its outcome would probably be unknown.
func (p *pipeline) hasTimeToStart(t *task) bool {
	last := t.parts[len(t.parts)-1]
	return last.reply == nil && (t.isReadOnly() || time.Since(last.pending.receivedAt) < p.server.options.AnswerTimeout*3/4)
}

func (p *pipeline) startQueuedTask(t *task) {
	if !p.hasTimeToStart(t) {
		p.answerTask(t, replyTimeout, false)
		return
	}
	t.setStarted(true)
	t.queuedTime = time.Since(t.parts[0].pending.receivedAt)
	p.mutex.Unlock()
	defer p.mutex.Lock()
	p.startTask(t)
}

func (p *pipeline) finishTask(t *task, reply []byte, isLocal bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.answerTask(t, reply, isLocal)
}

func (p *pipeline) answerTask(t *task, reply []byte, isLocal bool) {
	var replies [][]byte
	if len(t.requests) > 1 && !protocol.IsErrorReply(reply) {
		replies = protocol.SplitArrayReply(reply)
	}
	for _, answered := range t.parts {
		if replies != nil {
			reply = replies[answered.requestIndex]
		}
		p.answerPart(answered, reply, isLocal)
	}
	p.order.removeTask(t)
	p.reportProgress()
}

// answerPart does nothing after a timeout has answered the part.
func (p *pipeline) answerPart(answered *part, reply []byte, isLocal bool) {
	if answered.reply != nil {
		return
	}
	pending, isReadOnly := answered.pending, answered.task != nil && answered.task.isReadOnly()
	if len(reply) > largeReplySize {
		reply = p.limitReply(isReadOnly, reply)
	}
	answered.reply = reply
	p.chargeMemory(pending, len(reply))
	pending.isLocalRead = pending.isLocalRead && isLocal && isReadOnly && !protocol.IsErrorReply(reply)
	if pending.unfinishedCount--; pending.unfinishedCount > 0 {
		return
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
	if !p.isTimerSet {
		p.isTimerSet = true
		time.AfterFunc(max(timeoutResolution, p.server.options.AnswerTimeout-time.Since(pending.receivedAt)), p.answerOverdueCommands)
	}
}

// answerOverdueCommands leaves their tasks in the order, so later commands still wait for those that started.
func (p *pipeline) answerOverdueCommands() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isTimerSet = false
	for pending := p.head; pending != nil; pending = pending.next {
		if pending.unfinishedCount > 0 && time.Since(pending.receivedAt) < p.server.options.AnswerTimeout {
			p.scheduleTimeout(pending)
			break
		}
		for index := range pending.parts {
			switch overdue := &pending.parts[index]; {
			case overdue.reply != nil:
			case overdue.task != nil && overdue.task.isStarted && !overdue.task.isReadOnly():
				if overdue.request.ExtraTimeout == 0 {
					p.answerPart(overdue, replyWriteTimeout, false)
				}
			default:
				p.answerPart(overdue, replyTimeout, false)
			}
		}
	}
	p.reportProgress()
}
