package proxy

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/redis/routing"
)

var errSuperseded = errors.New("an idle link replaces the one that waited to dial")

// linkPool holds the idle links to one node. Its methods are safe for concurrent use.
type linkPool struct {
	mutex sync.Mutex
	idle  []*link
	// queued has the links that wait to dial and whose requests may move to another link.
	queued []*link
}

func (p *Proxy) getLinkPool(target *routing.Node) *linkPool {
	pool, isFound := p.linkPools.Load(target)
	if !isFound {
		pool, _ = p.linkPools.LoadOrStore(target, new(linkPool))
	}
	return pool.(*linkPool)
}

// acquireLink returns an idle link, or a new one that queues commands until it has connected.
func (s *session) acquireLink(target *routing.Node) *link {
	p := s.proxy.getLinkPool(target)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, l := range slices.Backward(p.idle) {
		if l.identity == s.identity && (l.reservedFor == nil || l.reservedFor.owner.Load() == s) {
			p.idle, l.reservedFor = slices.Delete(p.idle, index, index+1), nil
			l.owner.Store(s)
			return l
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	l := &link{node: target, pool: p, identity: s.identity, close: cancel, createdAt: time.Now()}
	l.owner.Store(s)
	l.output.enqueueBytes(l.nodeClock.AppendDeadline(nil, l.createdAt))
	l.isQueued, p.queued = true, append(p.queued, l)
	go l.runConnection(ctx, s.proxy)
	return l
}

// releaseLink takes a link without attempts from its owner.
func (p *linkPool) releaseLink(l *link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if l.owner.Store(nil); l.isRejected {
		l.close()
	} else if !l.hasEnded {
		p.idle = append(p.idle, l)
		p.supersedeQueuedLink(l)
	}
}

// supersedeQueuedLink needs the mutex. It reserves idle for the session that has waited longest. Otherwise a later one could
// take it first, and a request would return to the end of the queue until its timeout.
func (p *linkPool) supersedeQueuedLink(idle *link) {
	if index := slices.IndexFunc(p.queued, func(l *link) bool { return l.identity == idle.identity }); index >= 0 {
		oldest := p.queued[index]
		oldest.isSuperseded, idle.reservedFor = true, oldest
		oldest.close()
		p.queued = slices.Delete(p.queued, index, index+1)
	}
}

// endReservation follows the end of a superseded link, whose session may no longer have needed the idle one.
func (p *linkPool) endReservation(superseded *link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.idle, func(l *link) bool { return l.reservedFor == superseded }); index >= 0 {
		p.idle[index].reservedFor = nil
		p.supersedeQueuedLink(p.idle[index])
	}
}

// removeLink returns the last owner of a link that has ended, or nil.
func (p *linkPool) removeLink(l *link) *session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l.hasEnded, p.idle = true, slices.DeleteFunc(p.idle, func(other *link) bool { return other == l })
	return l.owner.Load()
}

func (p *linkPool) closeIdleLinks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, l := range p.idle {
		l.close()
	}
}

func (p *linkPool) removeIfIdle(l *link) (isRemoved bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.idle, l)
	if index >= 0 {
		p.idle = slices.Delete(p.idle, index, index+1)
	}
	return index >= 0
}

// dequeueLink ends the time in which l may be superseded, and reports whether it has been.
func (p *linkPool) dequeueLink(l *link) (isSuperseded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !l.isSuperseded {
		p.queued = slices.DeleteFunc(p.queued, func(other *link) bool { return other == l })
	}
	return l.isSuperseded
}

// dialInTurn fails with errSuperseded if an idle link appears before l may dial. After a stall every client needs a link at
// once, and the handshakes would take longer than reusing the links that the node has answered meanwhile.
func (l *link) dialInTurn(ctx context.Context, p *Proxy) (net.Conn, error) {
	ctx, stopCheck := l.node.CancelWhenDown(ctx, p.router.GetDialTimeout())
	defer stopCheck()
	waitContext, cancel := context.WithTimeout(ctx, p.options.AnswerTimeout)
	defer cancel()
	release, err := l.node.AcquireDialSlot(waitContext)
	if err == nil {
		defer release()
	}
	if l.pool.dequeueLink(l) {
		return nil, errSuperseded
	}
	if err != nil {
		return nil, err
	}
	l.owner.Load().recordDialStart(l)
	ctx, cancel = context.WithTimeout(ctx, p.router.GetDialTimeout())
	defer cancel()
	return p.router.DialNode(ctx, l.node, l.identity)
}

// recordDialStart takes the mutex.
func (s *session) recordDialStart(l *link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l.isQueued = false
	s.progress.Signal()
}

// acquireWatchLink sets s.watchLink. The commands after a WATCH cannot move to another link, so it waits until the link is
// final or has failed, but for at most half of AnswerTimeout.
func (s *session) acquireWatchLink(target *routing.Node) {
	if s.watchLink = s.acquireLink(target); !s.watchLink.isQueued {
		return
	}
	isOverdue := false
	timer := time.AfterFunc(s.proxy.options.AnswerTimeout/2, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		isOverdue = true
		s.progress.Signal()
	})
	defer timer.Stop()
	s.waitUntil(func() bool {
		l := s.watchLink
		return !l.isQueued || l.hasFailed || isOverdue && !l.pool.dequeueLink(l)
	})
}
