package topology

// MaxShardCount bounds the engines of a node.
const MaxShardCount = 32

// Shard selects the ranges of one of a node's engines. The zero value has every range.
type Shard struct{ Index, Count int }

// GetShardIndex interleaves the shards, so that each has an equal part of any node's interval of ranges.
func (r RangeID) GetShardIndex(shardCount int) int { return int(uint32(r) % uint32(shardCount)) }

// HasRange reports whether the range belongs to the shard.
func (s Shard) HasRange(rangeID RangeID) bool {
	return s.Count <= 1 || rangeID.GetShardIndex(s.Count) == s.Index
}

// GetFirstRange returns the lowest range of the shard.
func (s Shard) GetFirstRange() RangeID { return RangeID(s.Index) }
