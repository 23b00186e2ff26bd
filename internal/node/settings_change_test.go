package node

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestUpgradeIsRefusedWhileOneNodeHasEarlierWireVersion(t *testing.T) {
	nodes, statuses := []topology.Node{{ID: 1, Name: "a-0"}, {ID: 2, Name: "b-0"}}, membership.Statuses{1: {MaxWireVersion: 9}, 2: {Version: "v1", MaxWireVersion: 8}}
	require.EqualError(t, checkWireVersions(nodes, statuses, topology.ClusterVersion9), "node b-0 runs release v1, with wire version 8: upgrade it first")
	require.NoError(t, checkWireVersions(nodes[:1], statuses, topology.ClusterVersion9))
}

func TestUnreachedNodesServeOnlyWithAQuorum(t *testing.T) {
	var nodes []topology.Node
	for index := range 4 {
		nodes = append(nodes, topology.Node{ID: topology.NodeID(index + 1), Name: fmt.Sprint("a-", index), Site: "a"})
	}
	cluster, err := topology.NewCluster(len(nodes), 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}}, nodes)
	require.NoError(t, err)
	recordVoter := cluster.GetNode(cluster.GetVoters(command.LocateMembershipKey(cluster))[0]).Name
	others := slices.DeleteFunc([]string{"a-0", "a-1", "a-2", "a-3"}, func(name string) bool { return name == recordVoter })
	require.Equal(t, 1, countServableRanges(cluster, []string{recordVoter}))
	require.Equal(t, 3, countServableRanges(cluster, others))
	require.Zero(t, countServableRanges(cluster, others[:2]))
	require.Equal(t, 2, countServableRanges(cluster.WithClusterVersion(topology.ClusterVersion8), others[:2]))

	pair, err := topology.NewCluster(2, 1, cluster.Sites, nodes[:2])
	require.NoError(t, err)
	for _, node := range pair.Nodes {
		require.Equal(t, 1, countServableRanges(pair, []string{node.Name}))
	}
}
