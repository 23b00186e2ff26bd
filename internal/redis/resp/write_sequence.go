package resp

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

var replyOvertaken = command.EncodeTryAgain("the transaction that held the command was rejected, and a later write of its slot has taken effect")

// writeSequence has the tasks that one connection has started in one slot with a bulk priority. It ends when the Backend has
// answered them all. Those that it has refused then start again in their order, unless a later one has taken effect.
type writeSequence struct {
	id           uint64
	startedCount int
	// lastEffectIndex is the highest index of a task that has changed or read its keys, or may have.
	lastIndex, lastEffectIndex uint64
}

// joinSequence follows the start of t under the same lock, so that no refused task can start again before it is counted.
func (p *pipeline) joinSequence(t *task) {
	o, slot := &p.order, t.requests[0].Slot
	if t.writeSequence = nil; !t.isWrite && !t.isLogged || !p.getPriority(slot).IsBulk() {
		return
	}
	if o.sequences[slot] == nil {
		if o.sequences == nil {
			o.sequences = make(map[topology.Slot]*writeSequence)
		}
		o.sequences[slot] = &writeSequence{id: rand.Uint64() | 1} //nolint:gosec // A predictable ID grants nothing.
	}
	s := o.sequences[slot]
	s.startedCount, s.lastIndex = s.startedCount+1, s.lastIndex+1
	t.writeSequence, t.writeIndex = s, s.lastIndex
}

// leaveSequence precedes the handling of the reply to t. The task keeps its position, in case it is queued again.
func (o *keyOrder) leaveSequence(t *task, reply []byte) {
	s := t.writeSequence
	if s == nil {
		return
	}
	if outcome := protocol.ClassifyReply(reply); !outcome.IsTransient() && outcome != protocol.OutOfMemory && !t.isSplitBy(outcome) {
		s.lastEffectIndex = max(s.lastEffectIndex, t.writeIndex)
	}
	if s.startedCount--; s.startedCount == 0 {
		delete(o.sequences, t.requests[0].Slot)
	}
}

func (t *task) isOvertaken() bool {
	return t.writeSequence != nil && t.writeSequence.lastEffectIndex > t.writeIndex
}

// isSplitBy reports whether t is a transaction of which a part may be within the limit that has refused it.
func (t *task) isSplitBy(outcome protocol.Outcome) bool {
	return t.isWrite && len(t.requests) > 1 && (outcome == protocol.Rejected || outcome == protocol.OutOfMemory)
}

// awaitsSequence reports whether t, which has not started, must wait for the end of a sequence.
func (o *keyOrder) awaitsSequence(t *task) bool {
	if t.writeSequence != nil {
		return t.writeSequence.startedCount > 0
	}
	return t.isWrite && t.isExclusive && !o.refusesSuccessors && o.sequences[t.requests[0].Slot] != nil
}

// requeueTasks makes the tasks of one refused submission wait behind the earlier ones of their sequence, and before all others.
func (o *keyOrder) requeueTasks(tasks ...*task) {
	var queue *slotQueue
	for _, t := range tasks {
		queue = o.reserveQueue(t)
	}
	index := sort.Search(len(queue.tasks), func(index int) bool {
		return queue.tasks[index].writeSequence != tasks[0].writeSequence || queue.tasks[index].writeIndex > tasks[0].writeIndex
	})
	queue.tasks = slices.Insert(queue.tasks, index, tasks...)
}

// handleWriteReply answers the requests of t, or queues them again if they had no effect and have time left.
func (p *pipeline) handleWriteReply(t *task, reply []byte) {
	switch outcome := protocol.ClassifyReply(reply); {
	case t.writeSequence != nil && command.IsResubmittable(reply):
		if t.refusal = reply; !p.isBulkMode {
			t.refusal = fmt.Appendf(nil, "%s; %s\r\n", bytes.TrimSpace(reply), bulkModeRemedy)
		}
		if t.isOvertaken() || !p.canResubmit(t) {
			p.answerTask(t, t.refusal, false)
			return
		}
		t.setStarted(false)
		p.order.requeueTasks(t)
		p.delayTask(t)
	case t.isSplitBy(outcome):
		if t.refusal = reply; outcome != protocol.OutOfMemory { // The cause may be another of its commands.
			t.refusal = replyOvertaken
		}
		p.order.splitRejectedTask(t)
	default:
		p.answerTask(t, reply, false)
		return
	}
	p.reportProgress()
}

// canResubmit is false if a write that waits for admission again would probably end as UNCERTAIN.
func (p *pipeline) canResubmit(t *task) bool {
	deadline, minRemainingTime := t.getDeadline(), p.server.options.AnswerTimeout/2
	return deadline.canStartWrite() && time.Until(deadline.answerAt) > minRemainingTime &&
		p.server.backend.ReadElapsedTime().Add(minRemainingTime) < deadline.clientDeadline && !p.isInputStopped.Load()
}

// delayTask keeps a queued task from starting for retryDelay.
func (p *pipeline) delayTask(t *task) {
	t.isDelayed = true
	p.delayedWriteCount++
	time.AfterFunc(retryDelay, func() {
		p.applyChange(func() {
			t.isDelayed, p.delayedWriteCount = false, p.delayedWriteCount-1
			p.order.markChanged(t.requests[0].Slot)
		})
	})
}
