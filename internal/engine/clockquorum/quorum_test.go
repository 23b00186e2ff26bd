package clockquorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	trueTime = int64(1.8e18)
	now      = clock.Instant(time.Hour)
)

func buildReading(offset time.Duration) clock.Reading {
	return clock.Reading{Elapsed: now, Wall: clock.Interval{Earliest: trueTime + int64(offset), Latest: trueTime + int64(offset)}}
}

func TestEstimateFollowsTheMajorityOfTheVoters(t *testing.T) {
	estimator, reading := NewEstimator(func(topology.NodeID) time.Duration { return 0 }), buildReading(0)
	estimator.SetVoterSets([][]topology.NodeID{{1, 2, 3}, {1, 2, 3}})
	recordOffset := func(id topology.NodeID, offset time.Duration) clock.Interval {
		voterTime := trueTime + int64(offset)
		estimator.RecordExchange(id, clock.Exchange{SentAt: now.Add(-time.Millisecond), ReceivedAt: now, LatestAtRequest: voterTime, EarliestAtReply: voterTime, HasSource: true}, 0)
		estimator.UpdateEstimate(reading)
		return estimator.GetTimes(&reading).Visibility
	}
	require.False(t, recordOffset(1, 0).IsBounded())
	require.False(t, recordOffset(4, 0).IsBounded(), "node 4 is no voter")
	require.False(t, recordOffset(2, time.Hour).IsBounded(), "either voter may be the wrong one")
	require.Less(t, recordOffset(3, 0).GetWidth(), 2*time.Millisecond)
}

func TestDisputeHasHysteresis(t *testing.T) {
	estimator, exact := NewEstimator(nil), buildReading(0).Wall
	estimator.SetEstimate(clock.Estimate{At: now, Causal: exact, Symmetric: exact})
	for _, step := range []struct {
		offset                 time.Duration
		hasChanged, isDisputed bool
	}{{disputeGap * 3 / 4, false, false}, {2 * disputeGap, true, true}, {disputeGap * 3 / 4, false, true}, {0, true, false}} {
		require.Equal(t, step.hasChanged, estimator.UpdateDispute(buildReading(step.offset)), "offset %v", step.offset)
		require.Equal(t, step.isDisputed, estimator.IsDisputed(), "offset %v", step.offset)
	}
}
