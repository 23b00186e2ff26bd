package membership

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	testDelay = config.DefaultStandbyDelay
	// moveTimeout covers the delay, and the polls at its ends.
	moveTimeout = testDelay + 2*maxPollInterval
)

// supervisedNodes has the voter sites a to e and the standbys f to h, with two nodes each. f is in the region of b.
type supervisedNodes struct {
	Nodes
	t          *testing.T
	record     *Record
	supervisor Supervisor
	now        time.Time
	// The nodes of silentNames send no lease reply, and those of unreachableNames no status.
	silentNames, unreachableNames string
	editStatus                    func(*status.Node)
	obstacle                      string
}

func newSupervisedNodes(t *testing.T) *supervisedNodes {
	var sites []topology.Site
	var nodes []topology.Node
	for index, region := range "abcdebgh" {
		name := string(rune('a' + index))
		sites = append(sites, topology.Site{Name: name, Region: string(region), IsVoter: index < 5, IsStandby: index >= 5})
		for number := range 2 {
			node := buildNode(fmt.Sprint(name, number))
			node.ID, node.Site = topology.NodeID(len(nodes)+1), name
			nodes = append(nodes, node)
		}
	}
	cluster, err := topology.NewCluster(8, 1, sites, nodes)
	require.NoError(t, err)
	n := &supervisedNodes{t: t, record: &Record{Cluster: cluster, ClusterID: "1"}, now: time.Unix(0, 0), editStatus: func(*status.Node) {}}
	n.supervisor.Nodes = n
	return n
}

func (n *supervisedNodes) ReadRecord(context.Context) (*Record, error) { return n.record, nil }

func (n *supervisedNodes) WriteRecord(_ context.Context, next *Record) error {
	require.NoError(n.t, n.record.CheckSuccessor(next))
	n.record = next
	return nil
}

func (n *supervisedNodes) CollectStatuses(_ context.Context, nodes []topology.Node) Statuses {
	cluster, statuses := n.record.Cluster, Statuses{}
	var peers []status.Peer
	for _, node := range cluster.Nodes {
		peers = append(peers, status.Peer{Name: node.Name, IsVoter: cluster.FindSite(node.Site).IsVoter, IsAnswering: !strings.Contains(n.silentNames, node.Name)})
	}
	for _, node := range nodes {
		if !strings.Contains(n.unreachableNames, node.Name) {
			state := &status.Node{Name: node.Name, ClusterID: "1", ConfigurationID: cluster.GetID()}
			state.Peers, state.IsReady = slices.Clone(peers), !strings.Contains(n.silentNames, node.Name)
			n.editStatus(state)
			statuses[node.ID] = state
		}
	}
	return statuses
}

// runFor returns the moves of that duration.
func (n *supervisedNodes) runFor(duration time.Duration) (moves []VoterMove) {
	for end := n.now.Add(duration); n.now.Before(end); n.now = n.now.Add(time.Second) {
		report, isPolled := n.supervisor.Poll(n.t.Context(), n.record.Cluster, testDelay, n.now)
		if isPolled {
			n.obstacle = report.Obstacle
		}
		if report.Move != (VoterMove{}) {
			moves = append(moves, report.Move)
		}
	}
	return moves
}

func (n *supervisedNodes) beginRequest(request Request) {
	next, err := request.begin(*n.record, n.CollectStatuses(n.t.Context(), n.record.Cluster.Nodes))
	require.NoError(n.t, err)
	n.record, next.Change.Commands = next, []string{request.Command}
}

func newVoterMove(from, to string) Request {
	return NewChange("move", func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.MoveVoterRole(from, to) })
}

func TestOneSilentNodeMovesItsSitesRoleToAnotherRegionAndBack(t *testing.T) {
	n := newSupervisedNodes(t)
	original := n.record.Cluster
	n.silentNames = "a1"
	require.Empty(t, n.runFor(testDelay))
	require.Equal(t, []VoterMove{{"a", "g"}}, n.runFor(time.Hour))
	n.silentNames = ""
	require.Empty(t, n.runFor(testDelay))
	n.editStatus = func(state *status.Node) { state.ProcessID = "restarted" }
	require.Empty(t, n.runFor(testDelay))
	require.Equal(t, []VoterMove{{"g", "a"}}, n.runFor(time.Hour))
	require.Equal(t, original.Sites, n.record.Cluster.Sites)
}

func TestWorkingVoterIsNotReplaced(t *testing.T) {
	n := newSupervisedNodes(t)
	n.unreachableNames = "a0 a1"
	n.editStatus = func(state *status.Node) { state.Peers[2].IsAnswering = state.Name > "d1" }
	require.Empty(t, n.runFor(time.Hour), "a blocked admin port, and a voter that a minority misses")

	n.silentNames = "a0"
	n.runFor(time.Minute)
	n.now = n.now.Add(time.Hour)
	require.Empty(t, n.runFor(time.Minute), "a pause of the supervisor")
}

func TestUnfitStandbysAreNotPromoted(t *testing.T) {
	n := newSupervisedNodes(t)
	n.silentNames = "a0"
	n.editStatus = func(state *status.Node) {
		switch state.Name {
		case "f0":
			state.IsReady, state.IsExcluded = false, true
		case "g1":
			state.Shortage = &status.Problem{Kind: status.CapacityExhausted}
		case "h0":
			state.DiskProbeMs = 2 * status.SlowSyncMs
		}
	}
	require.Empty(t, n.runFor(time.Hour))
	require.Equal(t, "no standby is ready to replace a", n.obstacle)
}

func TestMoveWaitsForThePreviousOne(t *testing.T) {
	n := newSupervisedNodes(t)
	n.silentNames = "a0 b0"
	n.editStatus = func(state *status.Node) { state.MovingRangeCount = int(n.record.Revision) }
	require.Equal(t, []VoterMove{{"a", "f"}}, n.runFor(2*testDelay))
	require.Equal(t, []VoterMove{{"b", "g"}}, n.runFor(testDelay))
}

func TestNoMoveWhileARangeLacksItsMajority(t *testing.T) {
	n := newSupervisedNodes(t)
	n.silentNames = "a1 b1 c1"
	require.Empty(t, n.runFor(time.Hour))
	require.Contains(t, n.obstacle, "range 4 has no quorum")
}

func TestStandbysBecomeNoMajorityThatRecoveryCouldMiss(t *testing.T) {
	n := newSupervisedNodes(t)
	n.silentNames = "a0 b0"
	require.Len(t, n.runFor(time.Hour), 2)
	n.record.UnsupersededClusters = append(n.record.UnsupersededClusters, summarizeKeyspace(newSupervisedNodes(t).record.Cluster, topology.GlobalKeyspace))
	n.silentNames, n.unreachableNames = "a0 b0 c0", "f1 g1"
	require.Empty(t, n.runFor(time.Hour))
	require.Contains(t, n.obstacle, "would not know 3 of the 5 voters")
}

func TestAbortOfAnOperatorsChangeKeepsTheReplacement(t *testing.T) {
	n := newSupervisedNodes(t)
	n.beginRequest(newAddition("c", buildNode("c2")))
	n.silentNames = "a0"
	require.Equal(t, []VoterMove{{"a", "g"}}, n.runFor(moveTimeout))
	require.NotNil(t, n.record.Change.Target.FindNode("c2"))
	require.NotNil(t, n.record.Change.Target.FindReplacement("a"))
	n.beginRequest(NewAbort())
	require.NotNil(t, n.record.Change.Target.FindReplacement("a"))
}

func TestOperatorsMoveOfTheSameRoleHasPrecedence(t *testing.T) {
	n := newSupervisedNodes(t)
	n.beginRequest(newVoterMove("a", "h"))
	n.silentNames = "a0"
	require.Empty(t, n.runFor(moveTimeout))
	require.Contains(t, n.obstacle, `"move" is in progress`)
}

func TestOperatorsMoveDoesNotWaitForAFailedStandby(t *testing.T) {
	n := newSupervisedNodes(t)
	n.silentNames = "a0"
	n.runFor(moveTimeout)
	n.unreachableNames = "a0 g0"
	n.beginRequest(newVoterMove("g", "h"))
	require.True(t, n.record.Cluster.FindSite("h").IsVoter)
}

func TestUnavailableKeyspaceDelaysNoMove(t *testing.T) {
	n := newSupervisedNodes(t)
	n.silentNames = "a1"
	n.editStatus = func(state *status.Node) {
		state.GlobalProtocol = new(state.Protocol)
		state.IsReady, state.UnavailableRangeCount = false, 1
	}
	require.Equal(t, []VoterMove{{"a", "g"}}, n.runFor(moveTimeout))
}

func TestCommandRefusesTheFirstStandbyBeforeTheUpgradeIsFinished(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	request := NewChange("set-standbys", func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.SetStandbys([]string{"d"}) })
	require.ErrorContains(t, nodes.runRequest(request, 100), "standbys need cluster version 9")
	statuses := nodes.CollectStatuses(t.Context(), nodes.getRecord().Cluster.Nodes)
	statuses[1].ClusterVersion = int(topology.ClusterVersion9)
	_, err := request.begin(*nodes.getRecord(), statuses)
	require.NoError(t, err)
}
