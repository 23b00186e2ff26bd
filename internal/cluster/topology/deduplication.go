package topology

// SupportsDeduplicationRecords reports whether every node can evaluate CLIENT CALL, and store, hide and remove its records.
func (c *Cluster) SupportsDeduplicationRecords() bool { return c.HasClusterVersion(ClusterVersion10) }
