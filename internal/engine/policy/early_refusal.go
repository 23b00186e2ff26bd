package policy

import (
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// A write that waits in an origin's queues and is then refused costs a quarter of one that succeeds. At three times the capacity
// those refusals alone saturate the origin, so it refuses most of the excess as soon as it has parsed it.

const (
	// MaxOverloadDelay is the longest wait of an ordinary write for a CPU, or behind its slot's writes, in a lasting overload.
	MaxOverloadDelay = sheddingDelay
	// earlyRefusalDuration is shorter than that, so that the queues are not empty when it ends.
	earlyRefusalDuration = MaxOverloadDelay / 2
	// maxBurstDuration is how long the CPUs may be saturated before that counts as an overload.
	maxBurstDuration = 2 * MaxOverloadDelay
)

// WriteKind separates the ordinary writes that the queues treat differently, so that the refusal of one predicts nothing about another.
type WriteKind struct{ IsPipelined, IsLarge, CanRenewKey bool }

type refusal struct {
	refusedAt clock.Instant
	kind      WriteKind
	// previousSlot is that of the previous refusal if it was recent, and otherwise slot.
	slot, previousSlot topology.Slot
	// coversRange is set if the last three had different slots. Two may be a hot one, and one that it has displaced.
	coversRange bool
}

func (r *refusal) matchesWrite(now clock.Instant, maxAge time.Duration, kind WriteKind, slot topology.Slot) bool {
	return r != nil && now.Sub(r.refusedAt) < maxAge && r.kind == kind && (r.coversRange || r.slot == slot)
}

// RefusalCache repeats the last refusal that an overload has caused in one range. One goroutine may record while others read.
type RefusalCache struct{ last atomic.Pointer[refusal] }

// RecordRefusal takes a refusal that the cache has not caused.
func (c *RefusalCache) RecordRefusal(now clock.Instant, kind WriteKind, slot topology.Slot) {
	last := c.last.Load()
	if last.matchesWrite(now, earlyRefusalDuration/8, kind, slot) {
		return
	}
	next := &refusal{refusedAt: now, kind: kind, slot: slot, previousSlot: slot}
	if last != nil && last.kind == kind && now.Sub(last.refusedAt) < MaxQueueDelay {
		next.previousSlot, next.coversRange = last.slot, slot != last.slot && slot != last.previousSlot && last.slot != last.previousSlot
	}
	c.last.Store(next)
}

// ShouldRefuseWrite reports whether a like write has just been refused.
func (c *RefusalCache) ShouldRefuseWrite(now clock.Instant, kind WriteKind, slot topology.Slot) bool {
	last := c.last.Load()
	if last != nil && last.coversRange { // Other ranges keep the queues busy meanwhile.
		return last.matchesWrite(now, 2*earlyRefusalDuration, kind, slot)
	}
	return last.matchesWrite(now, earlyRefusalDuration, kind, slot)
}

// HasRecentRefusal reports whether like writes are in a lasting overload.
func (c *RefusalCache) HasRecentRefusal(now clock.Instant, kind WriteKind, slot topology.Slot) bool {
	return c.last.Load().matchesWrite(now, MaxQueueDelay, kind, slot)
}

// SaturationDetector tells a node that is short of CPU time from one that drains a burst, or the backlog of a short stall.
type SaturationDetector struct {
	lastUnsaturatedAt clock.Instant
	isOverloaded      atomic.Bool
}

// AddSample records whether the node is saturated now.
func (d *SaturationDetector) AddSample(now clock.Instant, isSaturated bool) {
	if !isSaturated {
		d.lastUnsaturatedAt = now
	}
	d.isOverloaded.Store(now.Sub(d.lastUnsaturatedAt) > maxBurstDuration)
}

// ShouldRefuseWrite takes the time for which a write has waited for a CPU. It is safe for concurrent use.
func (d *SaturationDetector) ShouldRefuseWrite(delay time.Duration) bool {
	return delay > MaxOverloadDelay && d.isOverloaded.Load()
}
