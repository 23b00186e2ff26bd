package proxy

import (
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

// Each write goes to its node behind a CLIENT DEADLINE. The proxy answers UNCERTAIN only after that deadline, so the
// write cannot follow any that a client sends after the answer.

// handleClientDeadline is that of a node, with the proxy's clock.
func (s *session) handleClientDeadline(arguments [][]byte) error {
	if len(arguments) != 3 {
		return command.NewArityError("client|deadline")
	}
	deadline, err := resp.ParseClientDeadline(arguments[2])
	if err != nil {
		return err
	}
	s.clientDeadline = deadline
	s.arrivals.SetClientDeadline(deadline != 0)
	reply := command.AppendInteger(command.AppendArrayHeader(nil, 2), time.Since(s.proxy.startedAt).Milliseconds())
	s.answerLocally(command.AppendInteger(reply, 1))
	return nil
}

// setTimeout fixes the deadline of a request of the current command. As at a node, the timeout of a write outside bulk
// mode counts from the arrival of its bytes. So does that of WATCH, which is useless once its EXEC is late.
func (s *session) setTimeout(r *request, isWatch bool) {
	r.startedAt, r.timeout, r.clientDeadline = s.receivedAt, s.proxy.options.AnswerTimeout, s.clientDeadline
	if s.isBulkMode() {
		if r.timeout *= protocol.BulkTimeoutFactor; r.isWrite && len(s.calls.elements) == 1 && s.unsentSize == 0 {
			r.startedAt = s.arrivals.GetSilenceStart()
		}
	} else if r.isWrite || isWatch {
		r.startedAt = s.arrivals.RecordWrite()
	}
}

// getAnswerDeadline leaves a part of the timeout for a late timer.
func (r request) getAnswerDeadline() time.Time { return r.startedAt.Add(r.timeout * 79 / 80) }

// getWriteDeadline leaves time for the node's own answer at that deadline to arrive.
func (s *session) getWriteDeadline(r request) time.Time {
	deadline := r.getAnswerDeadline().Add(-s.proxy.options.AnswerTimeout / 20)
	if clientDeadline := s.proxy.startedAt.Add(r.clientDeadline); r.clientDeadline != 0 && clientDeadline.Before(deadline) {
		return clientDeadline
	}
	return deadline
}

// checkTimeToStart returns the refusal of a request that must not be sent any more, or nil. A write that has used most of
// its time is refused, because its outcome would probably be unknown.
func (s *session) checkTimeToStart(r request) (refusal []byte) {
	switch {
	case r.isLateWrite():
		return resp.EncodeLateWrite(s.isBulkMode())
	case time.Until(r.getAnswerDeadline()) <= 0, r.isWrite && (time.Until(s.getWriteDeadline(r)) <= 0 || s.abandonment.MayBeAbandoned()):
		return command.EncodeTryAgain("timeout before the proxy could send the command to a node")
	default:
		return nil
	}
}

func (r request) isLateWrite() bool {
	return r.isWrite && time.Until(r.getAnswerDeadline()) <= r.timeout/4
}

func (l *link) recordNodeClock(encoded []byte, sentAt time.Time) {
	var reply protocol.Reply
	if reply.Decode(encoded) == nil {
		l.nodeClock.RecordReply(&reply, sentAt, time.Now())
	}
}

// requestNodeClock makes the next write wait for the node's time, as on a new link.
func (l *link) requestNodeClock() {
	l.isEstablished, l.attempts = false, append(l.attempts, &attempt{isClockRequest: true, sentAt: time.Now(), isAnswered: true})
	l.output.enqueueBytes(l.nodeClock.AppendDeadline(nil, l.createdAt))
}

// completeHandshake takes the mutex.
func (s *session) completeHandshake(l *link, clockReply []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l.sendWaitingAttempts(clockReply, l.createdAt)
}

func (l *link) sendWaitingAttempts(clockReply []byte, sentAt time.Time) {
	if l.isExpired {
		return
	}
	l.recordNodeClock(clockReply, sentAt)
	for _, a := range l.attempts[len(l.attempts)-l.unsentCount:] {
		l.encodeAttempt(a)
		l.updateWriteTimeout()
	}
	l.isEstablished, l.unsentCount = true, 0
}

// isTransferringSince reports whether l has received a large reply after startedAt, and recently.
func (s *session) isTransferringSince(l *link, startedAt time.Time) bool {
	return l.largeReplyAt.After(startedAt) && time.Since(l.largeReplyAt) < s.proxy.options.AnswerTimeout/2
}

// isDelayedByTransfer reports whether the ordered request a may wait beyond its timeout. A write keeps its deadline at
// the node, and waits only behind an unanswered read, whose reply the client gets first in any case.
func (s *session) isDelayedByTransfer(a *attempt) bool {
	if !a.isSent || a.failure != "" || !s.isTransferringSince(a.link, a.request.startedAt) {
		return false
	}
	oldest := a.link.attempts[0]
	return oldest.isDeferred || !oldest.isAnswered && !oldest.request.isWrite
}

// expireOrdered takes the mutex. The attempt stays on its link, whose reply is then discarded.
func (s *session) expireOrdered(a *attempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a.isAnswered {
		return
	}
	if s.isDelayedByTransfer(a) {
		a.timer.Reset(s.proxy.options.AnswerTimeout / 16)
		return
	}
	l := a.link
	if a.failure == "" {
		a.failure = fmt.Sprintf("the proxy has no reply from %s after %v", l.node.GetAddress(), a.request.timeout)
		s.removeOrdered(a.request.slot)
		if !l.isEstablished || a.isLinkRequired { // The write must not be sent, and no EXEC may follow the WATCH.
			l.isExpired = true
			l.close()
		}
		// Later requests must not wait behind a reply that nobody needs. Without deadlines, only l keeps them behind its writes.
		if !a.request.isWrite && l.nodeClock.HasSample() {
			s.detachLink(l)
		}
	}
	if a.isSent && a.request.isWrite {
		s.answerOrdered(a, command.EncodeUncertain(a.failure))
	} else {
		s.refuseOrdered(a, a.failure)
	}
}

func (s *session) answerOrdered(a *attempt, reply []byte) {
	if a.isAnswered = true; a.timer != nil {
		a.timer.Stop()
	}
	if a.isLinkRequired && isRefusal(reply) {
		if s.hasWatchFailed = s.hasWatchFailed || a.link == s.watchLink; a.request.skippedCount > 0 {
			reply = resp.EncodeAbort(reply) // A library would resend the transaction without its WATCH.
		}
	}
	if s.answerRequest(a.request, reply); a.isSent && a.failure == "" {
		a.request.payload = nil // The runtime retains a stopped timer, and so a, for a while.
	}
}

func (s *session) refuseOrdered(a *attempt, reason string) {
	s.answerOrdered(a, command.EncodeTryAgain(reason))
}
