package config

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func buildThreeSites(t *testing.T, voterCount int, assignments ...string) (*Config, error) {
	file := NewFile()
	for index := range 3 {
		file.AddSite(topology.Site{Name: fmt.Sprint("s", index), Region: "r", IsVoter: index < voterCount}, []string{"127.0.0.1"}, NewPorts(7000))
	}
	require.NoError(t, file.ApplySettings(assignments))
	return file.Build()
}

func TestChooseShardCount(t *testing.T) {
	for _, test := range []struct {
		voterCount, cpuCount int
		assignment           string
		expected             int
	}{
		{3, 1, "memory_limit=4GiB", 1},
		{3, 8, "memory_limit=4GiB", 4},
		{3, 8, "memory_limit=1GiB", 2},
		{3, 8, "range_count=16", 1},
		{3, 256, "memory_limit=1TiB", topology.MaxShardCount},
		{1, 8, "memory_limit=4GiB", 1},
		{1, 8, "memory_limit=12GiB", 3},
		{1, 4, "memory_limit=16GiB", 2},
		{1, 64, "memory_limit=1TiB", 4},
		{1, 1, "shard_count=5", 5},
	} {
		built, err := buildThreeSites(t, test.voterCount, test.assignment)
		require.NoError(t, err)
		require.Equal(t, test.expected, built.ChooseShardCount(test.cpuCount), "%+v", test)
	}
}

func TestShardCountOutOfRangeIsRefused(t *testing.T) {
	for _, value := range []string{"-1", "33"} {
		_, err := buildThreeSites(t, 3, "shard_count="+value)
		require.ErrorContains(t, err, fmt.Sprintf("shard_count is %q, expected 1 to 32", value))
	}
}

func TestDigestCoversShardCount(t *testing.T) {
	digests := map[string]bool{}
	for shardCount := range 3 {
		built, err := buildThreeSites(t, 3, fmt.Sprint("shard_count=", shardCount))
		require.NoError(t, err)
		digests[built.GetDigest()] = true
	}
	require.Len(t, digests, 3)
}
