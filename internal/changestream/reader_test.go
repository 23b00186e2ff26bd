package changestream

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/adminhttp"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// buildTwelveSites returns a cluster whose nodes 8 to 12 are the voters.
func buildTwelveSites(t *testing.T, addedNodes ...topology.Node) *topology.Cluster {
	var sites []topology.Site
	var nodes []topology.Node
	for index := range 12 {
		name, address := fmt.Sprintf("site-%02d", index), fmt.Sprint("127.0.0.1:", index+1)
		sites = append(sites, topology.Site{Name: name, Region: name, IsVoter: index >= 7})
		nodes = append(nodes, topology.Node{ID: topology.NodeID(index + 1), Name: name + "-0", Site: name,
			PeerAddress: address + "1", ClientAddress: address + "2", AdminAddress: address + "3"})
	}
	cluster, err := topology.NewCluster(1+len(addedNodes), 1, sites, append(nodes, addedNodes...))
	require.NoError(t, err)
	return cluster
}

// searchHistory runs the ticks of a reader of one range, to which every site answers gapCause except for the last voter. That
// answers Unavailable for unavailableTickCount ticks. It returns the first request that is not refused.
func searchHistory(t *testing.T, gapCause RefusalCause, unavailableTickCount int, hasHistory bool, addedNodes ...topology.Node) (_ *nodeRequest, tickCount int) {
	cluster := buildTwelveSites(t, addedNodes...)
	client := &Client{options: Options{Config: &config.Config{Cluster: cluster}, UnavailableTimeout: time.Minute}, initial: ClusterReply{Cluster: cluster}}
	r := newReader(client, ReadOptions{}, &Cursor{Site: "site-00", Ranges: []RangeCursor{{Term: 1, Index: 1}}}, Consumer{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No request is sent.
	defer r.goroutines.Wait()
	for ; ; tickCount++ {
		r.assignRanges(ctx)
		require.NoError(t, r.checkAvailability())
		request, cause := r.ranges[0].owner, gapCause
		switch {
		case request == nil:
			continue
		case request.isSnapshot, !r.isHolder(request.node, 0):
			return request, tickCount
		case request.node.Site == "site-11" && tickCount < unavailableTickCount:
			cause = Unavailable
		case request.node.Site == "site-11" && hasHistory:
			return request, tickCount
		}
		require.NoError(t, r.receiveFrame(request, &Frame{Refusals: []Refusal{{Cause: cause}}}))
	}
}

func TestReaderFindsEntryThatOnlyOneRestartingVoterHas(t *testing.T) {
	request, _ := searchHistory(t, Gone, 100, true)
	require.False(t, request.isSnapshot)
	require.Equal(t, "site-11", request.node.Site)
}

func TestReaderRequestsSnapshotOnceEveryRetainingNodeLacksHistory(t *testing.T) {
	request, tickCount := searchHistory(t, Gone, 0, false)
	require.True(t, request.isSnapshot)
	require.Equal(t, 8, tickCount, "three sites and five voters")
}

func TestUnavailableNodeOnlyDelaysSnapshot(t *testing.T) {
	request, _ := searchHistory(t, Gone, 1e6, true)
	require.True(t, request.isSnapshot)
}

func TestOnlyMostVoterSitesRejectAUserPermanently(t *testing.T) {
	cluster := buildTwelveSites(t)
	for _, statusCode := range []int{http.StatusUnauthorized, http.StatusForbidden} {
		routes := newRouter(cluster, "site-00")
		for id := topology.NodeID(1); id <= 10; id++ {
			isPermanent, _ := routes.recordFailure(cluster.GetNode(id), &adminhttp.ResponseError{StatusCode: statusCode})
			require.Equal(t, id == 10, isPermanent, "node %d", id)
		}
	}
}

func TestReaderAsksFormerHolderOfItsSite(t *testing.T) {
	added := topology.Node{ID: 13, Name: "site-00-1", Site: "site-00", PeerAddress: "127.0.0.1:131", ClientAddress: "127.0.0.1:132", AdminAddress: "127.0.0.1:133"}
	request, _ := searchHistory(t, GoneInSameEpoch, 0, false, added)
	require.False(t, request.isSnapshot)
	require.Equal(t, "site-00", request.node.Site)

	request, _ = searchHistory(t, Gone, 0, false, added)
	require.True(t, request.isSnapshot, "a recovery may have discarded the former holder's history")
}

// A reader numbers a keyspace's ranges from zero, and the site still holds the global ranges with those numbers.
func TestSiteThatHasLeftTheKeyspaceIsNoHolder(t *testing.T) {
	cluster, err := buildTwelveSites(t).WithKeyspaces([]topology.Keyspace{{Name: "region", Prefix: "r:", Sites: []string{"site-01"}}})
	require.NoError(t, err)
	routes := newRouter(cluster.SelectKeyspace(1), "site-00")
	require.False(t, routes.isHolder(cluster.GetNode(1), 0))
	require.True(t, routes.isHolder(cluster.GetNode(2), 0))
}
