package resp

import (
	"slices"
	"time"

	"leasekv/internal/command"
	"leasekv/internal/storage"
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
	// keys lists the generations of keyOrder that the task belongs to.
	keys      [][]byte
	isStarted bool
	// blockerCount is the number of generations and unsubmitted writes that the task waits for.
	blockerCount int
	// nextWrite is the next write to the slot, if it arrived before this write was submitted.
	nextWrite *task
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

func (p *pipeline) submitTask(t *task, request *command.Request) {
	request.IsUnpipelined = p.submittedCount.Add(1) == 1
	p.server.backend.Submit(request, func(reply []byte, isLocal bool) {
		p.submittedCount.Add(-1)
		p.finishTask(t, request.ConvertReply(reply), isLocal)
	})
}

// startTask reads locally if it can, and otherwise submits.
func (p *pipeline) startTask(t *task) {
	request := t.requests[0]
	if !request.IsReadOnly {
		p.submitTask(t, request)
		return
	}
	if len(t.requests) > 1 {
		var err error
		if request, err = command.CombineReads(t.requests); err != nil {
			p.finishTask(t, command.AppendError(nil, err), false)
			return
		}
	}
	var values []byte
	records := make([]storage.Record, len(request.Keys))
	if now, isServed := p.server.backend.ReadLocal(request.Slot, request.Keys, records, &values); isServed {
		p.finishTask(t, request.Evaluate(records, now).Reply, true)
		return
	}
	p.submitTask(t, request)
}

func (p *pipeline) startReadyTasks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.order.ready) > 0 {
		tasks := p.order.ready
		p.order.ready = nil
		for _, t := range tasks {
			// A write that has used most of its time is refused, because its outcome would probably be unknown.
			last := t.parts[len(t.parts)-1]
			t.isStarted = last.reply == nil && (t.isReadOnly() || time.Since(last.pending.receivedAt) < p.server.options.AnswerTimeout*3/4)
			if t.isStarted {
				p.mutex.Unlock()
				p.startTask(t)
				p.mutex.Lock()
			} else {
				p.answerTask(t, replyTimeout, false)
			}
			p.order.markSubmitted(t)
		}
	}
	p.isSubmitting = false
}

// finishTask runs under the Backend's locks, so it leaves I/O and submission to other goroutines.
func (p *pipeline) finishTask(t *task, reply []byte, isLocal bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.answerTask(t, reply, isLocal)
}

func (p *pipeline) answerTask(t *task, reply []byte, isLocal bool) {
	var replies [][]byte
	if len(t.requests) > 1 && !isErrorReply(reply) {
		replies = splitArrayReply(reply)
	}
	for _, answered := range t.parts {
		if replies != nil {
			reply = replies[answered.requestIndex]
		}
		p.answerPart(answered, reply, isLocal)
	}
	p.order.removeTask(t)
	if len(p.order.ready) > 0 && !p.isSubmitting {
		p.isSubmitting = true
		go p.startReadyTasks()
	}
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
	pending.isLocalRead = pending.isLocalRead && isLocal && isReadOnly && !isErrorReply(reply)
	if pending.unfinishedCount--; pending.unfinishedCount == 0 && pending.isLocalRead {
		p.localReadCount.Add(1)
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
				p.answerPart(overdue, replyWriteTimeout, false)
			default:
				p.answerPart(overdue, replyTimeout, false)
			}
		}
	}
	p.reportProgress()
}
