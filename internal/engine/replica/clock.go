package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/clockquorum"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// clockState is the time of the current call into the engine, and the quorum estimate that checks the node's clock source.
type clockState struct {
	reading clock.Reading
	now     clock.Instant
	// wall is for scheduled visibility, and expiryTime for the deadlines of keys: see clock.Times.
	wall, expiryTime clock.Interval

	quorum *clockquorum.Estimator
	// voterSetsRank is that of the configuration whose voter sets quorum has.
	voterSetsRank uint64
	// wasBounded is the state of wall at the last tick, and boundLostAt the last tick at which that became false.
	wasBounded  bool
	boundLostAt clock.Instant
	// lastExactStampAt is the last tick at which canStampExactly held.
	lastExactStampAt clock.Instant
	pause            pauseState
}

func (e *Engine) readClock() {
	reading := e.options.Clock.Read()
	e.recordResume(&reading)
	e.clock.reading, e.clock.now = reading, reading.Elapsed
	e.updateIntervals()
	e.beginPauseCheckIfNeeded()
}

func (e *Engine) updateIntervals() {
	times := e.clock.quorum.GetTimes(&e.clock.reading)
	e.clock.wall, e.clock.expiryTime = times.Visibility, times.Expiry
}

// readVisibilityTime is safe for concurrent use. It makes a system call, and is as narrow as e.clock.wall.
func (e *Engine) readVisibilityTime() clock.Interval {
	reading := e.options.Clock.Read()
	return e.clock.quorum.GetTimes(&reading).Visibility
}

// clockRequest is the first half of a clock.Exchange, at the voter. An exchange reads the clock for each of its four
// timestamps, because e.clock.reading is from the start of the current call, within which a voter answers its own request.
type clockRequest struct {
	sentAt    clock.Instant // In the holder's elapsed time.
	atArrival clock.Reading
}

// answerClockRequest gives the voter's own time, even if the quorum estimate contradicts that: votes that depended on each
// other would let a minority move the majority.
func (e *Engine) answerClockRequest(request clockRequest) clock.Exchange {
	atRequest, atReply := request.atArrival, e.options.Clock.Read()
	return clock.Exchange{
		SentAt: request.sentAt, HoldTime: atReply.Elapsed.Sub(atRequest.Elapsed),
		LatestAtRequest: atRequest.GetOwnTime().Latest, EarliestAtReply: atReply.GetOwnTime().Earliest,
		HasSource: atRequest.Wall.IsBounded() && atReply.Wall.IsBounded(),
	}
}

// recordClockExchange takes an exchange with p, whose configuration has the given rank.
func (e *Engine) recordClockExchange(p *peer, rank uint64, exchange clock.Exchange) {
	if rank > e.cluster.GetID().Rank {
		return // The peer may no longer be a voter.
	}
	e.clock.quorum.RecordExchange(p.id, exchange, e.clock.reading.ResumedAt)
	// The first stream to a process cannot detect a clock pause, so recompute the quorum estimate before accepting its grants.
	if !e.clock.expiryTime.IsBounded() || p.holderStream.state.IsFirstMessage() {
		e.updateQuorumEstimate()
	}
}

func (e *Engine) updateQuorumEstimate() {
	if rank := e.cluster.GetID().Rank; e.clock.voterSetsRank != rank {
		var sets [][]topology.NodeID
		for _, r := range e.replicaList {
			sets = append(sets, e.cluster.GetVoters(r.id))
		}
		e.clock.quorum.SetVoterSets(sets)
		e.clock.voterSetsRank = rank
	}
	e.clock.quorum.UpdateEstimate(e.clock.reading)
	e.updateIntervals()
}

// getPathAsymmetry returns the configured delay of a message to the node minus that of one from it.
func (e *Engine) getPathAsymmetry(id topology.NodeID) time.Duration {
	return e.options.SiteAsymmetries[e.site] - e.options.SiteAsymmetries[e.cluster.GetNode(id).Site]
}

// checkClock renews the quorum estimate, and logs when it starts or stops to contradict the node's own time.
func (e *Engine) checkClock() {
	e.updateQuorumEstimate()
	if e.clock.wasBounded && !e.clock.wall.IsBounded() {
		e.clock.boundLostAt = e.clock.now
		for _, p := range e.peerList {
			p.lead = policy.Lead{} // No sample would replace the estimates.
		}
	}
	e.clock.wasBounded = e.clock.wall.IsBounded()
	if e.canStampExactly() {
		e.clock.lastExactStampAt = e.clock.now
	}
	switch {
	case !e.clock.quorum.UpdateDispute(e.clock.reading):
	case e.clock.quorum.IsDisputed():
		e.logger.Warn("the voters contradict this node's clock: its time source is wrong, or its paths are asymmetric", "offset", e.clock.quorum.GetOffset(e.clock.reading))
	default:
		e.logger.Info("the voters no longer contradict this node's clock")
	}
}

// hasStableBound reports whether the node's wall time is bounded, as a leader's should be. It is false for a lease period
// after each loss of the bound, so that a clock at the limit does not change the node's health at every tick.
func (e *Engine) hasStableBound() bool {
	return e.clock.wall.IsBounded() && (e.clock.boundLostAt == 0 || e.clock.now.Sub(e.clock.boundLostAt) > e.timing.Period)
}

func (e *Engine) addClockToStatus(result *status.Protocol) {
	result.ClockBoundMs, result.ClockOffsetMs = -1, convertToMilliseconds(e.clock.quorum.GetOffset(e.clock.reading))
	result.MaxClockOffsetMs = convertToMilliseconds(e.clock.quorum.GetMaxOffset(e.clock.reading))
	result.HasClockSource, result.IsClockDisputed = e.clock.reading.Wall.IsBounded(), e.clock.quorum.IsDisputed()
	if e.clock.wall.IsBounded() {
		result.ClockBoundMs = convertToMilliseconds(e.clock.wall.GetWidth() / 2)
	}
}
