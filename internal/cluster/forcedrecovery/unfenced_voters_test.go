package forcedrecovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/recovery"
)

type nodeIDs = []topology.NodeID

// newNineSites has one range, the voters 1 to 3, and the standbys 8 and 9.
func newNineSites(t *testing.T) *topology.Cluster {
	var sites []topology.Site
	var nodes []topology.Node
	for id := topology.NodeID(1); id <= 9; id++ {
		name := fmt.Sprint("s", id)
		sites = append(sites, topology.Site{Name: name, Region: name, IsVoter: id <= 3, IsStandby: id >= 8})
		nodes = append(nodes, topology.Node{ID: id, Name: name + "-0", Site: name})
	}
	cluster, err := topology.NewCluster(1, 1, sites, nodes)
	require.NoError(t, err)
	return cluster
}

// listUnfencedWithout gives every node that is not silent a copy like report of each range. It declares the first silent node destroyed.
func listUnfencedWithout(t *testing.T, cluster *topology.Cluster, report Copy, silent ...topology.NodeID) nodeIDs {
	copies := map[topology.NodeID][]Copy{}
	for _, node := range cluster.Nodes {
		for rangeID := range topology.RangeID(cluster.CountAllRanges()) {
			next := report
			if next.Node, next.Range = node.ID, rangeID; next.VoterSets == nil && next.State != recovery.Lost {
				next.VoterSets = []nodeIDs{cluster.GetVoters(rangeID)}
			}
			if !slices.Contains(silent, node.ID) {
				copies[node.ID] = append(copies[node.ID], next)
			}
		}
	}
	next, err := cluster.RemoveDestroyedNodes(silent[:1], silent)
	require.NoError(t, err)
	return ListUnfencedVoters(cluster, next, copies)
}

func TestSilentMajorityIsUnfencedHoweverManySitesAnswer(t *testing.T) {
	cluster, running := newNineSites(t), Copy{State: recovery.Running}
	require.Empty(t, listUnfencedWithout(t, cluster, running, 1))
	require.Equal(t, nodeIDs{1, 2}, listUnfencedWithout(t, cluster, running, 1, 2))
	require.Subset(t, listUnfencedWithout(t, cluster, running, 4, 1, 2), nodeIDs{1, 2}, "voters that are not named")
}

func TestVoterThatWasDestroyedEarlierCounts(t *testing.T) {
	cluster, err := newNineSites(t).RemoveDestroyedNodes(nodeIDs{1}, nil)
	require.NoError(t, err)
	require.Empty(t, listUnfencedWithout(t, cluster, Copy{State: recovery.Running}, 2), "after the voters have changed")
	require.Equal(t, nodeIDs{1, 2}, listUnfencedWithout(t, cluster, Copy{State: recovery.Running, VoterSets: []nodeIDs{{1, 2, 3}}}, 2), "by a log")
	require.Equal(t, nodeIDs{1, 2}, listUnfencedWithout(t, cluster, Copy{State: recovery.Lost}, 2), "by the former layout")
	require.Equal(t, nodeIDs{2, 4}, listUnfencedWithout(t, cluster, Copy{State: recovery.Running, MinEpoch: 1, FenceVoterSets: []nodeIDs{{2, 3, 4}}}, 2, 4), "by a fence")
}

func TestVotersOfTheFileDoNotRuleOutServingStandbys(t *testing.T) {
	cluster := newNineSites(t)
	require.Equal(t, nodeIDs{8, 9}, listUnfencedWithout(t, cluster, Copy{State: recovery.Lost}, 8, 9), "voters with empty disks")
	require.Equal(t, nodeIDs{8, 9}, listUnfencedWithout(t, cluster, Copy{State: recovery.Unproven}, 8, 9, 6, 7), "voters that may have restored disks")
	require.Empty(t, listUnfencedWithout(t, cluster, Copy{State: recovery.Running}, 8, 9, 7), "the voters and half of the other sites")
	require.Empty(t, listUnfencedWithout(t, cluster, Copy{State: recovery.Running, IsServing: true}, 8, 9, 6, 7), "voters that serve")
}

func TestSilentMajorityOfAKeyspaceIsUnfenced(t *testing.T) {
	sites := []string{"s4", "s5", "s6"}
	cluster, err := newNineSites(t).WithKeyspaces([]topology.Keyspace{{Name: "india", Prefix: "in:", Sites: sites, VoterSites: sites}})
	require.NoError(t, err)
	require.Equal(t, nodeIDs{4, 5}, listUnfencedWithout(t, cluster, Copy{State: recovery.Running}, 4, 5))
	require.Empty(t, listUnfencedWithout(t, cluster, Copy{State: recovery.Running}, 7, 4, 5), "a keyspace that the removal does not affect")
}
