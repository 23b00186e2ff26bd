package transport

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

const (
	// maxFlusherBytes bounds the backlog of a link that the flusher sends. A larger one goes to the link's writer, so
	// bulk transfers use several processors and do not delay the other links.
	maxFlusherBytes = 112 << 10
	// shardTimeout is how long lease messages wait for those of the other shards, before the scheduler's rounding.
	shardTimeout = peersocket.PollInterval
)

// flusher sends the new messages of all links from one goroutine. A flush of the engine has a message for most peers,
// and waking a goroutine for each costs more than sending it (journal/message-cost.md).
type flusher struct {
	scheduler   *timer.Scheduler
	allowsDelay func() bool
	timeoutTask timer.Task
	hasLinks    chan struct{}

	mutex sync.Mutex
	// Each link is listed at most once, and then has isFlushPending set.
	leaseLinks, otherLinks []*link
	// The shards of a node flush at the same times, and their lease messages to a peer should share a packet. So leaseLinks
	// wait while waitingShards, which has bit i for shard i, is not empty. Until releasedUntil, no new wait begins.
	waitingShards uint64
	releasedUntil time.Duration
}

func newFlusher(scheduler *timer.Scheduler, allowsDelay func() bool) *flusher {
	f := &flusher{scheduler: scheduler, allowsDelay: allowsDelay, hasLinks: make(chan struct{}, 1)}
	f.timeoutTask.Run = f.handleTimeout
	return f
}

// requestFlush follows each message that shard has left in l.handoff.
func (f *flusher) requestFlush(l *link, shard topology.Shard, now time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	links := &f.otherLinks
	if l.channel == LeaseChannel {
		links = &f.leaseLinks
	}
	if !l.isFlushPending.Swap(true) {
		*links = append(*links, l)
	}
	if l.channel != LeaseChannel || !f.awaitOtherShards(shard, now) {
		sendSignal(f.hasLinks)
	}
}

// awaitOtherShards reports whether leaseLinks wait. It requires the mutex. The last shard releases them with its first
// message, because it queues the others faster than they are sent.
func (f *flusher) awaitOtherShards(shard topology.Shard, now time.Duration) bool {
	if f.waitingShards == 0 {
		if shard.Count <= 1 || now < f.releasedUntil || !f.allowsDelay() {
			return false
		}
		f.scheduler.ScheduleTask(&f.timeoutTask, now+shardTimeout)
	}
	if f.waitingShards |= 1 << shard.Index; bits.OnesCount64(f.waitingShards) >= shard.Count {
		f.waitingShards, f.releasedUntil = 0, now+shardTimeout
		f.scheduler.ScheduleTask(&f.timeoutTask, timer.Never)
	}
	return f.waitingShards != 0
}

func (f *flusher) handleTimeout() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.waitingShards, f.releasedUntil = 0, f.scheduler.GetTime()+shardTimeout
	sendSignal(f.hasLinks)
}

// takeLinks appends to links all lease links unless they wait, and then the oldest other one.
func (f *flusher) takeLinks(links []*link) []*link {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.waitingShards == 0 {
		links, f.leaseLinks = append(links, f.leaseLinks...), f.leaseLinks[:0]
	}
	if len(f.otherLinks) > 0 {
		links = append(links, f.otherLinks[0])
		f.otherLinks = slices.Delete(f.otherLinks, 0, 1)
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
