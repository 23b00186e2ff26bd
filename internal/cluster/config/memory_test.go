package config

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// buildSites returns a cluster with five voter sites and two copies at each site.
func buildSites(t *testing.T, siteCount, nodesPerSite int, assignments ...string) *Config {
	file := NewFile()
	file.CopiesPerSite = 2
	for index := range siteCount {
		name := fmt.Sprint("s", index)
		file.AddSite(topology.Site{Name: name, Region: name, IsVoter: index < 5}, slices.Repeat([]string{name}, nodesPerSite), NewPorts(7000))
	}
	require.NoError(t, file.ApplySettings(assignments))
	built, err := file.Build()
	require.NoError(t, err)
	return built
}

func TestMemoryRequirementCountsTheHoldersOfVotedRanges(t *testing.T) {
	small := buildSites(t, 40, 2, "memory_limit=256MiB")
	require.EqualError(t, small.CheckMemoryLimit(), "memory_limit is 256MiB, expected at least 380MiB, because voter s0-0 serves 79 peers")
	require.EqualValues(t, MinMemoryLimit, GetMemoryRequirement(small.Cluster, *small.Cluster.FindNode("s5-0")).GetBytes())
	require.NoError(t, buildSites(t, 40, 2, "memory_limit=380MiB").CheckMemoryLimit())
}

func TestDefaultMemoryLimitSufficesFor1000Nodes(t *testing.T) {
	built := buildSites(t, 40, 25)
	require.Equal(t, 79, FindMaxMemoryRequirement(built.Cluster).PeerCount)
	require.NoError(t, built.CheckMemoryLimit())
}

func TestOnlyAddedPeersNeedMoreMemory(t *testing.T) {
	built := buildSites(t, 8, 1, "memory_limit=92MiB")
	larger := buildSites(t, 9, 1).Cluster
	require.NoError(t, built.CheckAddedNodes(buildSites(t, 7, 1).Cluster, built.Cluster))
	require.ErrorContains(t, built.CheckAddedNodes(built.Cluster, larger), "expected at least 96MiB")
	require.NoError(t, built.CheckAddedNodes(buildSites(t, 10, 1).Cluster, larger))
	require.NoError(t, built.CheckAddedNodes(buildSites(t, 8, 2).Cluster, buildSites(t, 8, 4).Cluster))
}
