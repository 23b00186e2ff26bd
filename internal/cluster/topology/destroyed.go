package topology

import (
	"cmp"
	"errors"
	"slices"
)

// ForcedVersionGap separates the version that RemoveDestroyedNodes returns from its base, so that it does not repeat
// a version number that only unreachable nodes have.
const ForcedVersionGap = 100

// RemoveDestroyedNodes returns a version without the nodes destroyed, which needs no intermediate steps: every other node
// keeps its ranges. A site without nodes is removed, and its voter role goes to another site, if possible one without
// a node of unreachable. destroyed may include nodes that an earlier version has removed.
func (c *Cluster) RemoveDestroyedNodes(destroyed, unreachable []NodeID) (*Cluster, error) {
	isDestroyed := func(id NodeID) bool { return slices.Contains(destroyed, id) }
	d := c.newDraft()
	d.nodes, d.sites = slices.DeleteFunc(d.nodes, func(node Node) bool { return isDestroyed(node.ID) }), nil
	var removedVoterSites []string
	for _, site := range c.Sites {
		if nodes := c.GetSiteNodes(site.Name); slices.ContainsFunc(nodes, func(id NodeID) bool { return !isDestroyed(id) }) {
			d.sites = append(d.sites, site)
			d.replaceHolders(site.Name, isDestroyed)
		} else if site.IsVoter {
			removedVoterSites = append(removedVoterSites, site.Name)
		}
	}
	lacksSuccessor := false
	for _, name := range removedVoterSites {
		if successor := d.selectNewVoterSite(unreachable); successor != nil {
			successor.IsVoter = true
			substituteInRows(d.voterSites, name, successor.Name)
		} else {
			lacksSuccessor = true
		}
	}
	if !slices.ContainsFunc(d.sites, func(site Site) bool { return site.IsVoter }) {
		return nil, errors.New("no site with a copy of the data would remain")
	}
	if lacksSuccessor {
		d.assignVoters("")
	}
	for index := range d.keyspaces {
		if err := d.removeDestroyedSites(&d.keyspaces[index], unreachable); err != nil {
			return nil, err
		}
	}
	next, err := d.buildCluster()
	if err == nil {
		next.Version, next.DestroyedNodeIDs = c.Version+ForcedVersionGap, appendMissing(slices.Clone(c.DestroyedNodeIDs), destroyed)
		next.FormerLayout = c.GetLayoutWithDestroyedNodes()
		for index := range next.Keyspaces {
			next.Keyspaces[index].FormerLayout = c.SelectKeyspace(KeyspaceID(index + 1)).GetLayoutWithDestroyedNodes()
		}
	}
	return next, err
}

// replaceHolders gives each copy of a destroyed node to the next node of the site that lacks the range.
func (d *draft) replaceHolders(site string, isDestroyed func(NodeID) bool) {
	if len(d.holders[site][0]) == 0 {
		return // The site is about to be removed.
	}
	ring := appendMissing(d.listHolders(site), d.base.GetSiteNodes(site))
	for index, row := range d.holders[site] {
		if slices.ContainsFunc(row, isDestroyed) {
			start := slices.Index(ring, row[0])
			candidates := slices.DeleteFunc(appendMissing(slices.Clone(row), slices.Concat(ring[start:], ring[:start])), isDestroyed)
			d.holders[site][index] = candidates[:min(len(row), len(candidates))]
		}
	}
}

// selectNewVoterSite returns the non-voter site with the fewest nodes of unreachable, or nil if there is none. In a tie it
// prefers a candidate site, and then the fewest voter sites in the region.
func (d *draft) selectNewVoterSite(unreachable []NodeID) *Site {
	unreachableCounts, regionCounts := d.countNodesBySite(unreachable), map[string]int{}
	var candidates []*Site
	for index, site := range d.sites {
		if site.IsVoter {
			regionCounts[site.Region]++
		} else if len(d.holders[site.Name][0]) > 0 {
			candidates = append(candidates, &d.sites[index])
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	ranks := map[string]int{}
	for _, site := range d.base.ListCandidateSites() {
		ranks[site.Name] = -1
	}
	return slices.MinFunc(candidates, func(left, right *Site) int {
		return cmp.Or(unreachableCounts[left.Name]-unreachableCounts[right.Name], ranks[left.Name]-ranks[right.Name], regionCounts[left.Region]-regionCounts[right.Region])
	})
}

func (d *draft) countNodesBySite(ids []NodeID) map[string]int {
	counts := map[string]int{}
	for _, node := range d.nodes {
		if slices.Contains(ids, node.ID) {
			counts[node.Site]++
		}
	}
	return counts
}
