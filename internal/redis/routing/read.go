package routing

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// The delay before a read that no node has answered starts again is its age, within these bounds.
const (
	minReadRetryDelay = 10 * time.Millisecond
	maxReadRetryDelay = 500 * time.Millisecond
)

// Read is one or more commands without effect. All their replies come from one node. The caller may change and restart a
// Read, at the same Reader, from the call of HandleResult on.
type Read struct {
	Identity     Identity
	Slot         topology.Slot
	Commands     []byte
	CommandCount int
	// IsSlow marks commands that take long on a healthy node too, such as SCAN.
	IsSlow   bool
	Deadline time.Time
	// HandleResult gets the concatenated replies, none of which is a transient refusal, or an error that wraps ErrRefused.
	HandleResult func(replies []byte, err error)

	readState
}

type readState struct {
	// sequence distinguishes the attempts of an earlier use of the Read.
	sequence  uint64
	isActive  bool
	hash      uint64 // Of Commands.
	heapIndex int
	// retryAt delays the next attempt while none is pending.
	startedAt, lastSentAt, retryAt, checkAt instant
	triedNodes                              []*node
	pendingCount                            int   // Of attempts.
	failedNode                              *node // The last whose attempt has failed, until it gets another.
	lastFailure                             error
	replies                                 []byte
	err                                     error
}

// readAttempt is a Read at one node.
type readAttempt struct {
	read     *Read
	sequence uint64
	// These outlive the Read, because the link must still receive the replies.
	commandCount, size int
	isSlow             bool
	sentAt             instant
	// refundUntil is the time up to which a reply refunds the attempt's charge to the hedgeBudget, or zero.
	refundUntil instant
}

func (a *readAttempt) isNeeded() bool { return a.read.isActive && a.read.sequence == a.sequence }

// advanceRead sends the attempt that is due, if any, and schedules the next check.
func (r *Reader) advanceRead(read *Read, now instant) {
	deadline := read.Deadline.Sub(clockOrigin)
	if now >= deadline {
		r.failRead(read, context.DeadlineExceeded)
		return
	}
	switch {
	case read.pendingCount > 0:
		read.checkAt = now + r.hedgeRead(read, now)
	case now < read.retryAt:
		read.checkAt = read.retryAt
	default:
		target := r.router.selectNode(read.Slot, read.triedNodes)
		if target == nil {
			read.postponeRetry(now)
			read.checkAt, read.triedNodes = read.retryAt, read.triedNodes[:0]
			break
		}
		r.sendAttempt(read, target, now, 0)
		read.checkAt = now + read.getHedgeDelay(target)
	}
	read.checkAt = min(read.checkAt, deadline)
	heap.Fix(&r.reads, read.heapIndex)
}

func (read *Read) postponeRetry(now instant) {
	read.retryAt = now + min(max(now-read.startedAt, minReadRetryDelay), maxReadRetryDelay)
}

func (read *Read) getHedgeDelay(target *node) time.Duration {
	holders := target.site.getHolders(read.Slot)
	delay := max(getHedgeDelay(holders), 2*target.site.getRoundTrip())
	if read.IsSlow || len(holders) == 1 {
		return delay + fallbackDelay
	}
	return delay
}

// hedgeRead takes a read whose last attempt is late. It returns the delay of the next check.
func (r *Reader) hedgeRead(read *Read, now instant) time.Duration {
	last := read.triedNodes[len(read.triedNodes)-1]
	age, delay := now-read.lastSentAt, read.getHedgeDelay(last)
	// A node that answers other reads is not stalled. This read waits for a write of its key, or for the disk.
	isSilent := now-instant(last.lastReplyAt.Load()) > delay/2
	if isSilent {
		last.lateSince.CompareAndSwap(0, int64(now))
	}
	target := r.router.selectNode(read.Slot, read.triedNodes)
	if (target == nil || target.isDown.Load()) && age >= fallbackDelay {
		target = read.failedNode
	}
	if target != nil && !target.isDown.Load() {
		isDue := slices.Contains(last.site.getHolders(read.Slot), target) || age >= fallbackDelay+2*last.site.getRoundTrip()
		if last.isDown.Load() || isDue && r.budget.admitHedge(getUrgency(age, delay, isSilent)) {
			r.statistics.HedgeCount++
			delay = read.getHedgeDelay(target)
			r.sendAttempt(read, target, now, now+delay)
			return delay
		}
	}
	return min(max(age, delay), fallbackDelay/2)
}

func (r *Reader) sendAttempt(read *Read, target *node, now, refundUntil instant) {
	read.triedNodes, read.lastSentAt = append(read.triedNodes, target), now
	if read.pendingCount++; target == read.failedNode {
		read.failedNode = nil
	}
	r.getPool(poolKey{read.Identity, target}).addAttempt(readAttempt{
		read: read, sequence: read.sequence, commandCount: read.CommandCount, size: len(read.Commands), isSlow: read.IsSlow, refundUntil: refundUntil,
	}, now)
}

// finishAttempt takes the replies of an attempt. refusal is the first of them that another node may not repeat, or nil.
func (r *Reader) finishAttempt(a readAttempt, source *node, replies, refusal []byte, now instant) {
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

func (r *Reader) failAttempt(a readAttempt, source *node, cause error, now instant) {
	cause = source.describeFailure(cause)
	switch read := a.read; {
	case !a.isNeeded():
	case isRejection(cause):
		read.lastFailure = nil
		r.failRead(read, cause)
	default:
		if read.failedNode, read.lastFailure, read.pendingCount = source, cause, read.pendingCount-1; read.pendingCount == 0 {
			r.advanceRead(read, now)
		}
	}
}

func (r *Reader) failRead(read *Read, cause error) {
	r.finishRead(read, nil, describeOutcome(ErrRefused, cause, read.lastFailure))
}

func (r *Reader) finishRead(read *Read, replies []byte, err error) {
	heap.Remove(&r.reads, read.heapIndex)
	read.isActive, read.replies, read.err = false, replies, err
	r.finishedReads = append(r.finishedReads, read)
}

// describeOutcome returns the error of a request that cause has ended. lastFailure may be nil.
func describeOutcome(outcome, cause, lastFailure error) error {
	if lastFailure == nil || errors.Is(cause, lastFailure) {
		return fmt.Errorf("%w: %w", outcome, cause)
	}
	return fmt.Errorf("%w: %w, after %w", outcome, cause, lastFailure)
}
