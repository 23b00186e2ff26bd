package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestKeyspaceWithoutReachableNodeIsDown(t *testing.T) {
	var sites []topology.Site
	var members []topology.Node
	for index, name := range []string{"tokyo", "paris", "milan"} {
		sites = append(sites, topology.Site{Name: name, Region: name, IsVoter: index == 0})
		members = append(members, topology.Node{
			ID: topology.NodeID(index + 1), Name: name + "-0", Site: name, ClientAddress: name + ":1", PeerAddress: name + ":2", AdminAddress: name + ":3",
		})
	}
	cluster, err := topology.NewCluster(4, 1, sites, members)
	require.NoError(t, err)
	cluster, err = cluster.WithKeyspaces([]topology.Keyspace{{Name: "eu", Prefix: "eu:", Sites: []string{"paris", "milan"}}})
	require.NoError(t, err)

	nodesByName := map[string]NodeReport{"tokyo-0": {IsReachable: true}}
	require.Equal(t, 4, countDownRanges(cluster, 1, nodesByName))
	require.Equal(t, "no node of its sites answers: paris, milan", describeOutage(cluster, 1, nodesByName))
	require.Empty(t, describeOutage(cluster, topology.GlobalKeyspace, nodesByName))
	require.Empty(t, describeOutage(cluster, 1, nil), "no node answers, so the caller may have no network")
}
