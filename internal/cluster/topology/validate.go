package topology

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// Names appear in file paths, metric labels and comma-separated arguments.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateName returns an error unless name is valid for kind, which is "site" or "node".
func ValidateName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s name %q does not match %s", kind, name, namePattern)
	}
	return nil
}

// indexMembers validates everything but the placement table, and builds the lookup maps.
func (c *Cluster) indexMembers() error {
	switch {
	case c.Version == 0:
		return errors.New("version is 0, expected at least 1")
	case c.RangeCount < 1 || c.RangeCount > SlotCount || c.RangeCount&(c.RangeCount-1) != 0:
		return fmt.Errorf("range_count is %d, expected a power of two from 1 to %d", c.RangeCount, SlotCount)
	case c.CopiesPerSite < 1:
		return fmt.Errorf("copies_per_site is %d, expected at least 1", c.CopiesPerSite)
	case !slices.ContainsFunc(c.Sites, func(site Site) bool { return site.IsVoter }):
		return fmt.Errorf("none of the %d sites has voter = true", len(c.Sites))
	}
	c.sitesByName = make(map[string]*Site, len(c.Sites))
	for index := range c.Sites {
		site := &c.Sites[index]
		if err := ValidateName("site", site.Name); err != nil {
			return err
		}
		if c.sitesByName[site.Name] != nil {
			return fmt.Errorf("site name %q is used twice", site.Name)
		}
		c.sitesByName[site.Name] = site
	}
	c.nodesByID = make(map[NodeID]*Node, len(c.Nodes))
	c.nodesByName = make(map[string]*Node, len(c.Nodes))
	c.nodesBySite = make(map[string][]NodeID, len(c.Sites))
	for index := range c.Nodes {
		if err := c.indexNode(&c.Nodes[index]); err != nil {
			return err
		}
	}
	for _, site := range c.Sites {
		if len(c.nodesBySite[site.Name]) == 0 {
			return fmt.Errorf("site %q has no nodes", site.Name)
		}
		slices.Sort(c.nodesBySite[site.Name])
	}
	return c.validateStandbys()
}

func (c *Cluster) indexNode(node *Node) error {
	if err := ValidateName("node", node.Name); err != nil {
		return err
	}
	switch {
	case node.ID == 0:
		return fmt.Errorf("node %q has id 0, expected at least 1", node.Name)
	case c.nodesByID[node.ID] != nil:
		return fmt.Errorf("nodes %q and %q both have id %d", c.nodesByID[node.ID].Name, node.Name, node.ID)
	case c.nodesByName[node.Name] != nil:
		return fmt.Errorf("node name %q is used twice", node.Name)
	case c.sitesByName[node.Site] == nil:
		return fmt.Errorf("node %q has unknown site %q", node.Name, node.Site)
	}
	c.nodesByID[node.ID] = node
	c.nodesByName[node.Name] = node
	c.nodesBySite[node.Site] = append(c.nodesBySite[node.Site], node.ID)
	return nil
}

func (c *Cluster) validatePlacement() error {
	if len(c.HolderIntervals) != len(c.Sites) {
		return fmt.Errorf("holder_intervals has %d sites, expected %d", len(c.HolderIntervals), len(c.Sites))
	}
	for _, site := range c.Sites {
		if err := c.validateHolders(site.Name); err != nil {
			return fmt.Errorf("holder_intervals of site %q: %w", site.Name, err)
		}
	}
	if err := c.validateVoters(); err != nil {
		return fmt.Errorf("voter_intervals: %w", err)
	}
	return nil
}

func (c *Cluster) validateHolders(site string) error {
	if intervals, isListed := c.HolderIntervals[site]; isListed && len(intervals) == 0 && !c.FindSite(site).IsVoter {
		return nil // The site is about to be removed.
	}
	var firstRanges []RangeID
	for _, interval := range c.HolderIntervals[site] {
		firstRanges = append(firstRanges, interval.FirstRange)
		if len(interval.Nodes) == 0 {
			return fmt.Errorf("range %d has no holder", interval.FirstRange)
		}
		for index, id := range interval.Nodes {
			if node := c.GetNode(id); node == nil || node.Site != site || slices.Contains(interval.Nodes[:index], id) {
				return fmt.Errorf("range %d has holders %v, expected distinct nodes of the site", interval.FirstRange, interval.Nodes)
			}
		}
	}
	return c.validateFirstRanges(firstRanges)
}

func (c *Cluster) validateVoters() error {
	var firstRanges []RangeID
	for _, interval := range c.VoterIntervals {
		firstRanges = append(firstRanges, interval.FirstRange)
		if len(interval.Sites) == 0 || len(interval.Sites) > MaxVoterCount {
			return fmt.Errorf("range %d has %d voter sites, expected 1 to %d", interval.FirstRange, len(interval.Sites), MaxVoterCount)
		}
		for index, name := range interval.Sites {
			if site := c.FindSite(name); site == nil || !site.IsVoter || slices.Contains(interval.Sites[:index], name) {
				return fmt.Errorf("range %d has sites %q, expected distinct voter sites", interval.FirstRange, interval.Sites)
			}
		}
	}
	return c.validateFirstRanges(firstRanges)
}

func (c *Cluster) validateFirstRanges(firstRanges []RangeID) error {
	if len(firstRanges) == 0 || firstRanges[0] != 0 {
		return errors.New("the first interval must have first_range 0")
	}
	for index := 1; index < len(firstRanges); index++ {
		if firstRanges[index] <= firstRanges[index-1] || int(firstRanges[index]) >= c.RangeCount {
			return fmt.Errorf("first_range is %d, expected more than %d and less than range_count %d",
				firstRanges[index], firstRanges[index-1], c.RangeCount)
		}
	}
	return nil
}
