package proxy

import (
	"errors"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// largeReplySize is the size above which a reply is replaced by an error when memory is exhausted.
const largeReplySize = 4 << 10

// attempt is an ordered request on a link.
type attempt struct {
	request request
	// The request has had skippedCount replies, and firstError among them.
	skippedCount int
	firstError   []byte

	isClockRequest   bool
	isOriginRequest  bool
	isLinkRequired   bool
	unreachableNodes []*routing.Node

	link *link
	// timer calls expireOrdered.
	timer                 *time.Timer
	sentAt, writeDeadline time.Time
	isSent, isAnswered    bool
	// isDeferred is set with isAnswered if another attempt will answer the read.
	isDeferred bool
	// followsPrefix is set while the CLIENT DEADLINE ahead of a write, or the CLIENT CLOCK ahead of a read, is unanswered.
	followsPrefix bool
	// followsStart is set until the reply to its CLIENT START, which follows that prefix.
	followsStart bool
	// failure is set once the request has left its slot without a reply.
	failure string
}

// newInternalAttempt returns a command whose reply no client gets.
func newInternalAttempt(arguments ...string) *attempt {
	return &attempt{request: request{payload: protocol.AppendCommand(nil, arguments...)}, isAnswered: true}
}

func (l *link) sendAttempt(a *attempt) {
	l.relayOrigin(a.request)
	if len(l.attempts) == 0 {
		l.recordProgress()
		l.isWaiting.Store(true)
	}
	if a.request.isWrite && l.isEstablished && l.unsentCount == 0 && l.nodeClock.IsStale() {
		l.requestNodeClock()
	}
	l.attempts = append(l.attempts, a)
	if l.unsentCount > 0 || a.request.isWrite && (!l.isEstablished || l.isExpired) {
		l.unsentCount++
	} else {
		l.encodeAttempt(a)
	}
	l.updateWriteTimeout()
}

func (l *link) encodeAttempt(a *attempt) {
	if a.isSent, a.sentAt, a.followsPrefix = true, time.Now(), a.request.call != nil; a.request.isWrite {
		prefix := l.nodeClock.AppendDeadline(nil, a.writeDeadline)
		if !l.identity.IsLowPriority {
			prefix, a.followsStart = l.starts.AppendStart(prefix, &l.nodeClock, a.request.startedAt)
		}
		l.output.enqueueBytes(prefix)
	} else if a.followsPrefix {
		l.output.enqueueBytes(l.node.AppendClockBound(nil))
	}
	l.output.enqueueBytes(a.request.payload)
}

// handleReply takes the mutex.
func (s *session) handleReply(l *link, reply []byte) (isExpected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(l.attempts) == l.unsentCount {
		return false
	}
	a := l.attempts[0]
	if protocol.ClassifyReply(reply) == protocol.Unauthenticated {
		s.handleRemovedLogin()
		if l.isRejected = true; a.isClockRequest || a.isOriginRequest || a.followsPrefix || a.followsStart {
			l.removalReply = reply
		}
	}
	switch {
	case a.isClockRequest: // A write follows it.
		l.attempts = l.attempts[1:]
		l.sendWaitingAttempts(reply, a.sentAt)
	case a.followsPrefix:
		if a.followsPrefix = false; a.request.isWrite {
			l.recordNodeClock(reply, a.sentAt)
		}
	case a.followsStart:
		a.followsStart = false
	case a.skippedCount < a.request.skippedCount:
		if a.skippedCount++; a.firstError == nil && protocol.IsErrorReply(reply) {
			a.firstError = reply
		}
	default:
		s.finishOldestAttempt(l, reply)
	}
	return true
}

func (s *session) finishOldestAttempt(l *link, reply []byte) {
	if !l.isRejected {
		s.proxy.router.RecordAcceptance(l.identity)
	}
	if len(reply) > routing.MinTransferSize {
		l.largeReplyAt = time.Now()
	}
	a := l.attempts[0]
	if l.attempts[0], l.attempts = nil, l.attempts[1:]; len(l.attempts) == 0 {
		l.attempts = nil
	}
	laterAttempts := l.attempts // Another session may take an idle l.
	if s.releaseIfIdle(l); a.isAnswered {
		return
	}
	switch {
	case s.canRetainReply(len(reply)):
		reply = a.request.selectReply(reply, a.firstError)
	case a.request.isWrite:
		reply = command.EncodeUncertain(discardReason)
	case s.deferOrderedReads(a, laterAttempts, len(reply)):
		return
	default:
		reply = command.EncodeTryAgain(discardReason)
	}
	s.removeOrdered(a.request.slot)
	s.answerOrdered(a, reply)
}

func (s *session) releaseIfIdle(l *link) {
	if len(l.attempts) > 0 {
		l.updateWriteTimeout()
		return
	}
	if l.isWaiting.Store(false); l != s.watchLink {
		s.detachLink(l)
		l.pool.releaseLink(l)
	}
}

// handleLinkFailure takes the mutex.
func (s *session) handleLinkFailure(l *link, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if routing.IsRejection(cause) {
		l.isRejected, l.removalReply = true, removedLoginReply
		s.handleRemovedLogin()
	}
	attempts := l.attempts
	if l.attempts, l.hasFailed = nil, true; len(attempts) > 0 && !l.isRejected && !errors.Is(cause, errSuperseded) {
		l.node.SetFailure(cause)
	}
	s.detachLink(l)
	if l == s.watchLink && errors.Is(cause, errSuperseded) { // acquireWatchLink is waiting.
		s.watchLink = s.acquireLink(l.node)
	}
	for _, a := range attempts {
		if !a.isAnswered {
			s.removeOrdered(a.request.slot)
		}
	}
	writtenArguments := collectWrittenArguments(attempts)
	for _, a := range attempts {
		if !a.isAnswered {
			s.failOrdered(a, writtenArguments, cause)
		}
	}
	s.progress.Signal()
}
