package membership

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// rollBack restores an earlier record. Only holderName keeps the latest configuration, which rollBack returns.
func (f *fakeNodes) rollBack(encoded []byte, holderName string) *topology.Cluster {
	latest := f.getRecord().Cluster
	f.encoded, f.heldClusters = encoded, map[string]*topology.Cluster{holderName: latest}
	return latest
}

func TestChangeContinuesFromTheNewestConfiguration(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	backup := nodes.encoded
	require.NoError(t, nodes.runRequest(newAddition("a", buildNode("a2")), 100))
	latest := nodes.rollBack(backup, "d1")
	require.NoError(t, nodes.runRequest(newAddition("b", buildNode("b2")), 100))
	cluster := nodes.getRecord().Cluster
	require.Greater(t, cluster.Version, latest.Version)
	require.Equal(t, latest.FindNode("a2"), cluster.FindNode("a2"))
	require.Equal(t, latest.GetNextNodeID(), cluster.FindNode("b2").ID)
}

func TestRolledBackChangeContinuesOnlyOnItsOwnPath(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		nodes := newFakeNodes(t, 1)
		nodes.downNames = "a2"
		require.ErrorIs(t, nodes.runRequest(newAddition("a", buildNode("a2")), 20), context.Canceled)
		backup, request := nodes.encoded, NewResumption()
		if isAborted {
			request = NewAbort()
		}
		nodes.downNames = ""
		require.NoError(t, nodes.runRequest(request, 100))
		latest := nodes.rollBack(backup, "d1")
		require.NoError(t, (&Resumer{Nodes: nodes}).Advance(t.Context(), time.Time{}))
		require.NoError(t, nodes.runRequest(NewResumption(), 100))
		require.Equal(t, latest.GetID(), nodes.getRecord().Cluster.GetID())
		require.Equal(t, !isAborted, nodes.getRecord().Requests[0].IsDone)
	}
}

func TestCommandFailsIfARollbackLosesItsRequest(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	nodes.downNames = "a2"
	backup := nodes.encoded
	_, err := nodes.runSuspended(newAddition("a", buildNode("a2")), topology.StepCopy, func() { nodes.rollBack(backup, "") })
	require.ErrorContains(t, err, "unknown outcome")
}

func TestConfigurationThatOnlyTheFileHasIsSuperseded(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	backup := nodes.encoded
	require.NoError(t, nodes.runRequest(newAddition("a", buildNode("a2")), 100))
	lost := nodes.rollBack(backup, "")
	var adopted *topology.Cluster
	coordinator := Coordinator{
		Nodes: nodes, FileCluster: lost, ReportProgress: func(Progress) {},
		AdoptCluster: func(cluster *topology.Cluster) error { adopted = cluster; return nil },
	}
	require.NoError(t, coordinator.Run(t.Context(), NewResumption()))
	require.True(t, adopted.IsNewerThan(lost))
	require.Greater(t, adopted.Version, lost.Version)
	require.Nil(t, adopted.FindNode("a2"))
	require.Equal(t, lost.GetNextNodeID(), adopted.GetNextNodeID())
}

func TestConfigurationOfAnotherClusterIsIgnored(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	backup := nodes.encoded
	require.NoError(t, nodes.runRequest(newRemoval("a0"), 100))
	foreignID := nodes.rollBack(backup, "d1").FindNode("d1").ID
	record := nodes.getRecord()
	statuses := nodes.CollectStatuses(t.Context(), record.Cluster.Nodes)
	statuses[foreignID].ClusterID = "other"
	next, err := record.reconcile(t.Context(), nodes, statuses, nil)
	require.NoError(t, err)
	require.Nil(t, next)
}

// A rollback can lose the target of a change, and leave the nodes at any of its steps.
func TestChangesStartFromEveryIntermediateConfiguration(t *testing.T) {
	removeSite := func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.RemoveSite("d") }
	setCopies := func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.SetCopiesPerSite(2) }
	removeNode := func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.RemoveNode("a0") }
	for _, getTarget := range []func(*topology.Cluster) (*topology.Cluster, error){removeSite, removeNode} {
		held := newFakeNodes(t, 1).getRecord().Cluster
		target, err := getTarget(held)
		require.NoError(t, err)
		for {
			var step topology.Step
			held, step, err = held.GetNextStep(target)
			require.NoError(t, err)
			if step == topology.StepRemove {
				break
			}
			nodes := newFakeNodes(t, 1)
			nodes.heldClusters = map[string]*topology.Cluster{"b0": held}
			require.NoError(t, nodes.runRequest(NewChange("set copies", setCopies), 100))
			require.NoError(t, nodes.runRequest(NewChange("repeat", getTarget), 100))
			require.Equal(t, target.Nodes, nodes.getRecord().Cluster.Nodes)
		}
	}
}
