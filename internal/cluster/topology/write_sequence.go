package topology

// SupportsWriteSequences reports whether every node keeps the forwarded writes of a slot in order whatever their priorities,
// and refuses the rest of a sequence of which it has refused a write.
func (c *Cluster) SupportsWriteSequences() bool { return c.HasClusterVersion(ClusterVersion10) }
