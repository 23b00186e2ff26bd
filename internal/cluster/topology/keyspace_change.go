package topology

import (
	"fmt"
	"slices"
)

// HasSameKeyspaces reports whether every key has the same keyspace in other.
func (c *Cluster) HasSameKeyspaces(other *Cluster) bool {
	return slices.EqualFunc(c.Keyspaces, other.Keyspaces, func(left, right Keyspace) bool { return left.Name == right.Name && left.Prefix == right.Prefix })
}

// ChangeKeyspace returns the placement in which a regional keyspace has other sites, voters or forwarding.
func (c *Cluster) ChangeKeyspace(name string, sites, voterSites []string, allowsForwarding bool) (*Cluster, error) {
	id, err := c.FindKeyspace(name)
	if err != nil {
		return nil, err
	}
	if id == GlobalKeyspace {
		return nil, fmt.Errorf("every site has keyspace %q; change its voters with leasekv site", name)
	}
	d := c.newDraft()
	keyspace := &d.keyspaces[id-1]
	if limit := min(len(keyspace.VoterSites), minVoterSiteCount); len(voterSites) < limit {
		return nil, fmt.Errorf("keyspace %q would have %d voter sites, expected at least %d", name, len(voterSites), limit)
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

func clearFormerLayouts(keyspaces []Keyspace) []Keyspace {
	keyspaces = slices.Clone(keyspaces)
	for index := range keyspaces {
		keyspaces[index].FormerLayout = nil
	}
	return keyspaces
}

// removeElement does not modify list.
func removeElement(list []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(list), func(element string) bool { return element == removed })
}
