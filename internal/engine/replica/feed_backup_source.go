package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// A source that has failed is detected too late for the entries that it has acknowledged and not sent, which other sites
// show on time. So during an unusual silence, the ranges that expect an entry from it also follow a backup source.

// gapMemoryCount is the number of messages over which a peer's usualGap decays.
const gapMemoryCount = 2048

// arrivalClock advances only while messages arrive, so a stall of this node or of its link is no peer's silence.
type arrivalClock struct {
	lastArrivalAt                     clock.Instant
	elapsedTime, nextSilenceCheckTime time.Duration
}

// silenceDetector follows the messages of one voter, on the arrivalClock.
type silenceDetector struct {
	lastArrivalTime time.Duration
	usualGap        time.Duration // A decaying maximum.
	isSilent        bool
}

// getMaxGap returns the longest gap that is no silence. A usualGap near renewalInterval shows that the writes leave most
// flushes empty. Their gaps are then random, so the recent ones do not bound the next: only the answer to a renewal does.
func (d *silenceDetector) getMaxGap(renewalInterval time.Duration) time.Duration {
	gap := d.usualGap
	if gap > renewalInterval*2/3 {
		gap = max(gap, renewalInterval+maxFlushInterval)
	}
	return gap + maxFlushInterval
}

// recordArrival notes a lease reply or a feed message.
func (e *Engine) recordArrival(from *peer) {
	if from == e.self {
		return
	}
	e.arrivals.elapsedTime, e.arrivals.lastArrivalAt = e.arrivals.elapsedTime+min(e.clock.now.Sub(e.arrivals.lastArrivalAt), maxFlushInterval), e.clock.now
	gap := min(e.arrivals.elapsedTime-from.silence.lastArrivalTime, e.timing.GetRenewalInterval()*3/2)
	from.silence.usualGap, from.silence.lastArrivalTime = max(gap, from.silence.usualGap-from.silence.usualGap/gapMemoryCount), e.arrivals.elapsedTime
	e.setSilence(from, false)
	if e.arrivals.elapsedTime < e.arrivals.nextSilenceCheckTime || e.mayHaveInputBacklog() {
		return
	}
	e.arrivals.nextSilenceCheckTime = e.arrivals.elapsedTime + maxFlushInterval/4
	for _, p := range e.peerList {
		if p.lastFeedAt != 0 && e.clock.now.Sub(p.lastFeedAt) < e.timing.Period && e.arrivals.elapsedTime-p.silence.lastArrivalTime > p.silence.getMaxGap(e.timing.GetRenewalInterval()) {
			e.setSilence(p, true)
		}
	}
}

func (e *Engine) setSilence(p *peer, isSilent bool) {
	if p.silence.isSilent == isSilent {
		return
	}
	p.silence.isSilent = isSilent
	for _, r := range e.replicaList {
		if r.follower.source == p {
			r.updateBackupSource()
		}
	}
}

func (r *replica) updateBackupSource() {
	e, isNeeded := r.engine, r.follower.source != nil && r.follower.source.silence.isSilent
	if r.follower.backupSource != nil && !isNeeded {
		r.writeHolderRecord(r.follower.backupSource, message.UnfollowKind)
		r.follower.backupSource = nil
	}
	if r.follower.backupSource != nil || !isNeeded || r.state.Intents.IsEmpty() || !r.canExtendLog() || r.getFeedLag() > e.timing.GetSilenceTimeout() {
		return
	}
	if r.follower.backupSource = r.findFastestSource(); r.follower.backupSource != nil {
		r.follower.backupSource.feedPath.byteRate += r.follower.feedRate // Until the next measurement.
		r.writeFollow(r.follower.backupSource)
		e.nextFlushAt = e.clock.now
	}
}

// findFastestSource returns the voter that can deliver a missing entry soonest, or nil.
func (r *replica) findFastestSource() (fastest *peer) {
	getCost := func(p *peer) time.Duration { return p.roundTrip.GetEstimate() + p.feedPath.getFeedRateCost(0)/4 }
	for index := range r.voterSubscriptions {
		if p := r.voterSubscriptions[index].peer; p != r.engine.self && r.isCoveredBy(p) && !p.silence.isSilent && (fastest == nil || getCost(p) < getCost(fastest)) {
			fastest = p
		}
	}
	return fastest
}
