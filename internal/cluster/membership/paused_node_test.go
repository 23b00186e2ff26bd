package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestPausedNodeDelaysChangeOnlyIfRequiredOrInQuorum(t *testing.T) {
	checkPausedNodeDelays(t, 4, 0)
	checkPausedNodeDelays(t, 0, 4)
}

func checkPausedNodeDelays(t *testing.T, movingCount, recoveringCount int) {
	f := newFakeNodes(t, 0)
	record := f.getRecord()
	record.Change = &Change{Origin: record.Cluster, Target: record.Cluster, Step: topology.StepSwitch}
	voters := record.Cluster.GetVoters(0)
	listDelays := func(kind status.ProblemKind, ids ...topology.NodeID) []string {
		statuses := Statuses{}
		for _, node := range record.Cluster.Nodes {
			statuses[node.ID] = &status.Node{ConfigurationID: record.Cluster.GetID()}
		}
		for _, id := range ids {
			statuses[id].MovingRangeCount, statuses[id].RecoveringRangeCount = movingCount, recoveringCount
			statuses[id].Shortage = &status.Problem{Kind: kind}
		}
		return record.MeasureProgress(statuses).WaitingFor
	}
	require.Empty(t, listDelays(status.StoragePaused, voters[0]))
	require.NotEmpty(t, listDelays(status.CapacityExhausted, voters[0]))
	require.NotEmpty(t, listDelays(status.StoragePaused, voters[:len(voters)/2+1]...))
	record.Change.RequiredNodes = voters[:1]
	require.NotEmpty(t, listDelays(status.StoragePaused, voters[0]))
}

func TestChangeNamesPauseOfVoterThatItWaitsFor(t *testing.T) {
	record := newFakeNodes(t, 0).getRecord()
	voters := record.Cluster.GetVoters(0)
	sites := slices.Clone(record.Cluster.Sites)
	for index := range sites {
		sites[index].IsVoter = sites[index].Name == record.Cluster.GetNode(voters[0]).Site
	}
	origin, err := topology.NewCluster(record.Cluster.RangeCount, record.Cluster.CopiesPerSite, sites, record.Cluster.Nodes)
	require.NoError(t, err)
	record.Change = &Change{Origin: origin, Target: record.Cluster, Step: topology.StepSwitch}
	statuses := Statuses{}
	for _, node := range record.Cluster.Nodes {
		statuses[node.ID] = &status.Node{ConfigurationID: record.Cluster.GetID()}
		statuses[node.ID].MovingRangeCount = 4
	}
	statuses[voters[0]].Shortage = &status.Problem{Kind: status.StoragePaused}
	require.Contains(t, record.MeasureProgress(statuses).WaitingFor[0], "has paused its storage")
	delete(statuses, voters[0])
	require.Contains(t, record.MeasureProgress(statuses).WaitingFor[0], "does not answer")
}
