package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// If the voters of a configuration have lost their logs, leasekv recover learns of later ones only from half of its non-voter
// sites (rule R8). So voters that it does not name may become a majority only while over half of those sites follow the record.

// maxUnsupersededCount keeps the record of 1,000 nodes far below the size limit of an admin request.
const maxUnsupersededCount = 64

// ClusterSummary is the part of an earlier configuration on which that rule depends.
type ClusterSummary struct {
	Keyspace topology.KeyspaceID `json:"keyspace,omitempty"`
	// NonVoterSites has the nodes of each non-voter site.
	NonVoterSites [][]topology.NodeID `json:"witness_sites"`
	// Voters has the voters of each range whose predecessor has other ones.
	Voters map[topology.RangeID][]topology.NodeID `json:"voters"`
}

// summarizeChangedKeyspaces describes r.Cluster in the keyspaces that a change to target concerns.
func (r *Record) summarizeChangedKeyspaces(target *topology.Cluster) (summaries []ClusterSummary) {
	for _, id := range r.Cluster.ListChangedKeyspaces(target) {
		summaries = append(summaries, summarizeKeyspace(r.Cluster, id))
	}
	return summaries
}

func summarizeKeyspace(cluster *topology.Cluster, id topology.KeyspaceID) ClusterSummary {
	summary := ClusterSummary{Keyspace: id, Voters: map[topology.RangeID][]topology.NodeID{}}
	for _, site := range cluster.SelectKeyspace(id).Sites {
		if !site.IsVoter {
			summary.NonVoterSites = append(summary.NonVoterSites, cluster.GetSiteNodes(site.Name))
		}
	}
	for rangeID := range cluster.IterateRanges(id) {
		if voters := cluster.GetVoters(rangeID); cluster.GetGlobalRange(rangeID) == 0 || !slices.Equal(voters, cluster.GetVoters(rangeID-1)) {
			summary.Voters[rangeID] = voters
		}
	}
	return summary
}

// listOutdatedHolders returns the nodes at the non-voter sites of earlier that lack r.Cluster, unless over half of those sites have it.
func (r *Record) listOutdatedHolders(earlier ClusterSummary, statuses Statuses) (names []string) {
	var siteCount, missingCount int
	for _, nodes := range earlier.NonVoterSites {
		members := slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return r.Cluster.GetNode(id) == nil })
		if len(members) == 0 {
			continue
		}
		missing := slices.DeleteFunc(members, func(id topology.NodeID) bool { return r.isClusterUsedBy(statuses[id]) })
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

// listUnsupersededClusters returns the elements of UnsupersededClusters that still have outdated holders.
func (r *Record) listUnsupersededClusters(statuses Statuses) []ClusterSummary {
	return slices.DeleteFunc(slices.Clone(r.UnsupersededClusters), func(earlier ClusterSummary) bool {
		return len(r.listOutdatedHolders(earlier, statuses)) == 0
	})
}

// checkOutdatedHolders returns an error if target changes the voters of a range so that a majority could serve beside a recovery.
func (r *Record) checkOutdatedHolders(target *topology.Cluster, statuses Statuses) error {
	accepted := r.Cluster
	if r.Change != nil {
		accepted = r.Change.Target
	}
	for _, earlier := range append(slices.Clip(r.UnsupersededClusters), r.summarizeChangedKeyspaces(target)...) {
		names := r.listOutdatedHolders(earlier, statuses)
		if len(names) == 0 {
			continue
		}
		var earlierVoters []topology.NodeID
		for rangeID := range target.IterateRanges(earlier.Keyspace) {
			if listed, isListed := earlier.Voters[rangeID]; isListed {
				earlierVoters = listed
			}
			voters := target.GetVoters(rangeID)
			unknown := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool { return slices.Contains(earlierVoters, id) })
			if 2*len(unknown) > len(voters) && !r.isAcceptedVoterSet(voters, accepted.GetVoters(rangeID), earlierVoters, target) {
				return fmt.Errorf("half of the non-voter sites would not know %d of the %d voters of %s, so a later leasekv recover could miss them; start, replace or remove %s first",
					len(unknown), len(voters), target.DescribeRange(rangeID), strings.Join(names, ", "))
			}
		}
	}
	return nil
}

// isAcceptedVoterSet reports whether voters are those of accepted, except for the replacement of a node that is as unknown to the
// holders of earlierVoters as its successor.
func (r *Record) isAcceptedVoterSet(voters, accepted, earlierVoters []topology.NodeID, target *topology.Cluster) bool {
	gained := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool { return slices.Contains(accepted, id) })
	lost := slices.DeleteFunc(slices.Clone(accepted), func(id topology.NodeID) bool { return slices.Contains(voters, id) })
	return slices.EqualFunc(gained, lost, func(successor, replaced topology.NodeID) bool {
		return r.Cluster.GetNode(successor) == nil && target.GetNode(replaced) == nil && !slices.Contains(earlierVoters, replaced)
	})
}

// checkUnsupersededCount returns an error if UnsupersededClusters is full, unless target amends a change or removes an outdated holder.
func (r *Record) checkUnsupersededCount(target *topology.Cluster, statuses Statuses) error {
	summaries := r.listUnsupersededClusters(statuses)
	if len(summaries) < maxUnsupersededCount || r.Change != nil {
		return nil
	}
	names := r.listOutdatedHolders(summaries[0], statuses)
	if slices.ContainsFunc(names, func(name string) bool { return target.GetNode(r.Cluster.FindNode(name).ID) == nil }) {
		return nil
	}
	return fmt.Errorf("half of the non-voter sites have missed %d membership changes; start, replace or remove %s first", len(summaries), strings.Join(names, ", "))
}

// isNextSoleVoterUnknown reports whether the change has yet to give a sole vote to a node that it has added, while no non-voter has
// r.Cluster. The recovery of a sole voter needs every node, so one is enough.
func (r *Record) isNextSoleVoterUnknown(statuses Statuses) bool {
	return slices.ContainsFunc(r.Cluster.ListKeyspaceIDs(), func(id topology.KeyspaceID) bool { return r.isNextSoleVoterUnknownIn(id, statuses) })
}

func (r *Record) isNextSoleVoterUnknownIn(keyspace topology.KeyspaceID, statuses Statuses) bool {
	sites := summarizeKeyspace(r.Change.Origin, keyspace).NonVoterSites
	if len(sites) == 0 || slices.ContainsFunc(slices.Concat(sites...), func(id topology.NodeID) bool { return r.isClusterUsedBy(statuses[id]) }) {
		return false
	}
	for rangeID := range r.Cluster.IterateRanges(keyspace) {
		if voters := r.Change.Target.GetVoters(rangeID); len(voters) == 1 && r.Change.Origin.GetNode(voters[0]) == nil &&
			r.Cluster.GetNode(voters[0]) != nil && !slices.Equal(voters, r.Cluster.GetVoters(rangeID)) {
			return true
		}
	}
	return false
}

func (r *Record) isClusterUsedBy(state *status.Node) bool {
	return state != nil && state.ConfigurationID == r.Cluster.GetID()
}
