package node

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
)

func TestIdleConnectionsKeepOutNoHealthCheck(t *testing.T) {
	connections := &adminConnections{limit: 4}
	listener := httptest.NewUnstartedServer(connections.wrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	listener.Config.ConnContext, listener.Config.ConnState = connections.addConnection, connections.recordState
	listener.Start()
	defer listener.Close()
	var idle []net.Conn
	for range connections.limit {
		connection, err := net.Dial("tcp", listener.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, connection.Close()) })
		idle = append(idle, connection)
	}
	require.NoError(t, admin.NewClient(listener.Listener.Addr().String()).Call(t.Context(), http.MethodGet, "/healthz", nil, nil))
	_, err := idle[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
