package proxy

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// The size of a reply is unknown until it arrives, and a link that waits for memory could hold the reply that frees it.
// So a read whose reply does not fit is deferred with the rest of its batch, and sent again once there is room. It keeps
// its slot meanwhile, so it follows the answered reads and precedes the later requests.

const discardReason = "the proxy discarded the reply, because the connection has too many unread ones"

// deferredReads is consecutive reads of one slot.
type deferredReads struct {
	requests []request
	// replySize is that of the last reply that did not fit.
	replySize int
}

func (s *session) canRetainReply(size int) bool {
	return size <= largeReplySize || s.getMemorySize() <= 2*s.getMemoryLimit()
}

// deferReads queues the reads that a batch has left unanswered, and its successors.
func (s *session) deferReads(unanswered []request, successors deferredReads) {
	requests := slices.Concat(unanswered, successors.requests)
	if len(requests) == 0 {
		return
	}
	if slot := requests[0].slot; hasKeys(slot) {
		s.slots[slot] = slotState{batch: &readBatch{isResumed: true}}
	}
	index, _ := slices.BinarySearchFunc(s.deferred, requests[0].call.sequence, func(d deferredReads, sequence uint64) int {
		return cmp.Compare(d.requests[0].call.sequence, sequence)
	})
	s.deferred = slices.Insert(s.deferred, index, deferredReads{requests, successors.replySize})
}

// deferOrderedReads defers the read first, whose reply does not fit, and those of its slot among laterAttempts. That is
// impossible once a later write of the slot was sent, because the repeated reads would see it.
func (s *session) deferOrderedReads(first *attempt, laterAttempts []*attempt, replySize int) (isDeferred bool) {
	attempts := []*attempt{first}
	for _, a := range laterAttempts {
		if a.request.call != nil && a.request.slot == first.request.slot {
			attempts = append(attempts, a)
		}
	}
	if slices.ContainsFunc(attempts, func(a *attempt) bool { return a.request.isWrite || a.isLinkRequired || a.isAnswered }) {
		return false
	}
	var requests []request
	for _, a := range attempts {
		a.timer.Stop()
		a.isAnswered, a.isDeferred, requests = true, true, append(requests, a.request)
	}
	s.detachLink(first.link)
	s.deferReads(requests, deferredReads{replySize: replySize})
	s.resumeDeferredReads()
	return true
}

// resumeDeferredReads sends the oldest deferred reads that probably fit. The client's next reply is read in any case.
func (s *session) resumeDeferredReads() {
	if len(s.deferred) == 0 {
		return
	}
	for len(s.deferred) > 0 {
		next := s.deferred[0]
		if first := next.requests[0]; first.call.memorySize > 2*s.getMemoryLimit() { // The replies of one split command never fit.
			s.deferred[0], s.deferred = deferredReads{}, s.deferred[1:]
			delete(s.slots, first.slot)
			s.deferReads(next.requests[1:], deferredReads{replySize: next.replySize})
			s.answerRequest(first, command.EncodeTryAgain(discardReason))
			continue
		}
		count := min((s.getMemoryLimit()-s.getMemorySize())/next.replySize, len(next.requests))
		if s.unsentSize == 0 && next.requests[0].call == s.calls.elements[0] && s.resumedCount == 0 {
			count = max(count, 1)
		}
		if count <= 0 {
			break
		}
		b := s.openBatch(next.requests[0].slot)
		b.successors, b.isResumed, b.reservedSize = deferredReads{next.requests[count:], next.replySize}, true, count*next.replySize
		for _, r := range next.requests[:count] {
			r.startedAt = time.Now() // As under backpressure, it counts as unread.
			b.addRequest(r)
		}
		s.addMemoryUsage(b.reservedSize)
		s.deferred[0], s.deferred, s.resumedCount = deferredReads{}, s.deferred[1:], s.resumedCount+1
	}
	s.sendOpenBatches()
}

// refuseDeferredReads keeps the deferred reads from waiting for one timeout each.
func (s *session) refuseDeferredReads() {
	for _, refused := range s.deferred {
		delete(s.slots, refused.requests[0].slot)
		for _, r := range refused.requests {
			s.answerRequest(r, command.EncodeTryAgain(discardReason))
		}
	}
	s.deferred = nil
}
