package proxy

import (
	"bytes"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

// Each write goes to its node behind a CLIENT DEADLINE. The proxy answers UNCERTAIN only after that deadline, so the
// write cannot follow any that a client sends after the answer.

const (
	// minWriteWindow is the size of the writes that an idle leader admits in a second. Each counts writeOverhead more.
	minWriteWindow = 2 << 20
	writeOverhead  = 2 << 10
	// partHeaderSize bounds the bytes that each further part of a split command adds to that command.
	partHeaderSize = len("*1024\r\n$6\r\nUNLINK\r\n")
	// A session that sends minBurstSize of writes, or a deep burst, within burstPeriod is a bulk load until those are answered,
	// or while it keeps its window full. Nodes queue and resubmit such writes, so its timeout is bulkTimeoutFactor times as long.
	minBurstSize      = resp.MinBulkWriteSize
	burstPeriod       = 20 * time.Millisecond
	bulkTimeoutFactor = 5
)

// writeWindow limits a session's unanswered writes to what the nodes complete well before their deadlines.
type writeWindow struct {
	usedSize, extraSize, burstSize int
	burstCount                     int // Of commands, however many parts they have.
	bulkSize                       int // Of the answers that end the bulk load.
	commandCount, commandSize      int // Of the unanswered writes, as the client sent them.
	burstStartedAt                 time.Time
	isBulk                         bool
	// These are the times of the first writes of the burst and of the bulk load. burstStartedAt omits some waits.
	firstBurstWriteAt, firstBulkWriteAt time.Time
}

// hasRoom holds for a short pipeline however many parts it has, because a pause would restart its later commands' timeout.
func (w *writeWindow) hasRoom() bool {
	return w.usedSize < minWriteWindow+w.extraSize || !w.isBulk && w.commandCount < resp.MinBulkWriteCount && w.commandSize < minBurstSize
}

// getCommandShare returns what r adds to the count and size of the client's commands.
func (r request) getCommandShare() (count, size int) {
	if r.index == 0 {
		return 1, len(r.payload)
	}
	return 0, len(r.payload) - partHeaderSize
}

func (w *writeWindow) isDeepBurst() bool {
	return w.burstCount >= resp.MinBulkWriteCount && w.burstSize+w.burstCount*writeOverhead >= minBurstSize
}

func (w *writeWindow) addWrite(r request, now time.Time) {
	if now.Sub(w.burstStartedAt) > burstPeriod {
		w.burstStartedAt, w.firstBurstWriteAt, w.burstSize, w.burstCount = now, now, 0, 0
	}
	w.usedSize += len(r.payload) + writeOverhead
	count, size := r.getCommandShare()
	w.burstCount, w.burstSize, w.commandCount, w.commandSize = w.burstCount+count, w.burstSize+size, w.commandCount+count, w.commandSize+size
	if !w.isBulk {
		w.firstBulkWriteAt = w.firstBurstWriteAt
	}
	if w.burstSize >= minBurstSize || w.isDeepBurst() || w.isBulk && !w.hasRoom() {
		w.isBulk, w.bulkSize = true, w.usedSize
	}
}

func (w *writeWindow) removeWrite(r request, isSlow bool) {
	size := len(r.payload) + writeOverhead
	commandCount, commandSize := r.getCommandShare()
	w.commandCount, w.commandSize = w.commandCount-commandCount, w.commandSize-commandSize
	w.bulkSize = max(w.bulkSize-size, 0)
	switch w.isBulk = w.bulkSize > 0; {
	case w.usedSize == size:
		*w = writeWindow{}
	case isSlow:
		w.usedSize, w.extraSize = w.usedSize-size, max(w.extraSize-size/2, 0)
	default:
		w.usedSize, w.extraSize = w.usedSize-size, min(w.extraSize+size, max(w.extraSize, 2*w.usedSize))
	}
}

func (s *session) getTimeout() time.Duration {
	if s.writes.isBulk || s.identity.isLowPriority {
		return bulkTimeoutFactor * s.proxy.options.AnswerTimeout
	}
	return s.proxy.options.AnswerTimeout
}

// startWait precedes a wait after which restartTimeout may be called.
func (s *session) startWait() {
	if s.writes.isBulk || s.identity.isLowPriority || !s.writes.hasRoom() {
		s.inputDelay.ExemptWait()
	}
}

// restartTimeout makes the commands behind a wait count as unread until receivedAt.
func (s *session) restartTimeout(receivedAt time.Time) {
	s.inputDelay.FinishWait(receivedAt.Sub(s.receivedAt), s.proxy.options.AnswerTimeout)
	s.receivedAt = receivedAt
}

// resubmitBulkWrite reports whether a refused write goes to its node again, with the timeout of a bulk load. That is for
// the writes that preceded the load's detection, unless a later request of their slot has been sent.
func (s *session) resubmitBulkWrite(a *attempt) bool {
	r := a.requests[0]
	if !r.isWrite || !isOverloadRefusal(a.replies[0]) || a.isLinkRequired || s.slots[r.slot].link != nil ||
		!s.writes.isBulk || r.timeout >= s.getTimeout() || r.receivedAt.Before(s.writes.firstBulkWriteAt) ||
		a.link.node != s.selectOrderedNode(r.slot, nil) {
		return false
	}
	a.isAnswered, r.timeout, r.inputDelay = true, s.getTimeout(), 0
	a.timer.Stop()
	s.releaseReplies(a)
	s.sendOrdered(&attempt{requests: []request{r}}, nil)
	return true
}

// getAnswerDeadline leaves a part of the timeout for a late timer.
func (s *session) getAnswerDeadline(r request) time.Time {
	return r.receivedAt.Add(r.timeout*79/80 - r.inputDelay)
}

// hasTimeToStart is false for a write that has used most of its time, because its outcome would probably be unknown.
func (s *session) hasTimeToStart(r request) bool {
	remaining := time.Until(s.getAnswerDeadline(r))
	return remaining > 0 && (!r.isWrite || remaining > r.timeout/4 && !s.abandonment.MayBeAbandoned())
}

func (l *link) recordNodeClock(encoded []byte) {
	var reply protocol.Reply
	if l.clockReader.Source = bytes.NewReader(encoded); l.clockReader.ReadReply(&reply) == nil {
		l.nodeClock.RecordReply(&reply, time.Now())
	}
}

// requestNodeClock makes the next write wait for the node's time, as on a new link.
func (l *link) requestNodeClock() {
	l.isEstablished, l.attempts = false, append(l.attempts, &attempt{isClockRequest: true, isAnswered: true})
	l.output.enqueueBytes(l.nodeClock.AppendDeadline(nil, l.createdAt))
}

// completeHandshake takes the mutex.
func (s *session) completeHandshake(l *link, clockReply []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l.sendWaitingAttempts(clockReply)
}

func (l *link) sendWaitingAttempts(clockReply []byte) {
	if l.isExpired {
		return
	}
	l.recordNodeClock(clockReply)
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
	if !a.isSent || a.failure != "" || !s.isTransferringSince(a.link, a.requests[0].receivedAt) {
		return false
	}
	oldest := a.link.attempts[0]
	return oldest.needsReplies() && !oldest.requests[0].isWrite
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
		a.failure = fmt.Sprintf("the proxy has no reply from %s after %v", l.node.address, a.requests[0].timeout)
		s.removeOrdered(a.requests[0].slot)
		if !l.isEstablished || a.isLinkRequired { // The write must not be sent, and no EXEC may follow the WATCH.
			l.isExpired = true
			l.close()
		}
		// Later requests must not wait behind a reply that nobody needs. Without deadlines, only l keeps them behind its writes.
		if !a.requests[0].isWrite && l.nodeClock.HasReading() {
			s.detachLink(l)
		}
	}
	if a.isSent && a.requests[0].isWrite {
		s.answerOrdered(a, command.EncodeUncertain(a.failure))
	} else {
		s.refuseOrdered(a, a.failure)
	}
}

func (s *session) answerOrdered(a *attempt, reply []byte) {
	if a.isAnswered = true; a.timer != nil {
		a.timer.Stop()
	}
	if a.isLinkRequired && a.requests[0].skippedCount > 0 && isRefusal(reply) {
		reply = encodeAbort(reply) // A library would resend the transaction without its WATCH.
	}
	s.releaseReplies(a)
	s.answerRequest(a.requests[0], reply)
}

func (s *session) refuseOrdered(a *attempt, reason string) {
	s.hasWatchFailed = s.hasWatchFailed || a.isLinkRequired && a.link == s.watchLink
	s.answerOrdered(a, command.EncodeTryAgain(reason))
}
