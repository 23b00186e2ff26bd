package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasekv/internal/devcluster"
)

func TestScanCoversRangesOfStoppedNeighbor(t *testing.T) {
	c := startRecoveryCluster(t, devcluster.Options{Topology: writeLowLatencyTopology(t), NodesPerSite: 2, Settings: []string{"copies_per_site=1"}})
	c.applyToNodes(c.StopNode, "sydney-0")
	client := connectToNode(t, c.Cluster, "sydney-1")
	var size, scannedCount int64
	waitUntil(t, func() (err error) {
		size, err = client.DBSize(t.Context()).Result()
		return err
	})
	waitUntil(t, func() error {
		keys := client.Scan(t.Context(), 0, "", 50).Iterator()
		for scannedCount = 0; keys.Next(t.Context()); {
			scannedCount++
		}
		return keys.Err()
	})
	require.Equal(t, []int64{2 * recoveryKeyCount, 2 * recoveryKeyCount}, []int64{size, scannedCount})
}
