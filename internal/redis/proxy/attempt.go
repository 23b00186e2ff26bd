package proxy

import (
	"errors"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// largeReplySize is the size above which a reply is replaced by an error when memory is exhausted.
const largeReplySize = 4 << 10

// attempt is one transmission of a readBatch, or the only one of an ordered request.
type attempt struct {
	requests []request
	batch    *readBatch // Nil for an ordered request.
	// replies answers the first replyCount of requests. The next request has had skippedCount replies, and firstError among them.
	replies               [][]byte
	replyCount, replySize int
	skippedCount          int
	firstError            []byte

	isClockRequest   bool
	isOriginRequest  bool
	isLinkRequired   bool
	unreachableNodes []*node

	// The remaining fields are for an ordered request. timer calls expireOrdered.
	link               *link
	timer              *time.Timer
	writeDeadline      time.Time
	isSent, isAnswered bool
	// followsDeadline is set while the CLIENT DEADLINE ahead of a write is unanswered.
	followsDeadline bool
	// failure is set once the request has left its slot without a reply.
	failure string
}

// needsReplies is false once the requests have another answer.
func (a *attempt) needsReplies() bool {
	return !a.isAnswered && (a.batch == nil || !a.batch.isAnswered)
}

func (l *link) sendAttempt(a *attempt) {
	l.relayOrigin(a.requests[len(a.requests)-1]) // A dry run ends its batch.
	if len(l.attempts) == 0 {
		l.recordProgress()
		l.isWaiting.Store(true)
	}
	if a.requests[0].isWrite && l.isEstablished && l.unsentCount == 0 && l.nodeClock.IsStale() {
		l.requestNodeClock()
	}
	l.attempts = append(l.attempts, a)
	if l.unsentCount > 0 || a.requests[0].isWrite && (!l.isEstablished || l.isExpired) {
		l.unsentCount++
	} else {
		l.encodeAttempt(a)
	}
	l.updateWriteTimeout()
}

func (l *link) encodeAttempt(a *attempt) {
	if a.batch != nil {
		l.output.enqueueBytes(a.batch.payload)
		return
	}
	if a.isSent, a.followsDeadline = true, a.requests[0].isWrite; a.followsDeadline {
		l.output.enqueueBytes(l.nodeClock.AppendDeadline(nil, a.writeDeadline))
	}
	l.output.enqueueBytes(a.requests[0].payload)
}

// handleReply takes the mutex. isRejected says that the node did not accept the identity of l.
func (s *session) handleReply(l *link, reply []byte, isRejected bool) (isExpected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(l.attempts) == l.unsentCount {
		return false
	}
	if l.isRejected = l.isRejected || isRejected; protocol.ClassifyReply(reply) == protocol.Unauthenticated && l.identity.hasCredentials {
		l.isRejected, s.isClosing = true, true // The user or password has been removed.
		s.stopInput()
	}
	a := l.attempts[0]
	if (a.isClockRequest || a.isOriginRequest || a.followsDeadline) && !isRejected && protocol.ClassifyReply(reply) == protocol.Unauthenticated {
		l.removalReply = reply
	}
	if a.isClockRequest { // A write follows it.
		l.attempts = l.attempts[1:]
		l.sendWaitingAttempts(reply)
		return true
	}
	if a.followsDeadline {
		a.followsDeadline = false
		l.recordNodeClock(reply)
		return true
	}
	if identities := &s.proxy.router.identities; !l.isRejected && identities.hasRejection.Load() {
		identities.addIdentity(l.identity)
	}
	if isRefusal(reply) {
		l.node.markLate()
	} else if l.node.lateSince.Load() != notLate {
		l.node.lateSince.Store(notLate)
	}
	if len(reply) > maxRetainedSize {
		l.largeReplyAt = time.Now()
	}
	if s.addReply(a, l, reply); a.replyCount < len(a.requests) {
		return true
	}
	l.attempts[0], l.attempts = nil, l.attempts[1:]
	s.releaseIfIdle(l)
	switch {
	case a.isAnswered:
	case a.batch != nil:
		s.finishAttempt(a.batch, l, s.releaseReplies(a))
	default:
		s.removeOrdered(a.requests[0].slot)
		s.answerOrdered(a, a.replies[0])
	}
	return true
}

// releaseReplies takes the replies of a out of the memory usage. Their count stays.
func (s *session) releaseReplies(a *attempt) (replies [][]byte) {
	s.addMemoryUsage(-a.replySize)
	replies, a.replies, a.replySize = a.replies, nil, 0
	return replies
}

func (s *session) addReply(a *attempt, l *link, reply []byte) {
	r := a.requests[a.replyCount]
	switch {
	case a.skippedCount < r.skippedCount:
		if a.skippedCount++; a.firstError == nil && protocol.IsErrorReply(reply) {
			a.firstError = reply
		}
		return
	case !a.needsReplies():
		reply = nil
	case a.firstError != nil && r.isDryRun:
		reply = a.firstError
	case a.firstError != nil && protocol.ClassifyReply(reply) == protocol.Aborted:
		reply = encodeAbort(a.firstError)
	case len(reply) <= largeReplySize || s.memorySize <= 2*s.getMemoryLimit():
	case !s.canDefer(a):
		if reply = command.EncodeTryAgain(discardReason); r.isWrite {
			reply = command.EncodeUncertain(discardReason)
		}
	case a.replyCount > 0 || !a.batch.isResumed: // Each repetition answers at least one read.
		s.truncateAttempt(a, l, len(reply))
		reply = nil
	}
	a.replies, a.replySize, a.skippedCount, a.firstError = append(a.replies, reply), a.replySize+len(reply), 0, nil
	a.replyCount++
	s.addMemoryUsage(len(reply))
}

func (s *session) releaseIfIdle(l *link) {
	if len(l.attempts) > 0 {
		l.updateWriteTimeout()
		return
	}
	if l.isWaiting.Store(false); l != s.watchLink {
		s.detachLink(l)
		l.node.pool.releaseLink(l)
	}
}

// handleLinkFailure takes the mutex.
func (s *session) handleLinkFailure(l *link, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attempts, isSuperseded := l.attempts, errors.Is(cause, errSuperseded)
	if l.attempts, l.hasFailed = nil, true; len(attempts) > 0 && !l.isRejected && !isSuperseded {
		l.node.setFailure(cause)
	}
	s.detachLink(l)
	for _, a := range attempts {
		s.releaseReplies(a)
		if a.batch == nil && !a.isAnswered {
			s.removeOrdered(a.requests[0].slot)
		}
	}
	writtenArguments := collectWrittenArguments(attempts)
	for _, a := range attempts {
		switch {
		case !a.needsReplies():
		case a.batch == nil:
			s.failOrdered(a, writtenArguments, cause)
		case isSuperseded:
			replacement := s.getLink(linkKey{node: l.node})
			a.batch.waitingLinks[slices.Index(a.batch.waitingLinks, l)] = replacement
			replacement.sendAttempt(a)
		default:
			a.batch.lastFailure = cause
			s.finishAttempt(a.batch, l, nil)
		}
	}
	s.progress.Signal()
}
