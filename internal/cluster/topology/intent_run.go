package topology

// SupportsIntentRuns reports whether every holder reads the record that announces several entries. One that skipped it
// would count the following grants without those intents (rule R1).
func (c *Cluster) SupportsIntentRuns() bool { return c.HasClusterVersion(ClusterVersion10) }
