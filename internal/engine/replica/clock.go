package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// disputeGap is the distance between the node's own time and the witness above which the node reports its clock.
// The report ends at half of it. Safety depends on neither.
const disputeGap = 2 * time.Millisecond

// clockState is the time of the current call into the engine, and the witness that checks the node's clock source.
type clockState struct {
	reading clock.Reading
	now     clock.Instant
	// wall is for scheduled visibility, and expiryTime for the deadlines of keys: see clock.Times.
	wall, expiryTime clock.Interval

	witness atomic.Pointer[clock.Estimate] // Readers load it without the caller's lock.
	// voterSets are the distinct voter sets of this node's ranges in configuration voterSetsRank.
	voterSets       [][]topology.NodeID
	voterSetsRank   uint64
	isClockDisputed bool
	// wasBounded is the state of wall at the last tick, and boundLostAt the last tick at which that became false.
	wasBounded  bool
	boundLostAt clock.Instant
	// lastExactStampAt is the last tick at which canStampExactly held.
	lastExactStampAt clock.Instant
	pauseState
}

func (e *Engine) readClock() {
	reading := e.options.Clock.Read()
	e.recordResume(&reading)
	e.clock.reading, e.clock.now = reading, reading.Elapsed
	e.applyWitness()
}

func (e *Engine) applyWitness() {
	times := e.clock.witness.Load().GetTimes(&e.clock.reading)
	e.clock.wall, e.clock.expiryTime = times.Visibility, times.Expiry
}

// readVisibilityTime is safe for concurrent use. It makes a system call, and is as narrow as e.wall.
func (e *Engine) readVisibilityTime() clock.Interval {
	reading := e.options.Clock.Read()
	return e.clock.witness.Load().GetTimes(&reading).Visibility
}

// clockRequest is the first half of a clock.Exchange, at the voter. Each of the four steps reads the clock: e.reading
// precedes the work of the current call, and a voter's exchange with itself happens within one call.
type clockRequest struct {
	sentAt    clock.Instant // In the holder's elapsed time.
	atArrival clock.Reading
}

// answerClockRequest gives the voter's own time, even if the witness contradicts that: votes that depended on each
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
	p.clockPath.AddExchange(exchange, e.clock.reading.ResumedAt)
	// A new stream cannot reveal a pause, so its grants must not meet a witness from before it.
	if !e.clock.expiryTime.IsBounded() || p.holderStream.IsFirstMessage() {
		e.updateWitness()
	}
}

// updateWitness publishes the witness of the voter sets. A set has one node of each of its sites, so a site
// has one vote however many of its nodes answer.
func (e *Engine) updateWitness() {
	var witnesses []clock.Estimate
	for _, voters := range e.getVoterSets() {
		votes := make([]clock.Estimate, 0, field.MaxVoterCount)
		for _, id := range voters {
			votes = append(votes, e.estimateVoterClock(id))
		}
		witnesses = append(witnesses, clock.BuildWitness(votes))
	}
	var witness clock.Estimate
	if len(witnesses) > 0 {
		witness = clock.SelectWitness(witnesses)
	}
	e.clock.witness.Store(&witness)
	e.applyWitness()
}

func (e *Engine) getVoterSets() [][]topology.NodeID {
	if e.clock.voterSetsRank != e.cluster.GetID().Rank {
		var sets [][]topology.NodeID
		for _, r := range e.replicaList {
			sets = append(sets, e.cluster.GetVoters(r.id))
		}
		slices.SortFunc(sets, slices.Compare)
		e.clock.voterSets, e.clock.voterSetsRank = slices.Clone(slices.CompactFunc(sets, slices.Equal)), e.cluster.GetID().Rank
	}
	return e.clock.voterSets
}

func (e *Engine) estimateVoterClock(id topology.NodeID) clock.Estimate {
	path := &clock.Path{}
	if p := e.peers[id]; p != nil {
		path = &p.clockPath
	}
	asymmetries := e.options.SiteAsymmetries
	return path.GetEstimate(e.clock.reading, asymmetries[e.site]-asymmetries[e.cluster.GetNode(id).Site])
}

// checkClock renews the witness, and logs when it starts or stops to contradict the node's own time.
func (e *Engine) checkClock() {
	e.updateWitness()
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
	switch offset, gap := e.clock.witness.Load().CompareClock(e.clock.reading); {
	case gap > disputeGap && !e.clock.isClockDisputed:
		e.clock.isClockDisputed = true
		e.logger.Warn("the voters contradict this node's clock: its time source is wrong, or its paths are asymmetric", "offset", offset)
	case gap < disputeGap/2 && e.clock.isClockDisputed:
		e.clock.isClockDisputed = false
		e.logger.Info("the voters no longer contradict this node's clock")
	}
}

// hasStableBound reports whether the node's clock is fit to lead. It is false for a lease period after each loss of the
// bound, so that a clock at the limit does not change the node's health at every tick.
func (e *Engine) hasStableBound() bool {
	return e.clock.wall.IsBounded() && (e.clock.boundLostAt == 0 || e.clock.now.Sub(e.clock.boundLostAt) > e.timing.Period)
}

func (e *Engine) addClockToStatus(result *status.Protocol) {
	offset, _ := e.clock.witness.Load().CompareClock(e.clock.reading)
	result.ClockBoundMs, result.ClockOffsetMs = -1, convertToMilliseconds(offset)
	result.HasClockSource, result.IsClockDisputed = e.clock.reading.Wall.IsBounded(), e.clock.isClockDisputed
	if e.clock.wall.IsBounded() {
		result.ClockBoundMs = convertToMilliseconds(e.clock.wall.GetWidth() / 2)
	}
}
