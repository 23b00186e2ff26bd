package transport

import (
	"slices"
	"sync"
)

// maxFlusherBytes bounds the backlog of a link that the flusher sends. A larger one goes to the link's writer, so
// bulk transfers use several processors and do not delay the other links.
const maxFlusherBytes = 112 << 10

// flusher sends the new messages of all links from one goroutine. A flush of the engine has a message for most peers,
// and waking a goroutine for each costs more than sending it (journal/message-cost.md).
type flusher struct {
	hasLinks chan struct{}

	mutex sync.Mutex
	// Each link is listed at most once, and then has isFlushPending set.
	leaseLinks, otherLinks []*link
}

// requestFlush follows each message that Send has left in l.handoff.
func (f *flusher) requestFlush(l *link) {
	if l.isFlushPending.Swap(true) {
		return
	}
	f.mutex.Lock()
	if l.channel == LeaseChannel {
		f.leaseLinks = append(f.leaseLinks, l)
	} else {
		f.otherLinks = append(f.otherLinks, l)
	}
	f.mutex.Unlock()
	sendSignal(f.hasLinks)
}

// takeLinks appends to links all pending lease links, and then the oldest other one.
func (f *flusher) takeLinks(links []*link) []*link {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	links, f.leaseLinks = append(links, f.leaseLinks...), f.leaseLinks[:0]
	if len(f.otherLinks) > 0 {
		links, f.otherLinks = append(links, f.otherLinks[0]), slices.Delete(f.otherLinks, 0, 1)
	}
	return links
}

func (f *flusher) runUntilClosed(closed <-chan struct{}) {
	var links []*link
	for {
		select {
		case <-closed:
			return
		case <-f.hasLinks:
		}
		for links = f.takeLinks(links[:0]); len(links) > 0; links = f.takeLinks(links[:0]) {
			for _, l := range links {
				l.isFlushPending.Store(false)
				l.peer.mutex.Lock()
				l.flushWithoutBlocking(maxFlusherBytes)
				l.peer.mutex.Unlock()
			}
		}
	}
}
