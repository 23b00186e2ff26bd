package topology

import (
	"fmt"
	"slices"
)

// minVoterSiteCount is the least number of voter sites that tolerates the loss of one.
const minVoterSiteCount = 3

// The methods in this file return the placement at the end of a membership change. GetNextStep leads there.

// GetNextNodeID returns an ID that no version up to this one has used.
func (c *Cluster) GetNextNodeID() NodeID {
	last := c.LastNodeID
	for _, node := range c.Nodes {
		last = max(last, node.ID)
	}
	return last + 1
}

func (c *Cluster) checkSite(name string) error {
	if c.FindSite(name) == nil {
		return fmt.Errorf("site %q is not in the cluster", name)
	}
	return nil
}

func (d *draft) addNode(node Node) NodeID {
	d.lastNodeID++
	node.ID = d.lastNodeID
	d.nodes = append(d.nodes, node)
	return node.ID
}

// AddSite adds a site. It assigns the ID and Site of each of nodes.
func (c *Cluster) AddSite(site Site, nodes []Node) (*Cluster, error) {
	if c.FindSite(site.Name) != nil {
		return nil, fmt.Errorf("site %q is already in the cluster", site.Name)
	}
	if len(nodes) > c.RangeCount {
		return nil, fmt.Errorf("site %q has %d nodes, more than range_count %d", site.Name, len(nodes), c.RangeCount)
	}
	d := c.newDraft()
	d.sites = append(d.sites, site)
	var ids []NodeID
	for _, node := range nodes {
		node.Site = site.Name
		ids = append(ids, d.addNode(node))
	}
	if d.placeContiguously(site.Name, ids); site.IsVoter && len(nodes) > 0 {
		d.assignVoters(site.Name)
	}
	return d.buildCluster()
}

// RemoveSite removes a site and its nodes. A standby that has its voter role keeps that.
func (c *Cluster) RemoveSite(name string) (*Cluster, error) {
	for _, keyspace := range c.Keyspaces {
		if slices.Contains(keyspace.VoterSites, name) {
			return nil, fmt.Errorf("site %q votes in keyspace %q; change the voters of that keyspace first", name, keyspace.Name)
		}
	}
	demoted := c
	if c.FindReplacement(name) == nil {
		var err error
		if demoted, err = c.SetVoterRole(name, false); err != nil {
			return nil, err
		}
	}
	d := demoted.newDraft()
	d.base = c
	for index := range d.keyspaces {
		d.keyspaces[index].Sites = removeElement(d.keyspaces[index].Sites, name)
	}
	d.sites = slices.DeleteFunc(d.sites, func(site Site) bool { return site.Name == name })
	d.nodes = slices.DeleteFunc(d.nodes, func(node Node) bool { return node.Site == name })
	return d.buildCluster()
}

// SetVoterRole promotes or demotes a site. It refuses a demotion that leaves too few voter sites.
// If a standby has the site's role, either takes it from the standby. A promoted standby that votes keeps that role permanently.
func (c *Cluster) SetVoterRole(name string, isVoter bool) (*Cluster, error) {
	if err := c.checkSite(name); err != nil {
		return nil, err
	}
	if standby := c.FindReplacement(name); standby != nil && isVoter {
		return c.MoveVoterRole(standby.Name, name)
	} else if standby != nil {
		return c.SetVoterRole(standby.Name, false)
	}
	d := c.newDraft()
	d.findSite(name).ReplacedSite = ""
	hasVotes := slices.ContainsFunc(d.voterSites, func(row []string) bool { return slices.Contains(row, name) })
	if site := d.findSite(name); site.IsVoter != isVoter || isVoter && !hasVotes {
		site.IsVoter = isVoter
		voterCount := len(slices.DeleteFunc(slices.Clone(d.sites), func(site Site) bool { return !site.IsVoter }))
		if !isVoter && voterCount < minVoterSiteCount {
			return nil, fmt.Errorf("without site %q there would be %d voter sites, which cannot lose one; move its voter role to another site first", name, voterCount)
		}
		d.assignVoters(name)
	}
	return d.buildCluster()
}

// MoveVoterRole makes the site to a voter of exactly the ranges of the site from, which stays a holder.
// If a standby has the role of from, it gives the role up, or keeps it permanently if it is the site to.
func (c *Cluster) MoveVoterRole(from, to string) (*Cluster, error) {
	d := c.newDraft()
	if standby := c.FindReplacement(from); standby != nil {
		if from, d.findSite(standby.Name).ReplacedSite = standby.Name, ""; from == to {
			return d.buildCluster()
		}
	}
	if err := d.moveVoterRole(from, to); err != nil {
		return nil, err
	}
	return d.buildCluster()
}

func (d *draft) moveVoterRole(from, to string) error {
	source, destination := d.findSite(from), d.findSite(to)
	if source == nil || !source.IsVoter {
		return fmt.Errorf("%q is not a voter site of the cluster", from)
	}
	if destination == nil || destination.IsVoter {
		return fmt.Errorf("%q is not a non-voter site of the cluster", to)
	}
	source.IsVoter, destination.IsVoter = false, true
	substituteInRows(d.voterSites, from, to)
	return nil
}

func substituteInRows[Element comparable](rows [][]Element, old, replacement Element) {
	for rowIndex, row := range rows {
		if index := slices.Index(row, old); index >= 0 {
			rows[rowIndex] = slices.Clone(row)
			rows[rowIndex][index] = replacement
		}
	}
}

// AddNodes adds nodes to a site and assigns their ID and Site. A node with the name of a drained one refills that.
func (c *Cluster) AddNodes(site string, nodes []Node) (*Cluster, error) {
	if err := c.checkSite(site); err != nil {
		return nil, err
	}
	d := c.newDraft()
	holders := d.listHolders(site)
	var added []NodeID
	for _, node := range nodes {
		if existing := c.FindNode(node.Name); existing == nil {
			node.Site = site
			added = append(added, d.addNode(node))
		} else if existing.Site == site && !slices.Contains(holders, existing.ID) {
			if node.ClientAddress != "" && node.ClientAddress != existing.ClientAddress {
				return nil, fmt.Errorf("drained node %q has the address %s, not %s; to move it, remove it first", node.Name, existing.ClientAddress, node.ClientAddress)
			}
			added = append(added, existing.ID)
		} else {
			return nil, fmt.Errorf("node %q is already in the cluster", node.Name)
		}
	}
	// Even spacing minimizes how far the other intervals shift.
	nodeCount := len(holders) + len(added)
	for index, id := range added {
		holders = slices.Insert(holders, (2*index+1)*nodeCount/(2*len(added)), id)
	}
	if len(holders) > c.RangeCount {
		return nil, fmt.Errorf("site %q would have %d nodes, more than range_count %d", site, len(holders), c.RangeCount)
	}
	d.placeContiguously(site, holders)
	return d.buildCluster()
}

// DrainNode moves the ranges of a node to the other nodes of its site. The node stays, and forwards commands.
func (c *Cluster) DrainNode(name string) (*Cluster, error) { return c.evacuateNode(name, false) }

// RemoveNode is DrainNode followed by the removal of the node.
func (c *Cluster) RemoveNode(name string) (*Cluster, error) { return c.evacuateNode(name, true) }

func (c *Cluster) evacuateNode(name string, isRemoved bool) (*Cluster, error) {
	node := c.FindNode(name)
	if node == nil {
		return nil, fmt.Errorf("node %q is not in the cluster", name)
	}
	d := c.newDraft()
	holders := d.listHolders(node.Site)
	if index := slices.Index(holders, node.ID); index >= 0 {
		if len(holders) == 1 {
			return nil, fmt.Errorf("node %q is the only holder of site %q; add a node first, or remove the site", name, node.Site)
		}
		d.placeContiguously(node.Site, slices.Delete(holders, index, index+1))
	}
	d.nodes = slices.DeleteFunc(d.nodes, func(other Node) bool { return isRemoved && other.ID == node.ID })
	return d.buildCluster()
}

// ReplaceNode gives everything that the node oldID has to replacement, whose ID must be new. The result needs no
// intermediate steps: it excludes the old node at once, and each range then changes its voter set by itself.
func (c *Cluster) ReplaceNode(oldID NodeID, replacement Node) (*Cluster, error) {
	old := c.GetNode(oldID)
	if old == nil || replacement.ID < c.GetNextNodeID() {
		return nil, fmt.Errorf("cannot replace node ID %d by %d: the first must be in the cluster, and the second at least %d", oldID, replacement.ID, c.GetNextNodeID())
	}
	d := c.newDraft()
	replacement.Site, d.lastNodeID = old.Site, replacement.ID
	d.nodes[slices.Index(d.nodes, *old)] = replacement
	substituteInRows(d.holders[old.Site], oldID, replacement.ID)
	return d.buildCluster()
}

// SetCopiesPerSite changes the number of nodes of each site that hold each range.
func (c *Cluster) SetCopiesPerSite(copyCount int) (*Cluster, error) {
	if copyCount < 1 {
		return nil, fmt.Errorf("copies_per_site is %d, expected at least 1", copyCount)
	}
	d := c.newDraft()
	d.copiesPerSite = copyCount
	for _, site := range d.sites {
		d.placeContiguously(site.Name, d.listHolders(site.Name))
	}
	return d.buildCluster()
}
