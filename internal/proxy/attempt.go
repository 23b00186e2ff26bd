package proxy

import (
	"errors"
	"slices"

	"leasekv/internal/command"
)

// largeReplySize is the size above which a reply is replaced by an error when memory is exhausted.
const largeReplySize = 4 << 10

// attempt is one transmission of a readBatch, or the only one of an ordered request.
type attempt struct {
	requests []request
	batch    *readBatch // Nil for an ordered request.
	// replies answers the first of requests. The next request has had skippedCount replies, and firstError among them.
	replies      [][]byte
	replySize    int
	skippedCount int
	firstError   []byte

	isLinkRequired   bool
	unreachableNodes []*node
}

func (l *link) sendAttempt(a *attempt) {
	if len(l.attempts) == 0 {
		l.recordProgress()
		l.isWaiting.Store(true)
	}
	l.attempts = append(l.attempts, a)
	if a.batch != nil {
		l.output.enqueueBytes(a.batch.payload)
	} else {
		l.output.enqueueBytes(a.requests[0].payload)
	}
}

// handleReply takes the mutex. isRejected says that the node did not accept the identity of l.
func (s *session) handleReply(l *link, reply []byte, isRejected bool) (isExpected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(l.attempts) == 0 {
		return false
	}
	if l.isRejected = l.isRejected || isRejected; hasErrorCode(reply, "NOAUTH") && l.identity.hasCredentials {
		l.isRejected = true // The user or password has been removed.
		s.stopInput()
	}
	if isRefusal(reply) {
		l.node.markLate()
	} else if l.node.lateSince.Load() != notLate {
		l.node.lateSince.Store(notLate)
	}
	a := l.attempts[0]
	if s.addReply(a, reply); len(a.replies) < len(a.requests) {
		return true
	}
	l.attempts[0], l.attempts = nil, l.attempts[1:]
	s.releaseIfIdle(l)
	if a.batch != nil {
		s.finishAttempt(a.batch, l, a.replies)
	} else {
		s.removeOrdered(a.requests[0].slot)
		s.answerRequest(a.requests[0], a.replies[0])
	}
	return true
}

func (s *session) addReply(a *attempt, reply []byte) {
	r := a.requests[len(a.replies)]
	switch {
	case a.skippedCount < r.skippedCount:
		if a.skippedCount++; a.firstError == nil && isErrorReply(reply) {
			a.firstError = reply
		}
		return
	case a.firstError != nil && r.isDryRun:
		reply = a.firstError
	case a.firstError != nil && hasErrorCode(reply, "EXECABORT"):
		reply = append([]byte("-EXECABORT Transaction discarded because of: "), a.firstError[1:]...)
	case len(reply) > largeReplySize && s.memorySize+a.replySize > 2*s.getMemoryLimit():
		const reason = "the proxy discarded the reply, because the connection has too many unread ones"
		if reply = command.EncodeTryAgain(reason); r.isWrite {
			reply = command.EncodeUncertain(reason)
		}
	}
	a.replies, a.replySize, a.skippedCount, a.firstError = append(a.replies, reply), a.replySize+len(reply), 0, nil
}

func (s *session) releaseIfIdle(l *link) {
	if len(l.attempts) > 0 {
		return
	}
	if l.isWaiting.Store(false); l != s.watchLink {
		s.detachLink(l)
		l.node.pool.releaseLink(l)
	}
}

// handleLinkFailure takes the mutex.
func (s *session) handleLinkFailure(l *link, mayHaveSent bool, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attempts, isSuperseded := l.attempts, errors.Is(cause, errSuperseded)
	if l.attempts, l.hasFailed = nil, true; len(attempts) > 0 && !l.isRejected && !isSuperseded {
		l.node.setFailure(cause)
	}
	s.detachLink(l)
	for _, a := range attempts {
		if a.batch == nil {
			s.removeOrdered(a.requests[0].slot)
		}
	}
	for _, a := range attempts {
		switch {
		case a.batch == nil:
			s.failOrdered(a, l, mayHaveSent, cause)
		case a.batch.isAnswered:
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
