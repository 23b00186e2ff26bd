package routing

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// minReadLinkCount links take a burst of reads, or of hedges, without a handshake.
	minReadLinkCount = 8
	// maxReadLinkCount bounds the links of a pool. Beyond it, different reads share a link.
	maxReadLinkCount = 512
	// Beyond maxUnblockedLinkCount links that no waiting read blocks, a backlog is due to a lack of CPU, and handshakes would
	// add to it. A distant node gets linksPerMillisecond more for its round trip.
	maxUnblockedLinkCount, linksPerMillisecond = 64, 2
	// maxLinkDepth bounds the unanswered attempts of a link.
	maxLinkDepth = 128
	// handshakeCPUTime is about what a TLS handshake costs each side. A pool runs one handshake at a time, and one more for each
	// handshakeCPUTime of round trip. More would take the CPU from the reads, and so call for yet more links.
	handshakeCPUTime    = time.Millisecond
	maxDialDelay        = 20 * handshakeCPUTime
	redialDelay         = 100 * time.Millisecond
	readLinkIdleTimeout = time.Minute
	poolIdleTimeout     = 5 * time.Minute
	maintenanceInterval = time.Second
)

// readPool has the links of one identity to one node. A connection's replies come in order, so an attempt gets a link of
// its own: a read that waits for a write of its key then delays no other. Equal reads share a link, since they wait
// for the same writes, so a busy key cannot use up the links. So do the reads of a Group, and those of a backlog.
type readPool struct {
	poolKey
	reader    *Reader
	links     map[*readLink]struct{}
	idleLinks []*readLink // The most recently used is last.
	// linksByHash has a busy link for the hash of the commands that it carries.
	linksByHash                 map[uint64]*readLink
	waitingAttempts             []readAttempt
	backlog                     readBacklog
	dialCount, blockedLinkCount int
	redialAt, lastUsedAt        instant
	lastAnsweredSentAt          instant // The latest sentAt of an answered attempt.
	sentSinceReplyCount         int     // Of attempts.
	hasHoldTimer                bool
	handshakeDuration           time.Duration // Of the newest link.
	answeredCount               atomic.Int64  // Of attempts.
}

func (r *Reader) getPool(key poolKey) *readPool {
	p := r.pools[key]
	if p == nil {
		p = &readPool{poolKey: key, reader: r, links: make(map[*readLink]struct{}), linksByHash: make(map[uint64]*readLink), lastUsedAt: readClock()}
		r.pools[key] = p
	}
	return p
}

// isExhausted accepts nil, for a pool that does not exist yet.
func (p *readPool) isExhausted() bool {
	return p != nil && len(p.links) >= maxReadLinkCount && len(p.idleLinks) == 0
}

func (p *readPool) addAttempt(a readAttempt, now instant) {
	if p.lastUsedAt, a.queuedAt = now, now; p.divertAttempt(a, now) {
		return
	}
	p.recordArrival(a)
	if p.reader.isStartingBurst && a.read.mayJoinBatch() {
		if p.waitingAttempts = append(p.waitingAttempts, a); !slices.Contains(p.reader.burstPools, p) {
			p.reader.burstPools = append(p.reader.burstPools, p)
		}
		return
	}
	if !p.holdAttempt(a, now) && p.assignLink(a, now) == nil {
		p.waitingAttempts = append(p.waitingAttempts, a)
	}
	p.dialIfNeeded(now)
}

// assignLink returns the link on which it has sent a, or nil.
func (p *readPool) assignLink(a readAttempt, now instant) *readLink {
	l := p.linksByHash[a.hash]
	if l == nil || len(l.attempts) >= maxLinkDepth || l.hasBatch() && !a.read.mayJoinBatch() {
		if len(p.idleLinks) == 0 {
			return nil
		}
		l, p.idleLinks = p.idleLinks[len(p.idleLinks)-1], p.idleLinks[:len(p.idleLinks)-1]
		p.listLink(l, a.hash)
	}
	l.sendAttempt(a, now)
	return l
}

// sendWaitingAttempts stops at the first attempt that finds no link.
func (p *readPool) sendWaitingAttempts(now instant) {
	for p.postponeLateAttempts(now); len(p.waitingAttempts) > 0; p.postponeLateAttempts(now) {
		if a := p.waitingAttempts[0]; !a.isNeeded() {
			p.popWaitingAttempt(now)
		} else if l := p.assignLink(a, now); l == nil {
			return
		} else if p.popWaitingAttempt(now); len(l.attempts) == 1 {
			p.completeBatch(l, now)
		}
	}
}

func (p *readPool) popWaitingAttempt(now instant) {
	p.waitingAttempts[0], p.waitingAttempts = readAttempt{}, p.waitingAttempts[1:]
	p.recordRemovals(1, now)
}

func (p *readPool) deleteWaitingAttempts(isDeleted func(readAttempt) bool, now instant) {
	length := len(p.waitingAttempts)
	p.waitingAttempts = slices.DeleteFunc(p.waitingAttempts, isDeleted)
	p.recordRemovals(length-len(p.waitingAttempts), now)
}

// releaseLink takes a link without attempts.
func (p *readPool) releaseLink(l *readLink, now instant) {
	p.unlistLink(l)
	p.idleLinks = append(p.idleLinks, l)
	isAtLimit := len(p.links) >= p.getLinkLimit() || now < p.redialAt
	if p.sendWaitingAttempts(now); isAtLimit {
		p.divertWaitingAttempts(now)
	}
	for ; len(p.waitingAttempts) > 0; p.sendWaitingAttempts(now) {
		a := p.waitingAttempts[0]
		if !isAtLimit && !p.isOverdue(a, now) || len(l.attempts) >= maxLinkDepth {
			return
		}
		l.sendAttempt(a, now)
		p.popWaitingAttempt(now)
	}
}

// isOverdue reports whether a should share a link rather than keep waiting for its own. A pool with slow handshakes grows
// too slowly for a sudden load: a fallback to a distant site needs a link for each read of a round trip.
func (p *readPool) isOverdue(a readAttempt, now instant) bool {
	return min(p.handshakeDuration, now-a.queuedAt) >= p.reader.router.options.FallbackDelay
}

func (p *readPool) listLink(l *readLink, hash uint64) {
	l.hashes, p.linksByHash[hash] = append(l.hashes, hash), l
}

func (p *readPool) unlistLink(l *readLink) {
	for _, hash := range l.hashes {
		if p.linksByHash[hash] == l {
			delete(p.linksByHash, hash)
		}
	}
	l.hashes = l.hashes[:0]
}

func (p *readPool) dialIfNeeded(now instant) {
	isStranded := len(p.waitingAttempts) > 0 && len(p.links)+p.dialCount == 0
	if p.reader.isClosed || now < p.redialAt && !isStranded {
		return
	}
	dialLimit := min(1+int(p.node.site.getRoundTrip()/handshakeCPUTime), p.getDialLimit()-len(p.links))
	if p.node.IsDown() {
		dialLimit = min(dialLimit, 1)
	}
	missingCount := max(minReadLinkCount-len(p.links), 1+len(p.waitingAttempts)-len(p.idleLinks))
	for p.dialCount < min(missingCount, dialLimit) {
		p.dialCount++
		p.reader.goroutines.Go(p.runLink)
	}
}

// delayDial waits for up to maxDialDelay while the pool's links keep answering. They drain a burst sooner than a handshake ends.
func (p *readPool) delayDial() {
	for startedAt := readClock(); readClock()-startedAt < maxDialDelay; {
		answeredCount := p.answeredCount.Load()
		if answeredCount == 0 {
			return
		}
		if time.Sleep(handshakeCPUTime); p.answeredCount.Load() == answeredCount {
			return
		}
	}
}

// hasEnoughLinks is false for reads that join no batch, which need a link each for the whole round trip.
func (p *readPool) hasEnoughLinks(now instant) bool {
	if len(p.waitingAttempts) > 0 && p.waitingAttempts[0].isNeeded() && !p.waitingAttempts[0].read.mayJoinBatch() {
		return false
	}
	unblockedCount := 0
	for l := range p.links {
		if !l.isBlocked(now) {
			unblockedCount++
		}
	}
	return unblockedCount >= maxUnblockedLinkCount+linksPerMillisecond*int(p.node.site.getRoundTrip().Milliseconds())
}

// waitForLinkDemand returns once the pool lacks links. If its queue empties first, it cancels the dial.
func (p *readPool) waitForLinkDemand() (isNeeded bool) {
	r := p.reader
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for p.countBlockedLinks(readClock()); p.hasEnoughLinks(readClock()); p.countBlockedLinks(readClock()) {
		if r.isClosed || len(p.waitingAttempts) == 0 {
			p.dialCount--
			return false
		}
		r.mutex.Unlock()
		time.Sleep(maxBatchSilence)
		r.mutex.Lock()
	}
	return true
}

func (p *readPool) runLink() {
	r := p.reader
	if p.delayDial(); !p.waitForLinkDemand() {
		return
	}
	dialedAt := readClock()
	c, err := r.router.dialForRequests(r.ctx, p.poolKey, r.poller)
	l := &readLink{pool: p, connection: c, progressAt: readClock(), leaveLoop: func() {}}
	r.mutex.Lock()
	defer r.releaseMutex()
	if p.dialCount--; err != nil {
		p.handleDialFailure(err, readClock())
		return
	}
	p.links[l], p.handshakeDuration = struct{}{}, l.progressAt-dialedAt
	p.releaseLink(l, readClock())
	p.dialIfNeeded(readClock())
	r.releaseMutex()
	stop := context.AfterFunc(r.ctx, c.closeSocket)
	if socket, isOnLoops := c.socket.(*loopSocket); isOnLoops {
		l.leaveLoop = socket.LeaveLoop
		err = socket.pollInput(l.receiveReplies)
	} else {
		err = l.receiveReplies()
	}
	stop()
	r.mutex.Lock()
	p.removeLink(l, err, readClock())
	for IsRejection(err) && len(p.idleLinks) > 0 { // They have the same login.
		p.removeLink(p.idleLinks[0], err, readClock())
	}
}

func (p *readPool) handleDialFailure(cause error, now instant) {
	if p.redialAt = now + redialDelay; len(p.links) > 0 {
		return
	}
	attempts := p.waitingAttempts
	p.waitingAttempts = nil
	if p.recordRemovals(len(attempts), now); p.identity.refusesWaitingReads { // Release ef148fdb refuses the handshake, and the paired pool still works.
		p.redialAt = now + maintenanceInterval
		for _, a := range attempts {
			p.returnAttempt(a, now)
		}
		return
	}
	if !IsRejection(cause) && !p.reader.isClosed {
		p.node.SetFailure(cause)
	}
	for _, a := range attempts {
		p.reader.failAttempt(a, p.node, cause, now)
	}
}

// removeLink has no effect on a link that was removed before.
func (p *readPool) removeLink(l *readLink, cause error, now instant) {
	go l.connection.closeSocket() // It waits for the goroutines that are in a call of the socket.
	delete(p.links, l)
	p.unlistLink(l)
	p.idleLinks = slices.DeleteFunc(p.idleLinks, func(other *readLink) bool { return other == l })
	l.discardReplies()
	attempts := l.attempts
	l.attempts = nil
	p.backlog.unansweredCount.Add(-int64(len(attempts)))
	for _, a := range attempts {
		p.reader.failAttempt(a, p.node, cause, now)
	}
	if len(p.waitingAttempts) > 0 {
		p.dialIfNeeded(now)
	}
}

func (r *Reader) maintainPools() {
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-time.After(maintenanceInterval):
		}
		r.mutex.Lock()
		for key, p := range r.pools {
			p.countBlockedLinks(readClock())
			p.recordUsualRate(readClock())
			if p.removeUnusedLinks(readClock()); len(p.links)+p.dialCount == 0 {
				delete(r.pools, key)
			}
		}
		r.releaseMutex()
	}
}

func (p *readPool) removeUnusedLinks(now instant) {
	p.deleteWaitingAttempts(func(a readAttempt) bool { return !a.isNeeded() }, now)
	for l := range p.links {
		isSurplus := len(p.idleLinks) > minReadLinkCount || now-p.lastUsedAt > poolIdleTimeout
		if silence := now - l.progressAt; len(l.attempts) > 0 && silence > protocol.AnswerTimeout+p.reader.router.options.SilenceMargin || isSurplus && silence > readLinkIdleTimeout {
			p.removeLink(l, fmt.Errorf("no reply for %v", silence.Round(time.Millisecond)), now)
		}
	}
}
