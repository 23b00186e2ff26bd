package membership

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// runSuspended runs request, and calls interfere at its first report of step. It counts the later file updates.
func (f *fakeNodes) runSuspended(request Request, step topology.Step, interfere func()) (adoptionCount int, err error) {
	coordinator := Coordinator{
		Nodes: f, PrepareNode: func(topology.Node, *topology.Cluster) error { return nil },
		AdoptCluster: func(*topology.Cluster) error { adoptionCount++; return nil },
		ReportProgress: func(progress Progress) {
			if progress.Step == step && interfere != nil {
				interfere()
				interfere, adoptionCount = nil, 0
			}
		},
	}
	err = coordinator.Run(f.t.Context(), request)
	return adoptionCount, err
}

func TestSuspendedCommandReportsItsOwnOutcome(t *testing.T) {
	addition := newAddition("a", buildNode("a2"))
	for name, test := range map[string]struct {
		otherRequests            []Request
		downNames, expectedError string
	}{
		"aborted":                        {[]Request{NewAbort()}, "a2", `"add a2" was aborted`},
		"aborted before another change":  {[]Request{NewAbort(), newRemoval("d0")}, "a2", "was aborted"},
		"aborted and repeated":           {[]Request{NewAbort(), addition}, "", "was aborted"},
		"its new node is replaced":       {[]Request{newRenaming("a2", "a3")}, "a2", `was superseded by "replace a2"`},
		"another node is replaced":       {[]Request{newRenaming("d0", "d2")}, "d0", ""},
		"finished by an equal command":   {[]Request{addition}, "", ""},
		"finished before another change": {[]Request{NewResumption(), newRemoval("d0")}, "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newFakeNodes(t, 1)
			nodes.downNames = "a2"
			adoptionCount, err := nodes.runSuspended(addition, topology.StepCopy, func() {
				nodes.downNames = test.downNames
				for _, request := range test.otherRequests {
					require.NoError(t, nodes.runRequest(request, 100))
				}
			})
			if test.expectedError == "" {
				require.NoError(t, err)
				require.Positive(t, adoptionCount)
			} else {
				require.ErrorContains(t, err, test.expectedError)
				require.Zero(t, adoptionCount)
			}
		})
	}
}

func TestCommandSucceedsIfAVoterFinishedItAndAnotherChangeBegan(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	nodes.downNames = "a2"
	_, err := nodes.runSuspended(newAddition("a", buildNode("a2")), topology.StepCopy, func() {
		nodes.downNames = "b2"
		resumer := Resumer{Nodes: nodes}
		for now := time.Unix(0, 0); nodes.getRecord().Change != nil; now = now.Add(resumeDelay) {
			require.NoError(t, resumer.Advance(t.Context(), now))
		}
		require.ErrorIs(t, nodes.runRequest(newAddition("b", buildNode("b2")), 20), context.Canceled)
	})
	require.NoError(t, err)
}

func TestResumptionFailsIfItsChangeIsAborted(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	nodes.downNames = "a2"
	require.ErrorIs(t, nodes.runRequest(newAddition("a", buildNode("a2")), 20), context.Canceled)
	_, err := nodes.runSuspended(NewResumption(), topology.StepCopy, func() { require.NoError(t, nodes.runRequest(NewAbort(), 100)) })
	require.ErrorContains(t, err, "was aborted")
}

func TestRequestIsNotRepeatedAfterALostReply(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	nodes.afterWrite = func() error {
		require.NoError(t, nodes.runRequest(NewAbort(), 100))
		return errors.New("timeout")
	}
	require.ErrorContains(t, nodes.runRequest(newRemoval("d0"), 100), "was aborted")
	require.NotNil(t, nodes.getRecord().Cluster.FindNode("d0"))
}

func TestRefillAtAnotherAddressIsRefusedWithoutAFileUpdate(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	require.NoError(t, nodes.runRequest(NewChange("drain", func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.DrainNode("d0") }), 100))
	moved := buildNode("other")
	moved.Name = "d0"
	adoptionCount, err := nodes.runSuspended(newAddition("d", moved), "", nil)
	require.ErrorContains(t, err, "has the address d0:2, not other:2")
	require.Zero(t, adoptionCount)
}

func TestRecordWithoutRequestsIsResumed(t *testing.T) {
	nodes := newFakeNodes(t, 1)
	nodes.downNames = "a2"
	addition := newAddition("a", buildNode("a2"))
	require.ErrorIs(t, nodes.runRequest(addition, 20), context.Canceled)
	record := nodes.getRecord()
	encoded, err := (&Record{Revision: record.Revision, Cluster: record.Cluster, Change: record.Change}).Encode()
	require.NoError(t, err)
	nodes.encoded, nodes.downNames = encoded, ""
	require.NoError(t, nodes.runRequest(addition, 100))
	require.Nil(t, nodes.getRecord().Change)
}
