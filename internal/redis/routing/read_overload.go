package routing

import (
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// A pool's queue is first in, first out. Under a lasting overload, each read would thus be sent just before its deadline, and
// none answered in time. So once the queue would keep a read for most of its timeout, StartRead refuses the excess. It does so
// without the mutex, because callers that wait take the CPU time of the replies (journal/bugs/read-overload-collapses-go-client.md).

const (
	// drainSampleDuration is the length of a sample of a queue's rate. A backlog that ends within two causes no refusal.
	drainSampleDuration = 400 * time.Millisecond
	// maxRemovalGap is the most that a stall of the client or the node adds to a sample.
	maxRemovalGap = drainSampleDuration / 4
	// maxUnmeasuredLength bounds a queue without samples. The callers of a longer one can starve the links, and so prevent samples.
	maxUnmeasuredLength = 1 << 16
	// The unanswered attempts beyond maxUsualUnansweredCount count as queued. The links of a full pool hold eight times as many.
	maxUsualUnansweredCount = maxUnblockedLinkCount * maxLinkDepth
	// overloadLengthDivisor shortens the queue while an overload lasts. The garbage collector scans the stack of each waiting caller.
	overloadLengthDivisor = 8
	// After maxOverloadTimeoutCount timeouts an overload must show again. Refused callers that repeat their reads would otherwise
	// prolong it, even if the full queue could hold them all.
	maxOverloadTimeoutCount = 4
	// usualRateDecayDivisor is the number of maintenanceIntervals in which Node.usualReadRate falls to about a third.
	usualRateDecayDivisor = 32
)

// ErrReadBacklog is the result of an excess read, before StartRead returns. A caller that repeats it must block first.
var ErrReadBacklog = fmt.Errorf("%w: %w", ErrRefused,
	protocol.Error("TRYAGAIN the client has not sent the read, because more reads arrive than it and the node can answer"))

// readBacklog describes the queue of a pool since it was last empty.
type readBacklog struct {
	// The mutex of the Reader guards these fields. They describe the current sample, and the interval of the previous one.
	lastRemovedAt                    instant
	sampleDuration, previousInterval time.Duration
	removedCount                     int

	// arrivedCount counts the attempts since the last call of recordUsualRate, which the others describe.
	arrivedCount, answeredTotal int64
	maintainedAt                instant

	// interval is the mean time between two removals in the faster of the last two samples, or zero.
	interval atomic.Int64
	// oldestQueuedAt is zero while the queue is empty.
	length, oldestQueuedAt atomic.Int64
	unansweredCount        atomic.Int64 // Of the attempts on links.
}

func (b *readBacklog) getLength() int64 {
	return b.length.Load() + max(b.unansweredCount.Load()-maxUsualUnansweredCount, 0)
}

// recordArrival precedes the sending or queueing of a.
func (p *readPool) recordArrival(a readAttempt) {
	p.backlog.arrivedCount++
	p.publishQueue()
	// New reads alternate between a pool and its paired one. A long queue of the first may only be one of waiting reads.
	admission := p.node.getReadAdmission(a.read)
	last := admission.pool.Load()
	if !a.read.mustWait && last != p && (last == nil || !last.identity.refusesWaitingReads || last.backlog.getLength() <= p.backlog.getLength()) {
		admission.pool.Store(p)
	}
}

func (p *readPool) publishQueue() {
	var oldestQueuedAt instant
	if len(p.waitingAttempts) > 0 {
		oldestQueuedAt = p.waitingAttempts[0].queuedAt
	}
	p.backlog.length.Store(int64(len(p.waitingAttempts)))
	p.backlog.oldestQueuedAt.Store(int64(oldestQueuedAt))
}

// recordUsualRate runs once in each maintenanceInterval. Neither the arrival of a backlog nor its draining raises the rate.
func (p *readPool) recordUsualRate(now instant) {
	if p.identity.refusesWaitingReads {
		return
	}
	key := p.poolKey
	key.identity.refusesWaitingReads = true
	var arrivedCount, answeredCount int64
	hasBacklog := false
	for _, pool := range []*readPool{p, p.reader.pools[key]} {
		if pool != nil {
			b, total := &pool.backlog, pool.answeredCount.Load()
			arrivedCount, answeredCount = arrivedCount+b.arrivedCount, answeredCount+total-b.answeredTotal
			b.arrivedCount, b.answeredTotal = 0, total
			hasBacklog = hasBacklog || b.unansweredCount.Load() > maxUsualUnansweredCount ||
				len(pool.waitingAttempts) > 0 && now-pool.waitingAttempts[0].queuedAt > maxRemovalGap
		}
	}
	rate := p.node.usualReadRate.Load()
	if rate -= rate / usualRateDecayDivisor; !hasBacklog {
		rate = max(rate, int64(float64(min(arrivedCount, answeredCount))/max(now-p.backlog.maintainedAt, maintenanceInterval).Seconds()))
	}
	p.node.usualReadRate.Store(rate)
	p.backlog.maintainedAt = now
}

// recordRemovals follows the removal of count attempts from the queue, which may be zero.
func (p *readPool) recordRemovals(count int, now instant) {
	b := &p.backlog
	if p.publishQueue(); len(p.waitingAttempts) == 0 {
		b.lastRemovedAt, b.sampleDuration, b.previousInterval, b.removedCount = 0, 0, 0, 0
		b.interval.Store(0)
		return
	}
	if count == 0 {
		return
	}
	if b.lastRemovedAt != 0 {
		b.sampleDuration += min(max(now-b.lastRemovedAt, 0), maxRemovalGap)
	}
	if b.lastRemovedAt, b.removedCount = max(b.lastRemovedAt, now), b.removedCount+count; b.sampleDuration >= drainSampleDuration {
		interval := b.sampleDuration / time.Duration(b.removedCount)
		b.interval.Store(int64(min(interval, b.previousInterval)))
		b.sampleDuration, b.previousInterval, b.removedCount = 0, interval, 0
	}
}

// slotReadCounts counts unfinished reads. Only a holder of the Reader's mutex changes it.
type slotReadCounts struct {
	byHashSlot    [topology.SlotCount]atomic.Int32
	busySlotCount atomic.Int32
}

// getCounter shares a counter among keyspaces, and with the slots of commands without keys.
func (c *slotReadCounts) getCounter(slot Slot) *atomic.Int32 {
	return &c.byHashSlot[slot%topology.SlotCount]
}

// addReads takes a count of 1 or -1.
func (c *slotReadCounts) addReads(slot Slot, count int32) {
	if total := c.getCounter(slot).Add(count); total == 0 || total == count {
		c.busySlotCount.Add(count)
	}
}

// readAdmission is the state by which a node's new reads are refused.
type readAdmission struct {
	// pool has the queue that they join.
	pool atomic.Pointer[readPool]
	// The index of overloads is the bit length of a timeout. An overload is lasting from a refusal that follows the first
	// by a quarter of it, until the queue has drained, or for maxOverloadTimeoutCount timeouts. maxLength applies during that time.
	overloads [64]struct{ startedAt, endsAt, maxLength atomic.Int64 }
}

func (n *Node) getReadAdmission(read *Read) *readAdmission {
	if read.IsSlow {
		return &n.slowReads
	}
	return &n.fastReads
}

// isExcessRead reports whether a new read is to be refused. It needs no mutex.
func (r *Reader) isExcessRead(read *Read, now instant) bool {
	target, timeout := r.router.selectNode(read.Slot, nil), read.Deadline.Sub(clockOrigin)-now
	if target == nil || timeout <= 0 || read.Relay != nil || read.Group != 0 {
		return false
	}
	admission := target.getReadAdmission(read)
	p := admission.pool.Load()
	if p == nil || p.reader != r {
		return r.intake.isStarved(timeout, now)
	}
	index := bits.Len64(uint64(timeout))
	length, overload := p.backlog.getLength()+r.intake.deferredCount.Load(), &admission.overloads[index]
	if length <= maxLinkDepth { // There is spare capacity. If the lower limits remained, bursts would prolong them indefinitely.
		clearInstant(&overload.endsAt)
		clearInstant(&r.intake.starvedUntil[index])
		return false
	}
	if r.intake.isStarved(timeout, now) {
		return true
	}
	maxLength, isLasting := overload.maxLength.Load(), now < instant(overload.endsAt.Load())
	if !isLasting {
		maxLength = p.getMaxQueueLength(timeout, now)
	}
	// A slot with under half of the mean number of reads is exempt, so a hot key gets only its own reads refused.
	counts := &r.slotReadCounts
	if length <= maxLength || 2*int64(counts.getCounter(read.Slot).Load())*int64(counts.busySlotCount.Load()) < length {
		return false
	}
	switch age := now - instant(overload.startedAt.Load()); {
	case isLasting:
	case age > timeout/2:
		overload.startedAt.Store(int64(now))
	case age >= timeout/4:
		overload.maxLength.Store(maxLength / overloadLengthDivisor)
		overload.endsAt.Store(int64(now + maxOverloadTimeoutCount*min(timeout, time.Minute)))
	}
	return true
}

// clearInstant avoids a write to a shared cache line by each read.
func clearInstant(value *atomic.Int64) {
	if value.Load() != 0 {
		value.Store(0)
	}
}

// getMaxQueueLength returns the length beyond which the queue shows an overload to a read with timeout. It needs no mutex.
func (p *readPool) getMaxQueueLength(timeout time.Duration, now instant) int64 {
	// The arrival of a burst slows the client only for a moment, so the queue must be old as well as long.
	oldestQueuedAt := instant(p.backlog.oldestQueuedAt.Load())
	if oldestQueuedAt == 0 || now-oldestQueuedAt <= timeout/4 {
		return math.MaxInt64
	}
	// The usual reads of a timeout are no excess. Nor are those of a longer stall, with a margin, while the node answers none.
	countUsualReads := func(d time.Duration) int64 { return int64(float64(p.node.usualReadRate.Load()) * d.Seconds()) }
	if interval := p.backlog.interval.Load(); interval > 0 {
		return max(int64(timeout-timeout/4)/interval, countUsualReads(timeout))
	}
	return max(maxUnmeasuredLength*int64(max(1, timeout/protocol.AnswerTimeout)), countUsualReads(max(timeout, (now-oldestQueuedAt)*3/2)))
}

// postponeLateAttempts moves attempts whose replies would probably follow their deadlines from the head of the queue to its
// tail, each at most once. It spares the first 8/9 of a timeout, because the node's latency may be that of a stall.
func (p *readPool) postponeLateAttempts(now instant) {
	for len(p.waitingAttempts) > 1 {
		a := p.waitingAttempts[0]
		if !a.isNeeded() {
			p.popWaitingAttempt(now)
			continue
		}
		if a.isPostponed || !a.read.mayJoinBatch() || a.read.Deadline.Sub(clockOrigin)-now >= min(2*p.node.latency.getLatency(), (now-a.queuedAt)/8) {
			return
		}
		a.isPostponed = true
		p.waitingAttempts[0], p.waitingAttempts = readAttempt{}, append(p.waitingAttempts[1:], a)
	}
}
