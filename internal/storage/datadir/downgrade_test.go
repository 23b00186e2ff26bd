package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestFormatVersionFollowsHighestClusterVersion(t *testing.T) {
	path := t.TempDir()
	for _, step := range []struct {
		clusterVersion topology.ClusterVersion
		expectedFormat int
	}{{0, 4}, {7, 4}, {8, 4}, {9, 5}, {8, 5}} {
		directory, err := Open(path, Options{NodeID: 1, NodeName: "tokyo-1"})
		require.NoError(t, err)
		require.NoError(t, directory.ForbidDowngrade(step.clusterVersion))
		stored, err := directory.readIdentity()
		require.NoError(t, err)
		require.Equal(t, step.expectedFormat, stored.FormatVersion, "cluster version %d", step.clusterVersion)
		require.NoError(t, directory.Close())
	}
}
