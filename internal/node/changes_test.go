package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/datadir"
)

// followPeerRetention can run before the start has created the slot map.
func TestClusterIsNotDescribedBeforeTheFirstSlotMap(t *testing.T) {
	directory, err := datadir.Open(t.TempDir(), datadir.Options{NodeID: 1, NodeName: "a-0", RuntimeDirectory: t.TempDir(), FileSystem: disk.OS{}})
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, directory.SetClusterID(1))
	s := &server{directory: directory}
	s.cluster.Store(&topology.Cluster{ClusterVersion: topology.ClusterVersion8})
	_, err = changeSource{s}.DescribeCluster()
	require.ErrorContains(t, err, "starting")
}
