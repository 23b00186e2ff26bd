package changestream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestNodeBeforeClusterVersion8IsRefused(t *testing.T) {
	for _, test := range []struct {
		wireVersion    int
		clusterVersion topology.ClusterVersion
		expected       error
	}{{0, 7, errUnfinishedUpgrade}, {8, 7, errUnfinishedUpgrade}, {8, 8, nil}, {9, 0, nil}, {9, 9, nil}} {
		reply := ClusterReply{WireVersion: test.wireVersion, Cluster: &topology.Cluster{ClusterVersion: test.clusterVersion}}
		require.Equal(t, test.expected, reply.checkVersion(), "%+v", test)
	}
}
