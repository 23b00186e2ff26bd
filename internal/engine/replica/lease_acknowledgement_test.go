package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

func TestAcknowledgementsAreDueTogetherOnlyAtVotersThatShareRanges(t *testing.T) {
	e := &Engine{peers: map[topology.NodeID]*peer{}}
	for id := range topology.NodeID(10) {
		e.peerList = append(e.peerList, &peer{id: id})
	}
	requireAcknowledgement := func(dueAt clock.Instant, voters ...topology.NodeID) {
		r := &replica{engine: e}
		for _, id := range voters {
			r.voterSubscriptions = append(r.voterSubscriptions, voterSubscription{peer: e.peerList[id]})
		}
		e.requireArrival(&r.mergeGroups().flushDueAt, dueAt, 0)
	}
	listDueVoters := func(now clock.Instant) (voters []topology.NodeID) {
		e.clock.now, e.nextFlushAt = now, now+1
		e.selectDueAcknowledgements()
		for _, p := range e.peerList {
			if e.leases.acknowledger.hasDueAcknowledgements(p) {
				voters = append(voters, p.id)
			}
		}
		return voters
	}
	requireAcknowledgement(30, 0, 1)
	requireAcknowledgement(10, 2, 3)
	requireAcknowledgement(20, 4, 5)
	requireAcknowledgement(35, 7, 8)
	requireAcknowledgement(40, 1, 2, 6, 7)
	require.Empty(t, listDueVoters(5))
	require.Equal(t, []topology.NodeID{0, 1, 2, 3, 6, 7, 8}, listDueVoters(10))
	require.Equal(t, []topology.NodeID{4, 5}, listDueVoters(20))
	require.Empty(t, listDueVoters(40))

	e.lastTickAt = 50
	require.Len(t, listDueVoters(50), len(e.peerList))
	requireAcknowledgement(60, 0, 1)
	require.Equal(t, []topology.NodeID{0, 1}, listDueVoters(60), "a tick separates the groups")
}

func TestAcknowledgementWaitsForAFlushOnlyIfTheReleaseHasSlack(t *testing.T) {
	e := &Engine{flushInterval: 10 * time.Millisecond}
	voter := &peer{maxHolderRoundTrip: 300 * time.Millisecond}
	voter.roundTrip.AddSample(1, 200*time.Millisecond)
	hasSlack := func(remaining time.Duration) bool {
		return e.hasReleaseSlack(rangelog.Schedule{VisibleAt: int64(time.Hour + remaining)}, voter)
	}
	e.clock.wall = clock.Interval{Earliest: int64(time.Hour - time.Millisecond), Latest: int64(time.Hour)}
	require.True(t, hasSlack(281*time.Millisecond))
	require.False(t, hasSlack(280*time.Millisecond))
	e.clock.wall = clock.Unbounded
	require.False(t, hasSlack(time.Second))
}
