package keyscan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestHolderRefusesCallerWithOtherKeyspaces(t *testing.T) {
	buildCluster := func(version uint64, sites ...string) *topology.Cluster {
		cluster := &topology.Cluster{RangeCount: 4, Version: version}
		if sites != nil {
			cluster.Keyspaces = []topology.Keyspace{{Name: "eu", Prefix: "eu:", Sites: sites}}
		}
		return cluster
	}
	initial, created, moved := buildCluster(1), buildCluster(2, "paris", "london"), buildCluster(3, "paris", "milan")
	require.ErrorContains(t, describeCaller(initial, "paris").checkRanges(created, 0, 4), "has missed a change")
	require.ErrorContains(t, describeCaller(created, "milan").checkRanges(moved, 0, 4), "has missed a change")
	require.ErrorContains(t, describeCaller(created, "london").checkRanges(moved, 3, 5), "site london does not serve keyspace eu")
	require.NoError(t, describeCaller(initial, "milan").checkRanges(created, 0, 4))
	require.NoError(t, describeCaller(created, "paris").checkRanges(moved, 0, 8))
	require.NoError(t, describeCaller(moved, "milan").checkRanges(created, 0, 4))
	require.NoError(t, caller{}.checkRanges(moved, 0, 8), "release ef148fdb names no caller")
}
