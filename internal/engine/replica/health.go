package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// health is a node's fitness to lead and to feed, as it reports it. Lower is better.
type health uint8

const (
	healthy health = iota
	// unboundedClock means that the node cannot schedule writes.
	unboundedClock
	// impaired means that the node's disk or network is slow, or that it is catching up.
	impaired
	// isolated means that the voters that answer the node in time, and are not stalled, are no majority.
	isolated
	// stalled means that the node's votes and acknowledgements wait for its disk.
	stalled
	leaving
)

// isFaulty reports whether the node should not lead, for another reason than a planned stop.
func (h health) isFaulty() bool { return h >= impaired && h < leaving }

// canWinElection reports whether the node can be expected to collect a majority of votes soon.
func (h health) canWinElection() bool { return h != isolated && h != stalled }

// penalize ranks a voter that has just returned or slowed down behind the healthy ones, since it may fail.
func (h health) penalize(isUnstable bool) health {
	if isUnstable {
		return max(h, unboundedClock)
	}
	return h
}

type healthState struct {
	level          health
	lastImpairedAt clock.Instant
	isolatedSince  clock.Instant // Zero unless the node is isolated.
	lastIsolatedAt clock.Instant
	lastBehindAt   clock.Instant // When this node was last paused or isolated, or lacked entries of a range of which it is a voter.
	// lastStallAt is the end of the last pause of this process.
	lastStallAt clock.Instant
	// lastOutageAt is when this node was last paused, lagging or copying a range.
	lastOutageAt   clock.Instant
	drainStartedAt clock.Instant
	feedLag        time.Duration // The highest of any loaded range in the last tick.
	nextFeedLag    time.Duration
	// copyLag is like feedLag, and includes the ranges that wait for a snapshot or for the disk.
	copyLag, nextCopyLag time.Duration
	isLagging            bool
	recoveringCount      int // In the last tick.
	nextRecovering       int
}

func (e *Engine) updateHealth() {
	e.healthMonitor.feedLag, e.healthMonitor.nextFeedLag = e.healthMonitor.nextFeedLag, 0
	e.healthMonitor.copyLag, e.healthMonitor.nextCopyLag = e.healthMonitor.nextCopyLag, 0
	e.healthMonitor.recoveringCount, e.healthMonitor.nextRecovering = e.healthMonitor.nextRecovering, 0
	e.healthMonitor.isLagging = e.healthMonitor.feedLag > e.timing.GetMaxGrantDuration() || e.hasStoreBacklog()
	if e.healthMonitor.isLagging || e.healthMonitor.feedLag > e.getMaxFeedLag() {
		e.healthMonitor.lastOutageAt = e.clock.now
	}
	e.updateSlowVoter()
	e.setReservedLogBytes(0) // Raft has ignored the entries that are still not queued.
	if reason := e.findImpairment(); reason != "" {
		e.healthMonitor.lastImpairedAt = e.clock.now
		if e.healthMonitor.level < impaired && e.leadership.rangeCount > 0 {
			e.logger.Warn("handing over the leaderships", "reason", reason, "range_count", e.leadership.rangeCount)
		}
	}
	if 2*(e.leases.timelyVoterCount-e.leases.stalledVoterCount) >= e.leases.subscribedVoterCount {
		e.healthMonitor.isolatedSince = 0
	} else if e.healthMonitor.lastBehindAt, e.healthMonitor.lastIsolatedAt = e.clock.now, e.clock.now; e.healthMonitor.isolatedSince == 0 {
		e.healthMonitor.isolatedSince = e.clock.now
	}
	previous, isImpaired := e.healthMonitor.level, e.healthMonitor.lastImpairedAt != 0 && e.clock.now.Sub(e.healthMonitor.lastImpairedAt) < e.timing.Period
	switch {
	case e.healthMonitor.drainStartedAt != 0:
		e.healthMonitor.level = leaving
	case isImpaired && max(e.logWriter.GetDelay(e.clock.now), e.logWriter.GetLastWriteDuration()) > e.getSyncTimeout():
		e.healthMonitor.level = stalled
	case e.healthMonitor.isolatedSince != 0:
		e.healthMonitor.level = isolated
	case isImpaired:
		e.healthMonitor.level = impaired
	case !e.hasStableBound():
		e.healthMonitor.level = unboundedClock
	default:
		e.healthMonitor.level = healthy
	}
	if e.healthMonitor.level != previous && e.leadership.rangeCount > 0 {
		e.handlePeerChange(e.self)
	}
	e.updateCongestion()
}

// findImpairment returns the reason why this node should not lead, or the empty string.
func (e *Engine) findImpairment() string {
	delay, timeout := e.logWriter.GetDelay(e.clock.now), e.getSyncTimeout()
	switch {
	case delay > timeout*3/2 || min(delay, e.logWriter.GetLastWriteDuration()) > timeout:
		return "the disk is slow to sync the log"
	case e.stateWriter.unstoredBytes > e.options.MemoryBytes/12:
		return "the disk is slow to store writes"
	case e.capacity.isStoragePaused:
		return "the store is paused for lack of capacity"
	case e.slowNode.isSlowVoter:
		return "the process is paused or starved of CPU time repeatedly"
	case e.isOnlySaturatedVoter():
		return "the engine is saturated, unlike those of the other voters"
	case e.healthMonitor.recoveringCount > 0:
		return "ranges are recovering"
	default:
		return ""
	}
}

// getSyncTimeout returns the duration of a log write beyond which the disk is slow. On a starved or saturated node it includes waits for a CPU.
func (e *Engine) getSyncTimeout() time.Duration {
	if e.isStarved() || e.isPaced() {
		return e.timing.Period / 2
	}
	return e.timing.GetSilenceTimeout()
}

// recordStall notes that this process has not run for stall, which is no evidence against its disk.
func (e *Engine) recordStall(stall time.Duration) {
	e.healthMonitor.lastStallAt = e.clock.now
	e.logWriter.RecordStall(e.clock.now, stall)
}

func (e *Engine) hasStoreBacklog() bool {
	return e.stateWriter.unstoredBytes > e.options.MemoryBytes/32
}

func (e *Engine) hasBacklog() bool {
	return e.congestionMonitor.load.Last.QueueDelay > e.timing.GetRenewalInterval()
}

// mayHaveInputBacklog reports whether messages may have arrived that this node, or most voters, have not processed yet.
func (e *Engine) mayHaveInputBacklog() bool {
	return e.congestionMonitor.saturatedShare > 0.5 || e.hasBacklog() || e.isPaced() || e.isStallRecent()
}

func (e *Engine) isStallRecent() bool {
	return e.healthMonitor.lastStallAt != 0 && e.clock.now.Sub(e.healthMonitor.lastStallAt) < e.timing.Period/2
}

// isCatchingUp reports whether this node may lack entries that its followers need, without knowing it yet.
func (e *Engine) isCatchingUp() bool {
	return e.clock.now.Sub(max(e.startedAt, e.healthMonitor.lastBehindAt, e.healthMonitor.lastImpairedAt)) < e.timing.Period*3/2
}

// Drain prepares a planned stop: the node hands over its leaderships and stops asking for grants, while it keeps
// acknowledging until its leases have expired. It reports whether the node can now stop without stalling a write.
func (e *Engine) Drain() (isDrained bool) {
	e.readClock()
	if e.healthMonitor.drainStartedAt == 0 {
		e.healthMonitor.drainStartedAt = e.clock.now
	}
	settleTime := e.leases.maxRoundTrip + 3*e.timing.GetRenewalInterval()
	return e.origin.operationBytes == 0 && e.clock.now.Sub(e.healthMonitor.drainStartedAt) > e.leases.grantDuration+settleTime &&
		e.clock.now.Sub(e.leadership.lastTransferAt) > e.leases.maxRoundTrip+settleTime
}
