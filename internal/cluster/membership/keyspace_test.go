package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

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
