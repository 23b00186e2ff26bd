package topology

import (
	"cmp"
	"fmt"
	"slices"
)

// NewCluster returns version 1 of a cluster. Each site divides the ranges over its nodes in equal contiguous
// intervals, so a node shares ranges with O(sites) other nodes at any cluster size. Further copies go to the
// next nodes of the site; a site with fewer than copiesPerSite nodes has one copy on each.
func NewCluster(rangeCount, copiesPerSite int, sites []Site, nodes []Node) (*Cluster, error) {
	cluster := &Cluster{
		Version:         1,
		RangeCount:      rangeCount,
		CopiesPerSite:   copiesPerSite,
		Sites:           slices.Clone(sites),
		Nodes:           slices.Clone(nodes),
		HolderIntervals: make(map[string][]HolderInterval, len(sites)),
	}
	if err := cluster.indexMembers(); err != nil {
		return nil, err
	}
	for _, site := range sites {
		siteNodes := cluster.GetSiteNodes(site.Name)
		if len(siteNodes) > rangeCount {
			return nil, fmt.Errorf("site %q has %d nodes, more than range_count %d", site.Name, len(siteNodes), rangeCount)
		}
		cluster.HolderIntervals[site.Name] = placeHolders(rangeCount, copiesPerSite, siteNodes)
	}
	cluster.VoterIntervals = cluster.placeVoters()
	if err := cluster.validatePlacement(); err != nil {
		return nil, err
	}
	cluster.indexVoters()
	cluster.digest = cluster.computeDigest()
	return cluster, nil
}

func placeHolders(rangeCount, copiesPerSite int, nodes []NodeID) []HolderInterval {
	intervals := make([]HolderInterval, len(nodes))
	for index := range intervals {
		holders := make([]NodeID, min(copiesPerSite, len(nodes)))
		for copyIndex := range holders {
			holders[copyIndex] = nodes[(index+copyIndex)%len(nodes)]
		}
		intervals[index] = HolderInterval{FirstRange: RangeID(index * rangeCount / len(nodes)), Nodes: holders}
	}
	return intervals
}

// placeVoters gives each interval the voter sites that have been used least, within the limit per region.
// The intervals are short enough that every node of a voter site votes on an equal share of its ranges.
func (c *Cluster) placeVoters() []VoterInterval {
	var candidates []Site
	maxNodeCount := 0
	for _, site := range c.Sites {
		if site.IsVoter {
			candidates = append(candidates, site)
			maxNodeCount = max(maxNodeCount, len(c.GetSiteNodes(site.Name)))
		}
	}
	intervalCount := 1
	if len(candidates) > MaxVoterCount {
		intervalCount = min(c.RangeCount, len(candidates)*maxNodeCount)
	}
	useCounts := make(map[string]int)
	intervals := make([]VoterInterval, intervalCount)
	for index := range intervals {
		slices.SortStableFunc(candidates, func(left, right Site) int {
			return cmp.Compare(useCounts[left.Name], useCounts[right.Name])
		})
		names := SelectVoterSites(candidates)
		for _, name := range names {
			useCounts[name]++
		}
		intervals[index] = VoterInterval{FirstRange: RangeID(index * c.RangeCount / intervalCount), Sites: names}
	}
	return intervals
}

// SelectVoterSites returns the names of up to MaxVoterCount candidates, preferring earlier ones. No region
// has a majority of them unless the candidates leave no choice.
func SelectVoterSites(candidates []Site) []string {
	voterCount := min(MaxVoterCount, len(candidates))
	for regionLimit := voterCount / 2; ; regionLimit++ {
		var names []string
		regionCounts := make(map[string]int)
		for _, site := range candidates {
			if len(names) < voterCount && regionCounts[site.Region] < regionLimit {
				regionCounts[site.Region]++
				names = append(names, site.Name)
			}
		}
		if len(names) == voterCount {
			return names
		}
	}
}
