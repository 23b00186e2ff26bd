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

// canDefer reports whether the next reply of a, which exceeds the memory limit, can be read again later.
func (s *session) canDefer(a *attempt) bool {
	return a.batch != nil && a.requests[a.replyCount].call.memorySize <= 2*s.getMemoryLimit()
}

// truncateAttempt finishes a with the replies that it has. Its link discards the others.
func (s *session) truncateAttempt(a *attempt, l *link, replySize int) {
	a.isAnswered, a.batch.successors.replySize = true, replySize
	s.detachLink(l)
	s.finishAttempt(a.batch, l, append([][]byte{}, s.releaseReplies(a)...))
}

// deferReads queues the reads that b has left unanswered.
func (s *session) deferReads(b *readBatch, answeredCount int) {
	requests := slices.Concat(b.requests[answeredCount:], b.successors.requests)
	if len(requests) == 0 {
		return
	}
	if slot := requests[0].slot; slot != noSlot {
		s.slots[slot] = slotState{batch: &readBatch{isResumed: true}}
	}
	index, _ := slices.BinarySearchFunc(s.deferred, requests[0].call.sequence, func(d deferredReads, sequence uint64) int {
		return cmp.Compare(d.requests[0].call.sequence, sequence)
	})
	s.deferred = slices.Insert(s.deferred, index, deferredReads{requests, b.successors.replySize})
}

// resumeDeferredReads sends the oldest deferred reads that probably fit. The client's next reply is read in any case.
func (s *session) resumeDeferredReads() {
	if len(s.deferred) == 0 {
		return
	}
	for len(s.deferred) > 0 {
		next := s.deferred[0]
		count := min((s.getMemoryLimit()-s.memorySize)/next.replySize, len(next.requests))
		if s.unsentSize == 0 && next.requests[0].call == s.calls[0] && s.resumedCount == 0 {
			count = max(count, 1)
		}
		if count <= 0 {
			break
		}
		b := &readBatch{requests: next.requests[:count], successors: deferredReads{next.requests[count:], next.replySize}, isResumed: true, reservedSize: count * next.replySize}
		for index, r := range b.requests {
			b.requests[index].startedAt, b.payload = time.Now(), append(b.payload, r.payload...) // As under backpressure, it counts as unread.
		}
		if slot := b.requests[0].slot; slot != noSlot {
			s.slots[slot] = slotState{batch: b}
		}
		s.addMemoryUsage(b.reservedSize)
		s.deferred[0], s.deferred, s.openBatches, s.resumedCount = deferredReads{}, s.deferred[1:], append(s.openBatches, b), s.resumedCount+1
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
