package config

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// The least resources of one shard by default (journal/shards.md).
const (
	cpusPerShard        = 2
	rangesPerShard      = 32
	memoryBytesPerShard = 512 << 20
)

// With non-voter sites, each shard adds its lease renewals to the idle cost of all their nodes. Only a cluster whose
// memory_limit is sized for heavy load pays that by default.
const (
	memoryBytesPerShardWithNonVoters = 4 << 30
	maxShardCountWithNonVoters       = 4
)

// ChooseShardCount returns the shard count of a new cluster whose smallest voter has cpuCount CPUs.
func (c *Config) ChooseShardCount(cpuCount int) int {
	if c.ShardCount != 0 {
		return c.ShardCount
	}
	rangesPerNode := c.Cluster.RangeCount * len(c.Cluster.Sites) / len(c.Cluster.Nodes)
	count := min(cpuCount/cpusPerShard, rangesPerNode/rangesPerShard, int(c.MemoryLimit/memoryBytesPerShard), topology.MaxShardCount)
	if slices.ContainsFunc(c.Cluster.Sites, func(site topology.Site) bool { return !site.IsVoter }) {
		count = min(count, int(c.MemoryLimit/memoryBytesPerShardWithNonVoters), maxShardCountWithNonVoters)
	}
	return max(count, 1)
}
