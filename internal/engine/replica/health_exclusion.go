package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/engine/policy"
)

// A holder reports whether it keeps up. The voters compare the reports of all sites, exclude the slow holders, and tell
// them so. All voters have the same reports, and so decide alike. An excluded holder does not count towards the lead, and
// sends its clients elsewhere. It keeps its streams, so it catches up.

// exclusionState is the node-level state of both roles.
type exclusionState struct {
	meter policy.SlownessMeter
	// cause is the one for which most voters exclude this node.
	cause policy.SlowCause
	// isExcluded is a copy of cause != NotSlow for other goroutines.
	isExcluded atomic.Bool
	// laggingLimiter is limiter for the holders that are a second behind. A shorter lag of most sites must not send clients back to those.
	limiter, laggingLimiter policy.ExclusionLimiter
	share                   inboundShare
}

// IsExcluded reports whether the voters exclude any shard of this node, so that its clients should use another.
func (s EngineSet) IsExcluded() bool { return slices.ContainsFunc(s, (*Engine).isExcluded) }

func (e *Engine) isExcluded() bool { return e.exclusion.isExcluded.Load() }

// getSlowFeedLag returns the lag that no retransmission explains.
func (e *Engine) getSlowFeedLag() time.Duration { return 4 * e.timing.GetRenewalInterval() }

// isExcludedAndBehind reports whether commands must not wait for the range's feed, whose lag may grow without bound.
func (r *replica) isExcludedAndBehind() bool {
	return r.engine.isExcluded() && r.voter == nil && max(r.getFeedLag(), r.engine.healthMonitor.copyLag) > r.engine.getSlowFeedLag()
}

// isAnswering reports whether p has replied within a lease period, however late.
func (e *Engine) isAnswering(p *peer) bool {
	return p.EchoAt != 0 && e.clock.now.Sub(p.lastReplyAt) < e.timing.Period
}

// voterRoundTrips summarizes the latest round trips, with their queueing, to the other voters that answer.
type voterRoundTrips struct {
	shortest, longest time.Duration
	// lateCount counts those that exceed the voter's longest to a holder with grants, for which the lead has no margin.
	count, lateCount int
}

func (e *Engine) summarizeVoterRoundTrips() (summary voterRoundTrips) {
	for _, p := range e.peerList {
		if p == e.self || p.subscribedRangeCount == 0 || !e.isAnswering(p) {
			continue
		}
		roundTrip := p.roundTrip.GetEstimate() + p.queueDelay
		if summary.shortest == 0 || roundTrip < summary.shortest {
			summary.shortest = roundTrip
		}
		if p.health >= impaired { // Its round trip can show that this node is not distant, but not that it is.
			continue
		}
		// Distant voters reply at every renewal. A late reply that silence follows shows an outage of the link instead.
		if e.clock.now.Sub(p.lastReplyAt) < e.timing.GetSilenceTimeout() {
			summary.longest = max(summary.longest, roundTrip)
		}
		if summary.count++; roundTrip > min(p.maxHolderRoundTrip+e.timing.GetRenewalInterval(), e.timing.GetMaxRoundTrip()) {
			summary.lateCount++
		}
	}
	return summary
}

func (e *Engine) isShortOfCPU() bool { return e.hasBacklog() || e.isStarved() }

// isBehind reports whether this node's copy lags for a reason of its own.
func (e *Engine) isBehind() bool {
	switch {
	case e.isExcluded(): // It has not caught up while a snapshot replaces the entries that it has missed.
		return e.healthMonitor.copyLag > e.getSlowFeedLag()
	case e.healthMonitor.isolatedSince != 0: // The feed of a node that is cut off lags too.
		return false
	case e.isShortOfCPU():
		return e.healthMonitor.feedLag > e.getSlowFeedLag()
	default: // A range needs this long to leave a source that has stalled.
		return e.healthMonitor.feedLag > e.getSlowFeedLag()+e.leases.maxRoundTrip
	}
}

func (e *Engine) findSlowCause(roundTrips voterRoundTrips) policy.SlowCause {
	maxRoundTrip := e.timing.GetMaxRoundTrip()
	// One long round trip may be the voter's fault, but not if every voter is far away.
	isDistant := roundTrips.longest > maxRoundTrip && roundTrips.shortest > maxRoundTrip*3/4
	switch {
	case !e.isBehind() && !isDistant && !e.hasStoreBacklog():
		return policy.NotSlow
	case e.isShortOfCPU():
		return policy.SlowCPU
	case e.hasStoreBacklog():
		return policy.SlowDisk
	case isDistant:
		return policy.LongRoundTrip
	default:
		return policy.SlowNetwork
	}
}

// hasLateAcknowledgements reports whether writes wait for this holder, or are about to.
func (e *Engine) hasLateAcknowledgements(roundTrips voterRoundTrips) bool {
	if !e.isShortOfCPU() { // Late round trips to a minority of the voters may be their fault.
		return 2*roundTrips.lateCount > roundTrips.count
	}
	// Feed messages that have waited a second for the engine pass the lease messages (package callqueue).
	return roundTrips.lateCount > 0 || e.hasBacklog() && e.healthMonitor.feedLag > 4*e.getSlowFeedLag()
}

// updateOwnExclusion takes the time since the last tick.
func (e *Engine) updateOwnExclusion(interval time.Duration) {
	roundTrips := e.summarizeVoterRoundTrips()
	e.exclusion.meter.AddSample(e.clock.now, interval, e.findSlowCause(roundTrips), e.hasLateAcknowledgements(roundTrips), e.timing)
	var cause policy.SlowCause
	var answeringCount, excludingCount int
	for _, p := range e.peerList {
		// A voter that is cut off lacks the reports of the other sites, so its own decision does not count.
		if p.subscribedRangeCount > 0 && e.isAnswering(p) && (p != e.self || e.healthMonitor.isolatedSince == 0) {
			if answeringCount++; p.exclusionCause != policy.NotSlow {
				cause, excludingCount = p.exclusionCause, excludingCount+1
			}
		}
	}
	isExcluded := 2*excludingCount > answeringCount
	if e.exclusion.cause = policy.NotSlow; isExcluded {
		e.exclusion.cause = cause
	}
	switch wasExcluded := e.exclusion.isExcluded.Swap(isExcluded); {
	case isExcluded && !wasExcluded:
		e.counters.ExclusionCount++
		for _, r := range e.replicaList {
			r.reconcileRelaying()
		}
		e.logger.Warn("this node is excluded because it does not keep up", "cause", cause.String(), "feed_lag", e.healthMonitor.feedLag, "longest_round_trip", roundTrips.longest)
	case wasExcluded && !isExcluded:
		e.logger.Info("this node is no longer excluded")
	}
	e.updateInboundShare(interval)
}

// getSlowness combines the holder's reports. Each pause delays the writes in progress, so frequent ones need no lag to count.
func (s *voterStream) getSlowness(medianPauseTotal time.Duration) policy.Slowness {
	switch {
	case s.load.isStealOutlier, s.pauses.Level >= policy.FrequentPauses && s.pauses.IsOutlier(medianPauseTotal, s.exclusion.WithholdsGrants):
		return policy.Slowness{Cause: policy.SlowCPU, Level: policy.DelayingWrites}
	case s.isLagging && s.slowness.Cause == policy.NotSlow:
		return policy.Slowness{Cause: policy.UnattributedLag, Level: policy.PersistentlySlow}
	default:
		return s.slowness
	}
}

func (p *peer) isSubscriber() bool {
	return p.voterStream != nil && p.voterStream.subscriptionCount > 0
}

// getSlowSiteShare counts each site by the share of its nodes that isSlow accepts.
func (e *Engine) getSlowSiteShare(isSlow func(*voterStream) bool) float64 {
	var slowWeight, totalWeight float64
	for _, p := range e.peerList {
		if node := e.cluster.GetNode(p.id); node != nil && p.isSubscriber() {
			weight := 1 / float64(max(len(e.cluster.GetSiteNodes(node.Site)), 1))
			if totalWeight += weight; isSlow(p.voterStream) {
				slowWeight += weight
			}
		}
	}
	return slowWeight / max(totalWeight, 1)
}

// findStealOutliers marks the holders whose acknowledgements a hypervisor delays. Their other threads keep running, so they report no pauses.
// A voter must also stall more than the median voter, for whose acknowledgement a commit waits anyway.
func (e *Engine) findStealOutliers() {
	means, voterMeans := make([]time.Duration, 0, 128), make([]time.Duration, 0, 16)
	for _, p := range e.peerList {
		if p.isSubscriber() {
			average := &p.voterStream.load.stealAverage
			average.AddSample(e.clock.now, p.voterStream.load.steal, e.timing)
			if means = append(means, average.GetMean()); p.subscribedRangeCount > 0 {
				voterMeans = append(voterMeans, average.GetMean())
			}
		}
	}
	median, voterMedian := getUpperMedian(means), getUpperMedian(voterMeans)
	for _, p := range e.peerList {
		if s, usualMean := p.voterStream, median; s != nil {
			if p.subscribedRangeCount > 0 {
				usualMean = max(median, voterMedian)
			}
			s.load.isStealOutlier = s.load.stealAverage.IsOutlier(usualMean, s.load.isStealOutlier)
		}
	}
}

// excludeSlowHolders is the voter's decision.
func (e *Engine) excludeSlowHolders() {
	e.findStealOutliers()
	if !slices.ContainsFunc(e.peerList, func(p *peer) bool {
		return p.voterStream != nil && (p.voterStream.exclusion.IsExcluded() || p.voterStream.getSlowness(0).Cause != policy.NotSlow)
	}) {
		return
	}
	medianPauseTotal := e.getMedianPauseTotal((*peer).isSubscriber)
	slowShare := e.getSlowSiteShare(func(s *voterStream) bool { return s.getSlowness(medianPauseTotal).Cause != policy.NotSlow })
	e.exclusion.limiter.RecordSlowShare(e.clock.now, slowShare, e.timing)
	e.exclusion.laggingLimiter.RecordSlowShare(e.clock.now, e.getSlowSiteShare(func(s *voterStream) bool { return s.isLagging }), e.timing)
	for _, p := range e.peerList {
		s := p.voterStream
		if s == nil {
			continue
		}
		var next policy.Exclusion
		if limiter := &e.exclusion.limiter; p.isSubscriber() {
			if s.isLagging && s.exclusion.IsExcluded() {
				limiter = &e.exclusion.laggingLimiter
			}
			next = limiter.DecideExclusion(e.clock.now, s.getSlowness(medianPauseTotal))
		}
		if next.IsExcluded() != s.exclusion.IsExcluded() || next.WithholdsGrants != s.exclusion.WithholdsGrants {
			e.logger.Info("the exclusion of a holder changed", "holder", e.getNodeName(p.id), "is_excluded", next.IsExcluded(),
				"cause", next.Cause.String(), "withholds_grants", next.WithholdsGrants)
		}
		s.exclusion = next
	}
}
