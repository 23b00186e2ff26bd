package routing

import "github.com/leasekv/leasekv/internal/redis/protocol"

// A read that waits for a write blocks its link, and the client learns that only afterwards. While such reads hold a pool's
// links, new reads first go to a second pool, whose connections have CLIENT NO-WAIT. The node answers those of idle keys,
// and refuses the others at once, which then queue in the first pool.

// minBlockedLinkCount blocked links start that diversion before a pool is exhausted, because it may grow more slowly than the waiting reads.
const minBlockedLinkCount = 2 * minReadLinkCount

// getLinkLimit is low for a pool whose reads never wait, and so can share links.
func (p *readPool) getLinkLimit() int {
	if p.identity.refusesWaitingReads {
		return min(minReadLinkCount+linksPerMillisecond*int(p.node.site.getRoundTrip().Milliseconds()), maxUnblockedLinkCount)
	}
	return maxReadLinkCount
}

// getDialLimit exceeds getLinkLimit during a long backlog. A client that is short of CPU reads its links rarely, and each
// time receives at most maxLinkDepth replies.
func (p *readPool) getDialLimit() int {
	return max(p.getLinkLimit(), min(len(p.waitingAttempts)/maxLinkDepth, maxUnblockedLinkCount))
}

// getPairedPool returns the pool that differs from p only in Identity.refusesWaitingReads.
func (p *readPool) getPairedPool() *readPool {
	key := p.poolKey
	key.identity.refusesWaitingReads = !key.identity.refusesWaitingReads
	return p.reader.getPool(key)
}

// isBlocked reports whether a new attempt would queue or join a batch while waiting reads hold the links.
func (p *readPool) isBlocked() bool {
	wouldQueue := len(p.idleLinks) == 0 || p.sentSinceReplyCount >= readBatchSize || p.reader.isStartingBurst
	return wouldQueue && !p.identity.refusesWaitingReads && (p.blockedLinkCount >= minBlockedLinkCount || p.isExhausted())
}

// countBlockedLinks precedes each dial, and also runs periodically.
func (p *readPool) countBlockedLinks(now instant) {
	p.blockedLinkCount = 0
	for l := range p.links {
		if l.isBlockedBeyondClockWait(now) {
			p.blockedLinkCount++
		}
	}
	p.divertWaitingAttempts(now)
}

// divertAttempt reports whether it has passed a to the paired pool.
func (p *readPool) divertAttempt(a readAttempt, now instant) bool {
	if !p.isBlocked() || !a.isNeeded() || a.isSlow || a.read.mustWait {
		return false
	}
	paired := p.getPairedPool()
	if len(paired.links) == 0 { // No read waits for a handshake that may fail.
		paired.dialIfNeeded(now)
		return false
	}
	paired.addAttempt(a, now)
	return true
}

func (p *readPool) divertWaitingAttempts(now instant) {
	if p.isBlocked() {
		p.deleteWaitingAttempts(func(a readAttempt) bool { return p.divertAttempt(a, now) }, now)
	}
}

// returnAttempt takes a diverted attempt that p cannot answer.
func (p *readPool) returnAttempt(a readAttempt, now instant) {
	if !a.isNeeded() {
		return
	}
	if err := p.reader.router.CheckTarget(a.read.Slot, p.node, a.read.getKeyspaceVersion()); err != nil {
		p.reader.failAttempt(a, p.node, err, now)
		return
	}
	a.read.mustWait = true
	p.getPairedPool().addAttempt(a, now)
}

func isWaitRefusal(refusal []byte) bool { return string(refusal) == protocol.ReplyReadMustWait }
