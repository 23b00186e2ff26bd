// Package clockquorum estimates the wall time of a majority of the voters, against which a node checks its clock source.
package clockquorum

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
)

// disputeGap is the distance between the node's own time and the quorum estimate above which its clock is disputed.
// The dispute ends at half of it. Safety depends on neither.
const disputeGap = 2 * time.Millisecond

// Estimator combines a node's time exchanges with the voters. Only GetTimes is safe for concurrent use.
type Estimator struct {
	estimate atomic.Pointer[clock.Estimate]
	paths    map[topology.NodeID]*clock.Path
	// voterSets are distinct. Each has one node of each of its sites, so a site has one vote however many of its nodes answer.
	voterSets    [][]topology.NodeID
	getAsymmetry func(topology.NodeID) time.Duration
	isDisputed   bool
}

// NewEstimator returns an Estimator whose estimate is unbounded. getAsymmetry returns the known delay of a request to a
// voter minus that of its reply.
func NewEstimator(getAsymmetry func(topology.NodeID) time.Duration) *Estimator {
	e := &Estimator{paths: map[topology.NodeID]*clock.Path{}, getAsymmetry: getAsymmetry}
	e.SetEstimate(clock.Estimate{})
	return e
}

// SetVoterSets takes the voters of each of the node's ranges. It reorders sets.
func (e *Estimator) SetVoterSets(sets [][]topology.NodeID) {
	slices.SortFunc(sets, slices.Compare)
	e.voterSets = slices.Clone(slices.CompactFunc(sets, slices.Equal))
}

// RecordExchange takes an exchange with a node, which the next UpdateEstimate uses if that node votes.
func (e *Estimator) RecordExchange(id topology.NodeID, exchange clock.Exchange, resumedAt clock.Instant) {
	e.getPath(id).AddExchange(exchange, resumedAt)
}

func (e *Estimator) getPath(id topology.NodeID) *clock.Path {
	path := e.paths[id]
	if path == nil {
		path = &clock.Path{}
		e.paths[id] = path
	}
	return path
}

// UpdateEstimate computes the estimate as of reading, and publishes it.
func (e *Estimator) UpdateEstimate(reading clock.Reading) {
	var estimates []clock.Estimate
	for _, voters := range e.voterSets {
		votes := make([]clock.Estimate, 0, field.MaxVoterCount)
		for _, id := range voters {
			votes = append(votes, e.getPath(id).GetEstimate(reading, e.getAsymmetry(id)))
		}
		estimates = append(estimates, clock.BuildQuorumEstimate(votes))
	}
	var selected clock.Estimate
	if len(estimates) > 0 {
		selected = clock.SelectQuorumEstimate(estimates)
	}
	e.SetEstimate(selected)
}

// SetEstimate publishes estimate to the callers of GetTimes.
func (e *Estimator) SetEstimate(estimate clock.Estimate) { e.estimate.Store(&estimate) }

// GetTimes combines the published estimate with reading. It neither locks nor allocates.
func (e *Estimator) GetTimes(reading *clock.Reading) clock.Times {
	return e.estimate.Load().GetTimes(reading)
}

// GetOffset returns by how much the node's own time is ahead of the estimate, or zero if that is unknown.
func (e *Estimator) GetOffset(reading clock.Reading) time.Duration {
	offset, _ := e.estimate.Load().CompareClock(reading)
	return offset
}

// GetMaxOffset is clock.Estimate.GetMaxOffset of the published estimate.
func (e *Estimator) GetMaxOffset(reading clock.Reading) time.Duration {
	return e.estimate.Load().GetMaxOffset(reading)
}

// UpdateDispute compares reading with the estimate, and reports whether the result of IsDisputed has changed.
func (e *Estimator) UpdateDispute(reading clock.Reading) (hasChanged bool) {
	_, gap := e.estimate.Load().CompareClock(reading)
	if hasChanged = e.isDisputed && gap < disputeGap/2 || !e.isDisputed && gap > disputeGap; hasChanged {
		e.isDisputed = !e.isDisputed
	}
	return hasChanged
}

// IsDisputed reports whether the voters contradict the node's own time.
func (e *Estimator) IsDisputed() bool { return e.isDisputed }
