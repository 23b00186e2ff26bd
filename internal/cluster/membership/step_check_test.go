package membership

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// setClocks gives every node a clock source if hasSources, and the nodes of names the state clock.
func (n *supervisedNodes) setClocks(hasSources bool, names string, clock status.Protocol) {
	n.editStatus = func(state *status.Node) {
		if state.HasClockSource = hasSources; strings.Contains(names, state.Name) {
			state.IsClockDisputed, state.ClockBoundMs, state.ClockOffsetMs, state.MaxClockOffsetMs = clock.IsClockDisputed, clock.ClockBoundMs, clock.ClockOffsetMs, clock.MaxClockOffsetMs
		}
	}
}

var hourAhead = status.Protocol{IsClockDisputed: true, ClockBoundMs: -1, ClockOffsetMs: 3_600_000, MaxClockOffsetMs: 3_600_000}

func TestStandbyWithAWrongClockIsNotPromoted(t *testing.T) {
	for name, test := range map[string]struct {
		hasSources, isFit bool
		names             string
		clock             status.Protocol
	}{
		"an hour ahead":                   {true, false, "g1", hourAhead},
		"an hour ahead without sources":   {false, false, "g1", hourAhead},
		"disputed and without a bound":    {true, false, "g1", status.Protocol{IsClockDisputed: true, ClockBoundMs: -1, ClockOffsetMs: 80}},
		"voters that disagree":            {true, false, "g1", status.Protocol{ClockBoundMs: -1, MaxClockOffsetMs: 2000}},
		"asymmetric path":                 {true, true, "g1", status.Protocol{IsClockDisputed: true, ClockBoundMs: 4, ClockOffsetMs: 3}},
		"a majority of disputed voters":   {true, false, "b1 c1 g1", status.Protocol{IsClockDisputed: true, ClockBoundMs: 4, ClockOffsetMs: 3}},
		"inexact clocks without a source": {false, true, "b1 c1 g1", status.Protocol{IsClockDisputed: true, ClockBoundMs: -1, ClockOffsetMs: 900}},
	} {
		n := newSupervisedNodes(t)
		n.silentNames = "a0"
		n.setClocks(test.hasSources, test.names, test.clock)
		require.Equal(t, []VoterMove{{"a", map[bool]string{true: "g", false: "h"}[test.isFit]}}, n.runFor(moveTimeout), name)
	}
}

func TestNoRoleMovesToOrReturnsToAWrongClock(t *testing.T) {
	n := newSupervisedNodes(t)
	n.silentNames = "a0"
	n.setClocks(true, "f0 g0 h0", hourAhead)
	require.Empty(t, n.runFor(time.Hour))
	require.Contains(t, n.obstacle, "node g0 cannot become a voter, because its clock differs from those of the voters by up to 1h0m0s")
	n.setClocks(true, "a0", hourAhead)
	require.Len(t, n.runFor(moveTimeout), 1)
	n.silentNames = ""
	require.Empty(t, n.runFor(time.Hour))
	require.Contains(t, n.obstacle, "node a0 cannot become a voter")
}

func (n *supervisedNodes) collectAllStatuses() Statuses {
	return n.CollectStatuses(n.t.Context(), n.record.Cluster.Nodes)
}

func TestOperatorsChangeGivesNoVoteToAWrongClock(t *testing.T) {
	n := newSupervisedNodes(t)
	n.setClocks(true, "f1", hourAhead)
	_, err := newVoterMove("a", "f").begin(*n.record, n.collectAllStatuses())
	require.ErrorContains(t, err, "node f1 cannot become a voter")

	// The clock of an added node is known only after the copy step.
	n.beginRequest(newAddition("c", buildNode("c2")))
	n.record, err = n.record.takeStep(nil)
	require.NoError(t, err)
	n.setClocks(true, "c2", hourAhead)
	require.Contains(t, fmt.Sprint(n.record.MeasureProgress(n.collectAllStatuses()).WaitingFor), "node c2 cannot become a voter")
	n.setClocks(true, "", hourAhead)
	require.Empty(t, n.record.MeasureProgress(n.collectAllStatuses()).WaitingFor)
}

func TestAsymmetricPathsDoNotKeepVotesFromMovingWithinASite(t *testing.T) {
	n := newSupervisedNodes(t)
	n.setClocks(true, "a0 a1 b0 b1 c0 c1", status.Protocol{IsClockDisputed: true, ClockBoundMs: 4, ClockOffsetMs: 3})
	n.beginRequest(newRemoval("a0"))
}

func TestStepWaitsWhileItWouldEndTheMajority(t *testing.T) {
	n := newSupervisedNodes(t)
	n.beginRequest(NewChange("demote", func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.SetVoterRole("e", false) }))
	n.unreachableNames = "a0 b0"
	require.Contains(t, fmt.Sprint(n.record.MeasureProgress(n.collectAllStatuses()).WaitingFor), "after the change, range 0 has no quorum")
}

func TestAbortNeedsOnlyTheMajorityOfItsOrigin(t *testing.T) {
	n := newSingleNodeSites(t, 1, topology.LatestClusterVersion)
	n.beginRequest(newVoterMove("a", "d"))
	var err error
	n.record, err = n.record.takeStep(nil)
	require.NoError(t, err)
	n.unreachableNames = "b0 c0"
	_, err = NewAbort().begin(*n.record, n.collectAllStatuses())
	require.ErrorContains(t, err, "after the change, range 0 has no quorum")
	n.unreachableNames = "b0 d0"
	n.beginRequest(NewAbort())
}

// newSingleNodeSites has the voters a0 to c0, and nonVoterCount other sites, of which the first is a standby.
func newSingleNodeSites(t *testing.T, nonVoterCount int, maxWireVersion topology.ClusterVersion) *supervisedNodes {
	var sites []topology.Site
	var nodes []topology.Node
	for index := range 3 + nonVoterCount {
		name := string(rune('a' + index))
		node := buildNode(name + "0")
		node.ID, node.Site = topology.NodeID(index+1), name
		sites, nodes = append(sites, topology.Site{Name: name, Region: name, IsVoter: index < 3, IsStandby: index == 3}), append(nodes, node)
	}
	cluster, err := topology.NewCluster(1, 1, sites, nodes)
	require.NoError(t, err)
	n := newSupervisedNodes(t)
	n.record.Cluster, n.editStatus = cluster, func(state *status.Node) { state.MaxWireVersion = int(maxWireVersion) }
	return n
}

func TestStepsKeepTheConfirmersOnlyForVotersOfWireVersion9(t *testing.T) {
	siteAddition := NewChange("add", func(cluster *topology.Cluster) (*topology.Cluster, error) {
		return cluster.AddSite(topology.Site{Name: "z", Region: "z"}, []topology.Node{buildNode("z0")})
	})
	for _, version := range []topology.ClusterVersion{topology.ClusterVersion9, topology.ClusterVersion10} {
		isRefused := version == topology.ClusterVersion9
		n := newSingleNodeSites(t, 3, version)
		n.unreachableNames = "a0 f0"
		_, err := siteAddition.begin(*n.record, n.collectAllStatuses())
		require.Equal(t, isRefused, err != nil, "site add at version %d: %v", version, err)

		n = newSingleNodeSites(t, 4, version)
		n.silentNames, n.unreachableNames = "a0", "a0 g0"
		_, err = newVoterMove("a", "d").begin(*n.record, n.collectAllStatuses())
		require.Equal(t, isRefused, err != nil, "site move-voter at version %d: %v", version, err)
		require.Equal(t, isRefused, len(n.runFor(moveTimeout)) == 0, "automatic move at version %d: %s", version, n.obstacle)
	}
}
