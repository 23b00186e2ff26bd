package topology

// ClusterVersion is a wire version that every member supports. A node produces a form that other nodes store or must
// evaluate alike only if its configuration has the form's version, but accepts the form at any time, because a new
// configuration reaches the nodes one by one. Zero means 6, the last version without this field.
type ClusterVersion uint16

const (
	// ClusterVersion7 is the first version that a configuration states.
	ClusterVersion7 ClusterVersion = 7
	// LatestClusterVersion is the version of a new cluster.
	LatestClusterVersion = ClusterVersion7
)

// Settings is the part of a configuration that a membership change leaves as it is.
type Settings struct {
	ClusterVersion ClusterVersion `json:"cluster_version,omitempty"`
}

// HasClusterVersion reports whether nodes may produce the forms of version.
func (s *Settings) HasClusterVersion(version ClusterVersion) bool { return s.ClusterVersion >= version }

// WithSettings returns c with other settings, and the same rank.
func (c *Cluster) WithSettings(settings Settings) *Cluster {
	next := *c
	next.Settings = settings
	next.digest = next.computeDigest()
	return &next
}
