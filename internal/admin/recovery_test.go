package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/topology"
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
