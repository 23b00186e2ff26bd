package membership

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// newRegionalNodes adds a keyspace at the sites b and d, in which only d votes.
func newRegionalNodes(t *testing.T, downNames string) *fakeNodes {
	nodes := newFakeNodes(t, 1)
	cluster, err := nodes.getRecord().Cluster.WithKeyspaces([]topology.Keyspace{{Name: "india", Prefix: "in:", Sites: []string{"b", "d"}, VoterSites: []string{"d"}}})
	require.NoError(t, err)
	nodes.encoded, err = (&Record{Cluster: cluster}).Encode()
	require.NoError(t, err)
	nodes.downNames = downNames
	return nodes
}

func newKeyspaceMove(sites ...string) Request {
	return NewChange("keyspace set", func(cluster *topology.Cluster) (*topology.Cluster, error) {
		return cluster.ChangeKeyspace(1, sites, sites[:1], false)
	})
}

func TestKeyspaceMovesToOtherSites(t *testing.T) {
	nodes := newRegionalNodes(t, "")
	require.NoError(t, nodes.runRequest(newKeyspaceMove("a", "c"), 100))
	require.Equal(t, []topology.Keyspace{{Name: "india", Prefix: "in:", Sites: []string{"a", "c"}, VoterSites: []string{"a"}}}, nodes.getRecord().Cluster.Keyspaces)
}

func TestUnreachableKeyspaceBlocksOnlyChangesOfItsSites(t *testing.T) {
	nodes := newRegionalNodes(t, "d0")
	require.NoError(t, nodes.runRequest(newRemoval("a0"), 100))
	require.ErrorContains(t, nodes.runRequest(newRemoval("b0"), 100), "range 8 of keyspace india has no quorum")
}

func TestKeyspaceLeavesNoSiteThatCannotDiscardIt(t *testing.T) {
	require.ErrorContains(t, newRegionalNodes(t, "b0").runRequest(newKeyspaceMove("d"), 100), "node b0 would have to discard a keyspace")
}

func TestKeyspaceVotersMoveOnlyWhileItsOtherSitesFollow(t *testing.T) {
	require.ErrorContains(t, newRegionalNodes(t, "b0").runRequest(newKeyspaceMove("a", "b", "d"), 100), "voters of range 8 of keyspace india, so a later leasekv recover could miss them")
}

func TestChangeWaitsOnlyForTheRangesOfAffectedKeyspaces(t *testing.T) {
	listReasons := func(request Request, downNames string) []string {
		nodes := newRegionalNodes(t, downNames)
		require.ErrorIs(t, nodes.runRequest(request, 1), context.Canceled)
		record, statuses := nodes.getRecord(), Statuses{}
		for _, node := range record.Cluster.Nodes {
			statuses[node.ID] = &status.Node{ConfigurationID: record.Cluster.GetID()}
		}
		state := statuses[record.Cluster.FindNode("d0").ID]
		state.RecoveringRangeCount, state.Keyspaces = 4, []status.Keyspace{{Name: topology.GlobalKeyspaceName}, {Name: "india", RecoveringRangeCount: 4}}
		return record.MeasureProgress(statuses).WaitingFor
	}
	require.Empty(t, listReasons(newAddition("a", buildNode("a2")), "a2"))
	require.Empty(t, listReasons(newRenaming("a0", "a2"), "a0 a2"))
	require.Equal(t, []string{"d0 is recovering 4 ranges"}, listReasons(newAddition("b", buildNode("b2")), "b2"))
	require.Equal(t, []string{"d0 is recovering 4 ranges"}, listReasons(newRenaming("b0", "b2"), "b0 b2"))
}

func TestNodeThatAKeyspaceMoveWaitsForCanBeReplaced(t *testing.T) {
	n := newSingleNodeSites(t, 4, topology.LatestClusterVersion)
	sites := []string{"a", "d", "e"}
	cluster, err := n.record.Cluster.WithKeyspaces([]topology.Keyspace{{Name: "india", Prefix: "in:", Sites: sites, VoterSites: sites}})
	require.NoError(t, err)
	n.record.Cluster = cluster
	n.beginRequest(NewChange("keyspace set", func(cluster *topology.Cluster) (*topology.Cluster, error) {
		return cluster.ChangeKeyspace(1, []string{"a", "f", "g"}, []string{"a", "f", "g"}, false)
	}))
	n.record, err = n.record.takeStep(nil)
	require.NoError(t, err)
	checkReplacement := func(name string) error {
		n.unreachableNames = "f0 " + name
		statuses := n.collectAllStatuses()
		next, err := newRenaming(name, "z0").begin(*n.record, statuses)
		require.NoError(t, err)
		return n.record.checkOutdatedHolders(next.Change.Target, statuses)
	}
	require.NoError(t, checkReplacement("f0"))
	require.ErrorContains(t, checkReplacement("a0"), "would not know 3 of the 3 voters")
}

func TestCreationsWithDifferentDefinitionsAreDifferentRequests(t *testing.T) {
	commands := map[string]bool{}
	for _, keyspace := range []topology.Keyspace{
		{Sites: []string{"a", "b"}, VoterSites: []string{"a"}}, {Sites: []string{"a", "c"}, VoterSites: []string{"a"}},
		{Sites: []string{"a", "b"}, VoterSites: []string{"b"}}, {Sites: []string{"a", "b"}, VoterSites: []string{"a"}, AllowsForwarding: true},
	} {
		commands[formatCreationCommand(keyspace)] = true
	}
	require.Len(t, commands, 4)
}

func TestKeyspaceCreationNeedsTheFenceOfRestores(t *testing.T) {
	cluster := &topology.Cluster{Nodes: []topology.Node{{ID: 1}}}
	statuses := Statuses{1: {Settings: status.Settings{ClusterVersion: int(topology.ClusterVersion9)}}}
	require.ErrorContains(t, checkNodesForKeyspace(cluster, topology.Keyspace{}, statuses), "run leasekv upgrade finish")
}
