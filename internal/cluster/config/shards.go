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

// ChooseShardCount returns the shard count of a new cluster whose smallest voter has cpuCount CPUs. A cluster with
// non-voter sites gets one shard, because each further one adds its lease renewals to the idle cost of all their nodes.
func (c *Config) ChooseShardCount(cpuCount int) int {
	if c.ShardCount != 0 {
		return c.ShardCount
	}
	if slices.ContainsFunc(c.Cluster.Sites, func(site topology.Site) bool { return !site.IsVoter }) {
		return 1
	}
	rangesPerNode := c.Cluster.RangeCount * len(c.Cluster.Sites) / len(c.Cluster.Nodes)
	return max(1, min(cpuCount/cpusPerShard, rangesPerNode/rangesPerShard, int(c.MemoryLimit/memoryBytesPerShard), topology.MaxShardCount))
}
