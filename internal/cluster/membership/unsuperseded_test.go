package membership

import (
	"context"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestVotersDoNotChangeByAMajorityUnknownToTheNonVoterSites(t *testing.T) {
	for name, repair := range map[string]func(*fakeNodes){
		"the site returns":     func(nodes *fakeNodes) { nodes.downNames = "" },
		"its node is removed":  func(nodes *fakeNodes) { require.NoError(t, nodes.runRequest(newRemoval("d0"), 100)) },
		"its node is replaced": func(nodes *fakeNodes) { require.NoError(t, nodes.runRequest(newRenaming("d0", "d2"), 100)) },
	} {
		nodes := newFakeNodes(t, 1)
		nodes.downNames = "d0"
		require.NoError(t, nodes.runRequest(newRemoval("a0"), 100), name)
		require.ErrorContains(t, nodes.runRequest(newRemoval("b0"), 100), "start, replace or remove d0", name)
		nodes.downNames = "d0 b0"
		require.ErrorContains(t, nodes.runRequest(newRenaming("b0", "b2"), 100), "start, replace or remove d0", name)
		nodes.downNames = "d0"
		repair(nodes)
		require.NoError(t, nodes.runRequest(newRemoval("b0"), 100), name)
		require.Empty(t, nodes.getRecord().UnsupersededClusters, name)
	}
}

func TestSiteThatFailsAfterAVoterChangeDelaysNoOther(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	require.NoError(t, nodes.runRequest(newRemoval("a0"), 100))
	nodes.downNames = "d0 d1"
	require.NoError(t, nodes.runRequest(newRemoval("b0"), 100))
}

func TestRecordStaysBoundedWhileASiteIsDown(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	nodes.downNames = "d0"
	require.NoError(t, nodes.runRequest(newAddition("a", buildNode("a2")), 100))
	record := nodes.getRecord()
	record.UnsupersededClusters = slices.Repeat(record.UnsupersededClusters, maxUnsupersededCount-1)
	document, err := json.Marshal(record)
	require.NoError(t, err)
	require.Less(t, len(document), 16<<10)
	nodes.encoded, err = record.Encode()
	require.NoError(t, err)
	require.NoError(t, nodes.runRequest(newRemoval("a2"), 100))
	require.ErrorContains(t, nodes.runRequest(newRemoval("a1"), 100), "missed 64 membership changes; start, replace or remove d0")
	require.NoError(t, nodes.runRequest(newRemoval("d0"), 100))
	require.Empty(t, nodes.getRecord().UnsupersededClusters)
}

func TestFailedVoterIsReplacedAfterTheOutdatedHolder(t *testing.T) {
	for _, repair := range []Request{newRemoval("d0"), newRenaming("d0", "d2")} {
		nodes := newFakeNodes(t, 1)
		nodes.downNames = "d0"
		require.NoError(t, nodes.runRequest(newRemoval("a0"), 100))
		nodes.downNames = "d0 b0"
		require.NoError(t, nodes.runRequest(repair, 100))
		require.NoError(t, nodes.runRequest(newRenaming("b0", "b2"), 100))
	}
}

func TestSoleVoteMovesToANewNodeOnlyIfANonVoterKnowsIt(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	initial := nodes.getRecord().Cluster
	for index, site := range initial.Sites {
		initial.Sites[index].IsVoter = site.Name == "c"
	}
	origin, err := topology.NewCluster(8, 1, initial.Sites, initial.Nodes)
	require.NoError(t, err)
	for _, test := range []struct {
		downNames string
		request   Request
	}{{"a0 a1 b0 b1 d0 d1", NewAbort()}, {"a0 a1 b0 b1 d0", NewResumption()}} {
		nodes.encoded, err = (&Record{Cluster: origin}).Encode()
		require.NoError(t, err)
		nodes.downNames, nodes.afterWrite = "", func() error {
			nodes.downNames = "a0 a1 b0 b1 d0 d1"
			return nil
		}
		require.ErrorIs(t, nodes.runRequest(newAddition("c", buildNode("c2")), 100), context.Canceled)
		require.Equal(t, topology.StepCopy, nodes.getRecord().Change.Step)
		nodes.downNames = test.downNames
		require.NoError(t, nodes.runRequest(test.request, 100))
	}
}

func TestSoleVoteWaitsForTheOnlyNonVoterSite(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	initial := nodes.getRecord().Cluster
	origin, err := topology.NewCluster(8, 1, initial.Sites[2:], initial.Nodes[4:])
	require.NoError(t, err)
	nodes.encoded, err = (&Record{Cluster: origin}).Encode()
	require.NoError(t, err)
	nodes.afterWrite = func() error {
		nodes.downNames = "d0 d1"
		return nil
	}
	require.ErrorIs(t, nodes.runRequest(newAddition("c", buildNode("c2")), 100), context.Canceled)
	require.Equal(t, topology.StepCopy, nodes.getRecord().Change.Step)
}
