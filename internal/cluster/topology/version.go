package topology

// ClusterVersion is a wire version that every member supports. A node produces a form that other nodes store or must
// evaluate alike only if its configuration has the form's version, but accepts the form at any time, because a new
// configuration reaches the nodes one by one.
//
// A node with an empty disk has zero, and the files of earlier releases can have zero or 7. Those count as
// MinClusterVersion, but stay unchanged: the transport admits more peers once it knows that the cluster has that version.
type ClusterVersion uint16

const (
	// ClusterVersion8 is the version of release b1d367f.
	ClusterVersion8 ClusterVersion = 8
	// ClusterVersion9 is the version of release ef148fdb. Each form of it, and of later versions, has a method named Supports...
	ClusterVersion9 ClusterVersion = 9
	// ClusterVersion10 follows the version of release ef148fdb.
	ClusterVersion10 ClusterVersion = 10
	// MinClusterVersion is the lowest version at which this release runs.
	MinClusterVersion = ClusterVersion8
	// LatestClusterVersion is the version of a new cluster.
	LatestClusterVersion = ClusterVersion10
)

// HasClusterVersion reports whether nodes may produce the forms of version.
func (c *Cluster) HasClusterVersion(version ClusterVersion) bool { return c.ClusterVersion >= version }

// WithClusterVersion returns c with another cluster version, and the same ID.
func (c *Cluster) WithClusterVersion(version ClusterVersion) *Cluster {
	next := *c
	next.ClusterVersion = version
	return &next
}

// RaiseClusterVersion returns c itself if it has version.
func (c *Cluster) RaiseClusterVersion(version ClusterVersion) *Cluster {
	if c.HasClusterVersion(version) {
		return c
	}
	return c.WithClusterVersion(version)
}

// SupportsJointVoters reports whether every node knows the quorums of a joint voter set.
func (c *Cluster) SupportsJointVoters() bool { return c.HasClusterVersion(ClusterVersion9) }

// SupportsSilentVoters reports whether every voter tells the others which voters do not answer it.
func (c *Cluster) SupportsSilentVoters() bool { return c.HasClusterVersion(ClusterVersion10) }

// SupportsRelays reports whether every holder can forward entries to another.
func (c *Cluster) SupportsRelays() bool { return c.HasClusterVersion(ClusterVersion9) }

// SupportsSettingsQuorums reports whether every node relays its confirmation of the settings to all its holders, and attests its own.
// A node whose peers confirm its settings has their cluster version too.
func (c *Cluster) SupportsSettingsQuorums() bool { return c.HasClusterVersion(ClusterVersion9) }

// SupportsCompression reports whether every node can store dictionaries and read compressed values.
func (c *Cluster) SupportsCompression() bool { return c.HasClusterVersion(ClusterVersion9) }

// SupportsScripts reports whether every node can run EVAL.
func (c *Cluster) SupportsScripts() bool { return c.HasClusterVersion(ClusterVersion9) }
