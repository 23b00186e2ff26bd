package topology

import (
	"fmt"
	"slices"
)

// SupportsLeaderSites reports whether every node keeps leader_sites in the settings, and ranks the voters by it.
func (v ClusterVersion) SupportsLeaderSites() bool { return v >= ClusterVersion9 }

// IsAtLeaderSite reports whether the node's site is one of leaderSites, or a standby that has the voter role of one.
func (c *Cluster) IsAtLeaderSite(id NodeID, leaderSites []string) bool {
	node := c.GetNode(id)
	if node == nil || !c.ClusterVersion.SupportsLeaderSites() {
		return false
	}
	return slices.Contains(leaderSites, node.Site) || slices.Contains(leaderSites, c.FindSite(node.Site).ReplacedSite)
}

// CheckLeaderSites returns an error unless each of leaderSites has a voter role, or will get its own back from a standby.
func (c *Cluster) CheckLeaderSites(leaderSites []string) error {
	for _, name := range leaderSites {
		if site := c.FindSite(name); site == nil {
			return fmt.Errorf("leader_sites names %.80q, which is not a site", name)
		} else if !site.IsVoter && c.FindReplacement(name) == nil {
			return fmt.Errorf("leader_sites names %q, which is not a voter site", name)
		}
	}
	return nil
}
