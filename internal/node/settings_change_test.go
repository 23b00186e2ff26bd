package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestUpgradeIsRefusedWhileOneNodeHasEarlierWireVersion(t *testing.T) {
	nodes, statuses := []topology.Node{{ID: 1, Name: "a-0"}, {ID: 2, Name: "b-0"}}, membership.Statuses{1: {MaxWireVersion: 9}, 2: {Version: "v1", MaxWireVersion: 8}}
	require.EqualError(t, checkWireVersions(nodes, statuses, topology.ClusterVersion9), "node b-0 runs release v1, with wire version 8: upgrade it first")
	require.NoError(t, checkWireVersions(nodes[:1], statuses, topology.ClusterVersion9))
}
