package forcedrecovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/recovery"
)

const requestTimeout = 5 * time.Second

// blockedNodes has a blocked range and a silent node. A request that changes a node panics.
type blockedNodes struct {
	Nodes
	configurationRank uint64
	now               time.Time
}

func (n *blockedNodes) ListCopies() map[topology.NodeID][]Copy {
	n.now = n.now.Add(requestTimeout)
	copies := map[topology.NodeID][]Copy{}
	for id := topology.NodeID(1); id <= 2; id++ {
		for rangeID := range topology.RangeID(64) {
			next := newCopy(id, recovery.Unproven, 2, 5, 5)
			next.Range, next.ConfigurationRank, next.Blockage = rangeID, n.configurationRank, recovery.Blockage{Cause: recovery.VoterMissing, Node: 3}
			copies[id] = append(copies[id], next)
		}
	}
	return copies
}

func (n *blockedNodes) Sleep(duration time.Duration) error {
	n.now = n.now.Add(duration)
	return nil
}

func (n *blockedNodes) ReadClock() time.Time { return n.now }

func runCoordinator(t *testing.T, nodes Nodes, mode Mode) error {
	coordinator := Coordinator{
		Nodes: nodes, Cluster: newSurvey(t).cluster, LeasePeriod: 2 * time.Second, Mode: mode, ReportProgress: func(Progress) {}, ReportPlans: func([]Plan) {},
	}
	_, err := coordinator.Run()
	return err
}

func TestTimeoutsCountTowardsTheWaitForAutomaticRecovery(t *testing.T) {
	nodes := &blockedNodes{configurationRank: 1}
	require.ErrorIs(t, runCoordinator(t, nodes, ReportOnly), ErrBlocked)
	require.Less(t, nodes.now.Sub(time.Time{}), 4*requestTimeout)
}

func TestNoFenceIsSentToAnOlderReleaseOrANewerMembership(t *testing.T) {
	require.ErrorIs(t, runCoordinator(t, &blockedNodes{}, AcceptDataLoss), ErrOldRelease)
	require.ErrorContains(t, runCoordinator(t, &blockedNodes{configurationRank: 2}, AcceptDataLoss), "membership has changed")
}

// unfencedNodes does not answer StopVoters, like a node whose disk is full.
type unfencedNodes struct{ blockedNodes }

func (n *unfencedNodes) ListCopies() map[topology.NodeID][]Copy {
	copies := n.blockedNodes.ListCopies()
	for id := topology.NodeID(3); id <= 5; id++ {
		copies[id] = nil
	}
	return copies
}

func (*unfencedNodes) StopVoters([]Fence) map[topology.NodeID][]Copy { return nil }

func TestFailedRunReportsWhetherItHasSentFences(t *testing.T) {
	for mode, expected := range map[Mode]bool{ReportOnly: false, AcceptDataLoss: true} {
		coordinator := Coordinator{
			Nodes: &unfencedNodes{blockedNodes{configurationRank: 1}}, Cluster: newSurvey(t).cluster, LeasePeriod: 2 * time.Second, Mode: mode,
			DrawNonce: func() uint64 { return 1 }, ReportProgress: func(Progress) {}, ReportPlans: func([]Plan) {},
		}
		result, err := coordinator.Run()
		require.Error(t, err)
		require.Equal(t, expected, result.HasSentFences, "error: %v", err)
	}
}
