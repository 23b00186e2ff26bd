package proxy

import (
	"errors"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const maxBatchRequestCount = 256

// readBatch is consecutive reads of one slot. All its replies come from one node, so they keep their order. It is the
// routing.Relay of its read, and does not change while that runs.
type readBatch struct {
	session  *session
	read     routing.Read
	requests []request
	// A batch with isResumed has deferred reads, for whose replies it holds reservedSize bytes. successors follow them.
	isResumed    bool
	reservedSize int
	successors   deferredReads
}

func (b *readBatch) canAddRequest() bool {
	return b.session == nil && !b.isResumed && len(b.requests) < maxBatchRequestCount
}

func (b *readBatch) addRequest(r request) {
	b.requests, b.read.Commands = append(b.requests, r), append(b.read.Commands, r.payload...)
	b.read.CommandCount += r.skippedCount + 1
}

func (s *session) addToBatch(r request) {
	b := s.slots[r.slot].batch
	if b == nil {
		b = s.openBatch(r.slot)
	}
	b.addRequest(r)
}

func (s *session) openBatch(slot routing.Slot) *readBatch {
	b := new(readBatch)
	b.read.Identity, b.read.Slot, b.read.IsSlow, b.read.Relay = s.identity, slot, !hasKeys(slot), b
	b.read.KeyspaceVersion = s.keyspaceVersion
	if s.openBatches = append(s.openBatches, b); hasKeys(slot) {
		s.slots[slot] = slotState{batch: b}
	}
	return b
}

// sendOpenBatches releases the mutex for a moment.
func (s *session) sendOpenBatches() {
	if len(s.openBatches) == 0 {
		return
	}
	reads := make([]*routing.Read, 0, 4)
	for _, b := range s.openBatches {
		if b.session, b.read.Deadline = s, b.requests[0].getAnswerDeadline(); len(s.openBatches) > 1 {
			b.read.Group = uint64(s.id)
		}
		reads = append(reads, &b.read)
	}
	clear(s.openBatches)
	if s.openBatches = s.openBatches[:0]; cap(s.openBatches) > maxRetainedCount {
		s.openBatches = nil
	}
	s.mutex.Unlock()
	defer s.mutex.Lock()
	s.proxy.reader.StartReads(reads)
}

// ReserveReply needs no mutex. Each repetition of deferred reads answers at least one.
func (b *readBatch) ReserveReply(index, size int) bool {
	if !b.session.canRetainReply(size) && (!b.isResumed || index > b.requests[0].skippedCount) {
		b.successors.replySize = size
		return false
	}
	b.session.addMemoryUsage(size)
	return true
}

// ReleaseReplies needs no mutex.
func (b *readBatch) ReleaseReplies(size int) { b.session.addMemoryUsage(-size) }

// GetTransferTimeout needs no mutex.
func (b *readBatch) GetTransferTimeout() time.Duration {
	return b.session.proxy.options.AnswerTimeout / 2
}

// HandleReplies takes the mutex.
func (b *readBatch) HandleReplies(replies [][]byte, err error, prepareToBlock func()) {
	s := b.session
	// The replies may release all that the session holds, which must then be merged or copied.
	if s.getMemorySize() > minSessionMemory || !s.mutex.TryLock() {
		prepareToBlock()
		s.mutex.Lock()
	}
	defer s.mutex.Unlock()
	delete(s.slots, b.read.Slot)
	// The only reply of the oldest call is sent or copied at once.
	oldest := s.calls.elements[0]
	if isDue := b.read.CommandCount == 1 && b.requests[0].call == oldest && oldest.merge == nil; !isDue && len(replies) == b.read.CommandCount {
		replies[len(replies)-1] = protocol.RetainReply(replies[len(replies)-1])
	}
	unanswered := b.requests
	for ; len(unanswered) > 0 && len(replies) > unanswered[0].skippedCount; unanswered = unanswered[1:] {
		count := unanswered[0].skippedCount + 1
		s.answerRead(unanswered[0], replies[:count])
		replies = replies[count:]
	}
	for _, reply := range replies { // They belong to a transaction whose last reply did not fit.
		s.addMemoryUsage(-len(reply))
	}
	if err == nil {
		s.proxy.router.RecordAcceptance(b.read.Identity)
	} else {
		for refusal := s.handleReadFailure(err); len(unanswered) > 0; unanswered = unanswered[1:] {
			s.answerRequest(unanswered[0], refusal)
		}
	}
	s.deferReads(unanswered, b.successors)
	if b.isResumed {
		s.addMemoryUsage(-b.reservedSize)
		if s.resumedCount--; err != nil {
			s.refuseDeferredReads()
		}
	}
	s.resumeDeferredReads()
}

// answerRead takes the reserved replies to the commands of r.
func (s *session) answerRead(r request, replies [][]byte) {
	var firstError []byte
	for index, reply := range replies {
		isOriginReply := r.isDryRun && index == 0
		if s.addMemoryUsage(-len(reply)); firstError == nil && index < r.skippedCount && !isOriginReply && protocol.IsErrorReply(reply) {
			firstError = reply
		}
	}
	reply := replies[r.skippedCount]
	if protocol.ClassifyReply(reply) == protocol.Unauthenticated {
		s.handleRemovedLogin()
	}
	s.answerRequest(r, r.selectReply(reply, firstError))
}

// handleReadFailure returns the reply to the reads that err has ended.
func (s *session) handleReadFailure(err error) []byte {
	refusal, isNodeReply := errors.AsType[protocol.Error](err)
	switch reply := command.AppendError(nil, refusal); {
	case routing.IsRejection(err) && !s.isLoggingIn:
		s.handleRemovedLogin()
		return removedLoginReply
	case routing.IsRejection(err), isNodeReply && isRefusal(reply):
		return reply
	default:
		return command.EncodeTryAgain(fmt.Sprintf("no node answered the proxy: %v", err))
	}
}
