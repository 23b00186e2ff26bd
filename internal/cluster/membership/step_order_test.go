package membership

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// checkPlacementOrder requires of every write, also of one that redirects a change without waiting, that each voter has a
// completed copy, and that each node that may still vote keeps its copy. A replacement or a rollback obeys no such order.
func (f *fakeNodes) checkPlacementOrder(current *topology.Cluster, next *Record) {
	if f.isComplete {
		f.completedCluster = current
	}
	if f.heldClusters != nil || next.Change != nil && next.Change.Step == stepReplace {
		f.completedCluster = nil
	}
	if f.completedCluster == nil || next.Cluster.Version == current.Version {
		return
	}
	for rangeID := range topology.RangeID(current.CountAllRanges()) {
		isHolder := func(cluster *topology.Cluster, id topology.NodeID) bool {
			node := cluster.GetNode(id)
			return node != nil && slices.Contains(cluster.GetHolders(node.Site, rangeID), id)
		}
		for _, id := range next.Cluster.GetVoters(rangeID) {
			require.True(f.t, isHolder(f.completedCluster, id) && isHolder(current, id), "revision %d gives node %d a vote in range %d before its copy is complete", next.Revision, id, rangeID)
		}
		for _, id := range slices.Concat(f.completedCluster.GetVoters(rangeID), current.GetVoters(rangeID)) {
			require.True(f.t, isHolder(next.Cluster, id), "revision %d drops range %d at node %d, which may still vote", next.Revision, rangeID, id)
		}
	}
}

func TestAbortAtEveryStepKeepsThePlacementOrder(t *testing.T) {
	moveVoter := NewChange("move", func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.MoveVoterRole("a", "d") })
	abortCounts := map[topology.Step]int{}
	for _, request := range []Request{newRemoval("a0"), newAddition("a", buildNode("a2")), moveVoter} {
		for seed := range uint64(8) {
			nodes := newFakeNodes(t, seed)
			origin := nodes.getRecord().Cluster
			for record := nodes.getRecord(); record.Revision == 0 || record.Change != nil && record.Revision <= seed%4; record = nodes.getRecord() {
				nodes.afterWrite = func() error { return errors.New("lost reply") }
				require.ErrorIs(t, nodes.runRequest(request, 1), context.Canceled)
			}
			change := nodes.getRecord().Change
			if change == nil {
				continue
			}
			abortCounts[change.Step]++
			require.NoError(t, nodes.runRequest(NewAbort(), 100))
			require.Equal(t, summarizeKeyspace(origin, topology.GlobalKeyspace), summarizeKeyspace(nodes.getRecord().Cluster, topology.GlobalKeyspace))
			require.Equal(t, origin.HolderIntervals, nodes.getRecord().Cluster.HolderIntervals)
		}
	}
	for _, step := range []topology.Step{stepPrepare, topology.StepCopy, topology.StepSwitch, topology.StepDrop} {
		require.Positive(t, abortCounts[step], step)
	}
}
