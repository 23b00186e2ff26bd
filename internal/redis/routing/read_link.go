package routing

import (
	"errors"
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// maxInlineSize unanswered bytes fit in any socket's send buffer, so the goroutine that starts a read writes them itself.
const maxInlineSize = 8 << 10

var errUnexpectedReply = errors.New("a reply arrived without a command")

// readLink is a connection for reads.
type readLink struct {
	pool       *readPool
	connection *connection

	// These fields belong to receiveReplies. isInAttempt is set from the reply to CLIENT CLOCK until the attempt's last reply.
	isInAttempt  bool
	clockReply   protocol.Reply
	clockRefusal []byte
	leaveLoop    func()

	// The mutex of the Reader guards these fields.
	attempts       []readAttempt
	unansweredSize int
	// hashes has the keys under which the pool has listed the link since it was last idle. A batch has several.
	hashes []uint64
	// progressAt is the time of the last reply, or of the last attempt that found the link idle.
	progressAt instant
	// These describe the replies to attempts[0] so far.
	replyCount   int
	replies      [][]byte
	refusal      []byte
	reservedSize int // By the Relay.

	outputMutex           sync.Mutex
	output, flushedOutput []byte
	// isFlushing is set while a call of flushOutput is pending or running.
	isFlushing bool
	mayBlock   bool
}

func (l *readLink) hasBatch() bool { return len(l.hashes) > 1 }

func (l *readLink) sendAttempt(a readAttempt, now instant) {
	if a.sentAt = now; len(l.attempts) == 0 {
		l.progressAt = now
	}
	if l.pool.sentSinceReplyCount++; l.hasBatch() {
		a.read.batchLink = l
	}
	l.pool.backlog.unansweredCount.Add(1)
	l.attempts, l.unansweredSize = append(l.attempts, a), l.unansweredSize+a.size
	l.outputMutex.Lock()
	defer l.outputMutex.Unlock()
	if l.connection.hasClock {
		l.output = l.pool.node.clock.AppendBound(l.output, max(now, a.read.startedAt))
	}
	l.output = append(l.output, a.read.Commands...)
	if l.mayBlock = l.unansweredSize > maxInlineSize; !l.isFlushing {
		l.isFlushing, l.pool.reader.unflushedLinks = true, append(l.pool.reader.unflushedLinks, l)
	}
}

// flushOutput continues on a new goroutine if a write may block, unless isBlockingAllowed is set.
func (l *readLink) flushOutput(isBlockingAllowed bool) {
	l.outputMutex.Lock()
	defer l.outputMutex.Unlock()
	for len(l.output) > 0 {
		if l.mayBlock && !isBlockingAllowed {
			go l.flushOutput(true)
			return
		}
		l.output, l.flushedOutput = l.flushedOutput[:0], l.output
		l.outputMutex.Unlock()
		if _, err := l.connection.Write(l.flushedOutput); err != nil {
			l.connection.closeSocket() // receiveReplies then fails.
		}
		if l.outputMutex.Lock(); cap(l.flushedOutput) > maxInlineSize {
			l.flushedOutput = nil
		}
	}
	l.isFlushing = false
}

// receiveReplies can be called again after a temporary error of the socket.
func (l *readLink) receiveReplies() error {
	for {
		if !l.isInAttempt && l.connection.hasClock {
			if err := l.receiveClockReply(); err != nil {
				return err
			}
		}
		reply, err := l.connection.reader.ReadBorrowedReply()
		if err != nil {
			return err
		}
		refusal := l.clockRefusal
		if refusal == nil && protocol.ClassifyReply(reply).IsTransient() {
			refusal = protocol.RetainReply(reply)
		}
		isAttemptEnd, err := l.addReply(reply, refusal)
		if err != nil {
			return err
		}
		l.isInAttempt, l.clockRefusal = !isAttemptEnd, nil
	}
}

func (l *readLink) receiveClockReply() error {
	if err := l.connection.reader.ReadReply(&l.clockReply); err != nil {
		return err
	}
	if l.clockReply.HasErrorCode("NOAUTH") { // The user or password has been removed.
		return rejectionError{protocol.Error(l.clockReply.Data)}
	}
	if !l.pool.node.clock.RecordReply(&l.clockReply, readClock()) { // Without the bound, the replies could be stale.
		l.clockRefusal = slices.Concat([]byte("-"), l.clockReply.Data)
	}
	l.isInAttempt = true
	return nil
}

func (l *readLink) addReply(reply, refusal []byte) (isAttemptEnd bool, _ error) {
	r, now := l.pool.reader, readClock()
	r.mutex.Lock()
	defer r.releaseMutexOnLoop(l.leaveLoop)
	if len(l.attempts) == 0 {
		return false, errUnexpectedReply
	}
	a := l.attempts[0]
	if len(reply) > MinTransferSize {
		l.extendDeadlines(now)
	}
	if l.refusal == nil && refusal != nil {
		l.refusal = refusal
		l.discardReplies()
	}
	if l.refusal == nil && a.isNeeded() {
		l.retainReply(a.read, reply)
	}
	if l.progressAt, l.replyCount = now, l.replyCount+1; l.replyCount < a.commandCount {
		return false, nil
	}
	l.pool.answeredCount.Add(1)
	l.pool.backlog.unansweredCount.Add(-1)
	l.pool.lastAnsweredSentAt, l.pool.sentSinceReplyCount = max(l.pool.lastAnsweredSentAt, a.sentAt), 0
	replies, refusal := l.takeReplies(), l.refusal
	defer clear(replies)
	l.replyCount, l.refusal = 0, nil
	l.attempts, l.unansweredSize = slices.Delete(l.attempts, 0, 1), l.unansweredSize-a.size
	if len(l.attempts) == 0 {
		l.pool.releaseLink(l, now)
	}
	if l.pool.identity.refusesWaitingReads && isWaitRefusal(refusal) {
		l.pool.node.recordReply(now)
		l.pool.returnAttempt(a, now)
	} else {
		r.finishAttempt(a, l.pool.node, replies, refusal, now)
	}
	return true, nil
}

func (l *readLink) retainReply(read *Read, reply []byte) {
	if read.Relay != nil {
		if !read.Relay.ReserveReply(l.replyCount, len(reply)) {
			replies := l.takeReplies()
			l.pool.reader.finishRead(read, replies, nil)
			clear(replies)
			return
		}
		l.reservedSize += len(reply)
	}
	if l.replyCount < read.CommandCount-1 { // This goroutine delivers the last reply before its next read.
		reply = protocol.RetainReply(reply)
	}
	if l.replies = append(l.replies, reply); l.replyCount == 0 && read.CommandCount > 1 {
		read.partialLinks = append(read.partialLinks, l)
	}
}

// takeReplies returns the replies to attempts[0], with their reservations. The slice is valid until the next reply.
func (l *readLink) takeReplies() (replies [][]byte) {
	replies, l.replies, l.reservedSize = l.replies, l.replies[:0], 0
	return replies
}

func (l *readLink) discardReplies() {
	if l.reservedSize > 0 {
		l.attempts[0].read.Relay.ReleaseReplies(l.reservedSize)
	}
	clear(l.takeReplies())
}

// extendDeadlines follows a large reply. A repetition of the reads behind it would only add to the transfer.
func (l *readLink) extendDeadlines(now instant) {
	for _, a := range l.attempts {
		if a.isNeeded() && a.read.Relay != nil {
			a.read.transferDeadline = now + a.read.Relay.GetTransferTimeout()
		}
	}
}
