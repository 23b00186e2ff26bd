package proxy

import (
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
)

const (
	maxBatchRequestCount = 256
	// readsPerHedge limits the extra reads to about 3%.
	readsPerHedge = 32
	// hedgeReserve is the number of further hedges that each doubling of a read's age admits.
	hedgeReserve = 64
)

// hedgeBudget keeps second reads from overloading nodes that are slow because of their load. Older reads may take
// more, so ordinary jitter raises the effective delay and cannot use up the hedges that a paused node needs.
type hedgeBudget struct{ debt atomic.Int64 }

func (b *hedgeBudget) recordReads(count int) {
	if b.debt.Load() > 0 {
		b.debt.Add(-int64(count))
	}
}

// admitHedges takes count reads whose age is delayCount times the hedge delay.
func (b *hedgeBudget) admitHedges(count int, delayCount uint64) bool {
	if b.debt.Load() >= int64(bits.Len64(delayCount|1))*hedgeReserve*readsPerHedge {
		return false
	}
	b.debt.Add(int64(count) * readsPerHedge)
	return true
}

// readBatch is consecutive reads of one slot. All its replies come from one attempt, so they keep their order.
type readBatch struct {
	requests []request
	payload  []byte
	// triedNodes has the node of each attempt, and waitingLinks the links of the unfinished ones.
	triedNodes            []*node
	waitingLinks          []*link
	startedAt, lastSentAt time.Time
	timer                 *time.Timer
	// refusedReplies or else lastFailure answers the batch if no node does better.
	refusedReplies [][]byte
	lastFailure    error
	isAnswered     bool
	// A batch with isResumed has deferred reads, for whose replies it holds reservedSize bytes. successors follow them.
	isResumed    bool
	reservedSize int
	successors   deferredReads
}

func (b *readBatch) canAddRequest() bool {
	return b.timer == nil && !b.isResumed && len(b.requests) < maxBatchRequestCount
}

func (s *session) addToBatch(r request) {
	b := s.slots[r.slot].batch
	if b == nil {
		b = new(readBatch)
		if s.openBatches = append(s.openBatches, b); r.slot != noSlot {
			s.slots[r.slot] = slotState{batch: b}
		}
	}
	b.requests, b.payload = append(b.requests, r), append(b.payload, r.payload...)
}

func (s *session) sendOpenBatches() {
	for _, b := range s.openBatches {
		delay := s.proxy.options.HedgeDelay
		if b.requests[0].slot == noSlot { // A SCAN is slow on a healthy node too.
			delay = min(s.proxy.options.FallbackDelay, time.Until(b.requests[0].getAnswerDeadline()))
		}
		b.startedAt, b.timer = time.Now(), time.AfterFunc(delay, func() { s.handleLateBatch(b) })
		target, _ := s.proxy.router.selectNode(b.requests[0].slot, nil, true)
		s.sendBatch(b, target, b.startedAt)
		s.proxy.budget.recordReads(len(b.requests))
	}
	clear(s.openBatches)
	s.openBatches = s.openBatches[:0]
}

func (s *session) sendBatch(b *readBatch, target *node, now time.Time) {
	l := s.getLink(linkKey{node: target})
	b.triedNodes, b.waitingLinks, b.lastSentAt = append(b.triedNodes, target), append(b.waitingLinks, l), now
	l.sendAttempt(&attempt{requests: b.requests, batch: b})
}

func (s *session) admitHedge(b *readBatch) bool {
	return s.proxy.budget.admitHedges(len(b.requests), uint64(time.Since(b.startedAt)/s.proxy.options.HedgeDelay))
}

// handleLateBatch takes the mutex.
func (s *session) handleLateBatch(b *readBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if b.isAnswered {
		return
	}
	now, options := time.Now(), &s.proxy.options
	remaining := b.requests[0].getAnswerDeadline().Sub(now)
	isTransferring := func(l *link) bool { return s.isTransferringSince(l, b.startedAt) }
	if remaining <= 0 && slices.ContainsFunc(b.waitingLinks, isTransferring) { // A repetition would add to the transfer.
		b.timer.Reset(options.AnswerTimeout / 16)
		return
	}
	if remaining <= 0 {
		b.lastFailure = fmt.Errorf("no reply for %v", options.AnswerTimeout)
		s.answerBatch(b, b.refusedReplies)
		return
	}
	areNodesDown := true
	for _, l := range b.waitingLinks {
		l.node.markLate()
		areNodesDown = areNodesDown && l.node.isDown.Load()
	}
	target, isLocalHolder := s.proxy.router.selectNode(b.requests[0].slot, b.triedNodes, true)
	isDue := isLocalHolder || now.Sub(b.lastSentAt) >= options.FallbackDelay
	if target != nil && (areNodesDown || isDue && s.admitHedge(b)) {
		s.sendBatch(b, target, now)
	}
	b.timer.Reset(min(now.Sub(b.startedAt), options.FallbackDelay/4, remaining))
}

// finishAttempt takes the replies of the attempt on l to the first requests, or nil if l has failed.
func (s *session) finishAttempt(b *readBatch, l *link, replies [][]byte) {
	if b.isAnswered {
		return
	}
	b.waitingLinks = slices.DeleteFunc(b.waitingLinks, func(other *link) bool { return other == l })
	if replies != nil && !slices.ContainsFunc(replies, isRefusal) {
		s.answerBatch(b, replies)
		return
	} else if replies != nil {
		b.refusedReplies = replies
	}
	target, _ := s.proxy.router.selectNode(b.requests[0].slot, b.triedNodes, true)
	if target != nil && (!slices.ContainsFunc(replies, isOverloadRefusal) || s.admitHedge(b)) {
		s.sendBatch(b, target, time.Now())
	} else if len(b.waitingLinks) == 0 {
		s.answerBatch(b, b.refusedReplies)
	}
}

func (s *session) answerBatch(b *readBatch, replies [][]byte) {
	b.isAnswered = true
	b.timer.Stop()
	delete(s.slots, b.requests[0].slot)
	for _, l := range b.waitingLinks {
		s.detachLink(l) // Later reads must not wait behind a reply that nobody needs.
		if len(l.attempts) > 0 && l.attempts[0].batch == b {
			s.releaseReplies(l.attempts[0])
		}
	}
	if replies == nil {
		replies = slices.Repeat([][]byte{command.EncodeTryAgain(fmt.Sprintf("no node answered the proxy (%v)", b.lastFailure))}, len(b.requests))
	}
	s.deferReads(b, len(replies))
	// The first request is last, so that the replies are sent together.
	for index, r := range slices.Backward(b.requests[:len(replies)]) {
		s.answerRequest(r, replies[index])
	}
	if b.isResumed {
		s.addMemoryUsage(-b.reservedSize)
		if s.resumedCount--; slices.ContainsFunc(replies, isRefusal) {
			s.refuseDeferredReads()
		}
	}
	s.resumeDeferredReads()
}
