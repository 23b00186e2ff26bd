package replica

import (
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/policy"
	"leasekv/internal/wire"
)

const maxBatchingLevel = 3

// congestionState is the backpressure on writes.
type congestionState struct {
	lastOverloadAt, lastUncongestedAt clock.Instant
	batchingLevel                     uint8 // Each level adds half of the normal flush interval.
	batchingChangedAt                 clock.Instant
	shortOfCPUShare                   float64 // Of the last second or so.
	isShortOfCPU                      bool
	utilization                       float64
	appendCount                       int     // Commands that entered the Raft logs in this tick.
	appendRate                        float64 // Of those commands, per second.
	busyOriginCount                   int
	isCongested                       bool              // This node, as it reports to the voters.
	congestion                        policy.Congestion // The nodes that this node's proposals load.
}

// SetCPUPressure tells the engine the share of its CPUs that the process uses, and whether it is short of CPU.
// Only the Host can measure that.
func (e *Engine) SetCPUPressure(utilization float64, isShortOfCPU bool) {
	e.utilization, e.isShortOfCPU = utilization, isShortOfCPU
}

// congestionCounts counts the nodes of one role by what they last reported.
type congestionCounts struct{ count, congestedCount, laggingCount int }

func (c *congestionCounts) addNode(s *voterStream) {
	c.count++
	if s.isCongested {
		c.congestedCount++
	}
	if s.isLagging {
		c.laggingCount++
	}
}

// loadSummary describes the nodes that this node's proposals load.
type loadSummary struct {
	holders, voters congestionCounts
	// settledVoters leaves out those that are recovering, which must not slow the others.
	settledVoters   congestionCounts
	utilization     float64 // Of the busiest of those.
	demand          policy.Ticket
	busyOriginCount int
	backlogCount    int // Holders whose feed waits for its window.
}

func (e *Engine) summarizeLoad() loadSummary {
	load := loadSummary{utilization: e.utilization}
	for _, p := range e.peerList {
		s := p.voterStream
		if s == nil || e.now.Sub(s.lastRequestAt) > e.timing.Period {
			continue
		}
		load.holders.addNode(s)
		if p.linkCount > 0 {
			load.voters.addNode(s)
			if p.health < impaired && !p.isCatchingUp {
				load.settledVoters.addNode(s)
				load.utilization = max(load.utilization, p.utilization)
			}
		}
		load.demand += s.demand
		if s.demand > policy.MinWindow {
			load.busyOriginCount++
		}
		if len(s.heldFeeds) > 0 {
			load.backlogCount++
		}
	}
	return load
}

func (e *Engine) updateCongestion() {
	load := e.summarizeLoad()
	e.busyOriginCount = load.busyOriginCount
	e.isCongested = e.isShortOfCPU || e.isLagging || e.unstoredBytes > e.options.MemoryBytes/64 ||
		e.getLogWriteDelay() > e.timing.GetSilenceTimeout() || load.backlogCount > 1 && 2*load.backlogCount > e.followerCount
	switch holders := load.holders; {
	case 2*load.voters.congestedCount > load.voters.count || holders.congestedCount > 1 && 3*holders.congestedCount > holders.count:
		e.congestion = policy.GeneralCongestion
	case load.settledVoters.congestedCount > 0 || e.isCongested:
		e.congestion = policy.PartialCongestion
	default:
		e.congestion = policy.NoCongestion
	}
	// The elections after a failure congest the voters briefly, and must not slow themselves down.
	if e.congestion != policy.GeneralCongestion {
		e.lastUncongestedAt = e.now
	} else if e.now.Sub(e.lastUncongestedAt) > e.timing.GetMaxRoundTrip() || e.isOverloadRecent() {
		e.lastOverloadAt = e.now
	}
	// Slowing a modest demand would refuse ordinary traffic on a busy machine, and relieve it little.
	pacedCongestion, utilization := e.congestion, load.utilization
	e.appendRate += (float64(e.appendCount)/e.timing.GetRenewalInterval().Seconds() - e.appendRate) / 4
	e.appendCount = 0
	if load.demand < policy.PacingThresholdDemand && e.appendRate < policy.PacingThresholdRate && 2*load.voters.laggingCount <= load.voters.count {
		pacedCongestion, utilization = policy.NoCongestion, 0
		e.admission.ResetCongestionAvoidance()
	}
	e.admission.Update(e.now, pacedCongestion, utilization, e.maxHolderRoundTrip/2+3*e.timing.GetRenewalInterval())
	e.updateFlushInterval()
}

// isOverloadRecent reports whether most voters, or many holders, were congested within the last period.
func (e *Engine) isOverloadRecent() bool {
	return e.lastOverloadAt != 0 && e.now.Sub(e.lastOverloadAt) < e.timing.Period
}

// updateFlushInterval keeps the delay of batching small against the round trips. A voter's cost is mostly per
// message, so while it is short of CPU it batches for longer, and its holders follow.
func (e *Engine) updateFlushInterval() {
	interval := min(max(max(e.maxRoundTrip, e.maxHolderRoundTrip)/20, minFlushInterval), maxFlushInterval)
	e.shortOfCPUShare += (float64(wire.EncodeBool(e.isShortOfCPU)) - e.shortOfCPUShare) / 16
	switch {
	case e.now.Sub(e.batchingChangedAt) < e.timing.Period:
	case e.shortOfCPUShare > 0.5 && e.batchingLevel < maxBatchingLevel && e.leaderCount+e.followerCount > 0:
		e.batchingLevel, e.batchingChangedAt = e.batchingLevel+1, e.now
	case e.shortOfCPUShare < 0.02 && e.batchingLevel > 0:
		e.batchingLevel, e.batchingChangedAt = e.batchingLevel-1, e.now
	}
	level := e.batchingLevel
	for _, p := range e.peerList {
		if p.linkCount > 0 && p.isLive {
			level = max(level, p.batchingLevel)
		}
	}
	interval += interval * time.Duration(level) / 2
	if interval > e.flushInterval*5/4 {
		e.slowerFlushAt = e.now
	}
	e.flushInterval = interval
}

// isDelayedByElection reports whether the proposal probably waited for this leader's election. Such writes arrive in a
// burst, but their rate is the one that the previous leader carried, and the origins' windows bound their number.
func (v *voter) isDelayedByElection(p *proposal) bool {
	e := v.replica.engine
	return p.IsResent && e.now.Sub(v.leader.electedAt) < e.timing.GetMaxRoundTrip() && !e.isOverloadRecent()
}

// assignTicket reports whether the leader has room for a proposal. One that was resent cannot be refused, only
// ignored, which leaves its client uncertain, so it gets more room.
func (v *voter) assignTicket(p *proposal) bool {
	e, queueFactor := v.replica.engine, 1.0
	if p.IsResent {
		queueFactor = 2
	} else if max(e.proposalBytes, e.unstoredBytes) > e.options.MemoryBytes/16 {
		return false
	}
	switch {
	case v.isDelayedByElection(p), p.IsUnpipelined && e.admission.PassQueue(e.now, len(p.Payload)):
		p.ticket = policy.PriorityTicket
	case e.options.PolicyOverride.ApplyToChoice(e.admission.IsFull(e.now, queueFactor)):
		return false
	default:
		p.ticket = e.admission.IssueTicket(len(p.Payload))
	}
	return true
}
