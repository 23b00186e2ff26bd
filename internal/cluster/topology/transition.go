package topology

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Step names one version on the way from a placement to another.
type Step string

// The steps, in their order. Each may start only when the nodes have completed the previous one.
const (
	// StepCopy adds the new nodes, and the new holders of each range after its old ones, which keep serving.
	StepCopy Step = "copy ranges"
	// StepSwitch puts the new holders first, which moves clients and the voter role to them.
	StepSwitch Step = "switch clients and voters"
	// StepDrop removes the old holders. Departing nodes stay, so that they can leave the rosters without a stall.
	StepDrop Step = "drop old copies"
	// StepRemove removes the departing nodes and sites.
	StepRemove Step = "remove nodes"
)

// GetNextStep returns the next version on the way to target, or nil if c has its placement. It depends on nothing
// but the two tables, so a change can resume, or turn towards another target, at any version.
func (c *Cluster) GetNextStep(target *Cluster) (*Cluster, Step, error) {
	if target.RangeCount != c.RangeCount {
		return nil, "", fmt.Errorf("range_count of the target is %d, expected %d", target.RangeCount, c.RangeCount)
	}
	if !c.HasSameKeyspaces(target) {
		return nil, "", errors.New("the target has other names or prefixes of keyspaces")
	}
	d, final := c.newDraft(), target.newDraft()
	d.copiesPerSite, d.lastNodeID = final.copiesPerSite, max(d.lastNodeID, final.lastNodeID)
	// This is c in the form that a draft produces, with the fields that need no step of their own.
	unchanged, err := d.buildCluster()
	if err != nil {
		return nil, "", err
	}
	for _, step := range []Step{StepCopy, StepSwitch, StepDrop, StepRemove} {
		d.applyStep(step, final)
		next, err := d.buildCluster()
		if err != nil {
			return nil, "", fmt.Errorf("step %q: %w", step, err)
		}
		if !bytes.Equal(next.Encode(), unchanged.Encode()) || step == StepRemove && c.CopiesPerSite != target.CopiesPerSite {
			return next, step, nil
		}
	}
	return nil, "", nil
}

func (d *draft) applyStep(step Step, final *draft) {
	for index := range d.keyspaces {
		d.keyspaces[index].applyStep(step, &final.keyspaces[index])
	}
	switch step {
	case StepCopy:
		d.nodes = appendMissing(d.nodes, final.nodes)
		for _, site := range final.sites {
			if d.findSite(site.Name) == nil {
				site.IsVoter, site.IsStandby = false, false // A recovery can end the change before StepSwitch.
				d.sites, d.holders[site.Name] = append(d.sites, site), make([][]NodeID, d.base.RangeCount)
			}
		}
		d.combineHolders(final, appendMissing[NodeID])
	case StepSwitch:
		d.voterSites = final.voterSites
		for index, site := range d.sites {
			d.sites[index] = *cmp.Or(final.findSite(site.Name), &Site{Name: site.Name, Region: site.Region})
		}
		d.combineHolders(final, func(current, target []NodeID) []NodeID { return appendMissing(target, current) })
	case StepDrop:
		d.holders = final.holders
	case StepRemove:
		d.sites, d.nodes = final.sites, final.nodes
	}
}

func (d *draft) combineHolders(final *draft, combine func(current, target []NodeID) []NodeID) {
	for _, site := range final.sites {
		for index, row := range final.holders[site.Name] {
			d.holders[site.Name][index] = combine(d.holders[site.Name][index], row)
		}
	}
}

// appendMissing does not modify the elements or the spare capacity of list.
func appendMissing[Element comparable](list, additions []Element) []Element {
	list = slices.Clip(list)
	for _, element := range additions {
		if !slices.Contains(list, element) {
			list = append(list, element)
		}
	}
	return list
}

// ListGainingNodes returns the nodes that hold or vote on a range in target, but not in c, sorted by ID.
func (c *Cluster) ListGainingNodes(target *Cluster) []NodeID {
	var gaining []NodeID
	collect := func(before, after []NodeID) {
		for _, id := range after {
			if index, isListed := slices.BinarySearch(gaining, id); !isListed && !slices.Contains(before, id) {
				gaining = slices.Insert(gaining, index, id)
			}
		}
	}
	for index := range c.CountAllRanges() {
		rangeID := RangeID(index)
		collect(c.GetVoters(rangeID), target.GetVoters(rangeID))
		for _, site := range target.Sites {
			collect(c.GetHolders(site.Name, rangeID), target.GetHolders(site.Name, rangeID))
		}
	}
	return gaining
}

// CountCopies returns the number of range copies that a site holds, in all keyspaces.
func (c *Cluster) CountCopies(site string) (copyCount int) {
	end := c.RangeCount
	for _, interval := range slices.Backward(c.HolderIntervals[site]) {
		copyCount += (end - int(interval.FirstRange)) * len(interval.Nodes)
		end = int(interval.FirstRange)
	}
	keyspaceCount := 0
	for id := range c.CountKeyspaces() {
		if c.GetKeyspace(id).HasSite(site) {
			keyspaceCount++
		}
	}
	return copyCount * keyspaceCount
}
