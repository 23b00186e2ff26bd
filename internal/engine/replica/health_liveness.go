package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

func (e *Engine) recordEcho(p *peer, echoAt clock.Instant) {
	bounds := e.getTimeoutBounds(p) // Those of the silence that ends now.
	p.roundTrip.AddSample(e.clock.now, e.clock.now.Sub(echoAt))
	p.queueDelay = e.clock.now.Sub(echoAt) - p.roundTrip.GetEstimate()
	p.jitter.AddSample(e.clock.now, p.queueDelay, e.timing)
	p.replyDueAt = max(p.replyDueAt, echoAt.Add(e.timing.GetMaxRoundTrip()))
	maxRoundTrip := min(p.roundTrip.GetEstimate()+e.getSilenceTimeout(p), e.timing.GetMaxRoundTrip())
	isUsable := e.clock.now.Sub(echoAt) <= maxRoundTrip || !e.hasTimelyMajority()
	// A peer that resumes answers old requests and then reconnects. That second silence is part of its outage.
	if silence := e.clock.now.Sub(p.getSilenceStart()); p.EchoAt != 0 && p.wasLiveAtLastReply {
		p.detector.RecordSilence(e.clock.now, silence, bounds, e.timing)
	}
	if !p.isResponsive() && (isUsable || p.isLive) {
		e.setLiveness(p, true)
	}
	p.EchoAt, p.lastReplyAt, p.wasLiveAtLastReply = max(echoAt, 1), e.clock.now, p.isLive
}

// isDelayed reports whether the peer's last reply took much longer than its usual round trip.
func (e *Engine) isDelayed(p *peer) bool { return p.queueDelay > e.timing.GetSilenceTimeout()*2/3 }

// isTimely reports whether the peer's replies take little longer than the longest round trip that leases allow, or most
// voters' queues explain their delay.
func (e *Engine) isTimely(p *peer) bool {
	return p.isLive && (p.EchoAt == 0 || e.isPaced()) || e.clock.now.Sub(p.replyDueAt) <= e.getSilenceTimeout(p)/2
}

// hasTimelyMajority reports whether a voter that answers late counts as failed. If most are late, the cause is more
// likely this node, or a load that a failover would add to.
func (e *Engine) hasTimelyMajority() bool {
	return 2*e.leases.timelyVoterCount > e.leases.subscribedVoterCount && !e.isOverloadRecent() && !e.mayHaveInputBacklog()
}

func (e *Engine) detectLateVoters() {
	e.leases.subscribedVoterCount, e.leases.timelyVoterCount, e.leases.stalledVoterCount = 0, 0, 0
	for _, p := range e.peerList {
		if p.subscribedRangeCount == 0 {
			continue
		}
		e.leases.subscribedVoterCount++
		if p.isLive && e.isTimely(p) {
			e.leases.timelyVoterCount++
			if p.health == stalled && p != e.self {
				e.leases.stalledVoterCount++
			}
		}
	}
	for _, p := range e.peerList {
		if p.subscribedRangeCount > 0 && p.isLive && !e.isTimely(p) && e.hasTimelyMajority() {
			e.setLiveness(p, false)
		}
	}
}

func (e *Engine) setLiveness(p *peer, isLive bool) {
	if p.isLive != isLive {
		e.logger.Info("peer liveness changed", "peer", e.getNodeName(p.id), "is_live", isLive)
	}
	if isLive && !p.isLive {
		p.returnedAt = e.clock.now
	}
	p.isLive, p.stableSince = isLive, e.clock.now
	if p.subscribedRangeCount > 0 {
		e.leases.lastPeerChangeAt = e.clock.now
		if !isLive {
			e.lastVoterFailureAt = e.clock.now
			e.recordVoterFailure(p)
		}
		e.handlePeerChange(p)
	}
}

func (e *Engine) getSilenceTimeout(p *peer) time.Duration {
	return p.detector.GetTimeout(e.clock.now, e.getTimeoutBounds(p))
}

// getSilenceStart omits the gap in the replies that follows a stall of this process, in which it has sent no request.
func (p *peer) getSilenceStart() clock.Instant {
	return max(p.lastReplyAt, min(p.gapEndsAt, p.lastReplyAt.Add(p.gapDuration)))
}

// excuseStall takes a time for which this process did not run. A short stall delays the detection of a failure only by twice
// its length, so that frequent ones add little. After a long one the connection may have to recover too.
func (e *Engine) excuseStall(p *peer, stall time.Duration) {
	roundTrip, gapDuration := p.roundTrip.GetEstimate(), stall+e.timing.GetRenewalInterval()
	if stall > e.timing.GetSilenceTimeout() {
		gapDuration = e.getSilenceTimeout(p) + roundTrip
	}
	if e.clock.now < p.gapEndsAt {
		gapDuration = max(gapDuration, p.gapDuration)
	}
	p.lastReplyAt, p.replyDueAt = min(p.lastReplyAt.Add(stall), max(p.lastReplyAt, e.clock.now)), p.replyDueAt.Add(stall)
	p.gapEndsAt, p.gapDuration = e.clock.now.Add(roundTrip), gapDuration
}

// getTimeoutBounds keeps a failover within the lease period. The bounds are higher while load is a likelier cause of
// silence than failure, because needless elections add to that load.
func (e *Engine) getTimeoutBounds(p *peer) policy.TimeoutBounds {
	bounds := policy.TimeoutBounds{Min: e.timing.GetSilenceTimeout(), Max: e.timing.GetMaxRoundTrip() + 2*e.getPacingInterval()}
	if e.mayHaveInputBacklog() || e.isOverloadRecent() || e.isNeededForElections(p) {
		bounds.Min = bounds.Max
	}
	if e.isOverloadRecent() {
		bounds.Max = min(bounds.Max+p.getLoadDelay(), 2*e.timing.Period)
	}
	return bounds
}

// getLoadDelay returns the silence that the peer's queues and pauses explain. An outage of the network leaves no trace in either.
func (p *peer) getLoadDelay() time.Duration {
	if p.voterStream == nil {
		return 2 * p.queueDelay
	}
	return 2*p.queueDelay + p.voterStream.pauses.Total
}

// isNeededForElections reports whether p has replied since the recent failure of another voter, and the live voters are
// no majority without p. The elections can saturate p, and to count p as failed would abort them and enable no others.
func (e *Engine) isNeededForElections(p *peer) bool {
	return e.lastVoterFailureAt != 0 && e.clock.now.Sub(e.lastVoterFailureAt) < e.timing.Period &&
		p.lastReplyAt > e.lastVoterFailureAt && 2*(e.leases.timelyVoterCount-1) <= e.leases.subscribedVoterCount
}

// renewLeases renews the leases, detects failed voters, and adapts the timing to the measured round trips.
// stall is the time for which this process did not run, which is no evidence against a peer.
func (e *Engine) renewLeases(stall time.Duration) {
	roundTrips := make([]time.Duration, 0, 16)
	isMeasuring := false
	for _, p := range e.peerList {
		if p.holderStream == nil {
			continue
		}
		if p.subscribedRangeCount == 0 && e.clock.now > p.neededUntil && len(p.holderStream.state.Records) == 0 && !e.isFailedSameSitePeer(p) {
			e.reopenHolderStream(p)
			p.holderStream, p.isLive, p.EchoAt = nil, false, 0
			continue
		}
		p.holderStream.needsRenewal = true
		if stall > 0 {
			e.excuseStall(p, stall)
		}
		if timeoutAt := p.getSilenceStart().Add(e.getSilenceTimeout(p)); p.isLive && (e.clock.now >= timeoutAt || e.options.PolicyOverride.ApplyToChoice(false)) {
			e.setLiveness(p, false)
		} else if p.isLive {
			e.nextTickAt = min(e.nextTickAt, timeoutAt)
		}
		if p.subscribedRangeCount > 0 {
			isMeasuring = isMeasuring || p.isLive && (p.EchoAt == 0 || e.leases.grantDuration == 0 && !p.roundTrip.IsStable())
			if roundTrip := p.roundTrip.GetEstimate(); roundTrip != 0 && roundTrip <= e.timing.GetMaxRoundTrip() {
				roundTrips = append(roundTrips, roundTrip)
			}
		}
	}
	e.detectLateVoters()
	// The round trip to itself does not show which grant duration a voter needs.
	if len(roundTrips) == 1 && e.self.subscribedRangeCount > 0 && slices.ContainsFunc(e.peerList, func(p *peer) bool { return p != e.self && p.subscribedRangeCount > 0 }) {
		isMeasuring = true
	}
	if len(roundTrips) > 0 && !isMeasuring {
		// A change costs an entry in every range, so it must be needed for a while.
		needed := e.timing.ChooseGrantDuration(e.leases.grantDuration, roundTrips, e.leases.grantExtension.GetExtraSlack(e.timing))
		// After a change of the lease period the duration may not even span a renewal.
		if needed == e.leases.grantDuration || e.leases.grantDuration == 0 || e.leases.grantDuration < min(needed, e.timing.GetSlack()) || e.clock.now.Sub(e.leases.grantDurationFittedAt) > 2*e.timing.Period {
			e.leases.grantDuration, e.leases.grantDurationFittedAt = needed, e.clock.now
		}
		e.leases.maxRoundTrip = roundTrips[len(roundTrips)-1]
	}
}
