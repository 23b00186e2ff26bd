package config

// ChooseShardCount returns the shard count of a new cluster whose smallest voter has cpuCount CPUs.
func (c *Config) ChooseShardCount(cpuCount int) int {
	return max(c.ShardCount, 1)
}
