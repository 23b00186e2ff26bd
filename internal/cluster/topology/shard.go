package topology

// MaxShardCount bounds the engines of a node for GlobalKeyspace.
const MaxShardCount = 32

// Shard selects the ranges of one of a node's engines, within one keyspace. A regional keyspace has a single shard. The zero value has every range.
type Shard struct {
	Index, Count int
	Keyspace     KeyspaceID
	// StartRange and EndRange are the interval of the keyspace. EndRange is exclusive, or zero for no bound.
	StartRange, EndRange RangeID
}

// ListShards returns shardCount shards of GlobalKeyspace, followed by one for each regional keyspace.
func (c *Cluster) ListShards(shardCount int) (shards []Shard) {
	for id := range c.CountKeyspaces() {
		start, end := c.GetKeyspaceRanges(id)
		for index := range shardCount {
			shards = append(shards, Shard{Index: index, Count: shardCount, Keyspace: id, StartRange: start, EndRange: end})
		}
		shardCount = 1
	}
	return shards
}

// GetShardIndex interleaves the shards, so that each has an equal part of any node's interval of ranges.
func (r RangeID) GetShardIndex(shardCount int) int { return int(uint32(r) % uint32(shardCount)) }

// HasRange reports whether the range belongs to the shard.
func (s Shard) HasRange(rangeID RangeID) bool {
	return rangeID >= s.StartRange && (rangeID < s.EndRange || s.EndRange == 0) && (s.Count <= 1 || rangeID.GetShardIndex(s.Count) == s.Index)
}

// GetFirstRange returns the lowest range of the shard.
func (s Shard) GetFirstRange() RangeID { return s.StartRange + RangeID(s.Index) }
