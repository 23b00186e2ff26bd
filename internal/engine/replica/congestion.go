package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

const (
	maxBatchingLevel = 3
	// maxStartingBulkOriginCount origins can start a bulk load at once without exceeding the bulk rate.
	maxStartingBulkOriginCount = 8
)

// congestionState is the backpressure on writes.
type congestionState struct {
	load                                               policy.Load
	lastOverloadAt, lastUncongestedAt, lastCongestedAt clock.Instant
	batchingLevel                                      uint8 // Each level adds half of the normal flush interval.
	batchingChangedAt                                  clock.Instant
	saturatedShare                                     float64     // Of the last second or so.
	appendedCost                                       policy.Cost // Of all commands that have entered the Raft logs.
	originLimits                                       policy.OriginLimits
	isCongested                                        bool // This node, as it reports to the voters.
	isUplinkFull                                       bool
	lastUnqueuedAt, nextLogAt                          clock.Instant
	detector                                           policy.CongestionDetector
	pacer                                              policy.MessagePacer
	votedRanges, ledRanges                             lateEntryCounter
	excusesNoStallUntil, lastWriteOutageAt             clock.Instant
	// status is GeneralCongestion while most voters or most sites have a queue, whatever its cause.
	status policy.Congestion
}

// RecordLoad tells the engine how long work waits for it and for a CPU. Only the Host can measure that.
func (e *Engine) RecordLoad(sample policy.LoadSample) {
	e.congestionMonitor.load.AddSample(sample)
	e.slowNode.steal.AddSample(sample)
}

// hasStandingQueue reports whether this node has a queue that the stalls of its machine do not explain.
func (e *Engine) hasStandingQueue() bool {
	return e.congestionMonitor.isCongested && (!e.slowNode.steal.ExplainsCongestion() || !e.excusesStalls())
}

// excusesStalls is false for a while after writes have certainly queued between the voters. The jitter may then be a part of
// that queue, as in a starved network stack.
func (e *Engine) excusesStalls() bool { return e.clock.now >= e.congestionMonitor.excusesNoStallUntil }

// getVoterJitter returns the upper median of the jitter to the other voters. A commit needs only half of them.
func (e *Engine) getVoterJitter() time.Duration {
	estimates := make([]time.Duration, 0, 16)
	for _, p := range e.peerList {
		if p != e.self && p.subscribedRangeCount > 0 && p.isLive {
			estimates = append(estimates, p.jitter.GetEstimate(e.clock.now))
		}
	}
	return getUpperMedian(estimates)
}

// getUtilizationPercent counts a full uplink or disk as a full CPU.
func (e *Engine) getUtilizationPercent() uint64 {
	if e.hasStandingQueue() && (e.congestionMonitor.isUplinkFull || e.hasDiskQueue()) {
		return 100
	}
	return uint64(100 * e.slowNode.steal.GetUtilization())
}

// holderLoad is what a voter knows of a holder's load.
type holderLoad struct {
	utilization       float64
	transitDelay      time.Duration // Of this voter's proposals.
	lastBulkBacklogAt clock.Instant
	steal             policy.StealReport
	stealAverage      policy.StealAverage
	isStealOutlier    bool
}

func (e *Engine) buildLoadReport(voter *peer) message.LoadReport {
	return message.LoadReport{
		UtilizationPercent: e.getUtilizationPercent(), TransitDelay: e.getTransitDelay(voter), BulkBacklog: uint64(voter.window.queue.GetCost(policy.BulkClass)),
	}
}

func (e *Engine) receiveLoadReport(s *voterStream, report message.LoadReport) {
	s.load.utilization, s.load.transitDelay, s.load.steal = float64(report.UtilizationPercent)/100, report.TransitDelay, policy.StealReport{}
	if report.BulkBacklog > 0 {
		s.load.lastBulkBacklogAt = e.clock.now
	}
}

// getOverloadLeadMargin returns the addition to the lead that hides from reads the queues that a steep rise of the load can cause,
// and the delay of paced messages.
func (e *Engine) getOverloadLeadMargin() time.Duration {
	if !e.leadership.admission.NeedsLeadMargin(e.clock.now) && !e.isPaced() || e.isFailoverRecent() {
		return 0
	}
	return e.grants.maxHolderRoundTrip
}

// loadSummary describes the nodes that this node's proposals load.
type loadSummary struct {
	nodes                                       []policy.NodeLoad
	demands                                     []policy.Cost
	voterCount, bulkOriginCount, lateVoterCount int
	backlogCount                                int  // Holders whose feed waits for its window.
	hasLaggingVoter                             bool // The entries between it and this node queue for long.
	utilizationSum, voterUtilizationSum         float64
}

func (e *Engine) summarizeLoad() (load loadSummary) {
	for _, p := range e.peerList {
		s := p.voterStream
		if s == nil || e.clock.now.Sub(s.lastRequestAt) > e.timing.Period {
			continue
		}
		node := policy.NodeLoad{
			IsVoter: p.subscribedRangeCount > 0, IsLeader: p == e.self, Steal: s.load.steal,
			IsCongested: s.isCongested, Utilization: s.load.utilization, TransitDelay: s.load.transitDelay, ReverseDelay: e.getTransitDelay(p),
		}
		node.IsCongested = node.IsCongested && s.subscriptionCount > 0 // A relay's one follower would be a majority.
		node.IsCatchingUp = !node.IsLeader && (!s.isGranted && !s.exclusion.IsExcluded() || node.IsVoter && (p.health >= impaired || p.isCatchingUp))
		if configured := e.cluster.GetNode(p.id); configured != nil {
			node.Site = configured.Site
		}
		load.nodes, load.utilizationSum = append(load.nodes, node), load.utilizationSum+node.Utilization
		if node.IsVoter {
			load.voterCount, load.voterUtilizationSum = load.voterCount+1, load.voterUtilizationSum+node.Utilization
			load.hasLaggingVoter = load.hasLaggingVoter || max(node.TransitDelay, node.ReverseDelay) > e.timing.GetMaxRoundTrip()
			if p != e.self && p.queueDelay > e.timing.GetRenewalInterval() {
				load.lateVoterCount++
			}
		}
		if s.load.lastBulkBacklogAt != 0 && e.clock.now.Sub(s.load.lastBulkBacklogAt) < e.timing.Period {
			load.bulkOriginCount++
		}
		if s.demand > 0 {
			load.demands = append(load.demands, s.demand)
		}
		if len(s.feed.heldReplicas) > 0 && s.subscriptionCount > 0 && !s.exclusion.IsExcluded() {
			load.backlogCount++
		}
	}
	return load
}

// getMeanUtilization returns that of the voters or of all nodes, whichever is higher.
func (load *loadSummary) getMeanUtilization() float64 {
	return max(load.utilizationSum/float64(max(len(load.nodes), 1)), load.voterUtilizationSum/float64(max(load.voterCount, 1)))
}

// isUplinkFull reports whether most followers wait for their windows, or the replies of every other voter are late.
func (load *loadSummary) isUplinkFull(followerCount int) bool {
	return load.backlogCount > 1 && 2*load.backlogCount > followerCount ||
		followerCount > 1 && load.lateVoterCount > 1 && load.lateVoterCount >= load.voterCount-1
}

func (e *Engine) hasDiskQueue() bool {
	return e.stateWriter.unstoredBytes > e.options.MemoryBytes/64 || e.logWriter.GetDelay(e.clock.now) > e.timing.GetSilenceTimeout()
}

// findQueue returns the resource for which work queues at this node, or the empty string.
func (e *Engine) findQueue() string {
	switch {
	case e.congestionMonitor.load.IsSaturated():
		return "CPU"
	case e.hasDiskQueue():
		return "disk"
	case e.congestionMonitor.isUplinkFull:
		return "network"
	case e.healthMonitor.isLagging || e.healthMonitor.feedLag > e.timing.GetSilenceTimeout():
		return "feed"
	default:
		return ""
	}
}

// updateOwnCongestion counts only a standing queue. One that a burst or a pause of this node has left drains by itself.
func (e *Engine) updateOwnCongestion(isUplinkFull bool) {
	e.congestionMonitor.isUplinkFull = isUplinkFull
	resource, wasCongested := e.findQueue(), e.congestionMonitor.isCongested
	if resource == "" {
		e.congestionMonitor.lastUnqueuedAt = e.clock.now
	}
	e.congestionMonitor.isCongested = e.clock.now.Sub(e.congestionMonitor.lastUnqueuedAt) > e.timing.GetSilenceTimeout()
	if e.congestionMonitor.isCongested && !wasCongested && e.clock.now >= e.congestionMonitor.nextLogAt {
		e.congestionMonitor.nextLogAt = e.clock.now.Add(e.timing.Period)
		e.logger.Info("work is queueing", "resource", resource, "engine_delay", e.congestionMonitor.load.Last.QueueDelay, "feed_lag", e.healthMonitor.feedLag, "utilization_percent", e.getUtilizationPercent())
	}
}

func (e *Engine) updateCongestion() {
	load := e.summarizeLoad()
	e.updateOwnCongestion(load.isUplinkFull(e.grants.followerCount))
	e.congestionMonitor.status = policy.NoCongestion
	if e.congestionMonitor.detector.IsMajority(load.nodes, func(node policy.NodeLoad) bool { return node.IsCongested }) {
		e.congestionMonitor.status, e.congestionMonitor.lastCongestedAt = policy.GeneralCongestion, e.clock.now
	}
	// The elections after a failure congest the voters briefly, and must not slow themselves down.
	if e.congestionMonitor.status != policy.GeneralCongestion {
		e.congestionMonitor.lastUncongestedAt = e.clock.now
	} else if e.clock.now.Sub(e.congestionMonitor.lastUncongestedAt) > e.timing.GetMaxRoundTrip() || e.isOverloadRecent() {
		e.congestionMonitor.lastOverloadAt = e.clock.now
	}
	e.congestionMonitor.votedRanges.finishTick(e.clock.now, e.self.subscribedRangeCount)
	e.congestionMonitor.ledRanges.finishTick(e.clock.now, e.leadership.rangeCount)
	hasLateEntries := e.hasLateEntries(&e.congestionMonitor.votedRanges) || e.hasLateEntries(&e.congestionMonitor.ledRanges)
	if hasLateEntries || load.hasLaggingVoter {
		e.congestionMonitor.excusesNoStallUntil = e.clock.now.Add(5 * e.timing.Period)
	}
	var jitter time.Duration
	if e.excusesStalls() {
		jitter = e.getVoterJitter()
	}
	e.leadership.admission.SetLateFeed(slices.ContainsFunc(e.peerList, func(p *peer) bool {
		return p.isSubscriber() && p.voterStream.slowness.Cause == policy.SlowNetwork
	}))
	previousMargin := e.getOverloadLeadMargin()
	e.leadership.admission.UpdateRates(e.clock.now, policy.Feedback{
		Congestion:      e.congestionMonitor.detector.DetectCongestion(e.clock.now, e.timing, load.nodes),
		HasTransitQueue: e.congestionMonitor.detector.HasTransitQueue(), HasDelayedReads: e.options.HasDelayedReads,
		Utilization: load.getMeanUtilization(), AppendedCost: e.congestionMonitor.appendedCost,
		CommitDelay: e.leases.maxRoundTrip + 2*e.logWriter.GetLastWriteDuration(),
		Jitter:      jitter, RangeShare: float64(e.leadership.rangeCount) / float64(max(e.self.subscribedRangeCount, 1)),
		HasLateEntries: hasLateEntries,
		LeaderCount:    load.voterCount, HasBulkBacklog: load.bulkOriginCount > 0, Delay: e.grants.maxHolderRoundTrip/2 + 3*e.timing.GetRenewalInterval(),
	})
	e.congestionMonitor.originLimits = e.leadership.admission.GetOriginLimits(load.demands, cmp.Or(load.bulkOriginCount, min(len(load.nodes), maxStartingBulkOriginCount)))
	if e.updateFlushInterval(); e.getOverloadLeadMargin() > previousMargin { // The queues grow further until the next tick.
		e.updateLead()
	}
}

// isOverloadRecent reports whether most voters, or most sites, were congested within the last period.
func (e *Engine) isOverloadRecent() bool {
	return e.congestionMonitor.lastOverloadAt != 0 && e.clock.now.Sub(e.congestionMonitor.lastOverloadAt) < e.timing.Period
}

// updateFlushInterval keeps the delay of batching small against the round trips. A voter's cost is mostly per
// message, so while it is short of CPU it batches for longer, and its holders follow.
func (e *Engine) updateFlushInterval() {
	interval := policy.GetFlushInterval(max(e.leases.maxRoundTrip, e.grants.maxHolderRoundTrip))
	e.congestionMonitor.saturatedShare += (float64(wire.EncodeBool(e.congestionMonitor.load.IsSaturated())) - e.congestionMonitor.saturatedShare) / 16
	switch {
	case e.clock.now.Sub(e.congestionMonitor.batchingChangedAt) < e.timing.Period:
	case e.congestionMonitor.saturatedShare > 0.5 && e.congestionMonitor.batchingLevel < maxBatchingLevel && e.leadership.rangeCount+e.grants.followerCount > 0:
		e.congestionMonitor.batchingLevel, e.congestionMonitor.batchingChangedAt = e.congestionMonitor.batchingLevel+1, e.clock.now
	case e.congestionMonitor.saturatedShare < 0.02 && e.congestionMonitor.batchingLevel > 0:
		e.congestionMonitor.batchingLevel, e.congestionMonitor.batchingChangedAt = e.congestionMonitor.batchingLevel-1, e.clock.now
	}
	level := e.congestionMonitor.batchingLevel
	for _, p := range e.peerList {
		if p.subscribedRangeCount > 0 && p.isLive {
			level = max(level, p.batchingLevel)
		}
	}
	e.updateMessagePacer()
	e.flushInterval = max(interval+interval*time.Duration(level)/2, e.getPacingInterval())
}

// updateMessagePacer counts the delays only of voters that are short of CPU. Fewer messages would shorten no other.
func (e *Engine) updateMessagePacer() {
	queueDelays, voterCount := make([]time.Duration, 0, 16), 0
	backlog := e.getStarvedQueueDelay()
	for _, p := range e.peerList {
		if p == e.self || p.subscribedRangeCount == 0 || !e.isAnswering(p) {
			continue
		}
		backlog = max(backlog, p.starvedQueueDelay)
		if voterCount++; p.isCongested || p.feedPath.utilization > policy.SaturatedUtilization {
			queueDelays = append(queueDelays, p.queueDelay-p.holdTime)
		}
	}
	e.congestionMonitor.pacer.AddSample(queueDelays, backlog, voterCount, e.timing)
}

// getPacingInterval ignores the short delays of a write overload, which admission ends without slowing every write.
func (e *Engine) getPacingInterval() time.Duration {
	if !e.isPaced() {
		return 0
	}
	return e.congestionMonitor.pacer.GetInterval()
}

// isPaced reports whether most voters are too saturated for a lease request at every tick.
func (e *Engine) isPaced() bool {
	return e.congestionMonitor.pacer.GetInterval() > e.timing.GetRenewalInterval()
}

// allowEarlyFlush lets the next flush precede the end of the flush interval, but not that of the pacing interval.
func (e *Engine) allowEarlyFlush() {
	e.nextFlushAt = min(e.nextFlushAt, max(e.clock.now, e.lastFlushAt.Add(e.getPacingInterval())))
}

// getStandingQueueDelay returns how long calls wait for the engine, or zero unless this node is congested.
func (e *Engine) getStandingQueueDelay() time.Duration {
	if !e.congestionMonitor.isCongested {
		return 0
	}
	return e.congestionMonitor.load.Last.QueueDelay
}

// getStarvedQueueDelay returns the queue of a starved voter. Lease requests pass it, so their delay does not show it to the holders.
func (e *Engine) getStarvedQueueDelay() time.Duration {
	if !e.isStarved() || e.self.subscribedRangeCount == 0 {
		return 0
	}
	return e.getStandingQueueDelay()
}

// isOnlySaturatedVoter reports whether proposals and acknowledgements wait here for longer than the silence timeout. No
// other node detects that, because lease messages pass them.
func (e *Engine) isOnlySaturatedVoter() bool {
	hasStandingQueue := e.getStandingQueueDelay() > e.timing.GetSilenceTimeout()*3/2 && !e.isStallRecent()
	// One voter is the last to drain the queues of an overload.
	followsOverload := e.congestionMonitor.lastCongestedAt != 0 && e.clock.now.Sub(e.congestionMonitor.lastCongestedAt) < e.timing.Period
	// A step in load saturates all voters at about the same time, but their utilization is reported before their congestion.
	mayPrecedeReports := e.clock.now.Sub(e.congestionMonitor.lastUnqueuedAt) < e.timing.Period/2
	// A hot range would saturate its next leader too, whose admission would have to find the rate again.
	hasHotRange := e.leadership.admission.HasLoadConcentration(e.clock.now)
	return hasStandingQueue && e.self.subscribedRangeCount > 0 && e.leases.subscribedVoterCount > 1 && !followsOverload && !hasHotRange &&
		!slices.ContainsFunc(e.peerList, func(p *peer) bool {
			return p != e.self && p.subscribedRangeCount > 0 && p.isLive && (p.isCongested || e.isDelayed(p) || mayPrecedeReports && p.feedPath.utilization > busyUtilization)
		})
}
