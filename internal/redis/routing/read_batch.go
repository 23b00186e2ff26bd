package routing

import "time"

// A backlog of reads follows each stall of the client or a node. Most of a read's cost on both sides is in system calls and
// wake-ups, so a backlog is sent in batches of different reads that share a link (journal/client-cost.md).
const (
	// readBatchSize is the number of waiting attempts from which a pool sends them as a batch, and the size of a batch,
	// unless the backlog exceeds one for each link that the pool may have.
	readBatchSize = 16
	maxHoldTime   = time.Millisecond
	// maxBatchSilence exceeds the wait of a read for a node's clock. A longer wait is for a write or a disk.
	maxBatchSilence = 10 * time.Millisecond
	// maxReplyReordering is how much later than an unanswered attempt an answered one may have been sent, unless the first waits.
	maxReplyReordering = 2 * time.Millisecond
)

// isBlocked reports whether a read probably waits on l: a later attempt has overtaken it, or it has had no reply for
// FallbackDelay. A shorter silence of all links is a stall of the node or the client.
func (l *readLink) isBlocked(now instant) bool {
	p := l.pool
	return len(l.attempts) > 0 &&
		l.progressAt <= max(p.lastAnsweredSentAt-maxReplyReordering, now-2*p.node.site.getRoundTrip()-p.reader.router.options.FallbackDelay)
}

func (l *readLink) isBlockedBeyondClockWait(now instant) bool {
	return l.isBlocked(now) && now-l.progressAt >= maxBatchSilence+2*l.pool.node.site.getRoundTrip()
}

// mayJoinBatch is false for a Relay, whose reservations and blocking deliveries would affect the reads of other clients.
func (read *Read) mayJoinBatch() bool {
	return !read.needsOwnLink && !read.mustWait && !read.IsSlow && read.Relay == nil && read.Group == 0
}

// holdAttempt queues a for a batch if it is part of a burst, in which the node has answered none of readBatchSize attempts.
// The queue is sent with the next reply, when it has a batch, or after maxHoldTime.
func (p *readPool) holdAttempt(a readAttempt, now instant) (isHeld bool) {
	if p.sentSinceReplyCount < readBatchSize || len(p.idleLinks) == 0 || !a.read.mayJoinBatch() {
		return false
	}
	if p.waitingAttempts = append(p.waitingAttempts, a); len(p.waitingAttempts) >= readBatchSize {
		p.sendWaitingAttempts(now)
	} else if !p.hasHoldTimer {
		p.hasHoldTimer = true
		time.AfterFunc(maxHoldTime, p.sendHeldAttempts)
	}
	return true
}

func (p *readPool) sendHeldAttempts() {
	p.reader.mutex.Lock()
	defer p.reader.releaseMutex()
	now := readClock()
	p.hasHoldTimer = false
	p.sendWaitingAttempts(now)
	if len(p.waitingAttempts) > 0 {
		p.dialIfNeeded(now)
	}
}

// completeBatch takes a link with one attempt, and adds the first waiting attempts if there is a backlog.
func (p *readPool) completeBatch(l *readLink, now instant) {
	if len(p.waitingAttempts) < readBatchSize-1 || !l.attempts[0].read.mayJoinBatch() {
		return
	}
	size := min(max(readBatchSize, len(p.waitingAttempts)/maxReadLinkCount), maxLinkDepth)
	for ; len(p.waitingAttempts) > 0 && len(l.attempts) < size; p.popWaitingAttempt(now) {
		a := p.waitingAttempts[0]
		if !a.isNeeded() {
			continue
		} else if !a.read.mayJoinBatch() {
			return
		}
		if p.linksByHash[a.read.hash] != l {
			p.listLink(l, a.read.hash)
		}
		l.sendAttempt(a, now)
	}
}

// leaveBlockedBatch repeats the attempt at batchLink on a link of its own, if a different read may be blocking it.
func (read *Read) leaveBlockedBatch(now instant) {
	l := read.batchLink
	if l == nil || !l.isBlockedBeyondClockWait(now) {
		return
	}
	if l.attempts[0].hash != read.hash && l.pool.reader.router.CheckTarget(read.Slot, l.pool.node, read.getKeyspaceVersion()) == nil {
		read.batchLink, read.needsOwnLink = nil, true
		read.pendingCount++
		l.pool.addAttempt(read.newAttempt(0), now)
	}
}
