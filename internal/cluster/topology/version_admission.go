package topology

// SupportsUrgentWrites reports whether every node decodes the urgent flag of a write's priority. Release b1d367f
// replaces a priority with that flag by its default.
func (c *Cluster) SupportsUrgentWrites() bool { return c.HasClusterVersion(ClusterVersion9) }

// SupportsUrgentKeys reports whether every node keeps visibility.urgent_keys in the settings. Release b1d367f drops it.
func (v ClusterVersion) SupportsUrgentKeys() bool { return v >= ClusterVersion9 }
