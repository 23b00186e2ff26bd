package routing

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// The delay before a read that no node has answered starts again is its age, within these bounds.
const (
	minReadRetryDelay = 10 * time.Millisecond
	maxReadRetryDelay = 500 * time.Millisecond
)

// minCheckSpacing bounds the rate of the repeated checks of all late reads. Otherwise those of a long backlog would take the
// CPU time that drains it.
const minCheckSpacing = 20 * time.Microsecond

// Read is one or more commands without effect. All their replies come from one node. The caller may change and restart a
// Read, at the same Reader, from the call of HandleResult on.
type Read struct {
	Identity     Identity
	Slot         Slot
	Commands     []byte
	CommandCount int
	// IsSlow marks commands that take long on a healthy node too, such as SCAN.
	IsSlow   bool
	Deadline time.Time
	// HandleResult gets the concatenated replies, none of which is a transient refusal, or an error that wraps ErrRefused.
	HandleResult func(replies []byte, err error)
	// BorrowsReplies saves a copy, if HandleResult does not use replies after it returns.
	BorrowsReplies bool
	// Relay, if not nil, replaces HandleResult.
	Relay Relay
	// Group, if not zero, identifies reads whose results are used in the order of their starts. They share a link.
	Group uint64
	// KeyspaceVersion is that under which a Relay has determined Slot. Without a Relay, that is the version at the start.
	KeyspaceVersion KeyspaceVersion

	// These are set while the read is in the list of readIntake.
	previousDeferred *Read
	deferredAt       instant

	readState
}

type readState struct {
	// sequence distinguishes the attempts of an earlier use of the Read.
	sequence  uint64
	isActive  bool
	hash      uint64 // Group, or the hash of Commands.
	heapIndex int
	// retryAt delays the next attempt while none is pending.
	startedAt, lastSentAt, retryAt, checkAt instant
	triedNodes                              []*Node
	pendingCount                            int   // Of attempts.
	failedNode                              *Node // The last whose attempt has failed, until it gets another.
	lastFailure                             error
	replies                                 [][]byte
	// transferDeadline, if later than Deadline, replaces it.
	transferDeadline instant
	// partialLinks may hold the first replies of an attempt.
	partialLinks []*readLink
	err          error
	// batchLink has the last attempt that follows a different read of a batch. It is nil after a failure at its node.
	batchLink    *readLink
	needsOwnLink bool
	// mustWait is set once a diverted attempt has returned to its pool.
	mustWait bool
}

// readAttempt is a Read at one node.
type readAttempt struct {
	read     *Read
	sequence uint64
	// These outlive the Read, because the link must still receive the replies.
	commandCount, size  int
	hash                uint64
	isSlow, isPostponed bool
	queuedAt, sentAt    instant
	// refundUntil is the time up to which a reply refunds the attempt's charge to the hedgeBudget, or zero.
	refundUntil instant
}

func (a *readAttempt) isNeeded() bool { return a.read.isActive && a.read.sequence == a.sequence }

// advanceRead sends the attempt that is due, if any, and schedules the next check.
func (r *Reader) advanceRead(read *Read, now instant) {
	deadline := max(read.Deadline.Sub(clockOrigin), read.transferDeadline)
	if now >= deadline {
		r.failRead(read, context.DeadlineExceeded)
		return
	}
	switch {
	case read.pendingCount > 0 && now >= read.Deadline.Sub(clockOrigin): // Only a transfer keeps it waiting.
		read.checkAt = deadline
	case read.pendingCount > 0:
		read.checkAt = now + r.hedgeRead(read, now)
		read.leaveBlockedBatch(now)
	case read.Relay != nil && read.lastFailure != nil && now < read.retryAt:
		r.failRead(read, read.lastFailure)
		return
	case now < read.retryAt:
		read.checkAt = read.retryAt
	default:
		target, err := r.selectTarget(read)
		if isWrongSite(err) {
			r.failRead(read, err)
			return
		}
		if target == nil {
			if read.lastFailure = cmp.Or(read.lastFailure, err); read.Relay != nil {
				r.failRead(read, read.lastFailure)
				return
			}
			read.postponeRetry(now)
			read.checkAt, read.triedNodes = read.retryAt, read.triedNodes[:0]
			break
		}
		target = r.avoidExhaustedPool(read, r.avoidSlowCopy(read, target))
		r.sendAttempt(read, target, now, 0)
		read.checkAt = now + r.getHedgeDelay(read, target)
	}
	read.checkAt = min(read.checkAt, deadline)
	heap.Fix(&r.reads, read.heapIndex)
}

// avoidExhaustedPool replaces a target whose links are all in use by another copy in its site. Such a node still answers
// other reads, so it never counts as late, and the hedgeBudget does not cover its reads.
func (r *Reader) avoidExhaustedPool(read *Read, target *Node) *Node {
	if !r.pools[poolKey{read.Identity, target}].isExhausted() {
		return target
	}
	other := selectResponsiveNode(read.Slot, target.site.getHolders(read.Slot), append(slices.Clip(read.triedNodes), target))
	if other == nil || r.pools[poolKey{read.Identity, other}].isExhausted() {
		return target
	}
	return other
}

func (read *Read) postponeRetry(now instant) {
	read.retryAt = now + min(max(now-read.startedAt, minReadRetryDelay), maxReadRetryDelay)
}

func (r *Reader) getHedgeDelay(read *Read, target *Node) time.Duration {
	holders := target.site.getHolders(read.Slot)
	delay := max(cmp.Or(r.router.options.HedgeDelay, getHedgeDelay(holders)), 2*target.site.getRoundTrip())
	if read.IsSlow || len(holders) == 1 {
		return delay + r.router.options.FallbackDelay
	}
	return delay
}

// hedgeRead takes a read whose last attempt is late. It returns the delay of the next check.
func (r *Reader) hedgeRead(read *Read, now instant) time.Duration {
	last := read.triedNodes[len(read.triedNodes)-1]
	age, delay := now-read.lastSentAt, r.getHedgeDelay(read, last)
	// A node that answers other reads is not stalled. This read waits for a write of its key, or for the disk.
	isSilent := now-instant(last.lastReplyAt.Load()) > delay/2
	if isSilent {
		last.lateSince.CompareAndSwap(0, int64(now))
	}
	target, _ := r.selectTarget(read)
	if (target == nil || target.isDownFor(read.Slot)) && age >= r.router.options.FallbackDelay {
		target = read.failedNode
	}
	if target != nil && !target.isDownFor(read.Slot) && r.router.CheckTarget(read.Slot, target, read.getKeyspaceVersion()) == nil {
		isDue := slices.Contains(last.site.getHolders(read.Slot), target) || age >= r.router.options.FallbackDelay+2*last.site.getRoundTrip()
		if last.isDownFor(read.Slot) || isDue && r.budget.admitHedge(getUrgency(age, delay, isSilent)) {
			r.statistics.HedgeCount++
			delay = r.getHedgeDelay(read, target)
			r.sendAttempt(read, target, now, now+delay)
			return delay
		}
	}
	return max(min(max(age, delay), r.router.options.FallbackDelay/2), time.Duration(len(r.reads))*minCheckSpacing)
}

func (r *Reader) sendAttempt(read *Read, target *Node, now, refundUntil instant) {
	read.triedNodes, read.lastSentAt = append(read.triedNodes, target), now
	if read.pendingCount++; target == read.failedNode {
		read.failedNode = nil
	}
	r.getPool(poolKey{read.Identity, target}).addAttempt(read.newAttempt(refundUntil), now)
}

func (read *Read) newAttempt(refundUntil instant) readAttempt {
	return readAttempt{
		read: read, sequence: read.sequence, hash: read.hash, commandCount: read.CommandCount, size: len(read.Commands), isSlow: read.IsSlow, refundUntil: refundUntil,
	}
}

// finishAttempt takes the replies of an attempt. refusal is the first of them that another node may not repeat, or nil.
func (r *Reader) finishAttempt(a readAttempt, source *Node, replies [][]byte, refusal []byte, now instant) {
	if refusal != nil {
		source.lateSince.CompareAndSwap(0, int64(now))
		if a.isNeeded() && protocol.ClassifyReply(refusal) == protocol.Overloaded && !r.budget.admitHedge(1) {
			a.read.postponeRetry(now)
		}
		r.failAttempt(a, source, decodeError(refusal), now)
		return
	}
	if source.recordReply(now); !a.isSlow {
		source.latency.addSample(now - a.sentAt)
	}
	if !a.isNeeded() {
		return
	}
	if now <= a.refundUntil {
		r.budget.refundHedge()
	}
	if source.site != r.router.getSites()[0] {
		r.statistics.FallbackCount++
	}
	r.finishRead(a.read, replies, nil)
}

func (r *Reader) failAttempt(a readAttempt, source *Node, cause error, now instant) {
	cause = source.describeFailure(cause)
	switch read := a.read; {
	case !a.isNeeded():
	case IsRejection(cause):
		read.lastFailure = nil
		r.failRead(read, cause)
	default:
		if read.batchLink != nil && read.batchLink.pool.node == source {
			read.batchLink = nil
		}
		if read.failedNode, read.lastFailure, read.pendingCount = source, selectFailure(read.lastFailure, cause), read.pendingCount-1; read.pendingCount == 0 {
			r.advanceRead(read, now)
		}
	}
}

func (r *Reader) failRead(read *Read, cause error) {
	r.finishRead(read, nil, describeOutcome(ErrRefused, cause, read.lastFailure))
}

func (r *Reader) finishRead(read *Read, replies [][]byte, err error) {
	heap.Remove(&r.reads, read.heapIndex)
	r.slotReadCounts.addReads(read.Slot, -1)
	for _, l := range read.partialLinks {
		if len(l.attempts) > 0 && l.attempts[0].read == read {
			l.discardReplies()
		}
	}
	read.isActive, read.replies, read.err = false, append(read.replies, replies...), err
	r.finishedReads = append(r.finishedReads, read)
}

func (read *Read) deliverResult(prepareToBlock func()) {
	if read.Relay != nil {
		read.Relay.HandleReplies(read.replies, read.err, prepareToBlock)
		return
	}
	var replies []byte
	switch {
	case len(read.replies) != 1:
		replies = slices.Concat(read.replies...)
	case read.BorrowsReplies:
		replies = read.replies[0]
	default:
		replies = protocol.RetainReply(read.replies[0])
	}
	clear(read.replies)
	read.HandleResult(replies, read.err)
}

// describeOutcome returns the error of a request that cause has ended. lastFailure may be nil.
func describeOutcome(outcome, cause, lastFailure error) error {
	if lastFailure == nil || errors.Is(cause, lastFailure) {
		return fmt.Errorf("%w: %w", outcome, cause)
	}
	return fmt.Errorf("%w: %w, after %w", outcome, cause, lastFailure)
}

// selectFailure keeps a node's refusal, which names the cause, in place of the later failure of a connection.
func selectFailure(earlier, later error) error {
	if errors.As(earlier, new(protocol.Error)) && !errors.As(later, new(protocol.Error)) {
		return earlier
	}
	return later
}
