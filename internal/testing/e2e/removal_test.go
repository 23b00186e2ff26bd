package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/config"
)

// The removed voters are a majority of each other, and have no message for the only node that remains.
func TestRemovedVotersStopWhenPartitionEnds(t *testing.T) {
	t.Parallel()
	cluster := startFourSites(t)
	require.NoError(t, cluster.PartitionSites(t.Context(), "d"))
	configuration, err := config.Load(cluster.GetConfigPath())
	require.NoError(t, err)
	previous := configuration.Cluster
	next, err := previous.RemoveDestroyedNodes(previous.GetVoters(0), nil)
	require.NoError(t, err)
	require.NoError(t, admin.NewToolConnector(configuration).CallNode(
		t.Context(), previous.FindNode("d-0"), time.Minute, http.MethodPut, admin.StoreClusterPath, next.StampAfter(previous, time.Now()), nil))
	time.Sleep(3 * time.Second) // The voters' last messages to d-0 expire.
	require.NoError(t, cluster.HealNetwork(t.Context()))

	for _, node := range cluster.Nodes[:3] {
		waitUntil(t, func() error {
			if state, err := cluster.GetNodeStatus(t.Context(), &node); err != nil || !state.IsRemoved || state.IsReady {
				return fmt.Errorf("%s has is_removed %t and is_ready %t: %w", node.Name, state.IsRemoved, state.IsReady, err)
			}
			return nil
		})
		client := connectToNode(t, cluster, node.Name)
		require.ErrorContains(t, client.Get(t.Context(), "key").Err(), "CLUSTERDOWN this node has been removed")
		require.ErrorContains(t, client.Set(t.Context(), "key", "value", 0).Err(), "CLUSTERDOWN this node has been removed")
	}
	require.NoError(t, cluster.KillNode(t.Context(), "d-0"))
	require.NoError(t, cluster.StopNode(t.Context(), "a-0"))
	require.ErrorContains(t, cluster.StartNode(t.Context(), "a-0"), "has been removed from the cluster, as d-0 reported")
}
