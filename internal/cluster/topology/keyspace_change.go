package topology

import (
	"fmt"
	"reflect"
	"slices"
)

// HasSameKeyspaces reports whether every key has the same keyspace in other.
func (c *Cluster) HasSameKeyspaces(other *Cluster) bool {
	return len(c.Keyspaces) == len(other.Keyspaces) && c.ExtendsKeyspaces(other)
}

// ListChangedKeyspaces returns GlobalKeyspace, which stores the membership, and each keyspace whose sites, voters, forwarding or holders
// differ in any of others. A change to those does not depend on the remaining keyspaces.
func (c *Cluster) ListChangedKeyspaces(others ...*Cluster) []KeyspaceID {
	ids := []KeyspaceID{GlobalKeyspace}
	for id := KeyspaceID(1); id < c.CountKeyspaces(); id++ {
		if slices.ContainsFunc(others, func(other *Cluster) bool { return !c.hasSamePlacement(other, id) }) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *Cluster) hasSamePlacement(other *Cluster, id KeyspaceID) bool {
	own, compared := c.GetKeyspace(id), other.GetKeyspace(id)
	return slices.Equal(own.Sites, compared.Sites) && slices.Equal(own.VoterSites, compared.VoterSites) && own.AllowsForwarding == compared.AllowsForwarding &&
		!slices.ContainsFunc(own.Sites, func(site string) bool {
			return !reflect.DeepEqual(c.HolderIntervals[site], other.HolderIntervals[site])
		})
}

// ListLeavingNodes returns the nodes that stay members in target, and whose site leaves a keyspace.
func (c *Cluster) ListLeavingNodes(target *Cluster) (leaving []NodeID) {
	for _, node := range c.Nodes {
		for index := range c.Keyspaces {
			if c.Keyspaces[index].HasSite(node.Site) && !target.Keyspaces[index].HasSite(node.Site) && target.GetNode(node.ID) != nil {
				leaving = appendMissing(leaving, []NodeID{node.ID})
			}
		}
	}
	return leaving
}

// ChangeKeyspace returns the placement in which a regional keyspace has other sites, voters or forwarding.
func (c *Cluster) ChangeKeyspace(id KeyspaceID, sites, voterSites []string, allowsForwarding bool) (*Cluster, error) {
	d := c.newDraft()
	keyspace := &d.keyspaces[id-1]
	if limit := min(len(keyspace.VoterSites), minVoterSiteCount); len(voterSites) < limit {
		return nil, fmt.Errorf("keyspace %q would have %d voter sites, expected at least %d", keyspace.Name, len(voterSites), limit)
	}
	keyspace.Sites, keyspace.VoterSites, keyspace.AllowsForwarding = slices.Clone(sites), slices.Clone(voterSites), allowsForwarding
	return d.buildCluster()
}

func (k *Keyspace) applyStep(step Step, final *Keyspace) {
	switch step {
	case StepCopy:
		k.Sites = appendMissing(k.Sites, final.Sites)
	case StepSwitch:
		k.VoterSites, k.AllowsForwarding = final.VoterSites, final.AllowsForwarding
	case StepDrop:
		k.Sites, k.LeavingSites = final.Sites, slices.DeleteFunc(slices.Clone(appendMissing(k.LeavingSites, k.Sites)), final.HasSite)
	case StepRemove:
		k.LeavingSites = nil
	}
}

// removeDestroyedSites drops the sites that d lacks. The role of a voter goes to the keyspace's site with the fewest nodes of unreachable.
func (d *draft) removeDestroyedSites(keyspace *Keyspace, unreachable []NodeID) error {
	isDestroyed := func(name string) bool { return d.findSite(name) == nil }
	voterCount, formerSites := len(keyspace.VoterSites), keyspace.Sites
	keyspace.Sites = slices.DeleteFunc(slices.Clone(keyspace.Sites), isDestroyed)
	keyspace.LeavingSites = slices.DeleteFunc(slices.Clone(keyspace.LeavingSites), isDestroyed)
	voters := slices.DeleteFunc(slices.Clone(keyspace.VoterSites), isDestroyed)
	successors, unreachableCounts := slices.Clone(keyspace.Sites), d.countNodesBySite(unreachable)
	slices.SortStableFunc(successors, func(left, right string) int { return unreachableCounts[left] - unreachableCounts[right] })
	if voters = appendMissing(voters, successors); len(voters) == 0 {
		return fmt.Errorf("no site of keyspace %q would remain; start a node of one of %q with an empty data directory, and do not declare it destroyed", keyspace.Name, formerSites)
	}
	keyspace.VoterSites = voters[:min(voterCount, len(voters))]
	return nil
}

// clearKeyspaceHistory returns a copy without the fields that are no part of the placement.
func clearKeyspaceHistory(keyspaces []Keyspace) []Keyspace {
	keyspaces = slices.Clone(keyspaces)
	for index := range keyspaces {
		keyspaces[index].FormerLayout, keyspaces[index].Founders = nil, nil
	}
	return keyspaces
}

// removeElement does not modify list.
func removeElement(list []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(list), func(element string) bool { return element == removed })
}
