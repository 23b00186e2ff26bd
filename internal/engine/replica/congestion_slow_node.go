package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// slowNodeState keeps a node that its machine pauses or starves from delaying the other sites.
type slowNodeState struct {
	pauses      policy.PauseMeter
	lastCPUTime time.Duration
	steal       policy.StealMeter
	// saturatedUntil outlasts the queue that steal has caused, which the hand-over of the leaderships ends.
	saturatedUntil, lastMajoritySlowAt, lastOrdinaryStealAt clock.Instant
	// isSlowVoter is set while this node pauses repeatedly, and most voters do not.
	isSlowVoter bool
	// lastLateReleaseAt is when an entry of this leader last waited for longer than a holder's failure explains.
	lastLateReleaseAt clock.Instant
}

// measurePause takes the time since the last tick. The CPU time that the process has used meanwhile is no pause, so a
// node that its own work saturates keeps its roles: another node would be as slow with them.
func (e *Engine) measurePause(interval time.Duration) {
	cpuTime := e.options.Host.GetCPUTime()
	runnableTime := interval - e.timing.GetRenewalInterval()
	if e.hasBacklog() { // It was runnable all the time, and half of a CPU is a fair share.
		runnableTime = max(runnableTime, interval/2)
	}
	previousLevel := e.slowNode.pauses.Level
	e.slowNode.pauses.AddInterval(interval, runnableTime-(cpuTime-e.slowNode.lastCPUTime))
	e.slowNode.lastCPUTime = cpuTime
	e.slowNode.steal.AddTick(interval, e.hasDiskQueue(), e.timing)
	if previousLevel == policy.RarePauses && e.slowNode.pauses.Level != previousLevel {
		e.logger.Warn("the process is paused or starved of CPU time repeatedly; check the machine's CPU steal, quota and other processes",
			"recent_pause_total", e.slowNode.pauses.Total.Truncate(time.Millisecond))
	}
}

func (e *Engine) isStarved() bool { return e.slowNode.pauses.Level == policy.FrequentPauses }

// getMedianPauseTotal returns the upper median of the holders that isCounted accepts.
func (e *Engine) getMedianPauseTotal(isCounted func(*peer) bool) time.Duration {
	var totals []time.Duration
	for _, p := range e.peerList {
		if p.voterStream != nil && isCounted(p) {
			totals = append(totals, p.voterStream.pauses.Total)
		}
	}
	return getUpperMedian(totals)
}

// getUpperMedian sorts durations, and returns zero if there is none.
func getUpperMedian(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}

func (e *Engine) updateSlowVoter() {
	wasSlow := e.slowNode.isSlowVoter
	if e.slowNode.isSlowVoter = false; e.slowNode.pauses.Level >= policy.RepeatedPauses && e.self.subscribedRangeCount > 0 {
		median := e.getMedianPauseTotal(func(p *peer) bool { return p.subscribedRangeCount > 0 })
		e.slowNode.isSlowVoter = e.slowNode.pauses.IsOutlier(median, wasSlow)
	}
	e.updateStealSaturation()
	e.slowNode.isSlowVoter = e.slowNode.isSlowVoter || e.clock.now < e.slowNode.saturatedUntil
}

// updateStealSaturation compares this voter's steal with that of a majority of the voters. It is slow if it has much less CPU time
// than they do, or if work queues here while they keep up with under half of its steal. Stalls of single CPUs do not count as
// pauses, since the other threads keep running.
func (e *Engine) updateStealSaturation() {
	state, steal := &e.slowNode, e.slowNode.steal.StealReport
	isMajority := func(isCounted func(*peer, *voterStream) bool) bool {
		count := 0
		for _, p := range e.peerList {
			if p != e.self && p.subscribedRangeCount > 0 && p.voterStream != nil && isCounted(p, p.voterStream) {
				count++
			}
		}
		return 2*count > e.leases.subscribedVoterCount
	}
	if steal.Percent == 0 || e.self.subscribedRangeCount == 0 {
		state.lastOrdinaryStealAt = e.clock.now
		return
	}
	if !isMajority(func(_ *peer, s *voterStream) bool { return steal.LeavesLessCPUThan(s.load.steal) }) {
		state.lastOrdinaryStealAt = e.clock.now
	}
	if !isMajority(func(p *peer, s *voterStream) bool {
		return 2*s.load.steal.Percent < steal.Percent && p.isLive && p.health < impaired && (!s.isCongested || s.load.steal.ExplainsCongestion())
	}) {
		state.lastMajoritySlowAt = e.clock.now
	}
	isSaturated := steal.HasStandingQueue && e.clock.now.Sub(state.lastMajoritySlowAt) > e.timing.Period
	if steal.HasLongStalls(e.timing) && (isSaturated || e.clock.now.Sub(state.lastOrdinaryStealAt) > e.timing.Period) {
		state.saturatedUntil = e.clock.now.Add(5 * e.timing.Period)
	}
}

// isImpairmentCommon reports whether this node's health only shows a starvation or a load that most voters share.
func (e *Engine) isImpairmentCommon() bool {
	level := e.healthMonitor.level
	return !e.slowNode.isSlowVoter && level <= impaired && (e.isPaced() || level != healthy && e.isStarved() || level == impaired && e.isOverloadRecent())
}

// isSheddingWrites reports whether this leader refuses writes to keep its CPU time for the leases. A starved machine may
// not even carry the lowest rate of admission.
func (e *Engine) isSheddingWrites() bool {
	return e.isStarved() && e.congestionMonitor.load.IsSaturated() && e.slowNode.lastLateReleaseAt >= e.lastTickAt
}

// areReleasesLate reports whether this leader's entries have recently taken most of a candidacy. Votes would take at least as long.
func (e *Engine) areReleasesLate() bool {
	return e.slowNode.lastLateReleaseAt != 0 && e.clock.now.Sub(e.slowNode.lastLateReleaseAt) < e.timing.Period
}
