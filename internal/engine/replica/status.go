package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

// GetStatus describes the node. Its cost grows with the number of ranges.
func (e *Engine) GetStatus() status.Protocol {
	result := e.buildStatus(e.replicaList)
	result.Blockages = e.listBlockages()
	for _, blockage := range result.Blockages {
		result.BlockedRangeCount += blockage.RangeCount
	}
	result.IsReady = result.LeasedRangeCount == result.RangeCount && result.LeaderlessRangeCount == 0 &&
		result.RecoveringRangeCount == 0 && !result.IsDraining && !result.IsExcluded && !slices.ContainsFunc(e.replicaList, (*replica).isInPausedMinority) &&
		(result.VoterRangeCount == 0 || e.hasStartHorizonPassed())
	return result
}

// hasStartHorizonPassed reports whether this voter's promises no longer delay writes (rule R9). A rolling restart must wait for that.
func (e *Engine) hasStartHorizonPassed() bool {
	return e.clock.reading.GetMinAge(e.startedAt) >= clock.AddDriftMargin(lease.GetHorizon(e.maxTiming.Period))
}

// GetStatusWithoutRanges is GetStatus with zero in every field that needs a pass over the ranges.
func (e *Engine) GetStatusWithoutRanges() status.Protocol { return e.buildStatus(nil) }

func (e *Engine) buildStatus(replicas []*replica) status.Protocol {
	e.readClock()
	result := status.Protocol{
		IsDraining: e.healthMonitor.drainStartedAt != 0, LeaderRangeCount: e.leadership.rangeCount, Counters: e.counters,
		GrantDurationMs: convertToMilliseconds(e.leases.grantDuration), FeedLagMs: convertToMilliseconds(e.healthMonitor.feedLag),
	}
	for _, p := range e.peerList {
		result.TransitDelayMs = max(result.TransitDelayMs, convertToMilliseconds(e.getTransitDelay(p)))
	}
	result.MaxRoundTripMs = convertToMilliseconds(e.timing.GetMaxRoundTrip())
	result.CopyProgress = e.getCopyProgress()
	e.addClockToStatus(&result)
	if e.leadership.rangeCount > 0 && e.visibility.Load().Mode != ScheduleNone {
		result.LeadMs = convertToMilliseconds(e.scheduler.visibility.GetLead())
	}
	result.WaitedReadCount += e.repeatedReadCount.Load()
	result.RefusedWriteCount += e.earlyRefusal.refusedCount.Load()
	result.ReadClockWaitUs += e.clockWaitMicroseconds.Load()
	result.Exclusion = describeExclusion(e.exclusion.cause)
	result.IsPausing = e.slowNode.isSlowVoter || e.isStarved()
	result.IsCongested, result.QueueingLevel, result.Utilization = e.congestionMonitor.isCongested, e.congestionMonitor.load.Level, e.congestionMonitor.load.Last.Utilization
	if e.leadership.rangeCount > 0 {
		result.WriteRateLimit = e.leadership.admission.GetRateLimit()
	}
	blocking := map[topology.NodeID]time.Duration{}
	sourceRangeCounts := map[*peer]int{}
	for _, r := range replicas {
		r.addToStatus(&result)
		sourceRangeCounts[r.getFeedSource()]++
		if r.isVoting() && r.state.IsLoaded && r.state.ReleasedIndex < r.state.Log.GetLastIndex() {
			blocking[r.voter.releaseTracker.Blocker] = max(blocking[r.voter.releaseTracker.Blocker], e.clock.now.Sub(r.state.Log.GetEntry(r.state.ReleasedIndex+1).CommittedAt))
		}
	}
	for _, p := range e.peerList {
		node := e.cluster.GetNode(p.id)
		if p == e.self || node == nil || p.holderStream == nil && p.voterStream == nil && blocking[p.id] == 0 {
			continue
		}
		described := status.Peer{
			Name: node.Name, Site: node.Site, IsLive: p.isResponsive(), IsVoter: p.subscribedRangeCount > 0,
			IsAnswering: e.isAnswering(p), SourceRangeCount: sourceRangeCounts[p],
			RoundTripMs: convertToMilliseconds(p.roundTrip.GetEstimate()), BlockingMs: convertToMilliseconds(blocking[p.id]),
		}
		if s := p.voterStream; s != nil {
			described.IsGranted, described.Exclusion = s.isGranted, describeExclusion(s.exclusion.Cause)
			if p.holderStream == nil {
				described.IsLive = e.clock.now.Sub(s.lastRequestAt) < e.timing.GetSilenceTimeout()
				described.RoundTripMs = convertToMilliseconds(s.roundTrip)
			}
		}
		result.Peers = append(result.Peers, described)
	}
	return result
}

func describeExclusion(cause policy.SlowCause) status.Exclusion {
	return status.Exclusion{IsExcluded: cause != policy.NotSlow, ExclusionCause: cause.String()}
}

func (r *replica) addToStatus(result *status.Protocol) {
	e := r.engine
	configured := e.cluster.GetVoters(r.id)
	awaitsVoterChange := r.voter != nil && (r.voter.addition.roleEndsAt != 0 || r.voter.leader != nil && !slices.Equal(r.voter.log.LatestVoters, configured))
	if r.isPlaced != r.state.IsLoaded || r.state.IsLoaded && (!slices.Equal(r.getVoters(), configured) || r.state.GetCommittedMembership().RemovedVoter != 0) ||
		awaitsVoterChange {
		result.MovingRangeCount++
	}
	if r.voter != nil {
		result.VoterRangeCount++
	}
	if (!r.isVoting() || r.isStoreBehindLog) && (r.voter != nil || slices.Contains(r.getVoters(), e.self.id)) {
		result.RecoveringRangeCount++
	}
	if !r.isPlaced {
		return
	}
	result.RangeCount++
	if r.follower.relay.isOnlySource {
		result.RelayedRangeCount++
	}
	if r.lease.IsValid(e.clock.now) {
		result.LeasedRangeCount++
	}
	if r.getWriteTarget() == nil && !r.hasRelayedLeader() {
		result.LeaderlessRangeCount++
	}
	voters := r.getVoters()
	if liveCount := e.countLiveVoters(voters); !r.hasLiveMajority() && !r.mayRegainMajority() {
		result.UnavailableRangeCount++
	} else if liveCount < len(voters) && liveCount <= rangelog.GetMajority(len(voters)) {
		result.AtRiskRangeCount++
	}
}

// hasRelayedLeader reports whether only this node has lost the leader, so that the other voters relay its writes. They
// would have replaced a failed leader within a lease period.
func (r *replica) hasRelayedLeader() bool {
	e, leader := r.engine, r.leaderHint
	return leader != nil && !leader.isLive && e.clock.now.Sub(e.leases.lastPeerChangeAt) > e.timing.Period && r.hasElectableMajority()
}

// ResourceUsage is the work and memory that an engine holds for requests in progress. It is zero in an idle engine.
type ResourceUsage struct {
	ActiveRangeCount                             int
	OperationBytes, ProposalBytes, UnstoredBytes int64
}

// GetResourceUsage returns the current ResourceUsage.
func (e *Engine) GetResourceUsage() ResourceUsage {
	return ResourceUsage{len(e.activeReplicas), e.origin.operationBytes, e.leadership.proposalBytes, e.stateWriter.unstoredBytes}
}
