package topology

// SupportsKeyspaceFence reports whether every leader checks the keyspace that the index of a SETIFUNCHANGED names.
func (c *Cluster) SupportsKeyspaceFence() bool { return c.HasClusterVersion(ClusterVersion10) }
