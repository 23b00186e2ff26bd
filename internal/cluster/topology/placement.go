package topology

import (
	"cmp"
	"fmt"
	"net"
	"slices"
)

// NewCluster returns version 1 of a cluster. Each site divides the ranges over its nodes in equal contiguous
// intervals, so a node shares ranges with O(sites) other nodes at any cluster size. Further copies go to the
// next nodes of the site; a site with fewer than copiesPerSite nodes has one copy on each.
func NewCluster(rangeCount, copiesPerSite int, sites []Site, nodes []Node) (*Cluster, error) {
	cluster := &Cluster{
		Version:         1,
		ClusterVersion:  LatestClusterVersion,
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
		cluster.HolderIntervals[site.Name] = placeHolders(rangeCount, copiesPerSite, siteNodes, nil)
	}
	cluster.VoterIntervals = cluster.placeVoters()
	if err := cluster.validatePlacement(); err != nil {
		return nil, err
	}
	cluster.indexVoters()
	cluster.digest = cluster.computeDigest()
	return cluster, nil
}

// SeparateCopyHosts returns the result of NewCluster with the copies of each range on different hosts, as far as each
// site has hosts. NewCluster itself cannot do that: existing clusters derive their first version from it.
func (c *Cluster) SeparateCopyHosts() (*Cluster, error) {
	separated := *c
	separated.HolderIntervals = make(map[string][]HolderInterval, len(c.Sites))
	hosts := indexHosts(c.Nodes)
	for _, site := range c.Sites {
		separated.HolderIntervals[site.Name] = placeHolders(c.RangeCount, c.CopiesPerSite, c.GetSiteNodes(site.Name), hosts)
	}
	return &separated, separated.buildIndexes()
}

func indexHosts(nodes []Node) map[NodeID]string {
	hosts := make(map[NodeID]string, len(nodes))
	for _, node := range nodes {
		hosts[node.ID], _, _ = net.SplitHostPort(node.PeerAddress)
	}
	return hosts
}

// placeHolders gives each further copy to a node whose host has the fewest copies of the interval; among those, to one
// with the fewest intervals so far; and among those, to the first after the primary.
func placeHolders(rangeCount, copiesPerSite int, nodes []NodeID, hosts map[NodeID]string) []HolderInterval {
	intervals, intervalCounts := make([]HolderInterval, len(nodes)), make(map[NodeID]int)
	for index, id := range nodes {
		intervals[index] = HolderInterval{FirstRange: RangeID(index * rangeCount / len(nodes)), Nodes: []NodeID{id}}
	}
	for range min(copiesPerSite, len(nodes)) - 1 {
		for index := range intervals {
			holders, copyCounts := intervals[index].Nodes, make(map[string]int)
			for _, id := range holders {
				copyCounts[hosts[id]]++
			}
			candidates := slices.DeleteFunc(slices.Concat(nodes[index:], nodes[:index]), func(id NodeID) bool { return slices.Contains(holders, id) })
			selected := slices.MinFunc(candidates, func(left, right NodeID) int {
				return cmp.Or(copyCounts[hosts[left]]-copyCounts[hosts[right]], intervalCounts[left]-intervalCounts[right])
			})
			intervals[index].Nodes = slices.Clip(append(holders, selected))
			intervalCounts[selected]++
		}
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
