package dashboard

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/history"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// partitionedCluster has the admin ports of a cluster. Its partition separates site d from the others.
type partitionedCluster struct {
	clients       map[string]*admin.Client // By node name.
	isPartitioned atomic.Bool
}

// recordPartition records two minutes with 100 reads a second, and a partition from second 30 to second 60.
func recordPartition(cluster *topology.Cluster, self topology.Node) *history.Recorder {
	recorder, start := &history.Recorder{}, time.Now().Add(-2*time.Minute)
	node := status.Node{Name: self.Name, Site: self.Site, ClusterID: "1", Protocol: status.Protocol{HasClockSource: true}}
	for second := range 120 {
		isCut := second >= 30 && second <= 60
		node.Peers, node.UnavailableRangeCount = nil, 0
		for _, peer := range cluster.Nodes {
			node.Peers = append(node.Peers, status.Peer{Name: peer.Name, Site: peer.Site, IsVoter: peer.Site != "d", IsLive: !isCut || (peer.Site == "d") == (self.Site == "d")})
		}
		node.LocalReadCount += 100
		node.ReadLatency.Counts[0] += 97
		if self.Site == "d" {
			node.ReadLatency.Counts[5] += 3
			if isCut {
				node.UnavailableRangeCount = 4
			}
		}
		recorder.RecordStatus(start.Add(time.Duration(second)*time.Second), cluster, &node)
	}
	return recorder
}

// startCluster serves the routes of every node. The first three sites vote.
func startCluster(t testing.TB, siteNames []string, nodesPerSite int, createRecorder func(*topology.Cluster, topology.Node) *history.Recorder) *partitionedCluster {
	var sites []topology.Site
	var nodes []topology.Node
	for siteIndex, site := range siteNames {
		sites = append(sites, topology.Site{Name: site, Region: site, IsVoter: siteIndex < 3})
		for index := range nodesPerSite {
			name := fmt.Sprint(site, "-", index)
			nodes = append(nodes, topology.Node{ID: topology.NodeID(len(nodes) + 1), Name: name, Site: site, PeerAddress: name + ":1", ClientAddress: name + ":2", AdminAddress: name + ":3"})
		}
	}
	cluster, err := topology.NewCluster(32, 1, sites, nodes)
	require.NoError(t, err)
	result := &partitionedCluster{clients: map[string]*admin.Client{}}
	for _, self := range nodes {
		connect := func(node *topology.Node) (*admin.Client, error) {
			if result.isPartitioned.Load() && (node.Site == "d") != (self.Site == "d") {
				return nil, errors.New("partitioned")
			}
			return result.clients[node.Name], nil
		}
		mux := http.NewServeMux()
		for _, route := range NewRoutes(self, func() *topology.Cluster { return cluster }, connect, createRecorder(cluster, self)) {
			mux.Handle(route.Pattern, route.Handler)
		}
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		result.clients[self.Name] = admin.NewClient(server.Listener.Addr().String())
	}
	return result
}

func TestTimelineOnBothSidesOfAPartitionAndAfterIt(t *testing.T) {
	cluster := startCluster(t, []string{"a", "b", "c", "d"}, 1, recordPartition)
	requireTimeline := func(site, selectedSite string, readRate float64, incompleteSites []string, expectedFaults ...string) point {
		var view timelineView
		require.NoError(t, cluster.clients[site+"-0"].Call(t.Context(), http.MethodGet, "/dashboard/timeline?site="+selectedSite, nil, &view))
		var faults []string
		for _, fault := range view.Faults {
			faults = append(faults, fmt.Sprint(fault.Site, " ", fault.Kind))
			require.InDelta(t, 30_000, fault.EndMs-fault.StartMs, 100)
		}
		require.ElementsMatch(t, expectedFaults, faults)
		require.ElementsMatch(t, incompleteSites, view.IncompleteSites)
		require.InDelta(t, readRate, view.Points[5].ReadRate, 0.01)
		return view.Points[5]
	}
	cluster.isPartitioned.Store(true)
	requireTimeline("a", "", 300, []string{"d"}, "d node_unreachable")
	requireTimeline("d", "", 100, []string{"a", "b", "c"}, "d majority_lost", "a node_unreachable", "b node_unreachable", "c node_unreachable")
	cluster.isPartitioned.Store(false)
	result := requireTimeline("b", "", 400, nil, "d node_unreachable", "d majority_lost")
	require.Equal(t, []any{0, 5, "d", -1}, []any{result.ReadP99, result.WorstReadP99, result.WorstReadSite, result.WriteP99})
	requireTimeline("b", "c", 100, nil)
	require.ErrorContains(t, cluster.clients["a-0"].Call(t.Context(), http.MethodGet, siteHistoryPath+"?max_age=x", nil, nil), `max_age is "x"`)
}

// BenchmarkFirstTimeline measures the two levels of a cluster of 1,000 nodes, with a full hour at each node.
// All nodes share this machine's CPUs, so both levels together would exceed nodeTimeout.
func BenchmarkFirstTimeline(b *testing.B) {
	b.Run("40 sites", func(b *testing.B) { measureFirstTimeline(b, 40, 1) })
	b.Run("25 nodes of a site", func(b *testing.B) { measureFirstTimeline(b, 1, 25) })
}

// measureFirstTimeline asks each node in turn, so -benchtime must be at most 25x to avoid their caches.
func measureFirstTimeline(b *testing.B, siteCount, nodesPerSite int) {
	var siteNames []string
	for index := range siteCount {
		siteNames = append(siteNames, fmt.Sprint("s", index))
	}
	cluster := startCluster(b, siteNames, nodesPerSite, func(cluster *topology.Cluster, _ topology.Node) *history.Recorder {
		recorder, node, now := &history.Recorder{}, status.Node{}, time.Now()
		for age := history.Retention; age > 0; age -= history.IntervalMs * time.Millisecond {
			node.LocalReadCount, node.WriteCount = node.LocalReadCount+30_000, node.WriteCount+600
			for index := range 5 {
				node.ReadLatency.Counts[index] += 6000
				node.WriteLatency.Counts[10+index] += 120
			}
			recorder.RecordStatus(now.Add(-age), cluster, &node)
		}
		return recorder
	})
	index := 0
	for b.Loop() {
		var view timelineView
		require.NoError(b, cluster.clients[fmt.Sprint(siteNames[index%siteCount], "-", index%nodesPerSite)].Call(b.Context(), http.MethodGet, "/dashboard/timeline", nil, &view))
		require.Empty(b, view.IncompleteSites)
		index++
	}
	for path, unit := range map[string]string{"/dashboard/timeline": "page-B", siteHistoryPath + "?max_age=1h": "site-hour-B", siteHistoryPath + "?max_age=25s": "site-update-B"} {
		var reply json.RawMessage
		require.NoError(b, cluster.clients["s0-0"].Call(b.Context(), http.MethodGet, path, nil, &reply))
		b.ReportMetric(float64(len(reply)), unit)
	}
}
