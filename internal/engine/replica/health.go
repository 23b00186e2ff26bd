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
	health         health
	lastImpairedAt clock.Instant
	isolatedSince  clock.Instant // Zero unless the node is isolated.
	lastIsolatedAt clock.Instant
	lastBehindAt   clock.Instant // When this node was last paused or isolated, or lacked entries of a range of which it is a voter.
	// lastStallAt is the end of the last pause of this process.
	lastStallAt clock.Instant
	// lastOutageAt is when this node was last paused, lagging or copying a range.
	lastOutageAt    clock.Instant
	drainStartedAt  clock.Instant
	feedLag         time.Duration // The highest of any loaded range in the last tick.
	nextFeedLag     time.Duration
	isLagging       bool
	recoveringCount int // In the last tick.
	nextRecovering  int
}

func (e *Engine) updateHealth() {
	e.feedLag, e.nextFeedLag = e.nextFeedLag, 0
	e.recoveringCount, e.nextRecovering = e.nextRecovering, 0
	e.isLagging = e.feedLag > e.timing.GetMaxGrantDuration() || e.unstoredBytes > e.options.MemoryBytes/32
	if e.isLagging || e.feedLag > e.getMaxFeedLag() {
		e.lastOutageAt = e.now
	}
	e.updateSlowVoter()
	if reason := e.findImpairment(); reason != "" {
		e.lastImpairedAt = e.now
		if e.health < impaired && e.leaderCount > 0 {
			e.logger.Warn("handing over the leaderships", "reason", reason, "range_count", e.leaderCount)
		}
	}
	if 2*(e.timelyVoterCount-e.stalledVoterCount) >= e.linkedVoterCount {
		e.isolatedSince = 0
	} else if e.lastBehindAt, e.lastIsolatedAt = e.now, e.now; e.isolatedSince == 0 {
		e.isolatedSince = e.now
	}
	previous, isImpaired := e.health, e.lastImpairedAt != 0 && e.now.Sub(e.lastImpairedAt) < e.timing.Period
	switch {
	case e.drainStartedAt != 0:
		e.health = leaving
	case isImpaired && max(e.getLogWriteDelay(), e.lastLogWriteDuration) > e.getSyncTimeout():
		e.health = stalled
	case e.isolatedSince != 0:
		e.health = isolated
	case isImpaired:
		e.health = impaired
	case !e.hasStableBound():
		e.health = unboundedClock
	default:
		e.health = healthy
	}
	if e.health != previous && e.leaderCount > 0 {
		e.handlePeerChange(e.self)
	}
	e.updateCongestion()
}

// findImpairment returns the reason why this node should not lead, or the empty string.
func (e *Engine) findImpairment() string {
	delay, timeout := e.getLogWriteDelay(), e.getSyncTimeout()
	switch {
	case delay > timeout*3/2 || min(delay, e.lastLogWriteDuration) > timeout:
		return "the disk is slow to sync the log"
	case e.unstoredBytes > e.options.MemoryBytes/12:
		return "the disk is slow to store writes"
	case e.isStoragePaused:
		return "the store is paused for lack of capacity"
	case e.isSlowVoter:
		return "the process is paused or starved of CPU time repeatedly"
	case e.isOnlySaturatedVoter():
		return "the engine is saturated, unlike those of the other voters"
	case e.recoveringCount > 0:
		return "ranges are recovering"
	default:
		return ""
	}
}

// getSyncTimeout returns the duration of a log write beyond which the disk is slow. On a starved node it includes waits for a CPU.
func (e *Engine) getSyncTimeout() time.Duration {
	if e.isStarved() {
		return e.timing.Period / 2
	}
	return e.timing.GetSilenceTimeout()
}

// recordStall notes that this process has not run for stall, which is no evidence against its disk.
func (e *Engine) recordStall(stall time.Duration) {
	e.lastStallAt, e.lastLogWriteDuration = e.now, max(e.lastLogWriteDuration-stall, 0)
	if e.logWriteStartedAt != 0 {
		e.logWriteStartedAt = min(e.logWriteStartedAt.Add(stall), e.now)
	}
}

func (e *Engine) hasBacklog() bool { return e.load.Last.QueueDelay > e.timing.GetRenewalInterval() }

// isLate reports whether messages may have arrived that this node has not processed yet.
func (e *Engine) isLate() bool {
	return e.saturatedShare > 0.5 || e.hasBacklog() || e.lastStallAt != 0 && e.now.Sub(e.lastStallAt) < e.timing.Period/2
}

// isCatchingUp reports whether this node may lack entries that its followers need, without knowing it yet.
func (e *Engine) isCatchingUp() bool {
	return e.now.Sub(max(e.startedAt, e.lastBehindAt, e.lastImpairedAt)) < e.timing.Period*3/2
}

func (e *Engine) getLogWriteDelay() time.Duration {
	if e.logWriteStartedAt == 0 {
		return 0
	}
	return e.now.Sub(e.logWriteStartedAt)
}

// Drain prepares a planned stop: the node hands over its leaderships and stops asking for grants, while it keeps
// acknowledging until its leases have expired. It reports whether the node can now stop without stalling a write.
func (e *Engine) Drain() (isDrained bool) {
	e.readClock()
	if e.drainStartedAt == 0 {
		e.drainStartedAt = e.now
	}
	settleTime := e.maxRoundTrip + 3*e.timing.GetRenewalInterval()
	return e.operationBytes == 0 && e.now.Sub(e.drainStartedAt) > e.grantDuration+settleTime &&
		e.now.Sub(e.lastTransferAt) > e.maxRoundTrip+settleTime
}
