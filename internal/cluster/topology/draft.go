package topology

import "slices"

// draft is a mutable copy of a Cluster, with one row per range instead of intervals.
type draft struct {
	base           *Cluster
	copiesPerSite  int
	lastNodeID     NodeID
	sites          []Site
	nodes          []Node
	keyspaces      []Keyspace // Their lists of sites are replaced and never modified.
	reservation    *Reservation
	minServingRank uint64
	// A row may be shared with base and with other rows, so it is replaced and never modified.
	holders    map[string][][]NodeID
	voterSites [][]string
}

func (c *Cluster) newDraft() *draft {
	d := &draft{
		base: c, copiesPerSite: c.CopiesPerSite, lastNodeID: c.GetNextNodeID() - 1, sites: slices.Clone(c.Sites), nodes: slices.Clone(c.Nodes),
		holders: make(map[string][][]NodeID, len(c.Sites)), voterSites: make([][]string, c.RangeCount), keyspaces: clearKeyspaceHistory(c.Keyspaces),
		reservation: c.Reservation, minServingRank: c.MinServingRank,
	}
	for _, site := range c.Sites {
		d.holders[site.Name] = make([][]NodeID, c.RangeCount)
		for index := range c.RangeCount {
			d.holders[site.Name][index] = c.GetHolders(site.Name, RangeID(index))
		}
	}
	for _, interval := range c.VoterIntervals {
		d.voterSites[interval.FirstRange] = interval.Sites
	}
	for index, sites := range d.voterSites {
		if sites == nil {
			d.voterSites[index] = d.voterSites[index-1]
		}
	}
	return d
}

// buildCluster returns the draft as the version after its base.
func (d *draft) buildCluster() (*Cluster, error) {
	next := &Cluster{
		Version: d.base.Version + 1, Timestamp: d.base.Timestamp, RangeCount: d.base.RangeCount, CopiesPerSite: d.copiesPerSite, LastNodeID: d.lastNodeID,
		Sites: slices.Clone(d.sites), Nodes: slices.Clone(d.nodes), HolderIntervals: make(map[string][]HolderInterval, len(d.sites)),
		ClusterVersion: d.base.ClusterVersion, DestroyedNodeIDs: d.base.DestroyedNodeIDs, Keyspaces: slices.Clone(d.keyspaces),
		Reservation: d.reservation, MinServingRank: d.minServingRank,
	}
	EndObsoleteReplacements(next.Sites)
	for _, site := range d.sites {
		var intervals []HolderInterval
		var previous []NodeID
		for index, row := range d.holders[site.Name] {
			if !slices.Equal(row, previous) {
				intervals, previous = append(intervals, HolderInterval{FirstRange: RangeID(index), Nodes: row}), row
			}
		}
		next.HolderIntervals[site.Name] = intervals
	}
	for index, row := range d.voterSites {
		if index == 0 || !slices.Equal(row, d.voterSites[index-1]) {
			next.VoterIntervals = append(next.VoterIntervals, VoterInterval{FirstRange: RangeID(index), Sites: row})
		}
	}
	if err := next.buildIndexes(); err != nil {
		return nil, err
	}
	return next, nil
}

func (d *draft) findSite(name string) *Site {
	if index := slices.IndexFunc(d.sites, func(site Site) bool { return site.Name == name }); index >= 0 {
		return &d.sites[index]
	}
	return nil
}

// listHolders returns the nodes of a site that are not drained, in the order of their intervals.
func (d *draft) listHolders(site string) (nodes []NodeID) {
	for _, row := range d.holders[site] {
		if len(row) > 0 && !slices.Contains(nodes, row[0]) { // A site that is being removed has empty rows.
			nodes = append(nodes, row[0])
		}
	}
	return nodes
}

// placeContiguously gives a site the layout of SeparateCopyHosts. Moving only the excess of each node would move fewer
// ranges, but give a new node a part of every interval, and so peers in proportion to the nodes per site.
func (d *draft) placeContiguously(site string, nodes []NodeID) {
	rows := make([][]NodeID, d.base.RangeCount)
	for _, interval := range placeHolders(len(rows), d.copiesPerSite, nodes, indexHosts(d.nodes)) {
		for index := int(interval.FirstRange); index < len(rows); index++ {
			rows[index] = interval.Nodes
		}
	}
	d.holders[site] = rows
}

// assignVoters brings the voter sites of each range in line with Site.IsVoter. A range keeps the sites that it can.
func (d *draft) assignVoters(promotedSite string) {
	useCounts, maxNodeCount := make(map[string]int), 0
	for _, row := range d.voterSites {
		for _, name := range row {
			useCounts[name]++
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(d.sites), func(site Site) bool { return !site.IsVoter })
	for _, site := range candidates {
		maxNodeCount = max(maxNodeCount, len(d.listHolders(site.Name)))
	}
	// As in placeVoters, the choice is made per block, and each node of a voter site has several blocks.
	blockCount, previousBlock := len(candidates)*maxNodeCount, -1
	var previous, selected []string
	for index, row := range d.voterSites {
		if block := index * blockCount / len(d.voterSites); block != previousBlock || !slices.Equal(row, previous) {
			getRank := func(site Site) int {
				switch {
				case site.Name == promotedSite && block%len(candidates) < MaxVoterCount:
					return -1
				case slices.Contains(row, site.Name):
					return useCounts[site.Name]
				}
				return useCounts[site.Name] + len(d.voterSites) + 1
			}
			slices.SortStableFunc(candidates, func(left, right Site) int { return getRank(left) - getRank(right) })
			previousBlock, previous, selected = block, row, slices.Sorted(slices.Values(SelectVoterSites(candidates)))
		}
		for _, name := range row {
			useCounts[name]--
		}
		for _, name := range selected {
			useCounts[name]++
		}
		d.voterSites[index] = selected
	}
}
