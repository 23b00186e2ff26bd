package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func TestScanCoversRangesOfStoppedNeighbor(t *testing.T) {
	c := startRecoveryCluster(t, devcluster.Options{Topology: writeLowLatencyTopology(t), NodesPerSite: 2, Settings: []string{"copies_per_site=1"}})
	c.applyToNodes(c.StopNode, "sydney-0")
	client := connectToNode(t, c.Cluster, "sydney-1")
	var size int64
	waitUntil(t, func() (err error) {
		size, err = client.DBSize(t.Context()).Result()
		return err
	})
	require.EqualValues(t, 2*recoveryKeyCount, size)
	require.Len(t, finishScan(t, client, 0), 2*recoveryKeyCount)
}
