package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestSilentNodeGetsAShorterTimeout(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer server.Close()
	client := &RecoveryClient{
		Context: t.Context(), Cluster: &topology.Cluster{Nodes: []topology.Node{{ID: 1}}}, Timeout: 50 * time.Millisecond,
		Connector: func(*topology.Node) (*Client, error) { return NewClient(server.Listener.Addr().String()), nil },
	}
	require.Equal(t, client.Timeout, client.getTimeout(1))
	require.Empty(t, client.ListCopies())
	require.Equal(t, client.Timeout/5, client.getTimeout(1))
}

func TestOlderRecoveryIsRefused(t *testing.T) {
	route := NewJSONRoute("PUT "+ClusterPath, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil })
	configuration, nodes := newFakeCluster(t)
	for _, node := range nodes {
		node.server.Config.Handler = RefuseOlderRecovery(route).Handler
	}
	startServers(nodes)
	client := &RecoveryClient{Context: t.Context(), Cluster: configuration.Cluster, Timeout: time.Minute, Connector: NewToolConnector(configuration)}
	require.NoError(t, client.DistributeCluster())
	for _, olderPath := range []string{"/cluster", "/cluster?version8", "/cluster?version8&version9"} {
		err := client.Connector.CallNode(t.Context(), &client.Cluster.Nodes[0], time.Minute, http.MethodPut, olderPath, client.Cluster, nil)
		require.ErrorContains(t, err, "newer release", olderPath)
	}
}

func TestRecoveryHasTheParametersThatEarlierReleasesRequire(t *testing.T) {
	for _, parameter := range []string{"version8", "version9"} {
		require.True(t, httptest.NewRequest(http.MethodPut, StoreClusterPath, nil).URL.Query().Has(parameter), parameter)
	}
}

// The command repeats a request with a certificate only if it receives the refusal.
func TestRefusalOfLargeFencesIsReceived(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) }))
	defer server.Close()
	client, fences := NewClient(server.Listener.Addr().String()), make([]forcedrecovery.Fence, 4096)
	for range 200 {
		var refusal *ResponseError
		require.ErrorAs(t, client.Call(t.Context(), http.MethodPost, FencesPath, fences, nil), &refusal)
	}
}
