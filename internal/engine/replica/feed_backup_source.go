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
	arrivalTime, nextSilenceCheckTime time.Duration
}

// silenceDetector follows the messages of one voter, on the arrivalClock.
type silenceDetector struct {
	lastArrivalTime time.Duration
	usualGap        time.Duration // A decaying maximum.
	isSilent        bool
}

// recordArrival notes a lease reply or a feed message.
func (e *Engine) recordArrival(from *peer) {
	if from == e.self {
		return
	}
	e.arrivals.arrivalTime, e.arrivals.lastArrivalAt = e.arrivals.arrivalTime+min(e.clock.now.Sub(e.arrivals.lastArrivalAt), maxFlushInterval), e.clock.now
	gap := min(e.arrivals.arrivalTime-from.lastArrivalTime, e.timing.GetRenewalInterval()*3/2)
	from.usualGap, from.lastArrivalTime = max(gap, from.usualGap-from.usualGap/gapMemoryCount), e.arrivals.arrivalTime
	e.setSilence(from, false)
	if e.arrivals.arrivalTime < e.arrivals.nextSilenceCheckTime || e.isLate() {
		return
	}
	e.arrivals.nextSilenceCheckTime = e.arrivals.arrivalTime + maxFlushInterval/4
	for _, p := range e.peerList {
		if p.lastFeedAt != 0 && e.clock.now.Sub(p.lastFeedAt) < e.timing.Period && e.arrivals.arrivalTime-p.lastArrivalTime > p.usualGap+maxFlushInterval {
			e.setSilence(p, true)
		}
	}
}

func (e *Engine) setSilence(p *peer, isSilent bool) {
	if p.isSilent == isSilent {
		return
	}
	p.isSilent = isSilent
	for _, r := range e.replicaList {
		if r.source == p {
			r.updateBackupSource()
		}
	}
}

func (r *replica) updateBackupSource() {
	e, isNeeded := r.engine, r.source != nil && r.source.isSilent
	if r.backupSource != nil && !isNeeded {
		r.writeHolderRecord(r.backupSource, message.UnfollowKind)
		r.backupSource = nil
	}
	if r.backupSource != nil || !isNeeded || len(r.Intents) == 0 || !r.canExtendLog() || r.getFeedLag() > e.timing.GetSilenceTimeout() {
		return
	}
	getCost := func(p *peer) time.Duration { return p.roundTrip.GetEstimate() + p.getFeedRateCost(0)/4 }
	for index := range r.voterSubscriptions {
		if p := r.voterSubscriptions[index].peer; p != e.self && r.isCoveredBy(p) && !p.isSilent && (r.backupSource == nil || getCost(p) < getCost(r.backupSource)) {
			r.backupSource = p
		}
	}
	if r.backupSource != nil {
		r.backupSource.feedRate += r.feedRate // Until the next measurement.
		r.writeFollow(r.backupSource)
		e.nextFlushAt = e.clock.now
	}
}
