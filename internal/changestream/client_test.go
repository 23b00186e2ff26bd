package changestream

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// startScriptedNode starts a sole node that fails one request with each of statusCodes, where zero closes the connection.
func startScriptedNode(t *testing.T, statusCodes ...int) Options {
	server := httptest.NewUnstartedServer(nil)
	cluster, err := topology.NewCluster(1, 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}}, []topology.Node{
		{ID: 1, Name: "a-0", Site: "a", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2", AdminAddress: server.Listener.Addr().String()},
	})
	require.NoError(t, err)
	var requestCount atomic.Int32
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		switch index := int(requestCount.Add(1)) - 1; {
		case index >= len(statusCodes):
			assert.NoError(t, json.NewEncoder(writer).Encode(ClusterReply{Cluster: cluster, CanServe: true}))
		case statusCodes[index] == 0:
			panic(http.ErrAbortHandler)
		default:
			writer.WriteHeader(statusCodes[index])
		}
	})
	server.Start()
	t.Cleanup(server.Close)
	return Options{Config: &config.Config{Cluster: cluster}, UnavailableTimeout: time.Minute}
}

func TestConnectWaitsForUnavailableNode(t *testing.T) {
	options := startScriptedNode(t, 0, http.StatusServiceUnavailable)
	warningCount := 0
	_, err := ConnectWithRetries(t.Context(), options, func(error) { warningCount++ })
	require.NoError(t, err)
	assert.Equal(t, 1, warningCount)
}

func TestConnectDoesNotRetryWrongPassword(t *testing.T) {
	options := startScriptedNode(t, http.StatusUnauthorized)
	_, err := ConnectWithRetries(t.Context(), options, func(error) {})
	require.ErrorContains(t, err, "401")
}

func TestConnectRetriesEndAtTimeoutOrCancellation(t *testing.T) {
	options := startScriptedNode(t, make([]int, 1000)...)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := ConnectWithRetries(ctx, options, func(error) { cancel() })
	require.ErrorIs(t, err, context.Canceled)

	options.UnavailableTimeout = 10 * time.Millisecond
	_, err = ConnectWithRetries(t.Context(), options, func(error) {})
	require.ErrorContains(t, err, "no node serves the change stream")
}
