package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const maxSendSize = 128 << 10

// errDeadlineNotEnforced is no rejection, because a node with an empty disk may not know the cluster version yet.
var errDeadlineNotEnforced = errors.New("the cluster does not enforce the deadlines of writes; run leasekv upgrade finish")

// writeLink is a pipelined connection for writes.
type writeLink struct {
	writeLinkKey
	writer *Writer
	ctx    context.Context
	cancel context.CancelFunc
	wakeup chan struct{}

	// The mutex of the Writer guards the other fields. An attempt moves from queue to sorted, and from there to inFlight.
	queue, sorted, inFlight []*writeAttempt
	clock                   DeadlineClock
	// nodeDeadline is the argument of the last CLIENT DEADLINE.
	nodeDeadline int64
	starts       StartReporter
	// progressAt is the time of the last reply, or of the last attempt that found inFlight empty.
	progressAt instant
	// batchDueAt is when queue is to be sent, or zero if it is no batch.
	batchDueAt, lastBatchDueAt instant
	replyLatency               time.Duration // Of the last attempt, or zero before the first reply.
	burstStartedAt             instant
	burstCount                 int // Of the attempts since burstStartedAt.
	isReserved                 bool
	// awaitsDialSlot is set while a link for reservations may still be replaced by an idle one.
	awaitsDialSlot bool
	failure        error
}

func (l *writeLink) getLoad() int { return len(l.queue) + len(l.sorted) + len(l.inFlight) }

func (l *writeLink) wakeSender() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// dialNode applies the node's dial budget to the links for reservations. The number of the others is bounded.
func (l *writeLink) dialNode() (*connection, error) {
	ctx := l.ctx
	if l.purpose == reservedLink {
		var cancel context.CancelFunc
		ctx, cancel = l.node.CancelWhenDown(ctx, l.writer.router.options.DialTimeout+protocol.AnswerTimeout)
		defer cancel()
		release, err := l.node.AcquireDialSlot(ctx)
		if err != nil {
			return nil, err
		}
		defer release()
		l.writer.mutex.Lock()
		l.awaitsDialSlot = false
		l.writer.mutex.Unlock()
	}
	return l.writer.router.dialNode(ctx, l.poolKey, nil)
}

func (l *writeLink) runConnection() error {
	c, err := l.dialNode()
	if err != nil {
		if !IsRejection(err) && l.ctx.Err() == nil {
			l.node.SetFailure(err)
		}
		return err
	}
	context.AfterFunc(l.ctx, c.closeSocket)
	timeout := time.AfterFunc(protocol.AnswerTimeout, c.closeSocket)
	reply, err := c.runCommand("CLIENT", "DEADLINE", "1")
	if timeout.Stop(); err == nil {
		err = l.recordClock(&reply, 0)
	}
	if err != nil {
		return fmt.Errorf("CLIENT DEADLINE: %w", err)
	}
	l.writer.goroutines.Go(func() { l.sendAttempts(c) })
	for err == nil {
		err = l.receiveReply(c)
	}
	return err
}

// recordClock takes the reply to a CLIENT DEADLINE that was sent at sentAt, or to the first one if that is zero.
func (l *writeLink) recordClock(reply *protocol.Reply, sentAt instant) error {
	if len(reply.Elements) < 2 || reply.Elements[1].Integer != 1 {
		return errDeadlineNotEnforced
	}
	l.clock.RecordReply(reply, clockOrigin.Add(sentAt), time.Now())
	return nil
}

// sendAttempts leaves the report of a failed connection to receiveReply, which first reads the replies that have arrived.
func (l *writeLink) sendAttempts(c *connection) {
	var buffer []byte
	for l.ctx.Err() == nil {
		delay, canSend := l.getSendDelay()
		if !canSend {
			select {
			case <-l.ctx.Done():
			case <-l.wakeup:
			}
			continue
		}
		if delay >= minBatchInterval {
			timer.Sleep(delay)
		}
		if l.writer.options.AttemptLimiter.Wait(l.ctx) != nil {
			return
		}
		buffer = l.encodeAttempts(buffer[:0])
		if _, err := c.Write(buffer); err != nil {
			return
		}
		if cap(buffer) > 2*maxSendSize {
			buffer = nil
		}
	}
}

// getSendDelay clears canSend while a bulk write has used a quarter of its lifetime. The node has then stopped reading, and
// further attempts would expire in the socket's buffers.
func (l *writeLink) getSendDelay() (delay time.Duration, canSend bool) {
	l.writer.mutex.Lock()
	defer l.writer.mutex.Unlock()
	isThrottled := l.identity.IsLowPriority && len(l.inFlight) > 0 && readClock()-l.inFlight[0].sentAt > l.writer.options.AttemptLifetime/4
	return l.batchDueAt - readClock(), !isThrottled && len(l.queue)+len(l.sorted) > 0
}

// encodeAttempts puts the next attempts in flight, of which the limiter has allowed the first. They go in slot order, so
// that each range replicates several in one message.
func (l *writeLink) encodeAttempts(buffer []byte) []byte {
	options := &l.writer.options
	l.writer.mutex.Lock()
	defer l.writer.releaseMutex()
	if len(l.sorted) == 0 {
		l.sorted, l.queue = l.queue, nil
		slices.SortFunc(l.sorted, func(left, right *writeAttempt) int { return cmp.Compare(left.write.Slot, right.write.Slot) })
	}
	for now := readClock(); len(l.sorted) > 0 && len(buffer) < maxSendSize && (len(buffer) == 0 || options.AttemptLimiter.Allow()); {
		a := popAttempt(&l.sorted)
		if !a.isAwaited() || !l.writer.permitAttempt(a.write, l.node, now) || !l.permitResend(a.write, now) || !l.permitBeforeDeadline(a.write, now) {
			continue
		}
		a.sentAt, a.deadline = now, min(now+options.AttemptLifetime, a.write.getDeadline())
		if l.inFlight = append(l.inFlight, a); len(l.inFlight) == 1 {
			l.progressAt = now
		}
		if nodeDeadline := l.clock.convertDeadline(a.deadline); nodeDeadline != l.nodeDeadline {
			a.followsDeadline, l.nodeDeadline = true, nodeDeadline
			buffer = appendNodeDeadline(buffer, nodeDeadline)
		}
		buffer, a.followsStart = l.starts.AppendStart(buffer, &l.clock, a.write.RenewalStart)
		buffer, a.Encoding = a.write.Operation.AppendAttempt(buffer, a.write.mayHaveRun)
		a.write.isDeduplicated = a.ResendRule.isDeduplicated()
	}
	return buffer
}

// receiveReply reads the replies of one attempt.
func (l *writeLink) receiveReply(c *connection) error {
	reply, err := c.reader.ReadEncodedReply()
	if err != nil {
		return err
	}
	a, err := l.startReplies(reply)
	if err == nil && a.followsDeadline {
		reply, err = c.reader.ReadEncodedReply()
	}
	if err == nil && a.followsStart {
		reply, err = c.reader.ReadEncodedReply()
	}
	if err == nil && a.CommandCount > 1 {
		reply, err = readTransactionReply(&c.reader, reply, a.CommandCount)
	}
	if err != nil {
		return err
	}
	w := l.writer
	w.mutex.Lock()
	defer w.releaseMutex()
	if l.failure != nil {
		return l.failure
	}
	popAttempt(&l.inFlight)
	l.progressAt = readClock()
	if l.replyLatency = l.progressAt - a.sentAt; len(l.queue)+len(l.sorted) > 0 {
		l.wakeSender()
	}
	if a.isAwaited() {
		w.handleReply(a, l.node, reply)
	}
	return nil
}

// startReplies returns the attempt whose replies start with first. A refusal of CLIENT DEADLINE ends the link, because
// the following writes would have the deadline of another.
func (l *writeLink) startReplies(first []byte) (*writeAttempt, error) {
	l.writer.mutex.Lock()
	defer l.writer.releaseMutex()
	if len(l.inFlight) == 0 {
		return nil, errUnexpectedReply
	}
	if protocol.ClassifyReply(first) == protocol.Unauthenticated { // The node runs nothing after that reply.
		for _, following := range l.inFlight {
			following.sentAt = 0
		}
		l.writer.removeLink(l, rejectionError{decodeError(first)})
		return nil, l.failure
	}
	a := l.inFlight[0]
	if !a.followsDeadline {
		return a, nil
	}
	if protocol.IsErrorReply(first) {
		for _, following := range l.inFlight {
			following.deadline = following.sentAt + l.writer.options.AttemptLifetime
		}
		return nil, fmt.Errorf("CLIENT DEADLINE: %w", decodeError(first))
	}
	var reply protocol.Reply
	if err := reply.Decode(first); err != nil {
		return nil, err
	}
	return a, l.recordClock(&reply, a.sentAt)
}

// readTransactionReply reads the replies after that of MULTI, and returns the one that states the outcome.
func readTransactionReply(reader *protocol.Reader, multiReply []byte, commandCount int) (reply []byte, err error) {
	var firstError []byte
	if protocol.IsErrorReply(multiReply) {
		firstError = multiReply
	}
	hasRunAlone := false
	for range commandCount - 1 {
		if reply, err = reader.ReadEncodedReply(); err != nil {
			return nil, err
		}
		if firstError == nil && protocol.IsErrorReply(reply) {
			firstError = reply
		}
		hasRunAlone = hasRunAlone || protocol.IsErrorReply(multiReply) && protocol.ClassifyReply(reply).MayHaveTakenEffect()
	}
	switch {
	case hasRunAlone:
		return fmt.Appendf(nil, "-UNCERTAIN commands ran outside the transaction (MULTI: %s)\r\n", decodeError(multiReply)), nil
	case protocol.ClassifyReply(reply).MayHaveTakenEffect():
		return reply, nil
	default:
		return firstError, nil
	}
}

// popAttempt clears the element that it removes, so that the array does not retain the value.
func popAttempt(list *[]*writeAttempt) *writeAttempt {
	a := (*list)[0]
	(*list)[0], *list = nil, (*list)[1:]
	return a
}
