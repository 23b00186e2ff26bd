package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
)

func TestRouterFindsReplacementOfHomeSite(t *testing.T) {
	cluster, replacement := routingtest.StartCluster(t, nil, "a-0", "b-0", "c-0"), routingtest.StartCluster(t, nil, "a-0")
	require.NoError(t, cluster.Nodes["a-0"].Listener.Close())
	require.NoError(t, cluster.Nodes["b-0"].Listener.Close())
	router, err := StartRouter(Options{Cluster: cluster.Topology, Site: "a", FallbackSites: []string{}})
	require.NoError(t, err)
	defer router.Close()
	router.WaitForSurvey(t.Context())
	members := *cluster.Topology
	members.Nodes = slices.Clone(members.Nodes)
	members.Nodes[0].ClientAddress = replacement.Nodes["a-0"].GetAddress()
	cluster.Members.Store(&members)
	require.Eventually(t, func() bool {
		return router.SelectOrderedNode(0, nil).GetAddress() == members.Nodes[0].ClientAddress
	}, surveyInterval*3/4, time.Millisecond)
}
