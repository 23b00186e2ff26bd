package topology

import (
	"cmp"
	"fmt"
	"slices"
)

// The candidate sites are the voter sites, the standbys, and the sites that standbys replace. Only an operator changes that
// set, so a configuration file names every site that can vote after any number of automatic moves.

// maxAutomaticRankIncrease bounds the microseconds that MoveVoterRoleAutomatically adds to the timestamp.
const maxAutomaticRankIncrease = 1 << 10

// SupportsStandbys reports whether every node keeps the standby roles and standby_delay. Release b1d367f drops them.
func (v ClusterVersion) SupportsStandbys() bool { return v >= ClusterVersion9 }

// HasStandbys reports whether the voter roles can move without an operator.
func (c *Cluster) HasStandbys() bool {
	return slices.ContainsFunc(c.Sites, func(site Site) bool { return site.IsStandby })
}

// FindReplacement returns the standby that has the voter role of the site name, or nil.
func (c *Cluster) FindReplacement(name string) *Site {
	for index, site := range c.Sites {
		if site.ReplacedSite == name && name != "" {
			return &c.Sites[index]
		}
	}
	return nil
}

// ListCandidateSites returns nil if the cluster has no standby.
func (c *Cluster) ListCandidateSites() []Site {
	if !c.HasStandbys() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Sites), func(site Site) bool {
		return !site.IsVoter && !site.IsStandby && c.FindReplacement(site.Name) == nil
	})
}

// ListCandidateVoters returns the node of each candidate site that would vote on the range. A regional keyspace has no standbys.
func (c *Cluster) ListCandidateVoters(rangeID RangeID) (candidates []NodeID) {
	for _, site := range c.SelectKeyspace(c.GetRangeKeyspace(rangeID)).ListCandidateSites() {
		if holders := c.GetHolders(site.Name, rangeID); len(holders) > 0 {
			candidates = append(candidates, holders[0])
		}
	}
	return candidates
}

// ListFormerAndCurrentVoters returns the voters of the range, and the nodes that may not know that an automatic move took their vote.
func (c *Cluster) ListFormerAndCurrentVoters(rangeID RangeID) []NodeID {
	hasMoved := c.OperatorRank != 0 || slices.ContainsFunc(c.Sites, func(site Site) bool { return site.ReplacedSite != "" })
	if hasMoved && c.GetRangeKeyspace(rangeID) == GlobalKeyspace {
		return c.ListCandidateVoters(rangeID)
	}
	return slices.Clone(c.GetVoters(rangeID))
}

// SelectStandbySites returns one standby fewer than a range has voters, as far as sites has non-voters. It keeps those that
// have a voter role. It prefers sites with as many nodes as a voter site, and then regions with few standbys and few voters.
func SelectStandbySites(sites []Site, nodes []Node) (names []string) {
	voterCounts, standbyCounts, nodeCounts := map[string]int{}, map[string]int{}, map[string]int{}
	for _, node := range nodes {
		nodeCounts[node.Site]++
	}
	remaining, voterCount, requiredNodeCount := slices.Clone(sites), 0, len(nodes)
	countMissingNodes := func(site Site) int { return max(requiredNodeCount-nodeCounts[site.Name], 0) }
	for _, site := range sites {
		if site.IsVoter {
			voterCounts[site.Region], voterCount = voterCounts[site.Region]+1, min(voterCount+1, MaxVoterCount)
			requiredNodeCount = min(requiredNodeCount, nodeCounts[site.Name])
			remaining = slices.DeleteFunc(remaining, func(other Site) bool { return other == site || other.Name == site.ReplacedSite })
		}
		if site.ReplacedSite != "" {
			names = append(names, site.Name)
			standbyCounts[site.Region]++
		}
	}
	for voterCount >= minVoterSiteCount && len(names) < voterCount-1 && len(remaining) > 0 {
		selected := slices.MinFunc(remaining, func(left, right Site) int {
			return cmp.Or(countMissingNodes(left)-countMissingNodes(right),
				standbyCounts[left.Region]-standbyCounts[right.Region], voterCounts[left.Region]-voterCounts[right.Region])
		})
		standbyCounts[selected.Region]++
		names, remaining = append(names, selected.Name), slices.DeleteFunc(remaining, func(site Site) bool { return site == selected })
	}
	return names
}

// SetStandbys returns the placement in which exactly the sites names are standbys. A standby that has a voter role and is not
// among names keeps that role permanently.
func (c *Cluster) SetStandbys(names []string) (*Cluster, error) {
	for _, name := range names {
		if err := c.checkSite(name); err != nil {
			return nil, err
		}
		if site := c.FindSite(name); site.IsVoter && !site.IsStandby {
			return nil, fmt.Errorf("site %q is a voter site, so it cannot be a standby", name)
		}
		if standby := c.FindReplacement(name); standby != nil && slices.Contains(names, standby.Name) {
			return nil, fmt.Errorf("standby %q has the voter role of %q, so only one of them can be a standby", standby.Name, name)
		}
	}
	d := c.newDraft()
	for index, site := range d.sites {
		d.sites[index].IsStandby = slices.Contains(names, site.Name)
	}
	return d.buildCluster()
}

// MoveVoterRoleAutomatically returns the successor of c in which the candidate site to votes instead of the site from. Its
// rank exceeds that of c by little, so it never outranks a later change or forced recovery by an operator that it has missed.
func (c *Cluster) MoveVoterRoleAutomatically(from, to string) (*Cluster, error) {
	d := c.newDraft()
	if err := d.moveVoterRole(from, to); err != nil {
		return nil, err
	}
	owner := cmp.Or(c.FindSite(from).ReplacedSite, from)
	if standby := c.FindReplacement(to); standby != nil {
		d.findSite(standby.Name).ReplacedSite = owner
	} else if destination := d.findSite(to); destination.IsStandby {
		destination.ReplacedSite = owner
	} else {
		return nil, fmt.Errorf("site %q is neither a standby nor replaced by one", to)
	}
	next, err := d.buildCluster()
	if err != nil {
		return nil, err
	}
	// The digest separates the ranks of two different successors, which a rollback of the membership record allows.
	next.Timestamp += 1 + next.digest%maxAutomaticRankIncrease
	next.OperatorRank, next.FormerLayout, next.Keyspaces = c.getOperatorRank(), c.FormerLayout, c.Keyspaces
	return next, nil
}

// getOperatorRank returns the rank of the latest version up to c that no automatic move made.
func (c *Cluster) getOperatorRank() uint64 { return cmp.Or(c.OperatorRank, c.GetID().Rank) }

// EndObsoleteReplacements follows a change of the roles in sites. A standby whose voter role has no site to return to keeps it permanently.
func EndObsoleteReplacements(sites []Site) {
	previous := slices.Clone(sites)
	for index := range sites {
		site := &sites[index]
		isReplaced := func(other Site) bool { return other.Name == site.ReplacedSite && !other.IsVoter && !other.IsStandby }
		if !site.IsVoter || !site.IsStandby || !slices.ContainsFunc(previous, isReplaced) {
			site.IsStandby, site.ReplacedSite = site.IsStandby && !site.IsVoter, ""
		}
	}
}

func (c *Cluster) validateStandbys() error {
	expected := slices.Clone(c.Sites)
	EndObsoleteReplacements(expected)
	for index, site := range c.Sites {
		switch {
		case site.ReplacedSite != "" && (site != expected[index] || c.FindReplacement(site.ReplacedSite).Name != site.Name):
			return fmt.Errorf("site %q replaces %q, expected one voting standby for a site without a role", site.Name, site.ReplacedSite)
		case site != expected[index]:
			return fmt.Errorf("site %q has both voter = true and standby = true", site.Name)
		}
	}
	return nil
}
