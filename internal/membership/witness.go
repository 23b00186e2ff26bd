package membership

import (
	"fmt"
	"slices"
	"strings"

	"leasekv/internal/topology"
)

// If the voters of a configuration have lost their logs, leasekv recover learns of later ones only from half of its non-voter
// sites (rule R8). So voters that it does not name may become a majority only while over half of those sites follow the record.

// listMissingWitnesses returns the nodes at the non-voter sites of earlier that lack r.Cluster, unless over half of those sites have it.
func (r *Record) listMissingWitnesses(earlier *topology.Cluster, statuses Statuses) (names []string) {
	var siteCount, missingCount int
	for _, site := range earlier.Sites {
		members := slices.DeleteFunc(slices.Clone(earlier.GetSiteNodes(site.Name)), func(id topology.NodeID) bool { return r.Cluster.GetNode(id) == nil })
		if site.IsVoter || len(members) == 0 {
			continue
		}
		missing := slices.DeleteFunc(members, func(id topology.NodeID) bool {
			return statuses[id] != nil && statuses[id].ConfigurationID == r.Cluster.GetID()
		})
		siteCount, missingCount = siteCount+1, missingCount+min(len(missing), 1)
		for _, id := range missing {
			names = append(names, r.Cluster.GetNode(id).Name)
		}
	}
	if 2*missingCount < siteCount {
		return nil
	}
	return names
}

// listUnsupersededClusters returns the elements of UnsupersededClusters that still have missing witnesses.
func (r *Record) listUnsupersededClusters(statuses Statuses) []*topology.Cluster {
	return slices.DeleteFunc(slices.Clone(r.UnsupersededClusters), func(earlier *topology.Cluster) bool {
		return len(r.listMissingWitnesses(earlier, statuses)) == 0
	})
}

// checkWitnesses returns an error if target changes the voters of a range so that a majority could serve beside a recovery.
func (r *Record) checkWitnesses(target *topology.Cluster, statuses Statuses) error {
	accepted := r.Cluster
	if r.Change != nil {
		accepted = r.Change.Target
	}
	for _, earlier := range append(slices.Clip(r.UnsupersededClusters), r.Cluster) {
		names := r.listMissingWitnesses(earlier, statuses)
		if len(names) == 0 {
			continue
		}
		for rangeID := range topology.RangeID(target.RangeCount) {
			voters := target.GetVoters(rangeID)
			unknown := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool { return slices.Contains(earlier.GetVoters(rangeID), id) })
			if 2*len(unknown) > len(voters) && !slices.Equal(voters, accepted.GetVoters(rangeID)) {
				return fmt.Errorf("half of the non-voter sites would not know %d of the %d voters of range %d, so a later leasekv recover could miss them; start, replace or remove %s first",
					len(unknown), len(voters), rangeID, strings.Join(names, ", "))
			}
		}
	}
	return nil
}
