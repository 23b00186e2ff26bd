package slotmap

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

type nodeIDs = []topology.NodeID

func createCluster(t *testing.T, copyCount int) *topology.Cluster {
	var nodes []topology.Node
	for id := topology.NodeID(1); id <= 4; id++ {
		host := fmt.Sprint("host", id)
		nodes = append(nodes, topology.Node{ID: id, Name: host, Site: "a", PeerAddress: host + ":1", ClientAddress: host + ":2", AdminAddress: host + ":3"})
	}
	cluster, err := topology.NewCluster(4, copyCount, []topology.Site{{Name: "a", Region: "a", IsVoter: true}}, nodes)
	require.NoError(t, err)
	return cluster
}

func TestNodesAgreeOnTheHealthiestHolder(t *testing.T) {
	for _, test := range []struct {
		copyCount int
		healths   [4]Health
		expected  nodeIDs
	}{
		{2, [4]Health{}, nodeIDs{1, 2, 3, 4}},
		{2, [4]Health{Down}, nodeIDs{2, 2, 3, 4}},
		{2, [4]Health{Slow}, nodeIDs{2, 2, 3, 4}},
		{1, [4]Health{Unleased, Unleased}, nodeIDs{3, 3, 3, 4}},
		{1, [4]Health{Unleased, Recovered, Slow, Unleased}, nodeIDs{1, 2, 3, 4}},
		{2, [4]Health{Unleased, Slow}, nodeIDs{2, 3, 3, 4}},
		{2, [4]Health{Recovered}, nodeIDs{1, 2, 3, 4}},
		{2, [4]Health{Unleased, Recovered}, nodeIDs{1, 2, 3, 4}},
		{2, [4]Health{Down, Recovered}, nodeIDs{2, 2, 3, 4}},
		{2, [4]Health{Slow, Slow, Slow, Slow}, nodeIDs{1, 2, 3, 4}},
		{2, [4]Health{Down, Down}, nodeIDs{3, 3, 3, 4}},
		{1, [4]Health{Slow}, nodeIDs{1, 2, 3, 4}},
		{1, [4]Health{3: Down}, nodeIDs{1, 2, 3, 1}},
	} {
		cluster, claims := createCluster(t, test.copyCount), make([][]RangeInterval, 4)
		for round := range 2 {
			for index, health := range test.healths {
				view := SiteView{Cluster: cluster, Site: "a", NodeID: topology.NodeID(index + 1), Health: health, Heartbeats: map[topology.NodeID]*Heartbeat{}}
				for otherIndex, otherHealth := range test.healths {
					view.Heartbeats[topology.NodeID(otherIndex+1)] = &Heartbeat{otherHealth, claims[otherIndex]}
				}
				delete(view.Heartbeats, view.NodeID)
				assignment := view.AssignRanges()
				if claims[index] = assignment.ListClaims(view.NodeID); round == 1 {
					require.Equal(t, test.expected, assignment.ServingNodes, "%+v at node %d", test, view.NodeID)
					require.NotContains(t, assignment.IsClaimed, false)
				}
			}
		}
	}
}

func TestSubstituteIsNotListedBeforeItsClaim(t *testing.T) {
	view := SiteView{Cluster: createCluster(t, 2), Site: "a", NodeID: 3, Heartbeats: map[topology.NodeID]*Heartbeat{
		1: {Health: Down}, 2: {Claims: []RangeInterval{{1, 2}}},
	}}
	assignment := view.AssignRanges()
	require.Equal(t, nodeIDs{1, 2, 3, 4}, assignment.ServingNodes)
	require.Equal(t, []bool{false, true, true, false}, assignment.IsClaimed)
}

func TestOnlyRepeatedPausesMakeANodeSlow(t *testing.T) {
	monitor, now := HealthMonitor{}, time.Unix(1, 0)
	advanceTime := func(interval, pause time.Duration) Health {
		now = now.Add(interval)
		monitor.RecordPause(now, pause)
		return monitor.UpdateHealth(now)
	}
	advanceTime(0, 0)
	require.Equal(t, Healthy, advanceTime(time.Minute, 10*time.Second))
	require.Equal(t, Healthy, advanceTime(time.Minute, 250*time.Millisecond))
	for range 5 {
		require.Equal(t, Slow, advanceTime(time.Second, 250*time.Millisecond))
		require.Equal(t, Slow, advanceTime(7*time.Second, 0))
	}
	require.Equal(t, Healthy, advanceTime(pauseWindow, 0))
	for range 400 {
		require.Equal(t, Healthy, advanceTime(50*time.Millisecond, 10*time.Millisecond))
	}
	for range 10 {
		advanceTime(100*time.Millisecond, 50*time.Millisecond)
	}
	require.Equal(t, Slow, advanceTime(0, 0))
}

func TestHealthFollowsTheLeases(t *testing.T) {
	unleased, now := []topology.RangeID{0, 1, 2}, time.Unix(1, 0)
	monitor := HealthMonitor{HasLease: func(id topology.RangeID) bool { return !slices.Contains(unleased, id) }}
	monitor.SetRanges(unleased)
	advanceTime := func(interval time.Duration) Health {
		now = now.Add(interval)
		return monitor.UpdateHealth(now)
	}
	require.Equal(t, Unleased, advanceTime(0))
	require.False(t, monitor.HasMostLeases(0))
	unleased = nil
	require.Equal(t, Recovered, advanceTime(time.Second))
	require.Equal(t, Healthy, advanceTime(recoveryPeriod))
	unleased = []topology.RangeID{2}
	require.Equal(t, Healthy, advanceTime(time.Minute))
	require.Equal(t, Unleased, advanceTime(leaseLossTimeout))
	require.True(t, monitor.HasMostLeases(0))
}

func TestShortPausesDoNotProlongSlowness(t *testing.T) {
	monitor, startedAt := HealthMonitor{}, time.Unix(1, 0)
	for second := range 45 {
		now, duration := startedAt.Add(time.Duration(second)*time.Second), time.Duration(0)
		if second <= 24 && second%8 == 0 {
			duration = 300 * time.Millisecond
		} else if second%5 == 0 {
			duration = minPauseDuration
		}
		monitor.RecordPause(now, duration)
		require.Equal(t, second >= 8 && second < 44, monitor.UpdateHealth(now) == Slow, "after %d s", second)
	}
}
