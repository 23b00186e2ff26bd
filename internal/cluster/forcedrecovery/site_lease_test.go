package forcedrecovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/recovery"
)

func TestVotersOfTheFileDoNotRuleOutServingStandbys(t *testing.T) {
	var sites []topology.Site
	var nodes []topology.Node
	for id := topology.NodeID(1); id <= 9; id++ {
		name := fmt.Sprint("s", id)
		sites = append(sites, topology.Site{Name: name, Region: name, IsVoter: id <= 3, IsStandby: id >= 8})
		nodes = append(nodes, topology.Node{ID: id, Name: name + "-0", Site: name})
	}
	cluster, err := topology.NewCluster(1, 1, sites, nodes)
	require.NoError(t, err)
	voterSets := [][]topology.NodeID{cluster.GetVoters(0)}
	listUnfenced := func(answerCount topology.NodeID, report Copy) []topology.NodeID {
		copies := map[topology.NodeID][]Copy{}
		for report.Node = 1; report.Node <= answerCount; report.Node++ {
			copies[report.Node] = []Copy{report}
		}
		return PlanFencing(cluster, voterSets, !KnowsLatestVoters(cluster, copies), func(id topology.NodeID) bool { return id <= answerCount }).UnfencedConfirmers
	}
	running := Copy{State: recovery.Running, VoterSets: voterSets}
	require.NotEmpty(t, listUnfenced(2, Copy{State: recovery.Lost}), "two voters with empty disks")
	require.NotEmpty(t, listUnfenced(2, running), "two voters that may have restored disks")
	require.Empty(t, listUnfenced(6, running), "the voters and half of the other sites")
}
