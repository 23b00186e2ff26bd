package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

var origin = time.UnixMilli(1_800_000_000_000)

func getTime(seconds int) time.Time { return origin.Add(time.Duration(seconds) * time.Second) }

// newNode returns the status of the only voter.
func newNode(t testing.TB, peerCount int) (*topology.Cluster, *status.Node) {
	node := &status.Node{Name: "a-0", Site: "a", ClusterID: "1"}
	node.HasClockSource = true
	for index := range peerCount {
		node.Peers = append(node.Peers, status.Peer{Name: fmt.Sprint("s", index, "-0"), Site: fmt.Sprint("s", index), IsLive: true})
	}
	var sites []topology.Site
	var nodes []topology.Node
	for index, peer := range append([]status.Peer{{Name: node.Name, Site: node.Site}}, node.Peers...) {
		sites = append(sites, topology.Site{Name: peer.Site, Region: peer.Site, IsVoter: index == 0})
		nodes = append(nodes, topology.Node{
			ID: topology.NodeID(index + 1), Name: peer.Name, Site: peer.Site, PeerAddress: peer.Site + ":1", ClientAddress: peer.Site + ":2", AdminAddress: peer.Site + ":3",
		})
	}
	cluster, err := topology.NewCluster(4, 1, sites, nodes)
	require.NoError(t, err)
	return cluster, node
}

func TestRecorderKeepsLastingFaultsAndCounts(t *testing.T) {
	var recorder Recorder
	cluster, node := newNode(t, 2)
	peers := node.Peers
	node.ReadLatency.Counts[1] = 1<<32 - 100 // The recorder's bucket wraps around.
	for second := range 60 {
		node.LocalReadCount += 7
		node.ReadLatency.Counts[1] += 7
		node.UncertainWriteCount++
		peers[0].IsLive, peers[1].IsLive = second < 10 || second > 30, second != 40
		if node.Peers = peers; second > 15 && second <= 30 { // The voter has closed the stream.
			node.Peers = peers[1:]
		}
		recorder.RecordStatus(getTime(second), cluster, node)
		if second == 20 {
			require.True(t, recorder.GetHistory(getTime(second), Retention).Faults[0].IsOngoing)
		}
	}
	result := recorder.GetHistory(getTime(60), Retention)
	require.Equal(t, []Fault{{
		Kind: status.NodeUnreachable, Site: "s0", Nodes: []string{"s0-0"}, Detail: "first noticed by a-0", StartMs: getTime(10).UnixMilli(), EndMs: getTime(30).UnixMilli(),
	}}, result.Faults)
	for _, sample := range result.Samples[1:] {
		require.Equal(t, Sample{StartMs: sample.StartMs, NodeCount: 1, ReadCount: 70, FailureCount: 10, ReadLatency: Buckets{1: 70}}, sample)
	}
	require.Len(t, result.Samples, 6)
	require.Empty(t, recorder.GetHistory(getTime(60), 20*time.Second).Faults)
}

func TestNonVoterWithAMajorityRecordsNoFaultOfAVoter(t *testing.T) {
	var recorder Recorder
	cluster, _ := newNode(t, 1)
	node := &status.Node{Name: "s0-0", Site: "s0", ClusterID: "1", Protocol: status.Protocol{HasClockSource: true, Peers: []status.Peer{{Name: "a-0", Site: "a", IsVoter: true}}}}
	for second := range 10 {
		recorder.RecordStatus(getTime(second), cluster, node)
	}
	require.Empty(t, recorder.GetHistory(getTime(10), Retention).Faults)
}

func TestRecorderIsBounded(t *testing.T) {
	var recorder Recorder
	cluster, node := newNode(t, 3)
	for second := range 4000 {
		for index := range node.Peers {
			node.Peers[index].IsLive = index > 0 && second%10 > 3
		}
		recorder.RecordStatus(getTime(second), cluster, node)
	}
	require.Len(t, recorder.history.Samples, 362)
	require.Len(t, recorder.history.Faults, maxFaultCount)
	require.Equal(t, origin.UnixMilli(), recorder.history.Faults[0].StartMs, "the ongoing fault must remain")
}

func TestUpdateKeepsWhatRestartedNodesHaveLost(t *testing.T) {
	cached := History{Samples: []Sample{{StartMs: 0, NodeCount: 2, ReadCount: 9}, {StartMs: IntervalMs, NodeCount: 2}}, Faults: []Fault{{EndMs: 5000, IsOngoing: true}}}
	const offsetMs = 7_200_000 // Of the other node's clock.
	later := History{NowMs: offsetMs + 19_000, Samples: []Sample{{StartMs: offsetMs, NodeCount: 1}, {StartMs: offsetMs + IntervalMs, NodeCount: 2, ReadCount: 4}}}
	later.ShiftTo(20_000)
	cached.Update(later)
	require.Equal(t, []Sample{{StartMs: 0, NodeCount: 2, ReadCount: 9}, {StartMs: IntervalMs, NodeCount: 2, ReadCount: 4}}, cached.Samples)
	require.Equal(t, []Fault{{EndMs: 5000}}, cached.Faults)
}

func TestMinorityObservationsCountOnlyWithoutTheMajority(t *testing.T) {
	byMajority := Fault{Kind: status.NodeUnreachable, Site: "d", StartMs: 1000, EndMs: 9000}
	byMinority := Fault{Kind: status.NodeUnreachable, Site: "a", StartMs: 1500, EndMs: 9500, MinoritySite: "d"}
	require.Equal(t, []Fault{byMajority}, CombineFaults([]Fault{byMinority, byMajority, byMajority}))
	require.Equal(t, []Fault{{Kind: status.NodeUnreachable, Site: "a", StartMs: 1500, EndMs: 9500}}, CombineFaults([]Fault{byMinority}))
}

func BenchmarkRecordStatus(b *testing.B) {
	recorder, second := Recorder{}, 0
	cluster, node := newNode(b, 40)
	for b.Loop() {
		second++
		recorder.RecordStatus(getTime(second), cluster, node)
	}
}
